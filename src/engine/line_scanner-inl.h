// The loops of visit_filter.cc that compute an upper bound for each bucket. Like all Highway code,
// it is included once for each instruction set.
#if defined(NEUROCUT_ENGINE_LINE_SCANNER_INL_H_) == defined(HWY_TARGET_TOGGLE)
#ifdef NEUROCUT_ENGINE_LINE_SCANNER_INL_H_
#undef NEUROCUT_ENGINE_LINE_SCANNER_INL_H_
#else
#define NEUROCUT_ENGINE_LINE_SCANNER_INL_H_
#endif

#include <hwy/highway.h>

#include <algorithm>
#include <bit>
#include <cstring>

#include "base/store_selected-inl.h"
#include "engine/visit_filter.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using simd::HWY_NAMESPACE::CompressByBits;
using simd::HWY_NAMESPACE::GetMaskBits;

// A vector has a lane for each cell of two lines, of one line or of a part of one.
using CellTag = hn::CappedTag<uint32_t, kMaxLaneCount>;
inline constexpr uint32_t kLaneCount = hn::MaxLanes(CellTag());
inline constexpr uint32_t kCellsPerBlock = kLinesPerBlock * kCellsPerLine;
// A bit for each cell of the lines that a vector covers.
using CellBits = std::conditional_t<(kLaneCount > kCellsPerLine), uint16_t, uint8_t>;

// A rounded term is stored as term << kMaxBucketBits | bucket.
inline constexpr int kTermBits = 8;
inline constexpr int kMaxBucketBits = 32 - kTermBits;
inline constexpr uint32_t kMaxTerm = (1U << kTermBits) - 1;

// Terms are counted in a unit that is a power of 2. A term is incremented, rounded to the nearest
// integer and limited to kMaxTerm. That adds at least half a unit, which covers the errors of
// ComputeTerm and of a float32 product, or else the term exceeds the bound by itself.
struct TermScale {
  static constexpr model::Fixed kMinSumBound = model::Fixed{4} << kTermBits;

  explicit TermScale(model::Fixed sum_bound)
      : unit(model::Fixed{1} << (std::bit_width(static_cast<uint64_t>(sum_bound)) - kTermBits)),
        bound(std::min<uint32_t>(sum_bound >> std::countr_zero<uint64_t>(unit), kMaxTerm - 1)) {}

  model::Fixed unit;
  uint16_t bound;  // At most sum_bound / unit.
};

// The vector for the cells of `line` and, if it has more lanes, of the next one.
template <typename Tag>
HWY_INLINE hn::Vec<Tag> SetByLine(Tag tag, size_t line, auto get_value) {
  if constexpr (kLaneCount <= kCellsPerLine) return hn::Set(tag, get_value(line));
  return hn::IfThenElse(hn::FirstN(tag, kCellsPerLine), hn::Set(tag, get_value(line)),
                        hn::Set(tag, get_value(line + 1)));
}

// `keys` include the checksum bits.
HWY_INLINE void LoadCells(const CellLine* const* line, [[maybe_unused]] size_t offset,
                          hn::Vec<CellTag>& keys, hn::Vec<CellTag>& values) {
  const CellTag tag;
#if HWY_MAX_BYTES >= 64
  const hn::Half<CellTag> half_tag;
  const auto load_both = [&](size_t first_word) HWY_ATTR {
    const auto load_half = [&](const CellLine* half) HWY_ATTR {
      return hn::Load(half_tag, reinterpret_cast<const uint32_t*>(half) + first_word);
    };
    return hn::Combine(tag, load_half(line[1]), load_half(line[0]));
  };
  keys = load_both(0);
  values = load_both(kCellsPerLine);
#else
  keys = hn::Load(tag, &(*line)->key_words[offset]);
  values = hn::BitCast(tag, hn::Load(hn::RebindToFloat<CellTag>(), &(*line)->values[offset]));
#endif
}

