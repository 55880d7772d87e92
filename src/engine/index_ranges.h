// Sliced work on records that ascend by cell index. It is divided into ranges of indices, each of
// which one thread at a time advances.
#pragma once

#include <algorithm>
#include <vector>

#include "base/status.h"
#include "base/thread_pool.h"

namespace neurocut::engine {

// The cost of a record depends on its kind of cell. With several ranges for each thread, those that
// run together are adjacent, and so their slices take equally long.
inline size_t ChooseRangeCount(size_t record_count, const ThreadPool& threads) {
  constexpr size_t kMinRecordsPerThread = 2'000;
  constexpr size_t kRecordsPerRange = 30'000;
  constexpr size_t kMaxRangesPerThread = 4;
  const size_t thread_count = std::min(threads.thread_count(), record_count / kMinRecordsPerThread);
  if (thread_count <= 1) return 1;
  return thread_count *
         std::clamp<size_t>(record_count / thread_count / kRecordsPerRange, 1, kMaxRangesPerThread);
}

// Computes one slice of the first incomplete ranges, one for each thread. Returns true once all
// ranges are complete.
template <typename Range>
StatusOr<bool> ComputeRangeSlices(std::vector<Range>& ranges, ThreadPool& threads) {
  std::vector<Range*> selected_ranges;
  for (Range& range : ranges) {
    if (selected_ranges.size() == threads.thread_count()) break;
    if (!range.is_complete()) selected_ranges.push_back(&range);
  }
  RETURN_IF_ERROR(RunFallibleTasks(threads, selected_ranges.size(), [&](size_t index, size_t) {
    return selected_ranges[index]->ComputeSlice();
  }));
  return std::ranges::all_of(ranges, &Range::is_complete);
}

}  // namespace neurocut::engine
