// The checksums with which a reader detects a memory error before it uses the data. See
// journal/inline-checksums.md.
#pragma once

#include <cstdint>
#include <cstring>

#include "engine/huge_page_array.h"

#ifndef __x86_64__
#include <absl/crc/crc32c.h>
#endif

namespace neurocut::engine {

// A step of CRC-32C without its inversions, so that the result is linear in both arguments. Only
// the low half of `crc` counts, and the result is below 2^32.
[[gnu::always_inline]] inline uint64_t ExtendCrc(uint64_t crc, uint64_t word) {
#ifdef __x86_64__
  // The intrinsic could be inlined only into code that is compiled for SSE 4.2.
  asm("crc32q %1, %0" : "+r"(crc) : "rm"(word));
  return crc;
#else
  return ~static_cast<uint32_t>(
      absl::ExtendCrc32c(absl::crc32c_t{~static_cast<uint32_t>(crc)},
                         {reinterpret_cast<const char*>(&word), sizeof(word)}));
#endif
}

// ExtendCrc for the first kWordCount words at `data`.
template <size_t kWordCount>
[[gnu::always_inline]] inline uint32_t ComputeCrc(const void* data, uint64_t seed) {
  uint64_t crc = seed;
#pragma GCC unroll 8
  for (size_t index = 0; index < kWordCount; ++index) {
    uint64_t word = 0;
    std::memcpy(&word, static_cast<const char*>(data) + index * sizeof(word), sizeof(word));
    crc = ExtendCrc(crc, word);
  }
  return static_cast<uint32_t>(crc);
}

// A line has 32 checksum bits that set this value. It changes after any error of up to five bits or
// within 32 adjacent bits, and with `seed`. About one in 2^31 other errors is missed.
[[gnu::always_inline]] inline uint32_t ComputeLineSyndrome(const void* line, uint64_t seed) {
  return ComputeCrc<kCacheLineBytes / sizeof(uint64_t)>(line, seed);
}

// Detects every error of up to three bits in a 64-bit word and its checksum.
using WordChecksum = uint16_t;

// Either half of the CRC by itself misses two errors of three bits.
inline WordChecksum ComputeWordChecksum(uint64_t word) {
  const uint64_t crc = ExtendCrc(/*crc=*/0, word);
  return static_cast<WordChecksum>(crc ^ crc >> 16);
}

}  // namespace neurocut::engine
