#pragma once

#include <algorithm>
#include <cstddef>

namespace neurocut::engine {

// Calls visit(position) for each position in [0, count), and prefetch(position) at least 32
// positions earlier, so that the cache misses overlap with the visits. The prefetches come in runs
// that fit the CPU's miss buffers; see PrefetchLine for why they are not interleaved one by one.
[[gnu::always_inline]] inline void VisitWithPrefetch(size_t count, auto prefetch, auto visit) {
  constexpr size_t kRunLength = 16;
  constexpr size_t kDistance = 2 * kRunLength;
  for (size_t position = 0, prefetched_count = 0; position < count;) {
    const size_t end = std::min(count, position + kRunLength);
    const size_t prefetch_end = std::min(count, end + kDistance);
#pragma GCC unroll 2
    for (; prefetched_count < prefetch_end; ++prefetched_count) prefetch(prefetched_count);
    for (; position < end; ++position) visit(position);
  }
}

}  // namespace neurocut::engine
