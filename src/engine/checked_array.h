#pragma once

#include <array>
#include <cstdint>
#include <cstring>
#include <string_view>

#include "base/bytes.h"
#include "engine/checksum.h"
#include "engine/huge_page_array.h"

namespace neurocut::engine {

// An array of units, cache lines or parts of them, which each end with their checksum. It must not
// change after ComputeChecksums. Thread safety is that of std::vector.
template <typename T, size_t kUnitBytes = kCacheLineBytes>
class CheckedArray {
 public:
  size_t size() const { return size_; }
  size_t size_bytes() const { return units_.size_bytes(); }
  std::string_view bytes() const { return ViewBytes(units_.span()); }

  const T& operator[](size_t index) const { return GetElement(units_.data(), index); }
  T& operator[](size_t index) { return const_cast<T&>(GetElement(units_.data(), index)); }
  // For a loop that keeps the address of the first element in a register.
  static const T& GetElement(const void* first_element, size_t index) {
    const Unit& unit = static_cast<const Unit*>(first_element)[index / kElementsPerUnit];
    return unit.elements[index % kElementsPerUnit];
  }

  // Appends `count` elements whose bits are 0.
  void Grow(size_t count) {
    size_ += count;
    units_.Grow((size_ + kElementsPerUnit - 1) / kElementsPerUnit - units_.size());
  }
  void Append(const T& value) {
    Grow(1);
    (*this)[size_ - 1] = value;
  }
  void ComputeChecksums() {
    for (Unit& unit : std::span(units_.data(), units_.size())) {
      char* const bytes = reinterpret_cast<char*>(&unit);
      // The CRC of the data, whose length is made a whole number of words by leading zeros.
      uint32_t head = 0;
      std::memcpy(&head, bytes, sizeof(head));
      const uint32_t checksum = ComputeCrc<kDataBytes / sizeof(uint64_t)>(
          bytes + sizeof(head), ExtendCrc(/*crc=*/0, (head ^ GetSeed(bytes)) << 32));
      std::memcpy(bytes + kDataBytes, &checksum, sizeof(checksum));
    }
  }

  // See ComputeLineSyndrome: 0 if the unit of `element`, which is in such an array, is intact.
  [[gnu::always_inline]] static uint32_t ComputeSyndrome(const T& element) {
    const size_t offset =
        kElementsPerUnit == 1 ? 0 : reinterpret_cast<uintptr_t>(&element) % kUnitBytes;
    const char* const unit = reinterpret_cast<const char*>(&element) - offset;
    return ComputeCrc<kUnitBytes / sizeof(uint64_t)>(unit, GetSeed(unit));
  }

 private:
  static constexpr size_t kDataBytes = kUnitBytes - sizeof(uint32_t);
  static constexpr size_t kElementsPerUnit = kDataBytes / sizeof(T);

  struct alignas(kUnitBytes) Unit {
    std::array<T, kElementsPerUnit> elements;
    std::array<char, kUnitBytes - sizeof(elements)> padding_and_checksum;
  };

  // A unit from another address then has the wrong checksum.
  static uint64_t GetSeed(const void* unit) {
    return reinterpret_cast<uintptr_t>(unit) / kUnitBytes;
  }

  HugePageArray<Unit> units_;
  size_t size_ = 0;
};

}  // namespace neurocut::engine
