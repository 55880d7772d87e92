#include "engine/visit_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <limits>
#include <numeric>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/visit_filter.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using simd::HWY_NAMESPACE::kSelectedLanes;
using simd::HWY_NAMESPACE::StoreSelected;

// Arrays have this many spare elements, so that whole vectors can be loaded and stored.
constexpr uint32_t kMaxLaneCount = 16;
using WideTag = hn::CappedTag<uint32_t, kMaxLaneCount>;
using LineTag = hn::CappedTag<uint32_t, kCellsPerLine>;

// A term is scaled so that sum_bound becomes kScaledBound * kScaleMargin, is limited to
// kScaledBound + 1, and is rounded up. The margin covers the error of the float32 products and, if
// sum_bound >= kMinSumBound, that of ComputeTerm.
constexpr uint32_t kScaledBound = 31;
constexpr float kScaleMargin = 1 + 0x1p-8F;
constexpr Fixed kMinSumBound = Fixed{256} * kScaledBound;
static_assert((kScaledBound + 1) * kMaxVisitLimit <= std::numeric_limits<int32_t>::max());
// A positive term replaces the low byte of its hash.
constexpr uint32_t kTermMask = 0xff;
constexpr int kHashBits = 24;
// This many terms cannot overflow a uint16_t.
constexpr size_t kMaxNarrowTermCount = std::numeric_limits<uint16_t>::max() / (kScaledBound + 1);

template <typename Tag>
HWY_INLINE uint32_t GetMaskBits(Tag tag, hn::Mask<Tag> mask) {
  std::array<uint8_t, 8> bits{};
  hn::StoreMaskBits(tag, mask, bits.data());
  return bits[0];
}

// Sets filter.unfinished_lines and filter.visit_count, and either filter.visit_masks or, if
// kListsVisits, the arrays with an element for each visit. `tile` is a copy, so that stores cannot
// alias it.
template <bool kListsVisits>
HWY_NOINLINE void ScanLines(const Tile tile, VisitFilter& filter) {
  const LineTag tag;
  const hn::RebindToSigned<LineTag> signed_tag;
  const hn::RebindToFloat<LineTag> float_tag;
  if constexpr (kListsVisits) {
    const size_t capacity = tile.line_count * kCellsPerLine + kMaxLaneCount;
    filter.selected_visits.resize(capacity);
    filter.keys.resize(capacity);
    filter.terms.resize(capacity);
  } else {
    filter.visit_masks.resize(tile.line_count);
  }
  uint32_t* const visit_masks = filter.visit_masks.data();
  uint32_t* const visits = filter.selected_visits.data();
  uint32_t* const keys = filter.keys.data();
  float* const terms = filter.terms.data();
  filter.unfinished_lines.clear();
  Appender unfinished_lines(filter.unfinished_lines, tile.line_count);
  // Local indices are below 2^31, so a signed comparison is correct.
  const auto target_end = hn::Set(signed_tag, tile.target_end);
  auto visit = hn::Iota(tag, 0);
  size_t visit_count = 0;
  for (size_t line = 0; line < tile.line_count; ++line) {
    const Source& source = tile.sources[tile.source_positions[line]];
    const auto activation = hn::Set(float_tag, source.activation);
    const auto row = hn::ShiftLeft<16>(hn::Set(tag, source.row));
    const uint32_t cell_mask = tile.cell_masks[line];
    uint32_t visit_mask = 0;
    for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
      hn::Vec<LineTag> targets;
      hn::Vec<LineTag> weights;
      hn::LoadInterleaved2(tag, &(*tile.lines[line])[offset].key, targets, weights);
      const uint32_t lanes =
          GetMaskBits(signed_tag, hn::Lt(hn::BitCast(signed_tag, targets), target_end)) &
          cell_mask >> offset;
      visit_mask |= lanes << offset;
      if constexpr (kListsVisits) {
        // The visits are the first of the source's cells, so the indices need not wait for the
        // line.
        const uint32_t cell_lanes = (cell_mask >> offset) % (1U << hn::Lanes(tag));
        const auto indices = hn::SetTableIndices(tag, kSelectedLanes[cell_lanes].data());
        const auto term = hn::Mul(activation, hn::BitCast(float_tag, weights));
        hn::StoreU(hn::TableLookupLanes(visit, indices), tag, visits + visit_count);
        hn::StoreU(hn::TableLookupLanes(hn::Add(targets, row), indices), tag, keys + visit_count);
        hn::StoreU(hn::BitCast(float_tag, hn::TableLookupLanes(hn::BitCast(tag, term), indices)),
                   float_tag, terms + visit_count);
        visit = hn::Add(visit, hn::Set(tag, hn::Lanes(tag)));
      }
      visit_count += static_cast<uint32_t>(std::popcount(lanes));
    }
    if constexpr (!kListsVisits) visit_masks[line] = visit_mask;
    unfinished_lines.AppendIf(visit_mask < cell_mask, static_cast<uint32_t>(line),
                              cell_mask - visit_mask);
  }
  filter.visit_count = visit_count;
}

