#include "engine/gradient_sorter.h"

#include <algorithm>
#include <bit>
#include <numeric>
#include <utility>

namespace neurocut::engine {

void GradientSorter::Start(std::vector<std::span<const Gradient>> inputs, uint64_t begin,
                           uint64_t end) {
  constexpr uint32_t kMaxDigitBits = 10;
  NEUROCUT_CHECK(begin < end && is_sorted());
  inputs_ = std::move(inputs);
  begin_ = begin;
  const uint32_t index_bits = std::bit_width((end - begin - 1) | 1);
  digit_count_ = (index_bits + kMaxDigitBits - 1) / kMaxDigitBits;
  digit_bits_ = (index_bits + digit_count_ - 1) / digit_count_;
  sorted_digit_count_ = 0;
  digit_offsets_.assign(digit_count_ << digit_bits_, 0);
  size_t count = 0;
  for (const std::span<const Gradient> input : inputs_) count += input.size();
  for (ScratchArray<Gradient>* array : {&gradients_, &digit_output_}) {
    array->clear();
    array->resize(count);
  }
  gradients_.clear();
}

size_t GradientSorter::ComputeSlice(size_t max_count) {
  return inputs_.empty() ? SortByDigit(max_count) : CopyInputs(max_count);
}

size_t GradientSorter::CopyInputs(size_t max_count) {
  // The hardware prefetches the rest of a longer input.
  constexpr size_t kMaxPrefetchedCount = 64;
  const size_t old_size = gradients_.size();
  size_t count = 0;
  while (!inputs_.empty() && count < max_count) {
    if (inputs_.size() > 1) {
      const std::span<const Gradient> next = inputs_.end()[-2];
      for (size_t position = 0; position < std::min(next.size(), kMaxPrefetchedCount);
           position += kCacheLineBytes / sizeof(Gradient)) {
        PrefetchLine(&next[position]);
      }
    }
    std::span<const Gradient>& input = inputs_.back();
    const size_t part_size = std::min(input.size(), max_count - count);
    count += part_size;
    gradients_.resize(old_size + count);
    std::copy_n(input.data(), part_size, gradients_.end() - part_size);
    input = input.subspan(part_size);
    if (input.empty()) inputs_.pop_back();
  }
  const ParameterIndex begin = begin_;
  const uint32_t digit_mask = (1U << digit_bits_) - 1;
  for (uint32_t digit = 0; digit < digit_count_; ++digit) {
    const uint32_t shift = digit * digit_bits_;
    uint32_t* const counts = &digit_offsets_[digit << digit_bits_];
#pragma GCC unroll 4
    for (const Gradient& gradient : std::span(gradients_).subspan(old_size)) {
      ++counts[(gradient.index - begin) >> shift & digit_mask];
    }
  }
  return count;
}

size_t GradientSorter::SortByDigit(size_t max_count) {
  const ParameterIndex begin = begin_;
  const uint32_t shift = sorted_digit_count_ * digit_bits_;
  const uint32_t digit_mask = (1U << digit_bits_) - 1;
  uint32_t* const offsets = &digit_offsets_[sorted_digit_count_ << digit_bits_];
  if (read_count_ == 0) std::exclusive_scan(offsets, offsets + digit_mask + 1, offsets, 0U);
  const size_t count = std::min(max_count, gradients_.size() - read_count_);
  Gradient* const output = digit_output_.data();
#pragma GCC unroll 4
  for (const Gradient& gradient : std::span(gradients_).subspan(read_count_, count)) {
    Gradient* const slot = output + offsets[(gradient.index - begin) >> shift & digit_mask]++;
    *slot = gradient;
    // The hardware cannot follow so many streams.
    PrefetchAhead(slot, kCacheLineBytes);
  }
  read_count_ += count;
  if (read_count_ < gradients_.size()) return count;
  std::swap(gradients_, digit_output_);
  read_count_ = 0;
  ++sorted_digit_count_;
  return count;
}

}  // namespace neurocut::engine
