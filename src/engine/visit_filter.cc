#include "engine/visit_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <limits>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/visit_filter.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "engine/line_scanner-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

constexpr uint32_t kBucketsPerWord = 32;
constexpr int kWordShift = std::countr_zero(kBucketsPerWord);
constexpr int kMinBucketBits = std::countr_zero(kBucketsPerWord * kMaxLaneCount);

// Returns table[indices % kLaneCount].
HWY_INLINE hn::Vec<CellTag> LookUpLanes(hn::Vec<CellTag> table, hn::Vec<CellTag> indices) {
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX2
  // These instructions ignore the higher bits.
  return hn::TableLookupLanes(table, decltype(hn::IndicesFromVec(CellTag(), indices)){indices.raw});
#else
  const CellTag tag;
  return hn::TableLookupLanes(
      table, hn::IndicesFromVec(tag, hn::And(indices, hn::Set(tag, kLaneCount - 1))));
#endif
}

// A superset of the buckets over the bound, as a Bloom filter in two registers. Of a bitmap of
// those buckets, word w is merged into lane w of one table and lane w / kLaneCount of the other.
struct BucketSummary {
  HWY_INLINE uint32_t FindBuckets(hn::Vec<CellTag> buckets) const {
    const CellTag tag;
    const hn::RebindToSigned<CellTag> signed_tag;
    const auto words = hn::And(
        LookUpLanes(by_word, hn::ShiftRight<kWordShift>(buckets)),
        LookUpLanes(by_vector, hn::ShiftRight<kWordShift + std::countr_zero(kLaneCount)>(buckets)));
    const auto signs = hn::Shl(words, hn::AndNot(buckets, hn::Set(tag, kBucketsPerWord - 1)));
    return GetMaskBits(signed_tag, hn::Lt(hn::BitCast(signed_tag, signs), hn::Zero(signed_tag)));
  }

  // A fuller filter has too many false positives to save time.
  HWY_INLINE bool IsSelective() const {
    return hn::GetLane(hn::SumOfLanes(CellTag(), hn::PopulationCount(by_word))) <=
           kLaneCount * kBucketsPerWord / 2;
  }

  hn::Vec<CellTag> by_word;
  hn::Vec<CellTag> by_vector;
};

// Exactly the buckets over the bound. Its gathers are slow.
struct BucketTable {
  HWY_INLINE uint32_t FindBuckets(hn::Vec<CellTag> buckets) const {
    const hn::RebindToSigned<CellTag> tag;
    const auto pairs = hn::GatherOffset(tag, reinterpret_cast<const int32_t*>(bounds),
                                        hn::BitCast(tag, hn::Add(buckets, buckets)));
    return GetMaskBits(tag, hn::Gt(hn::And(pairs, hn::Set(tag, UINT16_MAX)), hn::Set(tag, bound)));
  }

  const uint16_t* bounds;
  uint16_t bound;
};

using BoundTag = hn::CappedTag<uint16_t, kBucketsPerWord>;

// Returns a bit for each of kBucketsPerWord `bounds`, which is set if it is in (bound, 2^15).
HWY_INLINE uint32_t CompareBounds(const uint16_t* bounds, uint16_t bound) {
  const hn::RebindToSigned<BoundTag> tag;
  const auto compare_vector = [&](size_t offset) HWY_ATTR {
    return hn::Gt(hn::BitCast(tag, hn::Load(BoundTag(), bounds + offset)),
                  hn::Set(tag, static_cast<int16_t>(bound)));
  };
#if HWY_TARGET == HWY_AVX2
  // Highway 1.0 would pack and extract each of the two masks by itself.
  return _mm256_movemask_epi8(_mm256_permute4x64_epi64(
      _mm256_packs_epi16(compare_vector(0).raw, compare_vector(hn::Lanes(tag)).raw),
      _MM_SHUFFLE(3, 1, 2, 0)));
#else
  uint32_t bits = 0;
  for (size_t offset = 0; offset < kBucketsPerWord; offset += hn::Lanes(tag)) {
    bits |= GetMaskBits(tag, compare_vector(offset)) << offset;
  }
  return bits;
#endif
}

