#include "engine/dense_sums.h"

#include <algorithm>
#include <array>
#include <bit>
#include <cmath>
#include <cstring>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/dense_sums.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

using LineTag = hn::CappedTag<uint32_t, kCellsPerLine>;

// A double of this magnitude has 32 fraction bits. Adding a product of at most kMaxProduct to it
// rounds like model::ToFixed, and adds the result to its bit pattern.
constexpr double kFixedZero = 0x1.8p20;
constexpr float kMaxProduct = 0x1p18F;

// The cells of a few lines. Separate loops write and read it, so that no load waits for a store.
struct VisitBatch {
  static constexpr size_t kLineCount = size_t{8} * kLinesPerBlock;

  // A cell that is no visit has a key of at least tile.key_count(), and an arbitrary term.
  HWY_ALIGN uint32_t keys[kLineCount][kCellsPerLine];
  HWY_ALIGN model::Fixed terms[kLineCount][kCellsPerLine];
};

// The terms are wrong if a product exceeds kMaxProduct.
HWY_INLINE void ReadLine(const Tile& tile, size_t line, uint32_t* keys, model::Fixed* terms) {
  static constexpr std::array<uint32_t, kCellsPerLine> kCellBits = {1, 2, 4, 8, 16, 32, 64, 128};
  const LineTag tag;
  const uint32_t source_position = tile.source_positions[line];
  const auto key_offsets = hn::Set(tag, tile.key_offsets[source_position]);
  const auto cell_masks = hn::Set(tag, tile.cell_masks[line]);
  const CellLine& cells = *tile.lines[line];
  for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
    const auto targets =
        hn::And(hn::Load(tag, &cells.key_words[offset]), hn::Set(tag, CellLine::kKeyMask));
    const auto cell_bits = hn::LoadU(tag, &kCellBits[offset]);
    hn::Store(hn::IfThenElse(hn::TestBit(cell_masks, cell_bits), hn::Add(targets, key_offsets),
                             hn::Add(hn::Set(tag, tile.key_count()), cell_bits)),
              tag, keys + offset);
  }
  const hn::CappedTag<double, kCellsPerLine> double_tag;
  const hn::Rebind<float, decltype(double_tag)> weight_tag;
  const hn::RebindToUnsigned<decltype(double_tag)> bits_tag;
  const auto zeros = hn::Set(double_tag, kFixedZero);
  const auto activations =
      hn::PromoteTo(double_tag, hn::Set(weight_tag, tile.sources[source_position].value));
#pragma GCC unroll 2
  for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(double_tag)) {
    // The product is exact, so it does not matter whether the addition is fused.
    const auto sums = hn::MulAdd(
        hn::PromoteTo(double_tag, hn::Load(weight_tag, &cells.values[offset])), activations, zeros);
    hn::Store(hn::Sub(hn::BitCast(bits_tag, sums), hn::BitCast(bits_tag, zeros)), bits_tag,
              reinterpret_cast<uint64_t*>(terms + offset));
  }
}

// Only inputs can be so large.
HWY_INLINE bool MayExceedMaxProduct(std::span<const Activation> sources) {
  const hn::ScalableTag<float> tag;
  auto magnitudes = hn::Zero(tag);
  for (; sources.size() >= hn::Lanes(tag); sources = sources.subspan(hn::Lanes(tag))) {
    hn::Vec<decltype(tag)> ids;
    hn::Vec<decltype(tag)> values;
    hn::LoadInterleaved2(tag, reinterpret_cast<const float*>(sources.data()), ids, values);
    magnitudes = hn::Max(magnitudes, hn::Abs(values));
  }
  float magnitude = hn::GetLane(hn::MaxOfLanes(tag, magnitudes));
  for (const Activation source : sources) magnitude = std::max(magnitude, std::abs(source.value));
  return magnitude > kMaxProduct / model::kMaxParameter;
}

