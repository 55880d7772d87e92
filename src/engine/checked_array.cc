#include "engine/checked_array.h"

#include <cstring>
#include <span>
#include <utility>

#ifdef __SSE4_2__
#include <nmmintrin.h>
#else
#include <absl/crc/crc32c.h>
#endif

namespace neurocut::engine {
namespace {

constexpr size_t kWordsPerLine = kCacheLineBytes / sizeof(uint64_t);

// Omits the CRC's inversions, so that the result is linear in the words.
[[gnu::always_inline]] inline uint32_t HashWords(auto get_word, size_t word_count = kWordsPerLine) {
  uint64_t crc = 0;
#pragma GCC unroll 8
  for (size_t index = 0; index < word_count; ++index) {
    const uint64_t word = get_word(index);
#ifdef __SSE4_2__
    crc = _mm_crc32_u64(crc, word);
#else
    crc = ~static_cast<uint32_t>(
        absl::ExtendCrc32c(absl::crc32c_t{~static_cast<uint32_t>(crc)},
                           {reinterpret_cast<const char*>(&word), sizeof(word)}));
#endif
  }
  return static_cast<uint32_t>(crc);
}

}  // namespace

LineChecksum ComputeLineChecksum(const void* line) {
  return HashWords([line](size_t index) {
    uint64_t word = 0;
    std::memcpy(&word, static_cast<const char*>(line) + index * sizeof(word), sizeof(word));
    return word;
  });
}

LineChecksum ComputeChecksumChange(size_t word_index, uint64_t flipped_bits) {
  std::array<uint64_t, kWordsPerLine> words{};
  words[word_index] = flipped_bits;
  return HashWords([&](size_t index) { return words[index]; });
}

// Either half of the CRC by itself misses two errors of three bits.
WordChecksum ComputeWordChecksum(uint64_t word) {
  const uint32_t crc = HashWords([word](size_t) { return word; }, /*word_count=*/1);
  return static_cast<WordChecksum>(crc ^ crc >> 16);
}

[[gnu::flatten]] void LineVerifier::CompareEntries() {
  LineChecksum mismatched_bits = 0;
  for (const auto [line, checksum] : std::span(entries_).first(std::exchange(entry_count_, 0))) {
    mismatched_bits |= ComputeLineChecksum(line) ^ *checksum;
  }
  mismatched_bits_ |= mismatched_bits;
}

}  // namespace neurocut::engine
