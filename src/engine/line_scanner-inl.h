// The only loop of visit_filter.cc that reads cells. Like all Highway code, it is included once for
// each instruction set.
#if defined(NEUROCUT_ENGINE_LINE_SCANNER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef NEUROCUT_ENGINE_LINE_SCANNER_INL_H_
#undef NEUROCUT_ENGINE_LINE_SCANNER_INL_H_
#else
#define NEUROCUT_ENGINE_LINE_SCANNER_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <array>
#include <bit>
#include <cstring>

#include "base/store_selected-inl.h"
#include "engine/visit_filter.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using simd::HWY_NAMESPACE::StoreSelected;

using WideTag = hn::CappedTag<uint32_t, kMaxLaneCount>;
using LineTag = hn::CappedTag<uint32_t, kCellsPerLine>;

// A term is scaled so that sum_bound becomes kScaledBound * kScaleMargin, is incremented, and is
// rounded to the nearest integer from 0 to kScaledBound + 1. So rounding adds at least 0.5, which
// covers the error of ComputeTerm if sum_bound >= kMinSumBound. The margin covers that of the
// float32 products.
inline constexpr uint32_t kScaledBound = 127;
inline constexpr float kScaleMargin = 1 + 0x1p-8F;
inline constexpr model::Fixed kMinSumBound = model::Fixed{64} * kScaledBound;
// A cell's rounded term is stored as bucket << kTermBits | term.
inline constexpr int kTermBits = 8;
inline constexpr uint32_t kTermMask = (1U << kTermBits) - 1;
static_assert(kScaledBound < kTermMask, "a single term must be able to exceed the bound");

// Up to this many bits, every bucket and that of the empty term fit in a uint16_t.
inline constexpr int kMaxShortBucketBits = 15;

// kLongBuckets is the general case, and the two before it are faster.
enum class ScanMode : uint8_t { kVisitsOnly, kOneRow, kManyRows, kLongBuckets };

// Requires a vector of at most 32 lanes.
template <typename Tag>
HWY_INLINE uint32_t GetMaskBits(Tag tag, hn::Mask<Tag> mask) {
  uint64_t bits = 0;
  hn::StoreMaskBits(tag, mask, reinterpret_cast<uint8_t*>(&bits));
  return bits;
}

// Each step of the loop over a tile's lines. Its fields are copies, so that stores cannot alias
// them.
template <ScanMode kMode>
struct LineScanner {
  static constexpr bool kAddsTerms = kMode != ScanMode::kVisitsOnly;

