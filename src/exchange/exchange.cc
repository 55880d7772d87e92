#include "exchange/exchange.h"

#include <algorithm>
#include <cstring>

#include "base/bytes.h"

namespace neurocut {
namespace {

struct ParcelHeader {
  uint16_t origin;
  uint16_t destination;  // Not used in a broadcast.
  uint32_t size;
};

void AppendParcel(std::string& content, ParcelHeader header, std::string_view payload) {
  if (payload.empty()) return;
  header.size = payload.size();
  AppendValue(content, header);
  content.append(payload);
}

Status VisitParcels(std::string_view content, uint32_t partition_count,
                    absl::FunctionRef<void(ParcelHeader, std::string_view)> visit) {
  ByteReader reader(content);
  while (!reader.empty()) {
    const auto header = reader.ReadValue<ParcelHeader>();
    const std::string_view payload = reader.ReadBytes(header.size);
    if (!reader.ok() || std::max(header.origin, header.destination) >= partition_count) {
      return absl::DataLossError("an exchange frame is malformed");
    }
    visit(header, payload);
  }
  return OkStatus();
}

}  // namespace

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
                   std::vector<std::string> payloads)
    : route_(route),
      self_(self),
      kind_(kind),
      hops_(kind == ExchangeKind::kGroupSum ? std::vector{route.PlanGather(self)}
                                            : route.PlanAllToAll(self)),
      received_frames_(hops_.size()) {
  NEUROCUT_CHECK(payloads.size() == (kind == ExchangeKind::kScatter ? route.partition_count() : 1));
  if (is_sum()) {
    content_ = std::move(payloads.front());
    return;
  }
  for (size_t index = 0; index < payloads.size(); ++index) {
    AppendParcel(content_, {static_cast<uint16_t>(self.value()), static_cast<uint16_t>(index)},
                 payloads[index]);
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
  send_frame(hop.receivers, hop_index_, content_);
  if (!hop.keeps_content) content_.clear();
  return OkStatus();
}

Status Exchange::ScatterHop(FrameSender send_frame) {
  std::vector<std::string> contents(route_.partition_count());
  RETURN_IF_ERROR(VisitParcels(
      content_, route_.partition_count(), [&](ParcelHeader header, std::string_view payload) {
        const PartitionId holder =
            route_.GetNextHolder(hop_index_, self_, PartitionId(header.destination));
        AppendParcel(contents[holder.value()], header, payload);
      }));
  for (const PartitionId& receiver : hops_[hop_index_].receivers) {
    send_frame({&receiver, 1}, hop_index_, contents[receiver.value()]);
  }
  content_ = std::move(contents[self_.value()]);
  return OkStatus();
}

StatusOr<std::vector<Parcel>> Exchange::GetParcels() const {
  if (is_sum()) return std::vector{Parcel{self_, content_}};
  std::vector<Parcel> parcels;
  RETURN_IF_ERROR(VisitParcels(content_, route_.partition_count(),
                               [&](ParcelHeader header, std::string_view payload) {
                                 parcels.push_back({PartitionId(header.origin), payload});
                               }));
  return parcels;
}

}  // namespace neurocut
