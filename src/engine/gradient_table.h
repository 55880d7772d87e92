#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/sorted_list.h"

namespace neurocut {

// In a sorted list, fields = column(source - previous source, modulo 2^32) column(zigzag(sum)).
struct Gradient {
  static void AppendFields(std::string& output, std::span<const Gradient> block);
  static bool ReadFields(ByteReader& reader, std::span<Gradient> block);

  ParameterIndex index;
  NeuronId source;  // 0 unless the parameter is a connection.
  Fixed sum;
};

// Sums gradients by parameter, and then sorts the sums by index. Not thread-safe.
class GradientTable {
 public:
  // The first call of AddGradients allocates for `expected_count` parameters.
  explicit GradientTable(size_t expected_count) : expected_count_(expected_count) {}

  // Must not be called after ComputeSortingSlice.
  void AddGradients(std::span<const Gradient> gradients);
  // Does about 0.2 ms of the sorting, and returns true once it is complete.
  bool ComputeSortingSlice();

  // One for each parameter. Requires that the sorting is complete.
  std::span<const Gradient> sorted_gradients() const {
    return std::span(slots_).subspan(GetPassOffset(kDigitCount), gradient_count_);
  }

 private:
  static constexpr uint32_t kDigitCount = 3;
  static constexpr uint32_t kDigitBits = 11;

  static size_t GetBucket(ParameterIndex index, uint32_t digit) {
    return digit << kDigitBits | (index >> digit * kDigitBits) % (1U << kDigitBits);
  }
  // Where in slots_ the gradients are after `pass`. At most half of the slots are used, so the
  // radix sort needs no other memory.
  size_t GetPassOffset(uint32_t pass) const { return pass % 2 * gradient_count_; }

  void Reserve(size_t gradient_count);
  // Requires at most kBlockSize gradients, and enough empty slots.
  void InsertBlock(std::span<const Gradient> gradients);
  void CompactSlots();
  void SortByDigit();

  size_t expected_count_;
  // Linear probing over a power of 2. From the heap, which reuses the pages of earlier steps.
  std::vector<Gradient> slots_;
  size_t gradient_count_ = 0;

  // Pass 0 moves the used slots to the front, and pass n sorts them by digit n - 1.
  uint32_t pass_ = 0;
  size_t read_count_ = 0;  // In this pass.
  size_t compacted_count_ = 0;
  std::vector<uint32_t> bucket_offsets_;  // These are sizes until their digit's pass.
};

}  // namespace neurocut