// Returns false if a bound may have reached 2^15, which takes over 128 terms. `term_sum` is what
// the bounds add up to if none has wrapped around.
HWY_NOINLINE bool SummarizeBuckets(std::span<const uint16_t> bounds, uint16_t bound,
                                   uint32_t term_sum, BucketSummary& summary) {
  constexpr size_t kBucketsPerVector = size_t{kLaneCount} * kBucketsPerWord;
  // A lane adds up this many bounds. If that reaches 2^15, the filter would select most visits.
  constexpr size_t kBucketsPerChecksum = 128 * hn::MaxLanes(BoundTag());
  const BoundTag tag;
  const hn::Rebind<uint16_t, CellTag> half_tag;
  std::array<uint32_t, kLaneCount> by_word{};
  std::array<uint32_t, kLaneCount> by_vector{};
  auto totals = hn::Zero(CellTag());
  auto all_sum_bits = hn::Zero(tag);
  for (size_t first = 0; first < bounds.size();) {
    auto sums = hn::Zero(tag);
    for (const size_t end = std::min(first + kBucketsPerChecksum, bounds.size()); first < end;
         first += kBucketsPerVector) {
      uint32_t all_bits = 0;
#pragma GCC unroll 16
      for (size_t lane = 0; lane < kLaneCount; ++lane) {
        const uint16_t* const word_bounds = bounds.data() + first + lane * kBucketsPerWord;
#pragma GCC unroll 4
        for (size_t offset = 0; offset < kBucketsPerWord; offset += hn::Lanes(tag)) {
          sums = hn::SaturatedAdd(sums, hn::Load(tag, word_bounds + offset));
        }
        const uint32_t bits = CompareBounds(word_bounds, bound);
        by_word[lane] |= bits;
        all_bits |= bits;
      }
      by_vector[first / kBucketsPerVector % kLaneCount] |= all_bits;
    }
    all_sum_bits = hn::Or(all_sum_bits, sums);
    std::array<uint16_t, kBucketsPerWord> lanes;
    hn::StoreU(sums, tag, lanes.data());
    for (size_t lane = 0; lane < hn::Lanes(tag); lane += hn::Lanes(half_tag)) {
      totals = hn::Add(totals, hn::PromoteTo(CellTag(), hn::LoadU(half_tag, &lanes[lane])));
    }
  }
  summary = {hn::LoadU(CellTag(), by_word.data()), hn::LoadU(CellTag(), by_vector.data())};
  return hn::AllFalse(tag, hn::TestBit(all_sum_bits, hn::Set(tag, 1U << 15))) &&
         hn::GetLane(hn::SumOfLanes(CellTag(), totals)) == term_sum;
}

// Sets filter.selected_visits to all visits.
HWY_NOINLINE void ListAllVisits(const Tile& tile, VisitFilter& filter) {
  filter.selected_visits.clear();
  filter.selected_visits.resize(tile.visit_count + kCellsPerLine);
  filter.selected_visits.resize(simd::HWY_NAMESPACE::ListSetBits(
      ViewBytes(std::span(tile.cell_masks, tile.line_count)), filter.selected_visits.data()));
}

// Sets filter.match_masks to the visits whose bucket is in the set.
template <typename BucketSet>
HWY_NOINLINE void MatchVisits(const BucketSet& original_set, const Tile tile, VisitFilter& filter) {
  const BucketSet set = original_set;
  const uint32_t* const buckets = filter.cell_buckets.data();
  filter.match_masks.resize(tile.line_count + kMaxLaneCount);
  uint8_t* const match_masks = filter.match_masks.data();
#pragma GCC unroll 4
  for (size_t line = 0; line < tile.line_count; line += sizeof(CellBits)) {
    CellBits bits = 0;
    for (uint32_t cell = 0; cell < kCellsPerLine; cell += kLaneCount) {
      bits |= set.FindBuckets(hn::Load(CellTag(), buckets + line * kCellsPerLine + cell)) << cell;
    }
    CellBits cell_mask = 0;
    std::memcpy(&cell_mask, tile.cell_masks + line, sizeof(cell_mask));
    bits &= cell_mask;
    std::memcpy(match_masks + line, &bits, sizeof(bits));
  }
  std::memset(match_masks + tile.line_count, 0, kMaxLaneCount);
}

