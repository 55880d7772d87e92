#include "engine/restored_line_cache.h"

#include <algorithm>
#include <bit>

namespace neurocut::engine {

void RestoredLineCache::Reserve(size_t line_count) {
  constexpr size_t kMaxEntryCount = 1 << 15;
  const size_t entry_count = std::min(std::bit_ceil(line_count), kMaxEntryCount);
  if (entry_count <= entry_count_) return;
  entry_count_ = entry_count;
  tags_.resize(entry_count);
  std::ranges::fill(tags_, Tag{});
  lines_.resize(entry_count);
}

}  // namespace neurocut::engine
