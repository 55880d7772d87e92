#pragma once

#include <bit>
#include <cstdint>

#include "base/random.h"

namespace neurocut::tools {

// Returns a rank in [1, value_count] with probability proportional to 1 / rank, by integer
// rejection sampling: it draws a power of two and a rank between it and the next, both uniformly,
// and accepts with probability power / rank. Requires 1 <= value_count < 2^24.
inline uint32_t DrawZipfRank(Random& random, uint32_t value_count) {
  const uint64_t power_count = std::bit_width(value_count);
  while (true) {
    const uint64_t bits = random.DrawBits();
    const uint64_t power = uint64_t{1} << ((bits >> 48) * power_count >> 16);
    const uint64_t rank = power | (bits & (power - 1));
    const bool is_accepted = (bits >> 24 & 0xffffff) * rank < power << 24;
    if (is_accepted && rank <= value_count) return rank;
  }
}

}  // namespace neurocut::tools