template <typename Tag>
HWY_INLINE hn::Vec<Tag> LoadHashes(Tag tag, const uint32_t* keys) {
  return hn::Mul(hn::LoadU(tag, keys), hn::Set(tag, kGoldenRatio64 >> 32));
}

HWY_NOINLINE void ListPositiveTerms(Fixed sum_bound, VisitFilter& filter) {
  const WideTag tag;
  const hn::RebindToFloat<WideTag> float_tag;
  const size_t visit_count = filter.visit_count;
  const uint32_t* const keys = filter.keys.data();
  float* const terms = filter.terms.data();
  hn::StoreU(hn::Zero(float_tag), float_tag, terms + visit_count);
  filter.positive_terms.resize(visit_count + kMaxLaneCount);
  uint32_t* positive_term = filter.positive_terms.data();
  const auto scale = hn::Set(float_tag, kScaledBound * kScaleMargin / ToFloat(sum_bound));
  const auto term_mask = hn::Set(tag, kTermMask);
  for (size_t first = 0; first < visit_count; first += hn::Lanes(tag)) {
    const auto term = hn::LoadU(float_tag, terms + first);
    const auto is_positive = hn::RebindMask(tag, hn::Gt(term, hn::Zero(float_tag)));
    const auto rounded_term =
        hn::Ceil(hn::Min(hn::Mul(term, scale), hn::Set(float_tag, kScaledBound + 1)));
    // The addition moves the integer to the low bits.
    const auto bits = hn::BitCast(tag, hn::Add(rounded_term, hn::Set(float_tag, 0x1p23F)));
    StoreSelected(tag,
                  hn::OrAnd(hn::AndNot(term_mask, LoadHashes(tag, keys + first)), term_mask, bits),
                  is_positive, positive_term);
    positive_term += hn::CountTrue(tag, is_positive);
  }
  filter.positive_terms.resize(positive_term - filter.positive_terms.data());
}

