#include "dataflow/exchange.h"

#include <algorithm>
#include <cstring>

#include "base/destination_bit.h"
#include "dataflow/parcel.h"

namespace neurocut::dataflow {

Status AddArray(std::string& sum, std::string_view addend) {
  if (addend.size() % sizeof(uint64_t) != 0) {
    return MakeError(StatusCode::kDataLoss, "an int64 array has {} bytes", addend.size());
  }
  if (sum.size() < addend.size()) sum.resize(addend.size());
  for (size_t offset = 0; offset < addend.size(); offset += sizeof(uint64_t)) {
    uint64_t left = 0;
    uint64_t right = 0;
    std::memcpy(&left, sum.data() + offset, sizeof(left));
    std::memcpy(&right, addend.data() + offset, sizeof(right));
    left += right;
    std::memcpy(sum.data() + offset, &left, sizeof(left));
  }
  return OkStatus();
}

Exchange::Exchange(const Route& route, PartitionId self, ExchangeKind kind,
                   std::vector<std::string> payloads, const RecordFilter& filter)
    : route_(route),
      self_(self),
      kind_(kind),
      split_records_(filter.split_records),
      hops_(kind == ExchangeKind::kGroupSum ? std::vector{route.PlanGather(self)}
                                            : route.PlanAllToAll(self)),
      received_frames_(hops_.size()) {
  NEUROCUT_CHECK(payloads.size() == (kind == ExchangeKind::kScatter ? route.partition_count() : 1));
  if (is_sum()) {
    content_ = std::move(payloads.front());
    return;
  }
  for (size_t index = 0; index < payloads.size(); ++index) {
    AppendParcel(content_, {self, PartitionId(index), payloads[index], filter.destinations});
  }
}

Status Exchange::AddFrame(uint32_t hop_index, std::string content) {
  if (hop_index >= hops_.size() ||
      received_frames_[hop_index].size() >= hops_[hop_index].sender_count) {
    return MakeError(StatusCode::kDataLoss, "an unexpected frame arrived for hop {}", hop_index);
  }
  received_frames_[hop_index].push_back(std::move(content));
  return OkStatus();
}

StatusOr<bool> Exchange::Advance(FrameSender send_frame) {
  for (; hop_index_ < hops_.size(); ++hop_index_, has_sent_hop_ = false) {
    if (!std::exchange(has_sent_hop_, true)) RETURN_IF_ERROR(SendHop(send_frame));
    const std::vector<std::string>& frames = received_frames_[hop_index_];
    if (frames.size() < hops_[hop_index_].sender_count) return false;
    for (const std::string& frame : frames) {
      if (is_sum()) {
        RETURN_IF_ERROR(AddArray(content_, frame));
      } else {
        content_.append(frame);
      }
    }
  }
  return true;
}

Status Exchange::SendHop(FrameSender send_frame) {
  const Hop& hop = hops_[hop_index_];
  if (hop.receivers.empty()) return OkStatus();
  if (kind_ == ExchangeKind::kScatter) return ScatterHop(send_frame);
  // A partition that hands on its content has one receiver, which needs all of it.
  if (split_records_ != nullptr && hop.keeps_content) return FilterHop(send_frame);
  send_frame(hop.receivers, hop_index_, content_);
  if (!hop.keeps_content) content_.clear();
  return OkStatus();
}

Status Exchange::ScatterHop(FrameSender send_frame) {
  std::vector<std::string> contents(route_.partition_count());
  RETURN_IF_ERROR(VisitParcels(content_, route_.partition_count(), [&](const RoutedParcel& parcel) {
    const PartitionId holder = route_.GetNextHolder(hop_index_, self_, parcel.destination);
    AppendParcel(contents[holder.value()], parcel);
  }));
  for (const PartitionId& receiver : hops_[hop_index_].receivers) {
    send_frame({&receiver, 1}, hop_index_, contents[receiver.value()]);
  }
  content_ = std::move(contents[self_.value()]);
  return OkStatus();
}

Status Exchange::FilterHop(FrameSender send_frame) {
  const uint32_t partition_count = route_.partition_count();
  const std::vector<PartitionId>& receivers = hops_[hop_index_].receivers;
  // The partitions that each receiver passes the content on to, itself included.
  std::vector<uint64_t> filters(receivers.size());
  std::vector<uint32_t> served_counts(receivers.size());
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    const auto holder = std::ranges::find(
        receivers, route_.GetNextHolder(hop_index_, self_, PartitionId(partition)));
    if (holder == receivers.end()) continue;
    filters[holder - receivers.begin()] |= GetDestinationBit(PartitionId(partition));
    ++served_counts[holder - receivers.begin()];
  }
  bool is_valid = true;
  std::vector<std::string> contents(receivers.size());
  std::vector<std::string> payloads(receivers.size());
  std::vector<uint64_t> destinations;
  RETURN_IF_ERROR(VisitParcels(content_, partition_count, [&](const RoutedParcel& parcel) {
    if (parcel.destinations.empty()) {
      for (std::string& content : contents) AppendParcel(content, parcel);
      return;
    }
    is_valid &= split_records_(parcel.payload, parcel.destinations, filters, payloads);
    for (size_t index = 0; index < receivers.size(); ++index) {
      destinations.clear();
      if (served_counts[index] > 1) {
        for (const uint64_t bits : parcel.destinations) {
          if ((bits & filters[index]) != 0) destinations.push_back(bits & filters[index]);
        }
      }
      AppendParcel(contents[index], {parcel.origin, {}, payloads[index], destinations});
    }
  }));
  if (!is_valid) return absl::DataLossError("a parcel's destinations do not match its records");
  for (size_t index = 0; index < receivers.size(); ++index) {
    send_frame({&receivers[index], 1}, hop_index_, contents[index]);
  }
  return OkStatus();
}

StatusOr<std::vector<Parcel>> Exchange::GetParcels() const {
  if (is_sum()) return std::vector{Parcel{self_, content_}};
  std::vector<Parcel> parcels;
  RETURN_IF_ERROR(VisitParcels(content_, route_.partition_count(), [&](const RoutedParcel& parcel) {
    parcels.push_back({parcel.origin, parcel.payload});
  }));
  return parcels;
}

}  // namespace neurocut::dataflow
