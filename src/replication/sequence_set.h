#pragma once

#include <absl/container/inlined_vector.h>

#include <cstdint>
#include <span>
#include <vector>

#include "wire/log.pb.h"

namespace neurocut::replication {

// Inclusive. `last` is at most runtime::kMaxSequence, so `last + 1` does not overflow.
struct SequenceRange {
  uint64_t first = 0;
  uint64_t last = 0;

  bool operator==(const SequenceRange&) const = default;
};

// A set of sequences, stored as ranges.
class SequenceSet {
 public:
  SequenceSet() = default;
  explicit SequenceSet(SequenceRange range) : ranges_{range} {}
  // The union of `ranges`, which may have any order.
  static SequenceSet FromRanges(std::vector<SequenceRange> ranges);

  // Ascending, and neither overlapping nor adjacent.
  std::span<const SequenceRange> ranges() const { return ranges_; }
  bool empty() const { return ranges_.empty(); }
  size_t range_count() const { return ranges_.size(); }
  bool Contains(SequenceRange range) const;
  bool Overlaps(SequenceRange range) const;
  bool OverlapsOrAdjoins(SequenceRange range) const;
  SequenceSet ComputeDifference(const SequenceSet& removed) const;

  void AddRange(SequenceRange range);
  // Returns false, and adds nothing, unless `range` is valid and follows the last range with a gap.
  [[nodiscard]] bool AppendRange(SequenceRange range);

 private:
  absl::InlinedVector<SequenceRange, 1> ranges_;
};

// The sequences that no other batch may have. Those that a batch of a file skips do not count.
inline SequenceRange GetClaimedSequences(const wire::Batch& batch) {
  return {batch.sequence(), batch.has_last_sequence() ? batch.last_sequence() : batch.sequence()};
}

void AppendRangeMessages(const SequenceSet& set,
                         google::protobuf::RepeatedPtrField<wire::SequenceRange>& messages);

}  // namespace neurocut::replication
