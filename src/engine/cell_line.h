// The cache line that holds eight parameters and its own checksum.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <cstring>
#include <utility>

#include "engine/checksum.h"

namespace neurocut::engine {

// The position of a line in its partition.
using LineIndex = uint32_t;
// The number of writes to a line, modulo 2^16. It is kept outside the line and enters its checksum,
// so that the line's earlier contents fail the check. See journal/lost-line-writes.md.
using WriteCount = uint16_t;

inline constexpr uint32_t kCellsPerLine = 8;
inline constexpr uint32_t kFullLineMask = (1U << kCellsPerLine) - 1;

// For each byte of a syndrome and each of its values, the checksum bits that cause it, in the form
// that CellLine::AddToSyndrome reads.
using ChecksumBitTable = std::array<std::array<uint64_t, 256>, sizeof(uint32_t)>;
extern const ChecksumBitTable kChecksumBitTable;

// A cell is a key and a value. The four highest bits of each key word are checksum bits, which make
// the CRC-32C of the whole line equal its WriteCount. No other thread may read a line while one of
// its values changes.
struct alignas(kCacheLineBytes) CellLine {
  static constexpr int kKeyBits = 28;
  static constexpr int kChecksumBitsPerKey = 32 - kKeyBits;
  static constexpr uint32_t kKeyMask = (1U << kKeyBits) - 1;

  uint32_t GetKey(size_t offset) const { return key_words[offset] & kKeyMask; }

  // 0 if this is an intact line `index` with `write_count`, or a copy of one.
  [[gnu::always_inline]] uint32_t ComputeSyndrome(LineIndex index, uint32_t write_count) const {
    return ComputeLineSyndrome(this, ~index) ^ write_count;
  }
  // For a write count of 0.
  void SetChecksum(LineIndex index) { AddToSyndrome(ComputeSyndrome(index, /*write_count=*/0)); }

  // The bits that have flipped in each value.
  using ValueFlips = std::array<uint32_t, kCellsPerLine>;

  // Call it after writing values. It restores the previous syndrome, so that an earlier memory
  // error stays detectable. `count_flips` are the bits that have flipped in the write count.
  [[gnu::always_inline]] void UpdateChecksum(const ValueFlips& flips, uint32_t count_flips) {
    // The keys are unchanged, and leading zeros do not change a CRC of 0.
    AddToSyndrome(ComputeCrc<sizeof(flips) / sizeof(uint64_t)>(flips.data(), /*seed=*/0) ^
                  count_flips);
  }
  // Returns the flipped bits.
  [[gnu::always_inline]] uint32_t WriteValue(size_t offset, float value) {
    return std::bit_cast<uint32_t>(std::exchange(values[offset], value)) ^
           std::bit_cast<uint32_t>(value);
  }
  // Both of these.
  void SetValue(size_t offset, float value, uint32_t count_flips = 0) {
    ValueFlips flips{};
    flips[offset] = WriteValue(offset, value);
    UpdateChecksum(flips, count_flips);
  }

  // Flips checksum bits so that the bits of `change` flip in the syndrome.
  [[gnu::always_inline]] void AddToSyndrome(uint32_t change) {
    constexpr uint64_t kChecksumMask = ~(uint64_t{kKeyMask} << 32 | kKeyMask);
    uint64_t bits = 0;
#pragma GCC unroll 4
    for (size_t byte = 0; byte < sizeof(change); ++byte) {
      bits ^= kChecksumBitTable[byte][change >> 8 * byte & UINT8_MAX];
    }
    // The highest bits of each half of `bits` belong to the next two keys.
#pragma GCC unroll 4
    for (size_t offset = 0; offset < kCellsPerLine; offset += 2, bits <<= kChecksumBitsPerKey) {
      uint64_t pair = 0;
      std::memcpy(&pair, &key_words[offset], sizeof(pair));
      pair ^= bits & kChecksumMask;
      std::memcpy(&key_words[offset], &pair, sizeof(pair));
    }
  }

  std::array<uint32_t, kCellsPerLine> key_words;
  std::array<float, kCellsPerLine> values;
};
static_assert(sizeof(CellLine) == kCacheLineBytes);

}  // namespace neurocut::engine
