#include "protocol/controller/ledger.h"

#include <algorithm>

#include "base/bytes.h"
#include "runtime/gateway_service.h"

namespace neurocut {
namespace {

constexpr uint32_t kReceiptSeconds = 300;
constexpr size_t kMinReceiptCount = 65'536;
constexpr size_t kMaxReceiptCount = 2'000'000;

// The first range that contains `sequence`, is adjacent to it or comes after it.
auto FindNearestRange(auto& ranges, uint64_t sequence) {
  return std::ranges::lower_bound(ranges, sequence, {},
                                  [](const auto& range) { return range.last + 1; });
}

}  // namespace

StatusOr<Ledger> Ledger::FromSnapshot(const wire::LedgerSnapshot& snapshot) {
  Ledger ledger{Version(snapshot.version())};
  for (const wire::ProducerState& state : snapshot.producers()) {
    std::vector<Range>& ranges = ledger.producers_[ledger.AddProducer(state.producer_id())].ranges;
    for (const wire::SequenceRange& range : state.ranges()) {
      if (range.first() > range.last() ||
          (!ranges.empty() && range.first() <= ranges.back().last + 1)) {
        return absl::DataLossError("a ledger snapshot has sequence ranges out of order");
      }
      ranges.push_back({range.first(), range.last()});
      ++ledger.range_count_;
    }
  }
  const auto receipts = CopyArray<Receipt>(snapshot.receipts());
  if (!receipts) return absl::DataLossError("a ledger snapshot has an incomplete receipt");
  for (const Receipt& receipt : *receipts) ledger.AddReceipt(receipt);
  return ledger;
}

wire::LedgerSnapshot Ledger::MakeSnapshot() const {
  wire::LedgerSnapshot snapshot;
  snapshot.set_version(version_.value());
  for (const Producer& producer : producers_) *snapshot.add_producers() = GetProducer(producer.id);
  std::string& bytes = *snapshot.mutable_receipts();
  bytes.reserve(receipts_.size() * sizeof(Receipt));
  for (const Receipt& receipt : receipts_) AppendValue(bytes, receipt);
  return snapshot;
}

const Ledger::Producer* Ledger::FindProducer(const std::string& producer_id) const {
  const auto found = producer_indices_.find(producer_id);
  return found == producer_indices_.end() ? nullptr : &producers_[found->second];
}

uint32_t Ledger::AddProducer(const std::string& producer_id) {
  const auto [entry, is_new] = producer_indices_.try_emplace(producer_id, producers_.size());
  if (is_new) producers_.push_back({producer_id});
  has_user_batches_ |= !producer_id.starts_with(kBenchProducerPrefix);
  return entry->second;
}

bool Ledger::IsApplied(const wire::Batch& batch) const {
  const Producer* producer = FindProducer(batch.producer_id());
  if (producer == nullptr) return false;
  const auto range = std::ranges::lower_bound(producer->ranges, batch.sequence(), {}, &Range::last);
  return range != producer->ranges.end() && range->first <= batch.sequence();
}

const Ledger::Receipt* Ledger::FindReceipt(const wire::Batch& batch) const {
  const auto producer = producer_indices_.find(batch.producer_id());
  if (producer == producer_indices_.end()) return nullptr;
  const auto number = receipt_numbers_.find(std::pair(producer->second, batch.sequence()));
  if (number == receipt_numbers_.end()) return nullptr;
  return &receipts_[number->second - expired_receipt_count_];
}

wire::ProducerState Ledger::GetProducer(const std::string& producer_id) const {
  wire::ProducerState state;
  state.set_producer_id(producer_id);
  if (const Producer* producer = FindProducer(producer_id)) {
    for (const Range& range : producer->ranges) {
      wire::SequenceRange& output = *state.add_ranges();
      output.set_first(range.first);
      output.set_last(range.last);
    }
  }
  return state;
}

Status Ledger::CheckLimits(const wire::Batch& batch) const {
  const Producer* producer = FindProducer(batch.producer_id());
  if (producer == nullptr) {
    if (producers_.size() < kMaxProducerCount) return OkStatus();
    return MakeError(StatusCode::kOutOfRange,
                     "the cluster has reached its limit of {} producers; reuse a producer_id",
                     kMaxProducerCount);
  }
  const auto range = FindNearestRange(producer->ranges, batch.sequence());
  const bool opens_gap = range == producer->ranges.end() || range->first > batch.sequence() + 1;
  if (!opens_gap) return OkStatus();
  if (range_count_ >= kMaxTotalRangeCount &&
      producer->ranges.size() >= kReservedRangesPerProducer) {
    return MakeError(StatusCode::kOutOfRange,
                     "sequence {} would exceed the limit of {} open gaps for all producers; send "
                     "the missing sequences first",
                     batch.sequence(), kMaxTotalRangeCount);
  }
  if (producer->ranges.size() < kMaxRangesPerProducer) return OkStatus();
  return MakeError(StatusCode::kOutOfRange,
                   "sequence {} would exceed the limit of {} open gaps for one producer; send the "
                   "missing sequences first",
                   batch.sequence(), kMaxRangesPerProducer);
}

void Ledger::ApplyRecord(const wire::Record& record,
                         std::span<const wire::Segment* const> segments) {
  version_ = Version(record.version());
  const auto elapsed_seconds = static_cast<uint32_t>(record.elapsed_ms() / 1000);
  for (int segment_index = 0; segment_index < record.segments_size(); ++segment_index) {
    const auto& rejected = record.segments(segment_index).rejected_batches();
    const auto& batches = segments[segment_index]->batches();
    for (int index = 0; index < batches.size(); ++index) {
      if (std::ranges::binary_search(rejected, static_cast<uint32_t>(index))) continue;
      const wire::Batch& batch = batches[index];
      const uint32_t producer_index = AddProducer(batch.producer_id());
      AddSequence(producers_[producer_index].ranges, batch.sequence());
      AddReceipt({batch.sequence(), batch.content_hash(), record.version(), producer_index,
                  elapsed_seconds});
    }
  }
  ExpireReceipts(elapsed_seconds);
}

void Ledger::AddSequence(std::vector<Range>& ranges, uint64_t sequence) {
  const auto range = FindNearestRange(ranges, sequence);
  if (range == ranges.end() || range->first > sequence + 1) {
    ranges.insert(range, {sequence, sequence});
    ++range_count_;
    return;
  }
  range->first = std::min(range->first, sequence);
  range->last = std::max(range->last, sequence);
  if (const auto next = range + 1; next != ranges.end() && next->first == range->last + 1) {
    range->last = next->last;
    ranges.erase(next);
    --range_count_;
  }
}

void Ledger::AddReceipt(const Receipt& receipt) {
  receipt_numbers_[{receipt.producer_index, receipt.sequence}] =
      expired_receipt_count_ + receipts_.size();
  receipts_.push_back(receipt);
}

void Ledger::ExpireReceipts(uint32_t elapsed_seconds) {
  while (receipts_.size() > kMaxReceiptCount ||
         (receipts_.size() > kMinReceiptCount &&
          receipts_.front().elapsed_seconds + kReceiptSeconds < elapsed_seconds)) {
    receipt_numbers_.erase(std::pair(receipts_.front().producer_index, receipts_.front().sequence));
    receipts_.pop_front();
    ++expired_receipt_count_;
  }
}

}  // namespace neurocut
