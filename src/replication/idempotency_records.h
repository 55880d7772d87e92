#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstdint>
#include <deque>
#include <memory>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"

namespace neurocut::replication {

// Part of the disk format.
struct IdempotencyRecord {
  uint64_t sequence = 0;
  uint64_t content_hash = 0;
  uint64_t version = 0;
  uint32_t producer_index = 0;
  uint32_t elapsed_seconds = 0;
};

StatusOr<std::vector<IdempotencyRecord>> ParseIdempotencyRecords(std::string_view bytes);

// A queue of records. Copies share the full chunks, which are immutable, so a copy is cheap and
// another thread may use it.
class IdempotencyRecordQueue {
 public:
  size_t size() const { return chunks_.size() * kChunkSize + tail_.size() - front_offset_; }
  const IdempotencyRecord& operator[](size_t index) const;
  // An array of the records, oldest first.
  std::string Serialize() const;

  void PushBack(const IdempotencyRecord& record);
  void PopFront();

 private:
  static constexpr size_t kChunkSize = 4096;

  std::deque<std::shared_ptr<const std::vector<IdempotencyRecord>>> chunks_;
  std::vector<IdempotencyRecord> tail_;
  size_t front_offset_ = 0;
};

// The records of the last 5 minutes or 2 million batches, whichever ends first.
class IdempotencyRecords {
 public:
  const IdempotencyRecordQueue& queue() const { return queue_; }
  // Returns nullptr if there is none. The next change invalidates the result.
  const IdempotencyRecord* FindRecord(uint32_t producer_index, uint64_t sequence) const;
  // Whether every batch of `version` or a later one has its record.
  bool IsCompleteFrom(uint64_t version) const;

  // It takes precedence over an older record of the same batch id.
  void AddRecord(const IdempotencyRecord& record);
  void ExpireRecords(uint32_t elapsed_seconds);

 private:
  IdempotencyRecordQueue queue_;
  uint64_t expired_count_ = 0;
  // From (producer index, sequence) to expired_count_ plus the index in queue_.
  absl::flat_hash_map<std::pair<uint32_t, uint64_t>, uint64_t> numbers_;
};

}  // namespace neurocut::replication
