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
inline constexpr Fixed kMinSumBound = Fixed{64} * kScaledBound;
// A positive term is stored as bucket << kTermBits | term.
inline constexpr int kTermBits = 8;
inline constexpr uint32_t kTermMask = (1U << kTermBits) - 1;
static_assert(2 * kScaledBound + 1 == kTermMask, "a bucket must exceed the bound before it wraps");
// Marks the elements of cell_buckets that are visits.
inline constexpr uint32_t kVisitFlag = 1U << 31;

// Requires a vector of at most kCellsPerLine lanes.
template <typename Tag>
HWY_INLINE uint32_t GetMaskBits(Tag tag, hn::Mask<Tag> mask) {
  std::array<uint8_t, 8> bits{};
  hn::StoreMaskBits(tag, mask, bits.data());
  return bits[0];
}

// Loads the cells from `offset` of `line` on, and returns the lanes that belong to the source.
HWY_INLINE hn::Mask<LineTag> LoadCells(LineTag tag, const Tile& tile, size_t line, uint32_t offset,
                                       hn::Vec<LineTag>& targets, hn::Vec<LineTag>& weights) {
  hn::LoadInterleaved2(tag, &(*tile.lines[line])[offset].key, targets, weights);
  static constexpr std::array<uint32_t, kCellsPerLine> kCellBits = {1, 2, 4, 8, 16, 32, 64, 128};
  return hn::TestBit(hn::Set(tag, tile.cell_masks[line]), hn::LoadU(tag, &kCellBits[offset]));
}

// Sets each lane to get_value of its line.
template <typename Tag, typename Function>
HWY_INLINE hn::Vec<Tag> BroadcastByLine(Tag tag, size_t line, Function get_value) {
#if HWY_TARGET != HWY_SCALAR
  if constexpr (hn::MaxLanes(Tag()) > kCellsPerLine) {
    return hn::ConcatUpperLower(tag, hn::Set(tag, get_value(line + 1)),
                                hn::Set(tag, get_value(line)));
  }
#endif
  return hn::Set(tag, get_value(line));
}

#if HWY_ARCH_X86 && HWY_TARGET <= HWY_AVX3
// A vector holds two lines.
using ScanTag = WideTag;

HWY_INLINE hn::Mask<ScanTag> LoadCells(ScanTag tag, const Tile& tile, size_t line,
                                       uint32_t /*offset*/, hn::Vec<ScanTag>& targets,
                                       hn::Vec<ScanTag>& weights) {
  const auto first = hn::LoadU(tag, &tile.lines[line]->front().key);
  const auto second = hn::LoadU(tag, &tile.lines[line + 1]->front().key);
  targets = hn::ConcatEven(tag, second, first);
  weights = hn::ConcatOdd(tag, second, first);
  const uint64_t bits = tile.cell_masks[line] | tile.cell_masks[line + 1] << kCellsPerLine;
  return hn::LoadMaskBits(tag, reinterpret_cast<const uint8_t*>(&bits));
}
#else
using ScanTag = LineTag;
#endif