  // Sets the line's element of visit_masks and, if kAddsTerms, its cell_terms.
  HWY_INLINE void ScanLine(size_t line) {
    static constexpr std::array<uint32_t, kCellsPerLine> kCellBits = {1, 2, 4, 8, 16, 32, 64, 128};
    const LineTag tag;
    const hn::RebindToSigned<LineTag> signed_tag;
    uint32_t visit_mask = 0;
    for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
      hn::Vec<LineTag> targets;
      hn::Vec<LineTag> weights;
      hn::LoadInterleaved2(tag, &(*tile.lines[line])[offset].key, targets, weights);
      // Local indices are below 2^31, so a signed comparison is correct.
      const auto is_in_layer =
          hn::Lt(hn::BitCast(signed_tag, targets), hn::Set(signed_tag, tile.target_end));
      const auto is_visit = hn::And(
          hn::TestBit(hn::Set(tag, tile.cell_masks[line]), hn::LoadU(tag, &kCellBits[offset])),
          hn::RebindMask(tag, is_in_layer));
      visit_mask |= GetMaskBits(tag, is_visit) << offset;
      if constexpr (kAddsTerms) {
        EnqueueTerms(tag, RoundTerms(tag, targets, weights, line, is_visit),
                     line * kCellsPerLine + offset);
      }
    }
    visit_masks[line] = visit_mask;
  }

  // ScanLine for `line` and the next one. Prefetches two later lines.
  HWY_INLINE void ScanPair(size_t line) {
    const CellLine* const* const lines = tile.lines + line;
    PrefetchLine(lines[kPrefetchDistance]);
    PrefetchLine(lines[kPrefetchDistance + 1]);
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
    const WideTag tag;
    const auto first = hn::LoadU(tag, &lines[0]->front().key);
    const auto second = hn::LoadU(tag, &lines[1]->front().key);
    const auto targets = hn::ConcatEven(tag, second, first);
    const hn::Mask<WideTag> is_visit = {
        _mm512_mask_cmplt_epu32_mask(hn::LoadMaskBits(tag, tile.cell_masks + line).raw, targets.raw,
                                     hn::Set(tag, tile.target_end).raw)};
    hn::StoreMaskBits(tag, is_visit, visit_masks + line);
    if constexpr (kAddsTerms) {
      EnqueueTerms(tag, RoundTerms(tag, targets, hn::ConcatOdd(tag, second, first), line, is_visit),
                   line * kCellsPerLine);
    }
#else
    ScanLine(line);
    ScanLine(line + 1);
#endif
  }

  // Sets each lane to that field of its line's source.
  template <typename Tag, typename T>
  HWY_INLINE hn::Vec<Tag> LoadSourceField(Tag tag, size_t line, T Source::* field) const {
    const auto first = hn::Set(tag, tile.GetLineSource(line).*field);
    if constexpr (hn::MaxLanes(Tag()) <= kCellsPerLine) return first;
    return hn::IfThenElse(hn::FirstN(tag, kCellsPerLine), first,
                          hn::Set(tag, tile.GetLineSource(line + 1).*field));
  }

  // A cell that is no visit has a term of 0, in a bucket of its own.
  HWY_INLINE uint32_t GetEmptyTerm() const { return 1U << (bucket_bits + kTermBits); }

  template <typename Tag>
  HWY_INLINE hn::Vec<Tag> RoundTerms(Tag tag, hn::Vec<Tag> targets, hn::Vec<Tag> weights,
                                     size_t line, hn::Mask<Tag> is_visit) const {
    const hn::RebindToFloat<Tag> float_tag;
    if constexpr (kMode != ScanMode::kOneRow) {
      targets = hn::Add(targets, hn::ShiftLeft<16>(LoadSourceField(tag, line, &Source::row)));
    }
    const auto hashes = hn::Mul(targets, hn::Set(tag, kGoldenRatio64 >> 32));
    const auto products = hn::Mul(hn::BitCast(float_tag, weights),
                                  LoadSourceField(float_tag, line, &Source::activation));
    const auto buckets = hn::Shr(hashes, hn::Set(tag, 32 - kTermBits - bucket_bits));
    // Adding kIntegerBias rounds to an integer, and moves that to the low bits.
    constexpr float kIntegerBias = 0x1p23F;
    const auto terms = hn::Clamp(
        hn::MulAdd(products, hn::Set(float_tag, scale), hn::Set(float_tag, kIntegerBias + 1)),
        hn::Set(float_tag, kIntegerBias), hn::Set(float_tag, kIntegerBias + kScaledBound + 1));
    const auto term_mask = hn::Set(tag, kTermMask);
    return hn::IfThenElse(is_visit,
#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
                          hn::IfVecThenElse(term_mask, hn::BitCast(tag, terms), buckets),
#else
                          hn::OrAnd(hn::AndNot(term_mask, buckets), term_mask,
                                    hn::BitCast(tag, terms)),
#endif
                          hn::Set(tag, GetEmptyTerm()));
  }

  // Stores `words` in cell_terms, and appends those with a positive term to the queue.
  template <typename Tag>
  HWY_INLINE void EnqueueTerms(Tag tag, hn::Vec<Tag> words, size_t first_cell) {
    hn::Store(words, tag, cell_terms + first_cell);
    const auto terms = hn::And(words, hn::Set(tag, kTermMask));
    if constexpr (std::is_same_v<Tag, WideTag>) {
      term_sums = hn::Add(term_sums, terms);
    } else {
      term_sums = hn::Add(term_sums, ZeroExtendVector(WideTag(), terms));
    }
    const hn::RebindToSigned<Tag> signed_tag;
    const auto is_positive =
        hn::RebindMask(tag, hn::Gt(hn::BitCast(signed_tag, terms), hn::Zero(signed_tag)));
    StoreSelected(tag, words, is_positive, queue_end);
    queue_end += hn::CountTrue(tag, is_positive);
  }

  // Moves the queue's first terms into their buckets.
  template <int kCount>
  HWY_INLINE void AddTerms() {
#pragma GCC unroll 16
    for (int index = 0; index < kCount; ++index) {
      const auto* const bytes = reinterpret_cast<const uint8_t*>(queue_begin + index);
      uint16_t short_bucket = 0;
      std::memcpy(&short_bucket, bytes + 1, sizeof(short_bucket));
      bounds[kMode == ScanMode::kLongBuckets ? queue_begin[index] >> kTermBits : short_bucket] +=
          bytes[0];
    }
    queue_begin += kCount;
  }

  Tile tile;
  int bucket_bits;
  float scale;
  uint8_t* visit_masks;
  uint32_t* cell_terms;
  uint32_t* queue_begin;
  uint32_t* queue_end;
  uint16_t* bounds;
  hn::Vec<WideTag> term_sums;
};