HWY_NOINLINE void AddBatch(const VisitBatch& batch, size_t line_count, model::Fixed* sums) {
  for (size_t line = 0; line < line_count; line += kLinesPerBlock) {
    const auto* const keys = &batch.keys[line];
    const auto* const terms = &batch.terms[line];
#pragma GCC unroll 32
    for (size_t cell = 0; cell < size_t{kLinesPerBlock} * kCellsPerLine; ++cell) {
      model::Fixed& sum = sums[keys[cell / kCellsPerLine][cell % kCellsPerLine]];
      sum = model::AddFixed(sum, terms[cell / kCellsPerLine][cell % kCellsPerLine]);
    }
  }
}

// `sums` has kFullLineMask elements after those of the keys. Returns false if a line is corrupt.
bool AddAllVisits(const Tile tile, model::Fixed* sums) {
  if (MayExceedMaxProduct(tile.own_sources)) [[unlikely]] {
    if (!tile.VerifyAllLines()) return false;
    for (uint32_t visit = 0; visit < tile.line_count * kCellsPerLine; ++visit) {
      if ((tile.cell_masks[visit / kCellsPerLine] >> visit % kCellsPerLine & 1) == 0) continue;
      model::Fixed& sum = sums[tile.GetKey(visit)];
      sum = model::AddFixed(sum, tile.ComputeTerm(visit));
    }
    return true;
  }
  tile.PrefetchFirstBlocks();
  VisitBatch batch;  // NOLINT(cppcoreguidelines-pro-type-member-init)
  for (size_t first_line = 0; first_line < tile.line_count; first_line += VisitBatch::kLineCount) {
    const size_t line_count = std::min(VisitBatch::kLineCount, tile.line_count - first_line);
    uint32_t syndromes = 0;
    for (size_t block = 0; block < line_count; block += kLinesPerBlock) {
      syndromes |= tile.VerifyBlock(first_line + block);
#pragma GCC unroll 4
      for (size_t offset = 0; offset < kLinesPerBlock; ++offset) {
        const size_t line = block + offset;
        ReadLine(tile, first_line + line, batch.keys[line], batch.terms[line]);
      }
    }
    if (syndromes != 0) return false;
    AddBatch(batch, line_count, sums);
  }
  return true;
}

// `sums` has kCellsPerLine spare elements, and so has `keys`.
size_t StoreKeysOverBound(std::span<model::Fixed> sums, model::Fixed bound, uint32_t* keys) {
  const hn::CappedTag<model::Fixed, kCellsPerLine> tag;
  std::fill_n(sums.data() + sums.size(), kCellsPerLine, bound);
  size_t count = 0;
#pragma GCC unroll 2
  for (size_t first = 0; first < sums.size(); first += kCellsPerLine) {
    uint32_t bits = 0;
#pragma GCC unroll 2
    for (size_t lane = 0; lane < kCellsPerLine; lane += hn::Lanes(tag)) {
      const auto is_over = hn::Gt(hn::LoadU(tag, sums.data() + first + lane), hn::Set(tag, bound));
      bits |= simd::HWY_NAMESPACE::GetMaskBits(tag, is_over) << lane;
    }
    count += simd::HWY_NAMESPACE::StoreBitPositions(bits, first, keys + count);
  }
  return count;
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(AddAllVisits);
HWY_EXPORT(StoreKeysOverBound);

bool SumAllVisits(const Tile& tile, ScratchArray<model::Fixed>& sums,
                  ScratchArray<uint32_t>& keys) {
  sums.clear();
  sums.resize(tile.key_count() + kFullLineMask);
  std::memset(sums.data(), 0, sums.size() * sizeof(model::Fixed));
  if (!HWY_DYNAMIC_DISPATCH(AddAllVisits)(tile, sums.data())) return false;
  sums.resize(tile.key_count());
  keys.clear();
  keys.resize(tile.key_count() + kCellsPerLine);
  keys.resize(HWY_DYNAMIC_DISPATCH(StoreKeysOverBound)(sums, tile.sum_bound, keys.data()));
  return true;
}

}  // namespace neurocut::engine
#endif
