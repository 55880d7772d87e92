#include "engine/gradient_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neurocut::engine {
namespace {

constexpr size_t kSlotsPerSlice = 1 << 15;

void AppendUsedSlots(std::span<const GradientBucket> buckets, ScratchArray<Gradient>& gradients) {
  Appender appender(gradients, buckets.size() * GradientBucket::kSlotCount);
  for (const auto& [indices, sources, sums] : buckets) {
#pragma GCC unroll 4
    for (size_t slot = 0; slot < GradientBucket::kSlotCount; ++slot) {
      const ParameterIndex index = indices[slot];
      appender.AppendIf(index != kNoParameterIndex, index, sources[slot], sums[slot]);
    }
  }
}

}  // namespace

void Gradient::AppendFields(std::string& output, std::span<const Gradient> block) {
  size_t source_count = block.size();
  while (source_count > 0 && block[source_count - 1].source == 0) --source_count;
  AppendVarint(output, source_count);
  BlockColumn codes;
  model::NeuronId source = 0;
#pragma GCC unroll 4
  for (size_t position = 0; position < source_count; ++position) {
    codes[position] = block[position].source - source;
    source = block[position].source;
  }
  AppendColumn(output, std::span(codes).first(source_count));
#pragma GCC unroll 4
  for (size_t position = 0; position < block.size(); ++position) {
    codes[position] = EncodeZigzag(block[position].sum);
  }
  AppendColumn(output, std::span(codes).first(block.size()));
}

bool Gradient::ReadFields(ByteReader& reader, std::span<Gradient> block) {
  const uint64_t source_count = reader.ReadVarint();
  BlockColumn source_gaps;
  BlockColumn sums;
  if (source_count > block.size() ||
      !ReadColumn(reader, std::span(source_gaps).first(source_count)) ||
      !ReadColumn(reader, std::span(sums).first(block.size()))) {
    return false;
  }
  model::NeuronId source = 0;
#pragma GCC unroll 4
  for (size_t position = 0; position < source_count; ++position) {
    source += static_cast<model::NeuronId>(source_gaps[position]);
    block[position].source = source;
    block[position].sum = DecodeZigzag(sums[position]);
  }
#pragma GCC unroll 4
  for (size_t position = source_count; position < block.size(); ++position) {
    block[position].source = 0;
    block[position].sum = DecodeZigzag(sums[position]);
  }
  return true;
}

std::span<Gradient> SumByIndex(std::span<Gradient> gradients) {
  if (gradients.empty()) return gradients;
  size_t last = 0;
  Gradient total = gradients.front();
  for (const Gradient gradient : gradients.subspan(1)) {
    const bool is_same = gradient.index == total.index;
    last += is_same ? 0 : 1;
    total = {gradient.index, gradient.source,
             model::AddFixed(gradient.sum, total.sum & -model::Fixed{is_same})};
    gradients[last] = total;
  }
  return gradients.first(last + 1);
}

bool GradientTable::TryAddGradients(std::span<const Gradient> gradients) {
  NEUROCUT_CHECK(pass_ == 0 && read_count_ == 0);
  if (const size_t max_size = gradient_count_ + gradients.size();
      !is_growing() && 3 * max_size > 2 * buckets_.size() * GradientBucket::kSlotCount) {
    target_bucket_count_ =
        std::max(expected_count_ * 9 / 4, 4 * max_size) / GradientBucket::kSlotCount + 1;
    std::swap(buckets_, old_buckets_);
    buckets_.reserve(target_bucket_count_);
  }
  if (is_growing()) {
    ComputeGrowthSlice();
    return false;
  }
  gradient_count_ += InsertAll(gradients);
  return true;
}

size_t GradientTable::InsertAll(std::span<const Gradient> gradients) {
  size_t new_count = 0;
  for (size_t first = 0; first < gradients.size(); first += kMaxGradientsPerInsertion) {
    const size_t count = std::min(kMaxGradientsPerInsertion, gradients.size() - first);
    new_count += InsertGradients(gradients.subspan(first, count), buckets_);
  }
  return new_count;
}

void GradientTable::ComputeGrowthSlice() {
  constexpr size_t kBucketsPerSlice = 2048;
  if (const size_t count = std::min(kBucketsPerSlice, target_bucket_count_ - buckets_.size())) {
    buckets_.resize(buckets_.size() + count);
    std::ranges::fill(std::span(buckets_).last(count), GradientBucket());
    if (buckets_.size() < target_bucket_count_) return;
  }
  const size_t count = std::min(kBucketsPerSlice, old_buckets_.size());
  ScratchArray<Gradient> gradients;
  AppendUsedSlots(std::span(old_buckets_).last(count), gradients);
  // Buckets come from the high bits of the hash, so this writes nearly sequentially.
  InsertAll(gradients);
  old_buckets_.resize(old_buckets_.size() - count);
  if (old_buckets_.size() != 0) return;
  old_buckets_ = {};
  target_bucket_count_ = 0;
}

void GradientTable::ComputeSortingSlice() {
  // The request that started the growth may have continued on another thread's table.
  if (is_growing()) return ComputeGrowthSlice();
  if (is_sorted()) return;
  // A small table takes all its passes in one slice.
  do {
    pass_ == 0 ? CollectGradients() : SortByDigit();
  } while (!is_sorted() && read_count_ == 0 && gradient_count_ < kSlotsPerSlice / 4);
}

void GradientTable::CollectGradients() {
  const uint32_t digit_bits = digit_bits_;
  const uint32_t digit_mask = (1U << digit_bits) - 1;
  digit_offsets_.resize(kDigitCount << digit_bits);
  const size_t count =
      std::min(kSlotsPerSlice / GradientBucket::kSlotCount, buckets_.size() - read_count_);
  const size_t old_size = gradients_.size();
  gradients_.reserve(gradient_count_ + count * GradientBucket::kSlotCount);
  AppendUsedSlots(std::span(buckets_).subspan(read_count_, count), gradients_);
  for (uint32_t digit = 0; digit < kDigitCount; ++digit) {
    uint32_t* const counts = &digit_offsets_[digit << digit_bits];
#pragma GCC unroll 4
    for (const Gradient& gradient : std::span(gradients_).subspan(old_size)) {
      ++counts[gradient.index >> digit * digit_bits & digit_mask];
    }
  }
  read_count_ += count;
  if (read_count_ < buckets_.size()) return;
  buckets_ = {};
  read_count_ = 0;
  ++pass_;
}

void GradientTable::SortByDigit() {
  const uint32_t digit = pass_ - 1;
  const uint32_t shift = digit * digit_bits_;
  const uint32_t digit_mask = (1U << digit_bits_) - 1;
  uint32_t* const offsets = &digit_offsets_[digit << digit_bits_];
  if (read_count_ == 0) {
    std::exclusive_scan(offsets, offsets + digit_mask + 1, offsets, 0U);
    pass_output_.resize(gradient_count_);
  }
  const size_t count = std::min(kSlotsPerSlice, gradient_count_ - read_count_);
  Gradient* const output = pass_output_.data();
#pragma GCC unroll 4
  for (const Gradient& gradient : std::span(gradients_).subspan(read_count_, count)) {
    Gradient* const slot = output + offsets[gradient.index >> shift & digit_mask]++;
    *slot = gradient;
    // The hardware cannot follow so many streams.
    PrefetchAhead(slot, kCacheLineBytes);
  }
  read_count_ += count;
  if (read_count_ < gradient_count_) return;
  std::swap(gradients_, pass_output_);
  read_count_ = 0;
  ++pass_;
}

}  // namespace neurocut::engine
