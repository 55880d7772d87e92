#include "engine/visit_filter.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>
#include <numeric>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/visit_filter.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "engine/bucket_set-inl.h"
#include "engine/line_scanner-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

constexpr size_t kMinBitmapWordCount = 32;

// Sets filter.bucket_bitmap from filter.bounds. Returns the sum of the bounds, or less if some are
// near the largest value.
HWY_NOINLINE uint32_t FindBucketsOverBound(int bucket_bits, VisitFilter& filter) {
  const hn::CappedTag<uint16_t, 32> tag;
  const hn::Rebind<uint16_t, WideTag> half_tag;
  filter.bucket_bitmap.resize((size_t{1} << bucket_bits) / 32);
  const uint16_t* bounds = filter.bounds.data();
  const std::span<uint32_t> bitmap = filter.bucket_bitmap;
  auto totals = hn::Zero(WideTag());
  for (size_t first_word = 0; first_word < bitmap.size(); first_word += kMinBitmapWordCount) {
    auto sums = hn::Zero(tag);
#pragma GCC unroll 8
    for (uint32_t& word : bitmap.subspan(first_word).first<kMinBitmapWordCount>()) {
      uint32_t bits = 0;
#pragma GCC unroll 4
      for (size_t bit = 0; bit < 32; bit += hn::Lanes(tag), bounds += hn::Lanes(tag)) {
        const auto vector = hn::Load(tag, bounds);
        sums = hn::SaturatedAdd(sums, vector);
        bits |= GetMaskBits(tag, hn::Gt(vector, hn::Set(tag, kScaledBound))) << bit;
      }
      word = bits;
    }
    std::array<uint16_t, 32> lanes;
    hn::StoreU(sums, tag, lanes.data());
    for (size_t lane = 0; lane < hn::Lanes(tag); lane += hn::Lanes(half_tag)) {
      totals = hn::Add(totals, hn::PromoteTo(WideTag(), hn::LoadU(half_tag, &lanes[lane])));
    }
  }
  return hn::GetLane(hn::SumOfLanes(WideTag(), totals));
}

// Selects the visits whose bucket may be in the set.
template <typename BucketSet>
HWY_NOINLINE void SelectVisits(const BucketSet& original_set, size_t cell_count,
                               VisitFilter& filter) {
  const BucketSet set = original_set;
  const WideTag tag;
  const uint32_t* const cell_terms = filter.cell_terms.data();
  filter.selected_visits.resize(cell_count + 2 * kMaxLaneCount);
  uint32_t* end = filter.selected_visits.data();
  auto visits = hn::Iota(tag, 0);
  for (size_t first = 0; first < cell_count; first += 2 * hn::Lanes(tag)) {
#pragma GCC unroll 2
    for (const auto is_selected : set.FindTerms(cell_terms + first)) {
      StoreSelected(tag, visits, is_selected, end);
      end += hn::CountTrue(tag, is_selected);
      visits = hn::Add(visits, hn::Set(tag, hn::Lanes(tag)));
    }
  }
  filter.selected_visits.resize(end - filter.selected_visits.data());
}

HWY_NOINLINE void RemoveFalsePositives(VisitFilter& filter) {
  const uint32_t* const cell_terms = filter.cell_terms.data();
  const uint16_t* const bounds = filter.bounds.data();
  uint32_t* end = filter.selected_visits.data();
#pragma GCC unroll 2
  for (const uint32_t visit : filter.selected_visits) {
    *end = visit;
    end += bounds[cell_terms[visit] >> kTermBits] > kScaledBound ? 1 : 0;
  }
  filter.selected_visits.resize(end - filter.selected_visits.data());
}

void SelectAllVisits(VisitFilter& filter) {
  filter.selected_visits.clear();
  Appender visits(filter.selected_visits, filter.visit_count);
  for (uint32_t line = 0; line < filter.visit_masks.size(); ++line) {
    for (uint32_t mask = filter.visit_masks[line]; mask != 0; mask &= mask - 1) {
      visits.Append(line * kCellsPerLine + std::countr_zero(mask));
    }
  }
}

void FindVisits(const Tile& tile, VisitFilter& filter) {
  ScanLines<ScanMode::kVisitsOnly>(tile, 0, filter);
}

void FilterVisits(const Tile& tile, VisitFilter& filter) {
  if (tile.sum_bound < kMinSumBound) {
    ScanLines<ScanMode::kVisitsOnly>(tile, 0, filter);
    return SelectAllVisits(filter);
  }
  constexpr int kMinBucketBits = std::countr_zero(32 * kMinBitmapWordCount);
  constexpr int kMaxBucketBits = 22;
  const size_t cell_count = tile.line_count * kCellsPerLine;
  const int bucket_bits =
      std::clamp<int>(std::bit_width(cell_count + cell_count / 4), kMinBucketBits, kMaxBucketBits);
  auto* scan_lines = tile.row_end - tile.row_begin == 1 ? ScanLines<ScanMode::kOneRow>
                                                        : ScanLines<ScanMode::kManyRows>;
  if (bucket_bits > kMaxShortBucketBits) scan_lines = ScanLines<ScanMode::kLongBuckets>;
  const uint32_t term_sum = scan_lines(tile, bucket_bits, filter);
  // The sums differ if a bound wrapped around, which takes 512 terms or more.
  if (FindBucketsOverBound(bucket_bits, filter) != term_sum) return SelectAllVisits(filter);
  const RegisterBucketSet set(filter.bucket_bitmap);
  if (!IsSelective(set)) {
    return SelectVisits(MemoryBucketSet{filter.bounds.data()}, cell_count, filter);
  }
  SelectVisits(set, cell_count, filter);
  RemoveFalsePositives(filter);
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
