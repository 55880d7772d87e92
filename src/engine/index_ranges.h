// Sliced work on records that ascend by cell index. It is divided into ranges of indices, each of
// which one thread at a time advances.
#pragma once

#include <algorithm>
#include <memory>
#include <vector>

#include "base/shared_work.h"
#include "base/status.h"
#include "base/thread_pool.h"

namespace neurocut::engine {

// The cost of a record depends on its kind of cell. With several ranges for each thread, the
// threads still finish together.
inline size_t ChooseRangeCount(size_t record_count, const ThreadPool& threads) {
  constexpr size_t kMinRecordsPerThread = 2'000;
  constexpr size_t kRecordsPerRange = 15'000;
  constexpr size_t kMaxRangesPerThread = 8;
  const size_t thread_count = std::min(threads.thread_count(), record_count / kMinRecordsPerThread);
  if (thread_count <= 1) return 1;
  return thread_count *
         std::clamp<size_t>(record_count / thread_count / kRecordsPerRange, 1, kMaxRangesPerThread);
}

// Starts computing `ranges`, which must outlive the result.
template <typename Range>
std::unique_ptr<SharedWork> StartRanges(std::vector<Range>& ranges, ThreadPool& threads) {
  return std::make_unique<SharedWork>(threads, ranges.size(),
                                      [first = ranges.data()](size_t index) -> StatusOr<bool> {
                                        RETURN_IF_ERROR(first[index].ComputeSlice());
                                        return first[index].is_complete();
                                      });
}

}  // namespace neurocut::engine
