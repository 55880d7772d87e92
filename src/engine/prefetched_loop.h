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
  size_t position = 0;
  for (size_t first = 0; first < std::min(count, kDistance); ++first) prefetch(first);
  while (position + kDistance + kRunLength <= count) {
#pragma GCC unroll 4
    for (size_t offset = 0; offset < kRunLength; ++offset) prefetch(position + kDistance + offset);
    for (const size_t end = position + kRunLength; position < end; ++position) visit(position);
  }
  for (size_t last = position + kDistance; last < count; ++last) prefetch(last);
  for (; position < count; ++position) visit(position);
}

}  // namespace neurocut::engine
