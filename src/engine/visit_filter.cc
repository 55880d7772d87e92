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
using simd::HWY_NAMESPACE::StoreSelected;

// Arrays have this many spare elements, so that whole vectors can be loaded and stored.
constexpr uint32_t kMaxLaneCount = 16;
using WideTag = hn::CappedTag<uint32_t, kMaxLaneCount>;
using LineTag = hn::CappedTag<uint32_t, kCellsPerLine>;

// A term is scaled so that sum_bound becomes kScaledBound * kScaleMargin, is limited to
// kScaledBound, and counts as the next higher integer. The margin covers the error of the float32
// products and, if sum_bound >= kMinSumBound, that of ComputeTerm.
constexpr uint32_t kScaledBound = 31;
constexpr float kScaleMargin = 1 + 0x1p-8F;
constexpr Fixed kMinSumBound = Fixed{256} * kScaledBound;
static_assert((kScaledBound + 1) * kMaxVisitLimit <= std::numeric_limits<uint32_t>::max());
// The low byte of a hash is replaced: by the term in positive_terms, and in `hashes` by kTermMask
// for a visit. The hash of any other cell is 0.
constexpr uint32_t kTermMask = 0xff;
constexpr int kHashBits = 24;
// This many terms cannot overflow a uint16_t.
constexpr size_t kMaxNarrowTermCount = std::numeric_limits<uint16_t>::max() / (kScaledBound + 1);

// The cells of a line from `offset` on, as far as they fit a vector.
struct CellVector {
  HWY_INLINE CellVector(const Tile& tile, size_t line, uint32_t offset) {
    const LineTag tag;
    const hn::RebindToSigned<LineTag> signed_tag;
    alignas(32) static constexpr std::array<uint32_t, kCellsPerLine> kCellBits = {1,  2,  4,  8,
                                                                                  16, 32, 64, 128};
    hn::LoadInterleaved2(tag, &(*tile.lines[line])[offset].key, targets, weights);
    // Local indices are below 2^31, so a signed comparison is correct.
    is_visit = hn::And(
        hn::TestBit(hn::Set(tag, tile.cell_masks[line]), hn::Load(tag, &kCellBits[offset])),
        hn::RebindMask(
            tag, hn::Lt(hn::BitCast(signed_tag, targets), hn::Set(signed_tag, tile.target_end))));
    std::array<uint8_t, 8> bits{};
    hn::StoreMaskBits(tag, is_visit, bits.data());
    visit_mask = uint32_t{bits[0]} << offset;
  }

  hn::Vec<LineTag> targets;
  hn::Vec<LineTag> weights;
  hn::Mask<LineTag> is_visit;
  uint32_t visit_mask;
};

// Sets filter.unfinished_lines and filter.visit_count from filter.visit_masks.
void CountVisits(const Tile& tile, VisitFilter& filter) {
  const uint32_t* const visit_masks = filter.visit_masks.data();
  const uint32_t* const cell_masks = tile.cell_masks;
  filter.unfinished_lines.clear();
  Appender unfinished_lines(filter.unfinished_lines, tile.line_count);
  uint64_t visit_count = 0;
  for (uint32_t line = 0; line < tile.line_count; ++line) {
    visit_count += std::popcount(visit_masks[line]);
    unfinished_lines.AppendIf(visit_masks[line] != cell_masks[line], line);
  }
  filter.visit_count = visit_count;
}

// Here and below `tile` is a copy, so that stores cannot alias it.
void FindVisits(const Tile tile, VisitFilter& filter) {
  filter.visit_masks.resize(tile.line_count);
  uint32_t* const visit_masks = filter.visit_masks.data();
  for (size_t line = 0; line < tile.line_count; ++line) {
    uint32_t visit_mask = 0;
    for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(LineTag())) {
      visit_mask |= CellVector(tile, line, offset).visit_mask;
    }
    visit_masks[line] = visit_mask;
  }
  CountVisits(tile, filter);
}

