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

#include "engine/line_scanner-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

// Adds filter.positive_terms into filter.bounds, and replaces them with the buckets whose bound
// exceeds kScaledBound. Those include the bucket of each target whose sum exceeds sum_bound.
HWY_NOINLINE void FindBucketsOverBound(int bucket_bits, VisitFilter& filter) {
  const size_t term_count = filter.positive_terms.size();
  filter.bounds.resize((size_t{1} << bucket_bits) + sizeof(uint32_t));
  std::memset(filter.bounds.data(), 0, filter.bounds.size());
  uint8_t* const bounds = filter.bounds.data();
  uint32_t* const terms = filter.positive_terms.data();
  filter.running_bounds.resize(term_count + kMaxLaneCount);
  uint8_t* const running_bounds = filter.running_bounds.data();
  // No store address depends on a bucket's value: the loads would wait for each such address.
#pragma GCC unroll 8
  for (size_t index = 0; index < term_count; ++index) {
    const uint32_t term = terms[index];
    running_bounds[index] = bounds[term >> kTermBits] += term;
  }
  const hn::RebindToSigned<WideTag> tag;
  const hn::Rebind<uint8_t, WideTag> byte_tag;
  std::fill_n(running_bounds + term_count, kMaxLaneCount, 0);
  auto* const signed_terms = reinterpret_cast<int32_t*>(terms);
  const auto limit = hn::Set(tag, kScaledBound);
  size_t bucket_count = 0;
  for (size_t first = 0; first < term_count; first += hn::Lanes(tag)) {
    const auto term = hn::LoadU(tag, signed_terms + first);
    const auto bound = hn::PromoteTo(tag, hn::LoadU(byte_tag, running_bounds + first));
    const auto previous_bound = hn::Sub(bound, hn::And(term, hn::Set(tag, kTermMask)));
    const auto is_kept = hn::AndNot(hn::Gt(previous_bound, limit), hn::Gt(bound, limit));
    StoreSelected(tag, hn::ShiftRight<kTermBits>(term), is_kept, signed_terms + bucket_count);
    bucket_count += hn::CountTrue(tag, is_kept);
  }
  filter.positive_terms.resize(bucket_count);
  // Later terms may have wrapped these bounds around.
  for (const uint32_t bucket : filter.positive_terms) bounds[bucket] = kScaledBound + 1;
}

// A set of buckets as a Bloom filter in two registers, since gathers are slow. One is indexed by a
// bucket's lowest bits, and the other by its highest.
class RegisterBucketSet {
 public:
  static size_t GetBitCount() { return 32 * hn::Lanes(WideTag()); }

  HWY_INLINE RegisterBucketSet(std::span<const uint32_t> buckets, int bucket_bits)
      : shift_(bucket_bits - std::countr_zero(GetBitCount())) {
    std::array<uint32_t, kMaxLaneCount> low{};
    std::array<uint32_t, kMaxLaneCount> high{};
    for (const uint32_t bucket : buckets) {
      low[bucket % GetBitCount() / 32] |= kVisitFlag >> bucket % 32;
      high[(bucket >> shift_) / 32] |= kVisitFlag >> (bucket >> shift_) % 32;
    }
    low_ = hn::LoadU(WideTag(), low.data());
    high_ = hn::LoadU(WideTag(), high.data());
  }

  // Each lane has kVisitFlag if its bucket may be in the set.
  HWY_INLINE hn::Vec<WideTag> FindBuckets(hn::Vec<WideTag> buckets) const {
    return hn::And(FindBits(low_, buckets), FindBits(high_, hn::ShiftRightSame(buckets, shift_)));
  }

 private:
  static HWY_INLINE hn::Vec<WideTag> FindBits(hn::Vec<WideTag> words, hn::Vec<WideTag> bits) {
    const WideTag tag;
    const auto lanes = hn::And(hn::ShiftRight<5>(bits), hn::Set(tag, hn::Lanes(tag) - 1));
    return hn::Shl(hn::TableLookupLanes(words, hn::IndicesFromVec(tag, lanes)),
                   hn::And(bits, hn::Set(tag, 31)));
  }

