#include "engine/gradient_buckets.h"

#include <bit>

#include "engine/gradient_table.h"

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/gradient_buckets.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// Returns a bit for each slot that is empty or has `index`.
HWY_INLINE uint32_t FindSlots(const GradientBucket& bucket, ParameterIndex index) {
  const hn::CappedTag<ParameterIndex, GradientBucket::kSlotCount> tag;
  uint32_t bits = 0;
  for (size_t slot = 0; slot < GradientBucket::kSlotCount; slot += hn::Lanes(tag)) {
    const auto indices = hn::Load(tag, &bucket.indices[slot]);
    const auto is_usable = hn::Or(hn::Eq(indices, hn::Set(tag, index)),
                                  hn::Eq(indices, hn::Set(tag, kNoParameterIndex)));
    bits |= simd::HWY_NAMESPACE::GetMaskBits(tag, is_usable) << slot;
  }
  return bits;
}

size_t InsertGradients(std::span<const Gradient> gradients, std::span<GradientBucket> buckets) {
  GradientBucket* home_buckets[kMaxGradientsPerInsertion];
#pragma GCC unroll 4
  for (size_t position = 0; position < gradients.size(); ++position) {
    home_buckets[position] =
        &buckets[ScaleToRange(gradients[position].index * kGoldenRatio64, buckets.size())];
    PrefetchLine(home_buckets[position]);
  }
  size_t new_count = 0;
  for (size_t position = 0; position < gradients.size(); ++position) {
    const auto [index, source, sum] = gradients[position];
    GradientBucket* bucket = home_buckets[position];
    uint32_t bits = FindSlots(*bucket, index);
    while (bits == 0) [[unlikely]] {
      bucket = bucket == &buckets.back() ? buckets.data() : bucket + 1;
      bits = FindSlots(*bucket, index);
    }
    // Whether the slot is empty cannot be predicted, so both cases run the same instructions.
    const size_t slot = std::countr_zero(bits);
    new_count += static_cast<size_t>(bucket->indices[slot] == kNoParameterIndex);
    bucket->indices[slot] = index;
    bucket->sources[slot] = source;
    bucket->sums[slot] = model::AddFixed(bucket->sums[slot], sum);
  }
  return new_count;
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(InsertGradients);

size_t InsertGradients(std::span<const Gradient> gradients, std::span<GradientBucket> buckets) {
  return HWY_DYNAMIC_DISPATCH(InsertGradients)(gradients, buckets);
}

}  // namespace neurocut::engine
#endif