// Sets filter.visit_masks, filter.hashes and filter.positive_terms.
HWY_NOINLINE void ScanLines(const Tile tile, VisitFilter& filter) {
  const LineTag tag;
  const hn::RebindToFloat<LineTag> float_tag;
  filter.visit_masks.resize(tile.line_count);
  filter.hashes.resize(tile.line_count * kCellsPerLine);
  filter.positive_terms.resize(tile.line_count * kCellsPerLine);
  uint32_t* const visit_masks = filter.visit_masks.data();
  uint32_t* const hashes = filter.hashes.data();
  uint32_t* positive_term = filter.positive_terms.data();
  const auto scale = hn::Set(float_tag, kScaledBound * kScaleMargin / ToFloat(tile.sum_bound));
  const auto term_mask = hn::Set(tag, kTermMask);
  for (size_t line = 0; line < tile.line_count; ++line) {
    const Source& source = tile.sources[tile.source_positions[line]];
    const auto activation = hn::Mul(hn::Set(float_tag, source.activation), scale);
    const auto row = hn::ShiftLeft<16>(hn::Set(tag, source.row));
    uint32_t visit_mask = 0;
    for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
      const CellVector cells(tile, line, offset);
      visit_mask |= cells.visit_mask;
      const auto hash = hn::Mul(hn::Add(cells.targets, row), hn::Set(tag, kGoldenRatio64 >> 32));
      hn::StoreU(hn::IfThenElseZero(cells.is_visit, hn::Or(hash, term_mask)), tag,
                 hashes + line * kCellsPerLine + offset);
      const auto term = hn::Mul(activation, hn::BitCast(float_tag, cells.weights));
      const auto is_positive =
          hn::And(cells.is_visit, hn::RebindMask(tag, hn::Gt(term, hn::Zero(float_tag))));
      // This leaves the integer nearest to term + 0.5 in the low bits.
      const auto rounded_term = hn::Add(hn::Min(hn::Add(term, hn::Set(float_tag, 0.5F + 0x1p-10F)),
                                                hn::Set(float_tag, kScaledBound + 1)),
                                        hn::Set(float_tag, 0x1p23F));
      StoreSelected(
          tag, hn::OrAnd(hn::AndNot(term_mask, hash), term_mask, hn::BitCast(tag, rounded_term)),
          is_positive, positive_term);
      positive_term += hn::CountTrue(tag, is_positive);
    }
    visit_masks[line] = visit_mask;
  }
  filter.positive_terms.resize(positive_term - filter.positive_terms.data());
}

// Adds `terms` by the high bits of their hash, and keeps those that leave their bucket above
// kScaledBound. That includes the last positive term of each target whose sum exceeds sum_bound.
template <typename Bound>
HWY_NOINLINE void KeepTermsOverBound(ScratchArray<uint32_t>& terms, ScratchArray<Bound>& bounds) {
  constexpr size_t kMinBytesPerTerm = 12;
  constexpr int kMaxBucketBits = 20;
  const int bucket_bits = std::min<int>(
      std::bit_width(terms.size() * kMinBytesPerTerm / sizeof(Bound) + 1), kMaxBucketBits);
  bounds.resize(size_t{1} << bucket_bits);
  std::ranges::fill(bounds, 0);
  Bound* const buckets = bounds.data();
  uint32_t* const kept_terms = terms.data();
  size_t kept_count = 0;
#pragma GCC unroll 2
  for (const uint32_t term : terms) {
    Bound& bucket = buckets[term >> (32 - bucket_bits)];
    const uint32_t bound = bucket + (term & kTermMask);
    bucket = bound;
    kept_terms[kept_count] = term;
    kept_count += bound > kScaledBound ? 1 : 0;
  }
  terms.resize(kept_count);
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
  const HashSet set = original_set;
  const LineTag tag;
  const hn::RebindToSigned<LineTag> signed_tag;
  const size_t cell_count = filter.hashes.size();
  const uint32_t* const hashes = filter.hashes.data();
  filter.selected_visits.resize(cell_count);
  uint32_t* selected_visit = filter.selected_visits.data();
  auto visit = hn::Iota(tag, 0);
  for (size_t first = 0; first < cell_count; first += hn::Lanes(tag)) {
    const auto hash = hn::LoadU(tag, hashes + first);
    const auto flags = hn::And(set.FindHashes(hash), hn::ShiftLeft<kHashBits>(hash));
    const auto is_selected =
        hn::RebindMask(tag, hn::Lt(hn::BitCast(signed_tag, flags), hn::Zero(signed_tag)));
    StoreSelected(tag, visit, is_selected, selected_visit);
    selected_visit += hn::CountTrue(tag, is_selected);
    visit = hn::Add(visit, hn::Set(tag, hn::Lanes(tag)));
  }
  filter.selected_visits.resize(selected_visit - filter.selected_visits.data());
}

void SelectAllVisits(VisitFilter& filter) {
  filter.selected_visits.clear();
  Appender visits(filter.selected_visits, filter.visit_masks.size() * kCellsPerLine);
  for (uint32_t visit = 0; const uint32_t visit_mask : filter.visit_masks) {
    for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) {
      visits.AppendIf((visit_mask >> offset & 1) != 0, visit++);
    }
  }
}

void FilterVisits(const Tile& tile, VisitFilter& filter) {
  if (tile.sum_bound < kMinSumBound) {
    HWY_NAMESPACE::FindVisits(tile, filter);
    return SelectAllVisits(filter);
  }
  ScanLines(tile, filter);
  CountVisits(tile, filter);
  if (filter.positive_terms.size() > kMaxNarrowTermCount) {
    KeepTermsOverBound(filter.positive_terms, filter.wide_bounds);
  } else {
    KeepTermsOverBound(filter.positive_terms, filter.narrow_bounds);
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
