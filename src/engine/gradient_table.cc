#include "engine/gradient_table.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neurocut::engine {
namespace {

constexpr size_t kBucketsPerSlice = 2048;
constexpr size_t kCachedBucketCount = 8192;
constexpr size_t kMaxFlushedCount = 2 << 20;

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
  constexpr size_t kSlotCount = GradientBucket::kSlotCount;
  if (is_growing() || flushed_bucket_count_ != 0) {
    ComputeFlushSlice();
    return false;
  }
  const size_t max_count = used_slot_count_ + gradients.size();
  if (3 * max_count <= 2 * buckets_.size() * kSlotCount) {
    used_slot_count_ += InsertAll(gradients);
    return true;
  }
  size_t bucket_count = 4 * max_count / kSlotCount;
  if (flushed_count_ < kMaxFlushedCount) {
    bucket_count = std::min(std::max(bucket_count, 2 * expected_count_ / kSlotCount),
                            std::max(kCachedBucketCount, 4 * gradients.size() / kSlotCount));
  }
  if (bucket_count > buckets_.size()) {
    target_bucket_count_ = bucket_count;
    std::swap(buckets_, old_buckets_);
    buckets_.reserve(bucket_count);
  }
  ComputeFlushSlice();
  return false;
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

bool GradientTable::ComputeFlushSlice() {
  // A growth in progress goes first.
  if (is_growing()) {
    ComputeGrowthSlice();
    return false;
  }
  if (used_slot_count_ == 0) return true;
  std::span buckets = std::span(buckets_).subspan(flushed_bucket_count_);
  buckets = buckets.first(std::min(2 * kBucketsPerSlice, buckets.size()));
  ScratchArray<Gradient> gradients;
  AppendUsedSlots(buckets, gradients);
  std::ranges::fill(buckets, GradientBucket());
  AppendRun(gradients);
  used_slot_count_ -= gradients.size();
  flushed_count_ += gradients.size();
  flushed_bucket_count_ = used_slot_count_ == 0 ? 0 : flushed_bucket_count_ + buckets.size();
  return used_slot_count_ == 0;
}

void GradientTable::AppendRun(std::span<const Gradient> gradients) {
  const IndexBins bins = bins_;
  GradientRun& run = runs_.emplace_back();
  run.gradients.reserve(gradients.size());
  run.gradients.resize(gradients.size());
  uint32_t* const offsets = run.bin_offsets.data();
  Gradient* const output = run.gradients.data();
#pragma GCC unroll 4
  for (size_t position = 0; position < gradients.size(); ++position) {
    PrefetchLine(output + position);
    ++offsets[bins.FindBin(gradients[position].index)];
  }
  std::inclusive_scan(run.bin_offsets.begin(), run.bin_offsets.end(), offsets);
#pragma GCC unroll 4
  for (const Gradient& gradient : gradients) {
    output[--offsets[bins.FindBin(gradient.index)]] = gradient;
  }
}

}  // namespace neurocut::engine
