#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

namespace neurocut {

// Wide enough to stand for its input: 20 million values collide with a probability below 10^-24.
struct Hash128 {
  uint64_t high = 0;
  uint64_t low = 0;

  auto operator<=>(const Hash128&) const = default;
};

// XXH3, 128 bits.
Hash128 HashBytes128(std::string_view bytes);

}  // namespace neurocut