// Adds filter.positive_terms by the high bits of their hash, and keeps those that leave their
// bucket above kScaledBound. That includes the last positive term of each target whose sum exceeds
// sum_bound.
template <typename Bound>
HWY_NOINLINE void KeepTermsOverBound(VisitFilter& filter, ScratchArray<Bound>& bounds) {
  constexpr size_t kMinBytesPerTerm = 12;
  constexpr int kMaxBucketBits = 20;
  const size_t term_count = filter.positive_terms.size();
  const int bucket_bits = std::min<int>(
      std::bit_width(term_count * kMinBytesPerTerm / sizeof(Bound) + 1), kMaxBucketBits);
  bounds.resize(size_t{1} << bucket_bits);
  std::ranges::fill(bounds, 0);
  Bound* const buckets = bounds.data();
  uint32_t* const terms = filter.positive_terms.data();
  filter.running_bounds.resize(term_count + kMaxLaneCount);
  uint32_t* const running_bounds = filter.running_bounds.data();
  // No store address depends on a bucket's value: the loads would wait for each such address.
#pragma GCC unroll 4
  for (size_t index = 0; index < term_count; ++index) {
    Bound& bucket = buckets[terms[index] >> (32 - bucket_bits)];
    const uint32_t bound = bucket + (terms[index] & kTermMask);
    bucket = bound;
    running_bounds[index] = bound;
  }
  const WideTag tag;
  const hn::RebindToSigned<WideTag> signed_tag;
  hn::StoreU(hn::Zero(tag), tag, running_bounds + term_count);
  size_t kept_count = 0;
  for (size_t first = 0; first < term_count; first += hn::Lanes(tag)) {
    const auto bound = hn::BitCast(signed_tag, hn::LoadU(tag, running_bounds + first));
    const auto is_kept = hn::RebindMask(tag, hn::Gt(bound, hn::Set(signed_tag, kScaledBound)));
    StoreSelected(tag, hn::LoadU(tag, terms + first), is_kept, terms + kept_count);
    kept_count += hn::CountTrue(tag, is_kept);
  }
  filter.positive_terms.resize(kept_count);
}

// A set of hashes as a Bloom filter in two registers, for CPUs whose gathers are slow.
class RegisterHashSet {
 public:
  HWY_INLINE explicit RegisterHashSet(std::span<const uint32_t> hashes) {
    std::array<uint32_t, kCellsPerLine> first{};
    std::array<uint32_t, kCellsPerLine> second{};
    for (const uint32_t hash : hashes) {
      first[hash >> 29] |= 1U << 31 >> (hash >> 24) % 32;
      second[(hash >> 21) % 8] |= 1U << 31 >> (hash >> 16) % 32;
    }
    first_ = hn::LoadU(LineTag(), first.data());
    second_ = hn::LoadU(LineTag(), second.data());
  }

  // The highest bit of each lane is set if its hash may be in the set.
  HWY_INLINE hn::Vec<LineTag> FindHashes(hn::Vec<LineTag> hash) const {
    const LineTag tag;
    const auto first =
        hn::TableLookupLanes(first_, hn::IndicesFromVec(tag, hn::ShiftRight<29>(hash)));
    const auto second = hn::TableLookupLanes(
        second_, hn::IndicesFromVec(tag, hn::And(hn::ShiftRight<21>(hash), hn::Set(tag, 7))));
    return hn::And(hn::Shl(first, hn::And(hn::ShiftRight<24>(hash), hn::Set(tag, 31))),
                   hn::Shl(second, hn::And(hn::ShiftRight<16>(hash), hn::Set(tag, 31))));
  }

 private:
  hn::Vec<LineTag> first_;
  hn::Vec<LineTag> second_;
};

// The same for any number of hashes, in `bitmap`.
class MemoryHashSet {
 public:
  MemoryHashSet(std::span<const uint32_t> hashes, ScratchArray<uint32_t>& bitmap)
      : shift_(32 - std::min<int>(std::bit_width(hashes.size()) + 7, kHashBits)) {
    bitmap.resize(size_t{1} << (32 - 5 - shift_));
    std::ranges::fill(bitmap, 0);
    for (const uint32_t hash : hashes) {
      bitmap[(hash >> shift_) / 32] |= 1U << 31 >> (hash >> shift_) % 32;
    }
    words_ = bitmap.data();
  }

  HWY_INLINE hn::Vec<LineTag> FindHashes(hn::Vec<LineTag> hash) const {
    const LineTag tag;
    const auto bit = hn::ShiftRightSame(hash, shift_);
    const auto word_index = hn::BitCast(hn::RebindToSigned<LineTag>(), hn::ShiftRight<5>(bit));
    return hn::Shl(hn::GatherIndex(tag, words_, word_index), hn::And(bit, hn::Set(tag, 31)));
  }

 private:
  int shift_;
  const uint32_t* words_;
};

