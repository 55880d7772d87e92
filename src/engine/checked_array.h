#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/bytes.h"
#include "engine/checksum.h"
#include "engine/huge_page_array.h"

namespace neurocut::engine {

// An array whose cache lines each end with their checksum. It must not change after
// ComputeChecksums. Thread safety is that of std::vector.
template <typename T>
class CheckedArray {
 public:
  size_t size() const { return size_; }
  size_t size_bytes() const { return lines_.size_bytes(); }
  std::string_view bytes() const { return ViewBytes(lines_.span()); }

  const T& operator[](size_t index) const { return GetElement(lines_.data(), index); }
  T& operator[](size_t index) { return const_cast<T&>(GetElement(lines_.data(), index)); }
  // For a loop that keeps the address of the first element in a register.
  static const T& GetElement(const void* first_element, size_t index) {
    const Line& line = static_cast<const Line*>(first_element)[index / kElementsPerLine];
    return line.elements[index % kElementsPerLine];
  }

  // Appends `count` elements whose bits are 0.
  void Grow(size_t count) {
    size_ += count;
    lines_.Grow((size_ + kElementsPerLine - 1) / kElementsPerLine - lines_.size());
  }
  void Append(const T& value) {
    Grow(1);
    (*this)[size_ - 1] = value;
  }
  void ComputeChecksums() {
    for (Line& line : std::span(lines_.data(), lines_.size())) {
      char* const bytes = reinterpret_cast<char*>(&line);
      // The CRC of the data, whose length is made a whole number of words by leading zeros.
      uint32_t head = 0;
      std::memcpy(&head, bytes, sizeof(head));
      const uint32_t checksum = ComputeCrc<kDataBytes / sizeof(uint64_t)>(
          bytes + sizeof(head), ExtendCrc(/*crc=*/0, uint64_t{head ^ GetSeed(bytes)} << 32));
      std::memcpy(bytes + kDataBytes, &checksum, sizeof(checksum));
    }
  }

  // 0 if the line of `element`, which is in such an array, is intact.
  [[gnu::always_inline]] static uint32_t ComputeSyndrome(const T& element) {
    const size_t offset =
        kElementsPerLine == 1 ? 0 : reinterpret_cast<uintptr_t>(&element) % kCacheLineBytes;
    const char* const line = reinterpret_cast<const char*>(&element) - offset;
    return ComputeLineSyndrome(line, GetSeed(line));
  }

 private:
  static constexpr size_t kDataBytes = kCacheLineBytes - sizeof(uint32_t);
  static constexpr size_t kElementsPerLine = kDataBytes / sizeof(T);

  struct alignas(kCacheLineBytes) Line {
    std::array<T, kElementsPerLine> elements;
    std::array<char, kCacheLineBytes - sizeof(elements)> padding_and_checksum;
  };

  // A line from another address then has the wrong checksum.
  static uint32_t GetSeed(const void* line) {
    return static_cast<uint32_t>(reinterpret_cast<uintptr_t>(line) / kCacheLineBytes);
  }

  HugePageArray<Line> lines_;
  size_t size_ = 0;
};

}  // namespace neurocut::engine