  hn::Vec<WideTag> low_;
  hn::Vec<WideTag> high_;
  int shift_;
};

// The same for any number of buckets, with no false positive.
struct MemoryBucketSet {
  HWY_INLINE hn::Vec<WideTag> FindBuckets(hn::Vec<WideTag> buckets) const {
    const WideTag tag;
    const auto offsets =
        hn::BitCast(hn::RebindToSigned<WideTag>(), hn::AndNot(hn::Set(tag, kVisitFlag), buckets));
    return hn::ShiftLeft<32 - kTermBits>(
        hn::GatherOffset(tag, reinterpret_cast<const uint32_t*>(bounds), offsets));
  }

  const uint8_t* bounds;
};

// Selects the visits whose bucket may be in the set.
template <typename BucketSet>
HWY_NOINLINE void SelectVisits(const BucketSet& original_set, size_t cell_count,
                               VisitFilter& filter) {
  const BucketSet set = original_set;
  const WideTag tag;
  const hn::RebindToSigned<WideTag> signed_tag;
  uint32_t* const cell_buckets = filter.cell_buckets.data();
  hn::StoreU(hn::Zero(tag), tag, cell_buckets + cell_count);
  filter.selected_visits.resize(cell_count + kMaxLaneCount);
  uint32_t* end = filter.selected_visits.data();
  auto visits = hn::Iota(tag, 0);
  for (size_t first = 0; first < cell_count; first += hn::Lanes(tag)) {
    const auto buckets = hn::LoadU(tag, cell_buckets + first);
    const auto flags = hn::BitCast(signed_tag, hn::And(buckets, set.FindBuckets(buckets)));
    const auto is_selected = hn::RebindMask(tag, hn::Lt(flags, hn::Zero(signed_tag)));
    StoreSelected(tag, visits, is_selected, end);
    end += hn::CountTrue(tag, is_selected);
    visits = hn::Add(visits, hn::Set(tag, hn::Lanes(tag)));
  }
  filter.selected_visits.resize(end - filter.selected_visits.data());
}

HWY_NOINLINE void RemoveFalsePositives(VisitFilter& filter) {
  const uint32_t* const cell_buckets = filter.cell_buckets.data();
  const uint8_t* const bounds = filter.bounds.data();
  uint32_t* end = filter.selected_visits.data();
  for (const uint32_t visit : filter.selected_visits) {
    *end = visit;
    end += bounds[cell_buckets[visit] - kVisitFlag] / (kScaledBound + 1);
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

void FindVisits(const Tile& tile, VisitFilter& filter) { ScanLines<false>(tile, 0, filter); }

void FilterVisits(const Tile& tile, VisitFilter& filter) {
  if (tile.sum_bound < kMinSumBound) {
    ScanLines<false>(tile, 0, filter);
    return SelectAllVisits(filter);
  }
  constexpr size_t kMinBucketsPerCell = 2;
  constexpr int kMinBucketBits = 9;
  constexpr int kMaxBucketBits = 22;
  const size_t cell_count = tile.line_count * kCellsPerLine;
  const int bucket_bits = std::clamp<int>(std::bit_width(cell_count * kMinBucketsPerCell),
                                          kMinBucketBits, kMaxBucketBits);
  ScanLines<true>(tile, bucket_bits, filter);
  FindBucketsOverBound(bucket_bits, filter);
  if (filter.positive_terms.size() > RegisterBucketSet::GetBitCount()) {
    return SelectVisits(MemoryBucketSet{filter.bounds.data()}, cell_count, filter);
  }
  SelectVisits(RegisterBucketSet(filter.positive_terms, bucket_bits), cell_count, filter);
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
