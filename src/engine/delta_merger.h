#pragma once

#include <memory>
#include <span>
#include <vector>

#include "base/shared_work.h"
#include "engine/delta.h"
#include "engine/list_merger.h"

namespace neurocut::engine {

// Decodes the deltas of a step, and merges them into one ascending sequence. Not thread-safe.
class DeltaMerger {
 public:
  // The bytes of `deltas` must outlive this object. The workers start at once.
  DeltaMerger(ParsedLists deltas, ThreadPool& threads);

  size_t difference_count() const { return deltas_.record_count; }

  // Does about 0.3 ms of the work, and returns true once it is complete. Fails with
  // kDataLoss if a delta is malformed, or if two have the same index.
  StatusOr<bool> ComputeSlice() { return work_->ComputeSlice(); }
  // The number of cells that the differences cover. Requires that ComputeSlice has returned true.
  size_t CountCells(const CellStore& store) const;
  // Removes and returns up to `max_count` of the next differences, and none only at the end.
  // Requires that ComputeSlice has returned true.
  std::span<const CellDifference> TakeDifferences(size_t max_count);

 private:
  struct alignas(kCacheLineBytes) Range {
    bool is_complete() const { return merger.is_complete(); }
    Status ComputeSlice();

    ListMerger<CellDifference> merger;
    std::vector<CellDifference> differences;
    size_t taken_count = 0;
  };

  ParsedLists deltas_;
  std::vector<Range> ranges_;
  std::unique_ptr<SharedWork> work_;  // Last, so that its slices end before the other members do.
};

}  // namespace neurocut::engine