// The loop over a tile's cells. It sets filter.visit_masks and, if kListsTerms, filter.cell_buckets
// and filter.positive_terms. Its fields are copies, so that stores cannot alias them.
template <bool kListsTerms>
struct LineScanner {
  // Scans `line`, and the next one too if `tag` has the lanes for it.
  template <typename Tag>
  HWY_INLINE void ScanLine(Tag tag, size_t line) {
    const hn::RebindToSigned<Tag> signed_tag;
    uint32_t visit_mask = 0;
    for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
      hn::Vec<Tag> targets;
      hn::Vec<Tag> weights;
      const auto is_of_source = LoadCells(tag, tile, line, offset, targets, weights);
      // Local indices are below 2^31, so a signed comparison is correct.
      const auto is_in_layer =
          hn::Lt(hn::BitCast(signed_tag, targets), hn::Set(signed_tag, tile.target_end));
      const auto is_visit = hn::And(is_of_source, hn::RebindMask(tag, is_in_layer));
      if constexpr (hn::MaxLanes(Tag()) > kCellsPerLine) {
        hn::StoreMaskBits(tag, is_visit, visit_masks + line);
      } else {
        visit_mask |= GetMaskBits(tag, is_visit) << offset;
        visit_masks[line] = visit_mask;
      }
      if constexpr (kListsTerms) ListTerms(tag, line, offset, targets, weights, is_visit);
    }
  }

  template <typename Tag>
  HWY_INLINE void ListTerms(Tag tag, size_t line, uint32_t offset, hn::Vec<Tag> targets,
                            hn::Vec<Tag> weights, hn::Mask<Tag> is_visit) {
    const hn::RebindToFloat<Tag> float_tag;
    const auto rows =
        BroadcastByLine(tag, line, [&](size_t index) { return tile.GetLineSource(index).row; });
    const auto activations = BroadcastByLine(
        float_tag, line, [&](size_t index) { return tile.GetLineSource(index).activation; });
    const auto hashes =
        hn::Mul(hn::Add(targets, hn::ShiftLeft<16>(rows)), hn::Set(tag, kGoldenRatio64 >> 32));
    const auto buckets = hn::ShiftRightSame(hashes, 32 - bucket_bits);
    hn::StoreU(hn::Or(buckets, hn::IfThenElseZero(is_visit, hn::Set(tag, kVisitFlag))), tag,
               cell_buckets + line * kCellsPerLine + offset);
    // Adding kIntegerBias rounds to an integer, and moves that to the low bits.
    constexpr float kIntegerBias = 0x1.8p23F;
    const auto biased_terms =
        hn::MulAdd(hn::Mul(hn::BitCast(float_tag, weights), activations), hn::Set(float_tag, scale),
                   hn::Set(float_tag, kIntegerBias + 1));
    const auto is_positive = hn::And(
        is_visit, hn::RebindMask(tag, hn::Gt(biased_terms, hn::Set(float_tag, kIntegerBias))));
    const auto terms = hn::BitCast(
        tag, hn::Min(biased_terms, hn::Set(float_tag, kIntegerBias + kScaledBound + 1)));
    StoreSelected(tag, hn::OrAnd(hn::ShiftLeft<kTermBits>(buckets), terms, hn::Set(tag, kTermMask)),
                  is_positive, positive_term);
    positive_term += hn::CountTrue(tag, is_positive);
  }

  Tile tile;
  int bucket_bits;
  float scale;
  uint8_t* visit_masks;
  uint32_t* cell_buckets;
  uint32_t* positive_term;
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
                       hn::LoadU(tag, tile.cell_masks + line)));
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

template <bool kListsTerms>
HWY_NOINLINE void ScanLines(const Tile& tile, int bucket_bits, VisitFilter& filter) {
  const size_t line_count = tile.line_count;
  filter.visit_masks.resize(line_count + kMaxLaneCount);
  float scale = 0;
  if constexpr (kListsTerms) {
    filter.cell_buckets.resize(line_count * kCellsPerLine + kMaxLaneCount);
    filter.positive_terms.resize(line_count * kCellsPerLine + kMaxLaneCount);
    scale = kScaledBound * kScaleMargin / ToFloat(tile.sum_bound);
  }
  LineScanner<kListsTerms> scanner = {tile,
                                      bucket_bits,
                                      scale,
                                      filter.visit_masks.data(),
                                      filter.cell_buckets.data(),
                                      filter.positive_terms.data()};
  constexpr size_t kLinesPerVector = hn::MaxLanes(ScanTag()) > kCellsPerLine ? 2 : 1;
  // A group's lines were prefetched, but most have since left the first-level cache.
  constexpr size_t kPrefetchDistance = 48;
  size_t line = 0;
  for (; line + kLinesPerVector <= line_count; line += kLinesPerVector) {
    if (line + kPrefetchDistance + kLinesPerVector <= line_count) {
      for (size_t index = 0; index < kLinesPerVector; ++index) {
        PrefetchLine(scanner.tile.lines[line + kPrefetchDistance + index]);
      }
    }
    scanner.ScanLine(ScanTag(), line);
  }
  if (line < line_count) scanner.ScanLine(LineTag(), line);
  filter.positive_terms.resize(scanner.positive_term - filter.positive_terms.data());
  ListUnfinishedLines(tile, filter);
  filter.visit_masks.resize(line_count);
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
