#include "reference/term_filter.h"

#include <algorithm>
#include <bit>

#include "base/prefetch.h"
#include "reference/parameter_store.h"

// Highway compiles this file once for each instruction set, and picks one at run time.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "reference/term_filter.cc"
#include <hwy/foreach_target.h>  // Must precede highway.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::reference::HWY_NAMESPACE {
namespace {

namespace hn = hwy::HWY_NAMESPACE;
using simd::HWY_NAMESPACE::StoreSelected;
constexpr hn::CappedTag<int32_t, kConnectionsPerChunk> kIntegers;
constexpr hn::RebindToFloat<decltype(kIntegers)> kFloats;
constexpr hn::RebindToUnsigned<decltype(kIntegers)> kUnsigned;
using Integers = hn::Vec<decltype(kIntegers)>;
using Mask = hn::Mask<decltype(kIntegers)>;

// Bounds are integers, in units of limit / kUnitsPerLimit.
constexpr int32_t kUnitsPerLimit = 64;
constexpr size_t kBucketsPerTerm = 4;
// Below this limit, the rounding of ComputeTerm is not negligible against one unit.
constexpr model::Fixed kMinLimit = 1 << 10;

// The number of sources by which a prefetch precedes their use.
constexpr size_t kPrefetchDistance = 8;

struct TermCounts {
  size_t all = 0;
  size_t positive = 0;
};

// The result is above kUnitsPerLimit, or at least half a unit above the term. That margin exceeds
// the rounding errors of `units` and of ComputeTerm.
HWY_INLINE Integers RoundUp(hn::Vec<decltype(kFloats)> units) {
  return hn::ConvertTo(kIntegers, hn::Min(hn::Add(units, hn::Set(kFloats, 1.5F)),
                                          hn::Set(kFloats, kUnitsPerLimit + 1)));
}

HWY_INLINE void PrefetchConnections(std::span<const model::Connection> connections) {
  // The hardware prefetcher takes over in longer lists.
  const size_t count = std::min<size_t>(connections.size(), 256);
  for (size_t index = 0; index < count; index += 64 / sizeof(model::Connection)) {
    PrefetchLine(&connections[index]);
  }
}

// Fills the buffers' chunks, term_* and positive_*.
TermCounts ListTerms(std::span<TermSource> sources, const model::LayerSettings& layer,
                     float units_per_sum, int32_t bucket_count, TermFilterBuffers& buffers) {
  const auto layer_begin = hn::Set(kUnsigned, layer.begin);
  const auto layer_size = hn::Set(kUnsigned, layer.size());
  const Integers bucket_mask = hn::Set(kIntegers, bucket_count - 1);
  TermCounts counts;
  size_t chunk_count = 0;
  for (uint32_t source_index = 0; source_index < sources.size(); ++source_index) {
    if (source_index + kPrefetchDistance < sources.size()) {
      PrefetchConnections(sources[source_index + kPrefetchDistance].connections);
    }
    auto [connections, activation] = sources[source_index];
    const auto units_per_weight = hn::Set(kFloats, activation * units_per_sum);
    while (!connections.empty()) {
      const model::Connection* chunk = connections.data();
      for (size_t index = 0; index < kConnectionsPerChunk; index += hn::Lanes(kIntegers)) {
        hn::Vec<decltype(kUnsigned)> targets;
        hn::Vec<decltype(kUnsigned)> weight_bits;
        hn::LoadInterleaved2(kUnsigned, &chunk[index].target, targets, weight_bits);
        const Mask is_term =
            hn::RebindMask(kIntegers, hn::Lt(hn::Sub(targets, layer_begin), layer_size));
        const Integers buckets = hn::And(hn::BitCast(kIntegers, targets), bucket_mask);
        const Integers positions = hn::Add(
            hn::Iota(kIntegers, 0), hn::Set(kIntegers, chunk_count * kConnectionsPerChunk + index));
        StoreSelected(kIntegers, buckets, is_term, &buffers.term_buckets[counts.all]);
        StoreSelected(kIntegers, positions, is_term, &buffers.term_positions[counts.all]);
        counts.all += hn::CountTrue(kIntegers, is_term);

        const auto units = hn::Mul(hn::BitCast(kFloats, weight_bits), units_per_weight);
        const Mask is_positive =
            hn::And(is_term, hn::RebindMask(kIntegers, hn::Gt(units, hn::Zero(kFloats))));
        StoreSelected(kIntegers, buckets, is_positive, &buffers.positive_buckets[counts.positive]);
        StoreSelected(kIntegers, RoundUp(units), is_positive,
                      &buffers.positive_bounds[counts.positive]);
        counts.positive += hn::CountTrue(kIntegers, is_positive);
      }
      buffers.chunks[chunk_count++] = {chunk, source_index};
      if (connections.size() <= kConnectionsPerChunk) {
        if (connections.back().target < layer.end) connections = {};
        break;
      }
      if (chunk[kConnectionsPerChunk - 1].target >= layer.end) break;
      connections = connections.subspan(kConnectionsPerChunk);
    }
    sources[source_index].connections = connections;
  }
  return counts;
}

// Adds the positive terms to the buffers' bucket_bounds, which saturate above kUnitsPerLimit.
void SumBounds(size_t positive_count, TermFilterBuffers& buffers) {
  // A store of a byte may alias the vectors' pointers, so they are read once.
  const int32_t* const buckets = buffers.positive_buckets.data();
  const int32_t* const bounds = buffers.positive_bounds.data();
  uint8_t* const sums = buffers.bucket_bounds.data();
#pragma GCC unroll 4
  for (size_t index = 0; index < positive_count; ++index) {
    sums[buckets[index]] = std::min(sums[buckets[index]] + bounds[index], kUnitsPerLimit + 1);
  }
}

// Fills the buffers' selected_positions, and returns their number.
size_t SelectPositions(size_t term_count, int32_t max_bound, TermFilterBuffers& buffers) {
  // Replaces each term's bucket with the bucket's bound. A vector gather is no faster.
  std::vector<int32_t>& bounds = buffers.term_buckets;
#pragma GCC unroll 8
  for (size_t index = 0; index < term_count; ++index)
    bounds[index] = buffers.bucket_bounds[bounds[index]];
  std::fill_n(&bounds[term_count], kConnectionsPerChunk, max_bound);
  size_t selected_count = 0;
  for (size_t index = 0; index < term_count; index += hn::Lanes(kIntegers)) {
    const Mask is_selected =
        hn::Gt(hn::LoadU(kIntegers, &bounds[index]), hn::Set(kIntegers, max_bound));
    StoreSelected(kIntegers, hn::LoadU(kIntegers, &buffers.term_positions[index]), is_selected,
                  &buffers.selected_positions[selected_count]);
    selected_count += hn::CountTrue(kIntegers, is_selected);
  }
  return selected_count;
}

}  // namespace