// Selects the visits whose hash may be in `set`.
template <typename HashSet>
HWY_NOINLINE void SelectVisits(const HashSet& original_set, VisitFilter& filter) {
  constexpr uint32_t kNoVisit = std::numeric_limits<uint32_t>::max();
  const HashSet set = original_set;
  const LineTag tag;
  const hn::RebindToSigned<LineTag> signed_tag;
  const size_t visit_count = filter.visit_count;
  const uint32_t* const keys = filter.keys.data();
  uint32_t* const visits = filter.selected_visits.data();
  hn::StoreU(hn::Set(tag, kNoVisit), tag, visits + visit_count);
  uint32_t* selected_end = visits;
  for (size_t first = 0; first < visit_count; first += hn::Lanes(tag)) {
    const auto flags = hn::BitCast(signed_tag, set.FindHashes(LoadHashes(tag, keys + first)));
    const auto is_selected = hn::RebindMask(tag, hn::Lt(flags, hn::Zero(signed_tag)));
    StoreSelected(tag, hn::LoadU(tag, visits + first), is_selected, selected_end);
    selected_end += hn::CountTrue(tag, is_selected);
  }
  while (selected_end != visits && selected_end[-1] == kNoVisit) --selected_end;
  filter.selected_visits.resize(selected_end - visits);
}

void FindVisits(const Tile& tile, VisitFilter& filter) { ScanLines<false>(tile, filter); }

void FilterVisits(const Tile& tile, VisitFilter& filter) {
  ScanLines<true>(tile, filter);
  if (tile.sum_bound < kMinSumBound) return filter.selected_visits.resize(filter.visit_count);
  ListPositiveTerms(tile.sum_bound, filter);
  if (filter.positive_terms.size() > kMaxNarrowTermCount) {
    KeepTermsOverBound(filter, filter.wide_bounds);
  } else {
    KeepTermsOverBound(filter, filter.narrow_bounds);
    if (hn::Lanes(LineTag()) == kCellsPerLine) {
      return SelectVisits(RegisterHashSet(filter.positive_terms), filter);
    }
  }
  SelectVisits(MemoryHashSet(filter.positive_terms, filter.hash_bitmap), filter);
}

void SortKeys(ScratchArray<uint32_t>& keys, ScratchArray<uint32_t>& order) {
  const hn::RebindToSigned<WideTag> tag;
  const size_t count = keys.size();
  order.resize(count);
  // Counting the smaller keys is quadratic, but has no unpredictable branch.
  if (count > 64 * hn::Lanes(tag)) {
    std::iota(order.begin(), order.end(), 0);
    std::ranges::sort(order, {}, [&](uint32_t position) { return keys[position]; });
    return;
  }
  keys.resize(count + kMaxLaneCount);
  const auto* signed_keys = reinterpret_cast<const int32_t*>(keys.data());
  for (size_t first = 0; first < count; first += hn::Lanes(tag)) {
    const auto block = hn::LoadU(tag, signed_keys + first);
    auto ranks = hn::Zero(tag);
    for (size_t other = 0; other < count; ++other) {
      ranks = hn::Sub(ranks, hn::VecFromMask(tag, hn::Lt(hn::Set(tag, signed_keys[other]), block)));
    }
    int32_t block_ranks[kMaxLaneCount];
    hn::StoreU(ranks, tag, block_ranks);
    for (size_t lane = 0; lane < std::min(hn::Lanes(tag), count - first); ++lane) {
      order[block_ranks[lane]] = first + lane;
    }
  }
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(FindVisits);
HWY_EXPORT(FilterVisits);
HWY_EXPORT(SortKeys);

void FindVisits(const Tile& tile, VisitFilter& filter) {
  HWY_DYNAMIC_DISPATCH(FindVisits)(tile, filter);
}

void FilterVisits(const Tile& tile, VisitFilter& filter) {
  HWY_DYNAMIC_DISPATCH(FilterVisits)(tile, filter);
}

void SortKeys(ScratchArray<uint32_t>& keys, ScratchArray<uint32_t>& order) {
  HWY_DYNAMIC_DISPATCH(SortKeys)(keys, order);
}

}  // namespace neurocut::engine
#endif
