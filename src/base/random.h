// Integer hashing and a seeded generator whose output is identical on every platform.
#pragma once

#include <cstdint>

namespace neurocut {

// A bijection in which every input bit affects every output bit (the SplitMix64 finalizer).
constexpr uint64_t MixBits(uint64_t value) {
  value = (value ^ (value >> 30)) * 0xbf58476d1ce4e5b9;
  value = (value ^ (value >> 27)) * 0x94d049bb133111eb;
  return value ^ (value >> 31);
}

inline constexpr uint64_t kGoldenRatio64 = 0x9e3779b97f4a7c15;

constexpr uint64_t CombineHashes(uint64_t first, uint64_t second) {
  return MixBits(MixBits(first + kGoldenRatio64) + second);
}

// Maps uniform 64-bit `bits` to [0, bound).
constexpr uint64_t ScaleToRange(uint64_t bits, uint64_t bound) {
  return static_cast<uint64_t>((static_cast<__uint128_t>(bits) * bound) >> 64);
}

// Not for secrets. Not thread-safe.
class Random {
 public:
  constexpr explicit Random(uint64_t seed) : state_(MixBits(seed)) {}

  constexpr uint64_t DrawBits() { return MixBits(state_ += kGoldenRatio64); }
  constexpr uint64_t DrawBelow(uint64_t bound) { return ScaleToRange(DrawBits(), bound); }
  // Uniform in [0, 1).
  constexpr double DrawFraction() { return static_cast<double>(DrawBits() >> 11) * 0x1p-53; }
  constexpr bool DrawBool(double probability) { return DrawFraction() < probability; }

 private:
  uint64_t state_;
};

}  // namespace neurocut