// Sets filter.cell_buckets and filter.positive_terms. Returns false if a line is corrupt.
HWY_NOINLINE inline bool ScanLines(const Tile tile, TermScale scale, int bucket_bits,
                                   VisitFilter& filter) {
  const CellTag tag;
  const hn::RebindToFloat<CellTag> float_tag;
  filter.cell_buckets.clear();
  filter.cell_buckets.resize(tile.line_count * kCellsPerLine);
  filter.positive_terms.clear();
  filter.positive_terms.resize(tile.visit_count + kMaxLaneCount);
  uint32_t* cell_buckets = filter.cell_buckets.data();
  uint32_t* terms_end = filter.positive_terms.data();
  // Adding zero_term rounds a number to whole units, and moves their count to the low bits.
  const float unit = model::ToFloat(scale.unit);
  const float zero_term = 0x1p23F * unit;
  const auto hash_shifts = hn::Set(tag, 32 - bucket_bits);
  // The product with it does not depend on a key's checksum bits.
  constexpr uint32_t kMultiplier = (kGoldenRatio64 >> (64 - CellLine::kKeyBits) | 1)
                                   << CellLine::kChecksumBitsPerKey;
  uint32_t syndromes = 0;
  tile.PrefetchFirstBlocks();
  for (size_t first_line = 0; first_line < tile.line_count; first_line += kLinesPerBlock) {
    syndromes |= tile.VerifyBlock(first_line);
#pragma GCC unroll 8
    for (size_t cell = 0; cell < kCellsPerBlock; cell += kLaneCount) {
      const size_t line = first_line + cell / kCellsPerLine;
      hn::Vec<CellTag> targets;
      hn::Vec<CellTag> weights;
      LoadCells(tile.lines + line, cell % kCellsPerLine, targets, weights);
      const auto key_offsets = SetByLine(
          tag, line, [&](size_t index) { return tile.key_offsets[tile.source_positions[index]]; });
      const auto activations = hn::BitCast(
          float_tag, SetByLine(tag, line, [&](size_t index) {
            return std::bit_cast<uint32_t>(tile.sources[tile.source_positions[index]].value);
          }));
      CellBits cell_mask = 0;
      std::memcpy(&cell_mask, tile.cell_masks + line, sizeof(cell_mask));

      const auto buckets =
          hn::Shr(hn::Mul(hn::Add(targets, key_offsets), hn::Set(tag, kMultiplier)), hash_shifts);
      hn::Store(buckets, tag, cell_buckets + cell);
      const auto terms = hn::Min(hn::MulAdd(hn::BitCast(float_tag, weights), activations,
                                            hn::Set(float_tag, zero_term + unit)),
                                 hn::Set(float_tag, zero_term + kMaxTerm * unit));
      const uint64_t bits = GetMaskBits(float_tag, hn::Gt(terms, hn::Set(float_tag, zero_term))) &
                            cell_mask >> cell % kCellsPerLine;
      const auto words = hn::Or(hn::ShiftLeft<kMaxBucketBits>(hn::BitCast(tag, terms)), buckets);
      hn::StoreU(CompressByBits(tag, words, bits), tag, terms_end);
      terms_end += std::popcount(bits);
    }
    cell_buckets += kCellsPerBlock;
  }
  filter.positive_terms.resize(terms_end - filter.positive_terms.data());
  return syndromes == 0;
}

// Adds filter.positive_terms into filter.bounds, and returns their sum. A Bucket can hold every
// bucket.
template <typename Bucket>
HWY_NOINLINE uint32_t AddTerms(VisitFilter& filter) {
  constexpr size_t kTermsPerIteration = 16;
  const CellTag tag;
  const size_t term_count = filter.positive_terms.size();
  filter.positive_terms.resize(term_count + kTermsPerIteration);
  const uint32_t* terms = filter.positive_terms.data();
  // Terms of 0 in different buckets.
  for (uint32_t lane = 0; lane < kTermsPerIteration; lane += kLaneCount) {
    hn::StoreU(hn::Iota(tag, lane), tag, &filter.positive_terms[term_count + lane]);
  }
  uint16_t* const bounds = filter.bounds.data();
  auto sums = hn::Zero(tag);
  for (const uint32_t* const end = terms + term_count; terms < end; terms += kTermsPerIteration) {
#pragma GCC unroll 4
    for (size_t lane = 0; lane < kTermsPerIteration; lane += kLaneCount) {
      sums = hn::Add(sums, hn::ShiftRight<kMaxBucketBits>(hn::LoadU(tag, terms + lane)));
    }
#pragma GCC unroll 16
    for (size_t index = 0; index < kTermsPerIteration; ++index) {
      const auto* const bytes = reinterpret_cast<const uint8_t*>(terms + index);
      Bucket bucket = 0;
      std::memcpy(&bucket, bytes, sizeof(bucket));
      bounds[bucket % (1U << kMaxBucketBits)] += bytes[kMaxBucketBits / 8];
    }
  }
  return hn::GetLane(hn::SumOfLanes(tag, sums));
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#endif
