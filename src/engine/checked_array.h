// Arrays with a checksum for each cache line, so that a reader detects a memory error before it
// uses the data. See journal/bug-bit-flip-wrong-scores.md.
#pragma once

#include <array>
#include <cstdint>

#include "engine/huge_page_array.h"

namespace neurocut::engine {

// A CRC-32C. It detects every error of up to five bits in a line and its checksum, and misses about
// one in 2^31 larger ones.
using LineChecksum = uint32_t;

LineChecksum ComputeLineChecksum(const void* line);
// The bits that flip in a line's checksum if `flipped_bits` flip in its 64-bit word `word_index`.
LineChecksum ComputeChecksumChange(size_t word_index, uint64_t flipped_bits);

// Detects every error of up to three bits in a 64-bit word and its checksum.
using WordChecksum = uint16_t;

WordChecksum ComputeWordChecksum(uint64_t word);

// Compares lines with their checksums in batches, so that their cache misses overlap.
// NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only entry_count_ entries are read.
class LineVerifier {
 public:
  // Both arguments must stay valid until VerifyLines.
  void AddLine(const void* line, const LineChecksum* checksum) {
    PrefetchLine(line);
    PrefetchLine(checksum);
    entries_[entry_count_++] = {line, checksum};
    if (entry_count_ == entries_.size()) CompareEntries();
  }

  // Returns true if every line that was ever added matches its checksum.
  [[nodiscard]] bool VerifyLines() {
    CompareEntries();
    return mismatched_bits_ == 0;
  }

 private:
  struct Entry {
    const void* line;
    const LineChecksum* checksum;
  };

  void CompareEntries();

  std::array<Entry, 128> entries_;
  size_t entry_count_ = 0;
  LineChecksum mismatched_bits_ = 0;
};

// Whoever changes an element after ComputeChecksums must update its line's checksum.
template <typename T>
class CheckedArray : public HugePageArray<T> {
 public:
  static constexpr size_t kElementsPerLine = kCacheLineBytes / sizeof(T);
  static_assert(kCacheLineBytes % sizeof(T) == 0);

  using HugePageArray<T>::HugePageArray;

  size_t GetMemoryBytes() const { return this->size_bytes() + checksums_.size_bytes(); }
  // By line.
  LineChecksum* checksums() { return checksums_.data(); }
  const LineChecksum* checksums() const { return checksums_.data(); }

  // Call it once, when the array has its final size.
  void ComputeChecksums() {
    checksums_.Grow((this->size() + kElementsPerLine - 1) / kElementsPerLine);
    for (size_t line = 0; line < checksums_.size(); ++line) {
      checksums_[line] = ComputeLineChecksum(this->data() + line * kElementsPerLine);
    }
  }

  // Adds the line that holds the element `index`.
  void AddLineTo(LineVerifier& verifier, size_t index) const {
    const size_t line = index / kElementsPerLine;
    verifier.AddLine(this->data() + line * kElementsPerLine, checksums() + line);
  }
  // The same for the elements `index` and `index` + 1.
  void AddPairTo(LineVerifier& verifier, size_t index) const {
    AddLineTo(verifier, index);
    if ((index + 1) % kElementsPerLine == 0) AddLineTo(verifier, index + 1);
  }

 private:
  HugePageArray<LineChecksum> checksums_;
};

}  // namespace neurocut::engine
