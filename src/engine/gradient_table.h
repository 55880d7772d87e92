#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/scratch_array.h"
#include "engine/sorted_list.h"

namespace neurocut::engine {

// In a sorted list, fields = column(source - previous source, modulo 2^32) column(zigzag(sum)).
struct Gradient {
  static void AppendFields(std::string& output, std::span<const Gradient> block);
  static bool ReadFields(ByteReader& reader, std::span<Gradient> block);

  ParameterIndex index;
  model::NeuronId source;  // 0 unless the parameter is a connection.
  model::Fixed sum;
};

// Adds up adjacent elements of `gradients` that have equal indices, in place, and returns the sums.
std::span<Gradient> SumByIndex(std::span<Gradient> gradients);

// Sums gradients by parameter, and then sorts the sums by index. Not thread-safe.
class alignas(kCacheLineBytes) GradientTable {
 public:
  // The first call of AddGradients allocates for `expected_count` parameters.
  explicit GradientTable(size_t expected_count) : expected_count_(expected_count) {}

  // Must not be called after ComputeSortingSlice.
  void AddGradients(std::span<const Gradient> gradients);
  // Does about 0.2 ms of the sorting, if any remains.
  void ComputeSortingSlice();

  size_t size() const { return gradient_count_; }
  bool is_sorted() const { return pass_ > kDigitCount; }
  // One for each parameter. Requires is_sorted().
  std::span<Gradient> sorted_gradients() { return {slots_.data(), gradient_count_}; }

 private:
  static constexpr uint32_t kDigitCount = 3;
  static constexpr uint32_t kDigitBits = 11;

  static size_t GetBucket(ParameterIndex index, uint32_t digit) {
    return digit << kDigitBits | (index >> digit * kDigitBits) % (1U << kDigitBits);
  }

  void Rehash(size_t slot_count);
  // Requires at most kBlockSize gradients, and enough empty slots.
  void InsertBlock(std::span<const Gradient> gradients);
  void CompactSlots();
  void SortByDigit();

  size_t expected_count_;
  // Linear probing. From the heap, which reuses the pages of earlier steps.
  ScratchArray<Gradient> slots_;
  size_t gradient_count_ = 0;

  // Pass 0 moves the used slots to the front, and pass n sorts them by digit n - 1.
  uint32_t pass_ = 0;
  size_t read_count_ = 0;  // In this pass.
  size_t compacted_count_ = 0;
  ScratchArray<Gradient> pass_output_;    // Exchanged with slots_ after each digit.
  std::vector<uint32_t> bucket_offsets_;  // These are sizes until their digit's pass.
};

}  // namespace neurocut::engine