// Sets filter.selected_visits to the visits in filter.match_masks. Most lines have none.
HWY_NOINLINE void ListMatchedVisits(const Tile tile, VisitFilter& filter) {
  const CellTag tag;
  const uint8_t* const masks = filter.match_masks.data();
  filter.matched_lines.resize(tile.line_count + kMaxLaneCount);
  uint32_t* lines_end = filter.matched_lines.data();
  auto lines = hn::Iota(tag, 0);
  for (size_t first = 0; first < tile.line_count; first += kLaneCount) {
    const hn::RebindToSigned<CellTag> signed_tag;
    const auto line_masks =
        hn::PromoteTo(signed_tag, hn::LoadU(hn::Rebind<uint8_t, CellTag>(), masks + first));
    const uint32_t bits = GetMaskBits(signed_tag, hn::Gt(line_masks, hn::Zero(signed_tag)));
    hn::StoreU(CompressByBits(tag, lines, bits), tag, lines_end);
    lines_end += std::popcount(bits);
    lines = hn::Add(lines, hn::Set(tag, kLaneCount));
  }
  filter.selected_visits.clear();
  filter.selected_visits.resize(tile.visit_count + kCellsPerLine);
  uint32_t* const visits = filter.selected_visits.data();
  size_t count = 0;
#pragma GCC unroll 2
  for (const uint32_t line : std::span(filter.matched_lines.data(), lines_end)) {
    count +=
        simd::HWY_NAMESPACE::StoreBitPositions(masks[line], line * kCellsPerLine, visits + count);
  }
  filter.selected_visits.resize(count);
}

HWY_NOINLINE void RemoveFalsePositives(uint16_t bound, VisitFilter& filter) {
  const uint32_t* const buckets = filter.cell_buckets.data();
  const uint16_t* const bounds = filter.bounds.data();
  uint32_t* const visits = filter.selected_visits.data();
  size_t count = 0;
#pragma GCC unroll 4
  for (const uint32_t visit : filter.selected_visits) {
    const bool is_over_bound = bounds[buckets[visit]] > bound;
    visits[count] = visit;
    count += static_cast<size_t>(is_over_bound);
  }
  filter.selected_visits.resize(count);
}

bool FilterVisits(const Tile& tile, VisitFilter& filter) {
  if (tile.sum_bound < TermScale::kMinSumBound || tile.visit_count > UINT32_MAX / kMaxTerm) {
    ListAllVisits(tile, filter);
    return tile.VerifyAllLines();
  }
  const TermScale scale(tile.sum_bound);
  const int bucket_bits =
      std::clamp<int>(std::bit_width(tile.visit_count * 3 / 2), kMinBucketBits, kMaxBucketBits);
  const size_t bucket_count = size_t{1} << bucket_bits;
  if (!ScanLines(tile, scale, bucket_bits, filter)) return false;
  filter.bounds.clear();
  filter.bounds.resize(bucket_count + 1);  // BucketTable reads pairs.
  std::memset(filter.bounds.data(), 0, filter.bounds.size() * sizeof(uint16_t));
  const uint32_t term_sum = bucket_bits <= std::numeric_limits<uint16_t>::digits
                                ? AddTerms<uint16_t>(filter)
                                : AddTerms<uint32_t>(filter);
  BucketSummary summary;
  if (!SummarizeBuckets({filter.bounds.data(), bucket_count}, scale.bound, term_sum, summary)) {
    ListAllVisits(tile, filter);
  } else if (summary.IsSelective()) {
    MatchVisits(summary, tile, filter);
    ListMatchedVisits(tile, filter);
    RemoveFalsePositives(scale.bound, filter);
  } else {
    MatchVisits(BucketTable{filter.bounds.data(), scale.bound}, tile, filter);
    ListMatchedVisits(tile, filter);
  }
  return true;
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(FilterVisits);

bool FilterVisits(const Tile& tile, VisitFilter& filter) {
  return HWY_DYNAMIC_DISPATCH(FilterVisits)(tile, filter);
}

}  // namespace neurocut::engine
#endif