void SelectTermsForTarget(std::span<TermSource> sources, const model::LayerSettings& layer,
                          model::Fixed limit, TermFilterBuffers& buffers,
                          std::vector<SelectedTerm>& selected) {
  size_t max_term_count = 0;
  for (const TermSource& source : sources) max_term_count += source.connections.size();
  const size_t capacity = max_term_count + kConnectionsPerChunk;
  if (buffers.chunks.size() < capacity) {
    buffers.chunks.resize(capacity);
    for (auto* buffer : {&buffers.term_buckets, &buffers.term_positions, &buffers.positive_buckets,
                         &buffers.positive_bounds, &buffers.selected_positions}) {
      buffer->resize(capacity);
    }
  }
  // With a limit that is too low for bounds, every term is selected.
  const float units_per_sum = limit >= kMinLimit ? kUnitsPerLimit / model::ToFloat(limit) : 0;
  const int32_t max_bound = limit >= kMinLimit ? kUnitsPerLimit : -1;
  const size_t bucket_count =
      std::bit_ceil(std::min<size_t>(kBucketsPerTerm * max_term_count, layer.size()));
  const TermCounts counts = ListTerms(sources, layer, units_per_sum, bucket_count, buffers);

  buffers.bucket_bounds.resize(std::max(bucket_count, buffers.bucket_bounds.size()));
  std::fill_n(buffers.bucket_bounds.begin(), bucket_count, 0);
  SumBounds(counts.positive, buffers);

  selected.resize(SelectPositions(counts.all, max_bound, buffers));
  for (size_t index = 0; index < selected.size(); ++index) {
    const size_t position = buffers.selected_positions[index];
    const auto [connections, source_index] = buffers.chunks[position / kConnectionsPerChunk];
    selected[index] = {source_index, &connections[position % kConnectionsPerChunk]};
  }
}

}  // namespace neurocut::reference::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::reference {

HWY_EXPORT(SelectTermsForTarget);

void SelectTerms(std::span<TermSource> sources, const model::LayerSettings& layer,
                 model::Fixed limit, TermFilterBuffers& buffers,
                 std::vector<SelectedTerm>& selected) {
  HWY_DYNAMIC_DISPATCH(SelectTermsForTarget)(sources, layer, limit, buffers, selected);
}

}  // namespace neurocut::reference
#endif
