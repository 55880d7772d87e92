#include "engine/dense_sums.h"

#include <array>
#include <cmath>
#include <cstring>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/dense_sums.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;

// A cell that is no visit gets a key of at least tile.key_count().
HWY_INLINE void ReadLine(const Tile& tile, size_t line, uint32_t* keys, float* weights) {
  static constexpr std::array<uint32_t, kCellsPerLine> kCellBits = {1, 2, 4, 8, 16, 32, 64, 128};
  const hn::CappedTag<uint32_t, kCellsPerLine> tag;
  const hn::RebindToFloat<decltype(tag)> float_tag;
  const auto key_offsets = hn::Set(tag, tile.key_offsets[tile.source_positions[line]]);
  const auto cell_masks = hn::Set(tag, tile.cell_masks[line]);
  for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
    hn::Vec<decltype(tag)> targets;
    hn::Vec<decltype(tag)> values;
    hn::LoadInterleaved2(tag, &(*tile.lines[line])[offset].key, targets, values);
    hn::StoreU(
        hn::IfThenElse(hn::TestBit(cell_masks, hn::LoadU(tag, &kCellBits[offset])),
                       hn::Add(targets, key_offsets),
                       hn::Add(hn::Set(tag, tile.key_count()), hn::LoadU(tag, &kCellBits[offset]))),
        tag, keys + offset);
    hn::StoreU(hn::BitCast(float_tag, values), float_tag, weights + offset);
  }
}

// model::ComputeTerm for each weight of a line. The term of a value that is no weight is arbitrary.
HWY_INLINE void ComputeTerms(const float* weights, float activation, model::Fixed* terms) {
  // A double of this magnitude has 32 fraction bits. Adding a smaller product to it rounds like
  // model::ToFixed, and adds the result to its bit pattern.
  constexpr double kFixedZero = 0x1.8p20;
  constexpr float kMaxProduct = 0x1p18F;
  if (std::abs(activation) > kMaxProduct / model::kMaxParameter) [[unlikely]] {
    for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) {
      terms[offset] = model::ComputeTerm(weights[offset], activation);
    }
    return;
  }
  const hn::CappedTag<double, kCellsPerLine> tag;
  const hn::Rebind<float, decltype(tag)> float_tag;
  const hn::RebindToUnsigned<decltype(tag)> bits_tag;
  const auto zeros = hn::Set(tag, kFixedZero);
#pragma GCC unroll 2
  for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
    // The product is exact, so it does not matter whether the addition is fused.
    const auto sums = hn::MulAdd(hn::PromoteTo(tag, hn::LoadU(float_tag, weights + offset)),
                                 hn::Set(tag, activation), zeros);
    hn::StoreU(hn::Sub(hn::BitCast(bits_tag, sums), hn::BitCast(bits_tag, zeros)), bits_tag,
               reinterpret_cast<uint64_t*>(terms + offset));
  }
}

// `sums` has kFullLineMask elements after those of the keys.
void AddAllVisits(const Tile tile, model::Fixed* sums) {
  constexpr size_t kCellsPerBlock = size_t{kLinesPerBlock} * kCellsPerLine;
  for (size_t first_line = 0; first_line < tile.line_count; first_line += kLinesPerBlock) {
    tile.PrefetchLaterBlock(first_line);
    HWY_ALIGN uint32_t keys[kCellsPerBlock];
    HWY_ALIGN model::Fixed terms[kCellsPerBlock];
    for (size_t line = 0; line < kLinesPerBlock; ++line) {
      HWY_ALIGN float weights[kCellsPerLine];
      ReadLine(tile, first_line + line, keys + line * kCellsPerLine, weights);
      ComputeTerms(weights, tile.sources[tile.source_positions[first_line + line]].value,
                   terms + line * kCellsPerLine);
    }
#pragma GCC unroll 32
    for (size_t cell = 0; cell < kCellsPerBlock; ++cell) {
      sums[keys[cell]] = model::AddFixed(sums[keys[cell]], terms[cell]);
    }
  }
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(AddAllVisits);

void SumAllVisits(const Tile& tile, ScratchArray<model::Fixed>& sums) {
  sums.clear();
  sums.resize(tile.key_count() + kFullLineMask);
  std::memset(sums.data(), 0, sums.size() * sizeof(model::Fixed));
  HWY_DYNAMIC_DISPATCH(AddAllVisits)(tile, sums.data());
  sums.resize(tile.key_count());
}

}  // namespace neurocut::engine
#endif
