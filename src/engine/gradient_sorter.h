#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/gradient_table.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// A radix sort of gradients by index, in slices. It keeps its memory for the next sort. Not
// thread-safe.
class GradientSorter {
 public:
  // Starts to sort the elements of `inputs`, which must outlive the sort. Their indices are in
  // [begin, end).
  void Start(std::vector<std::span<const Gradient>> inputs, uint64_t begin, uint64_t end);
  // Moves at most `max_count` gradients once, and returns their number. Requires !is_sorted().
  size_t ComputeSlice(size_t max_count);

  bool is_sorted() const { return inputs_.empty() && sorted_digit_count_ == digit_count_; }
  // Requires is_sorted().
  std::span<Gradient> sorted_gradients() { return gradients_; }

 private:
  size_t CopyInputs(size_t max_count);
  size_t SortByDigit(size_t max_count);

  std::vector<std::span<const Gradient>> inputs_;  // What is not yet in gradients_.
  ParameterIndex begin_ = 0;
  uint32_t digit_bits_ = 0;
  uint32_t digit_count_ = 0;
  uint32_t sorted_digit_count_ = 0;
  size_t read_count_ = 0;  // For the present digit.
  ScratchArray<Gradient> gradients_;
  ScratchArray<Gradient> digit_output_;  // Exchanged with gradients_ after each digit.
  std::vector<uint32_t> digit_offsets_;  // These are counts until their digit is sorted.
};

}  // namespace neurocut::engine
