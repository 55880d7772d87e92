#include "replication/idempotency_records.h"

#include "base/bytes.h"

namespace neurocut::replication {
namespace {

constexpr uint32_t kIdempotencyRecordSeconds = 300;
constexpr size_t kMinIdempotencyRecordCount = 65'536;
constexpr size_t kMaxIdempotencyRecordCount = 2'000'000;

}  // namespace

StatusOr<std::vector<IdempotencyRecord>> ParseIdempotencyRecords(std::string_view bytes) {
  if (auto records = CopyArray<IdempotencyRecord>(bytes)) return *std::move(records);
  return absl::DataLossError(
      "a snapshot of the applied batches has an incomplete idempotency record");
}

const IdempotencyRecord& IdempotencyRecordQueue::operator[](size_t index) const {
  const size_t position = front_offset_ + index;
  const size_t chunk_index = position / kChunkSize;
  return (chunk_index < chunks_.size() ? *chunks_[chunk_index] : tail_)[position % kChunkSize];
}

std::string IdempotencyRecordQueue::Serialize() const {
  std::string bytes;
  bytes.reserve(size() * sizeof(IdempotencyRecord));
  for (size_t index = 0; index < size(); ++index) AppendValue(bytes, (*this)[index]);
  return bytes;
}

void IdempotencyRecordQueue::PushBack(const IdempotencyRecord& record) {
  tail_.push_back(record);
  if (tail_.size() < kChunkSize) return;
  chunks_.push_back(
      std::make_shared<const std::vector<IdempotencyRecord>>(std::exchange(tail_, {})));
}

void IdempotencyRecordQueue::PopFront() {
  if (++front_offset_ < kChunkSize) return;
  chunks_.pop_front();
  front_offset_ = 0;
}

const IdempotencyRecord* IdempotencyRecords::FindRecord(uint32_t producer_index,
                                                        uint64_t sequence) const {
  const auto number = numbers_.find(std::pair(producer_index, sequence));
  return number == numbers_.end() ? nullptr : &queue_[number->second - expired_count_];
}

bool IdempotencyRecords::IsCompleteFrom(uint64_t version) const {
  // Expiry may have removed a part of the oldest version's records.
  return queue_.size() != 0 &&
         version >= queue_[0].version + (queue_.size() < kMinIdempotencyRecordCount ? 0 : 1);
}

void IdempotencyRecords::AddRecord(const IdempotencyRecord& record) {
  numbers_[{record.producer_index, record.sequence}] = expired_count_ + queue_.size();
  queue_.PushBack(record);
}

void IdempotencyRecords::ExpireRecords(uint32_t elapsed_seconds) {
  while (queue_.size() > kMaxIdempotencyRecordCount ||
         (queue_.size() > kMinIdempotencyRecordCount &&
          queue_[0].elapsed_seconds + kIdempotencyRecordSeconds < elapsed_seconds)) {
    const auto number = numbers_.find(std::pair(queue_[0].producer_index, queue_[0].sequence));
    if (number->second == expired_count_) numbers_.erase(number);
    queue_.PopFront();
    ++expired_count_;
  }
}

}  // namespace neurocut::replication