// Sets filter.unfinished_lines and filter.visit_count from filter.visit_masks.
inline void ListUnfinishedLines(const Tile tile, VisitFilter& filter) {
  const WideTag tag;
  const hn::Rebind<uint8_t, WideTag> byte_tag;
  uint8_t* const visit_masks = filter.visit_masks.data();
  filter.unfinished_lines.resize(tile.line_count + kMaxLaneCount);
  uint32_t* end = filter.unfinished_lines.data();
  auto lines = hn::Iota(tag, 0);
  for (size_t line = 0; line < tile.line_count; line += hn::Lanes(tag)) {
    const auto is_unfinished =
        hn::And(hn::Lt(lines, hn::Set(tag, tile.line_count)),
                hn::Ne(hn::PromoteTo(tag, hn::LoadU(byte_tag, visit_masks + line)),
                       hn::PromoteTo(tag, hn::LoadU(byte_tag, tile.cell_masks + line))));
    StoreSelected(tag, lines, is_unfinished, end);
    end += hn::CountTrue(tag, is_unfinished);
    lines = hn::Add(lines, hn::Set(tag, hn::Lanes(tag)));
  }
  filter.unfinished_lines.resize(end - filter.unfinished_lines.data());
  std::fill_n(visit_masks + tile.line_count, sizeof(uint64_t), 0);
  uint64_t visit_count = 0;
  for (size_t line = 0; line < tile.line_count; line += sizeof(uint64_t)) {
    uint64_t masks = 0;
    std::memcpy(&masks, visit_masks + line, sizeof(masks));
    visit_count += std::popcount(masks);
  }
  filter.visit_count = visit_count;
}

// Sets the results of FindVisits. If kAddsTerms, it also sets filter.cell_terms, adds the positive
// ones into filter.bounds, and returns their sum.
template <ScanMode kMode>
HWY_NOINLINE uint32_t ScanLines(const Tile& tile, int bucket_bits, VisitFilter& filter) {
  constexpr bool kAddsTerms = LineScanner<kMode>::kAddsTerms;
  const size_t line_count = tile.line_count;
  filter.visit_masks.resize(line_count + kMaxLaneCount);
  if constexpr (kAddsTerms) {
    filter.cell_terms.resize(line_count * kCellsPerLine + 2 * kMaxLaneCount);
    filter.positive_terms.resize(filter.cell_terms.size());
    filter.bounds.resize((size_t{1} << bucket_bits) + 2);
    std::memset(filter.bounds.data(), 0, filter.bounds.size() * sizeof(uint16_t));
  }
  LineScanner<kMode> scanner = {
      tile,
      bucket_bits,
      kAddsTerms ? kScaledBound * kScaleMargin / model::ToFloat(tile.sum_bound) : 0,
      filter.visit_masks.data(),
      filter.cell_terms.data(),
      filter.positive_terms.data(),
      filter.positive_terms.data(),
      filter.bounds.data(),
      hn::Zero(WideTag())};
  size_t line = 0;
  for (; line + 4 <= line_count; line += 4) {
    scanner.ScanPair(line);
    scanner.ScanPair(line + 2);
    // Adding terms here spreads the prefetches over more time. Four lines of a long row have about
    // 13, so the branch is predictable. The newest stay queued, or their loads would stall.
    if (kMode == ScanMode::kOneRow && scanner.queue_end - scanner.queue_begin > 4 * kMaxLaneCount)
        [[likely]] {
      scanner.template AddTerms<12>();
    }
  }
  for (; line < line_count; ++line) scanner.ScanLine(line);
  if constexpr (kAddsTerms) {
    std::fill_n(scanner.cell_terms + line_count * kCellsPerLine, 2 * kMaxLaneCount,
                scanner.GetEmptyTerm());
    while (scanner.queue_end - scanner.queue_begin >= 8) scanner.template AddTerms<8>();
    while (scanner.queue_end != scanner.queue_begin) scanner.template AddTerms<1>();
  }
  ListUnfinishedLines(tile, filter);
  filter.visit_masks.resize(line_count);
  return hn::GetLane(hn::SumOfLanes(WideTag(), scanner.term_sums));
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
