#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "engine/gradient_buckets.h"
#include "engine/scratch_array.h"
#include "engine/sorted_list.h"

namespace neurocut::engine {

// In a sorted list:
//
//   fields = varint(source count) column(source - previous source, modulo 2^32) column(zigzag(sum))
//
// The first column has `source count` values. The later records have the source 0.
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
  // In nanoseconds, and with the page faults of new memory.
  static constexpr int64_t kGrowthSliceTime = 50'000;

  // Every index must be below `index_count`. The table first grows to fit `expected_count`
  // parameters.
  GradientTable(size_t index_count, size_t expected_count)
      : expected_count_(expected_count),
        digit_bits_((std::bit_width(index_count) + kDigitCount - 1) / kDigitCount) {}

  // If the table is too small, this adds nothing, does about kGrowthSliceTime of its growth and
  // returns false. Must not be called after ComputeSortingSlice.
  [[nodiscard]] bool TryAddGradients(std::span<const Gradient> gradients);
  // Does about 0.2 ms of the sorting, if any remains.
  void ComputeSortingSlice();

  size_t size() const { return gradient_count_; }
  bool is_sorted() const { return pass_ > kDigitCount; }
  // One for each parameter. Requires is_sorted().
  std::span<Gradient> sorted_gradients() { return gradients_; }

 private:
  static constexpr uint32_t kDigitCount = 3;

  bool is_growing() const { return target_bucket_count_ != 0; }
  void ComputeGrowthSlice();
  // Requires enough empty slots, and returns the number that it has filled.
  size_t InsertAll(std::span<const Gradient> gradients);
  void CollectGradients();
  void SortByDigit();

  size_t expected_count_;
  // From the heap, which reuses the pages of earlier steps.
  AlignedScratchArray<GradientBucket> buckets_;
  size_t gradient_count_ = 0;
  // Growth first extends buckets_ to the target, and then moves the sums out of old_buckets_.
  size_t target_bucket_count_ = 0;
  AlignedScratchArray<GradientBucket> old_buckets_;

  // Pass 0 copies the used slots to gradients_, and pass n sorts those by digit n - 1.
  uint32_t pass_ = 0;
  size_t read_count_ = 0;  // In this pass.
  uint32_t digit_bits_;
  ScratchArray<Gradient> gradients_;
  ScratchArray<Gradient> pass_output_;   // Exchanged with gradients_ after each digit.
  std::vector<uint32_t> digit_offsets_;  // These are counts until their digit's pass.
};

}  // namespace neurocut::engine
