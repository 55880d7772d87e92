#include "engine/line_list.h"

#include <algorithm>
#include <cstring>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/line_list.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using simd::HWY_NAMESPACE::CompressByBits;
using simd::HWY_NAMESPACE::GetMaskBits;
using RangeTag = hn::CappedTag<uint32_t, kMaxLaneCount>;

// The end of a LineList. Its fields are copies, so that stores cannot alias them.
struct LineWriter {
  HWY_INLINE void AppendSelected(uint32_t bits, hn::Vec<RangeTag> new_indices,
                                 hn::Vec<RangeTag> new_masks, hn::Vec<RangeTag> positions) {
    const RangeTag tag;
    const hn::Rebind<uint8_t, RangeTag> byte_tag;
    hn::StoreU(CompressByBits(tag, new_indices, bits), tag, indices + size);
    hn::StoreU(hn::TruncateTo(byte_tag, CompressByBits(tag, new_masks, bits)), byte_tag,
               cell_masks + size);
    hn::StoreU(CompressByBits(tag, positions, bits), tag, source_positions + size);
    size += std::popcount(bits);
  }

  template <size_t kLinesPerIteration>
  HWY_INLINE void AppendFullLines(LineIndex first_line, uint32_t count, uint32_t position) {
    // Most ranges take one iteration, so that the branch is predictable.
    const hn::CappedTag<uint32_t, kLinesPerIteration> tag;
    auto new_indices = hn::Add(hn::Set(tag, first_line), hn::Iota(tag, 0));
    size_t line = size;
    size += count;
    do {
      std::memset(cell_masks + line, kFullLineMask, kLinesPerIteration);
#pragma GCC unroll 4
      for (size_t lane = 0; lane < kLinesPerIteration; lane += hn::Lanes(tag)) {
        hn::StoreU(new_indices, tag, indices + line + lane);
        hn::StoreU(hn::Set(tag, position), tag, source_positions + line + lane);
        new_indices = hn::Add(new_indices, hn::Set(tag, hn::Lanes(tag)));
      }
      line += kLinesPerIteration;
    } while (line < size);
  }

  static constexpr size_t kMinLinesPerIteration = 4;
  static constexpr size_t kMaxLinesPerIteration = 2 * size_t{kMaxLaneCount};

  LineIndex* indices;
  uint8_t* cell_masks;
  uint32_t* source_positions;
  size_t size = 0;
};

// Appends the first and last line of each range. Stores the positions of the ranges that have
// further lines, and returns their number.
HWY_INLINE size_t AppendOuterLines(const CellRanges& ranges, size_t begin, size_t end,
                                   LineWriter& writer, uint32_t* long_positions) {
  constexpr int kLineShift = std::countr_zero(kCellsPerLine);
  const RangeTag tag;
  const hn::RebindToSigned<RangeTag> signed_tag;
  const ParameterIndex* const begins = ranges.begins.data();
  const uint32_t* const sizes = ranges.sizes.data();
  const auto full_masks = hn::Set(tag, kFullLineMask);
  const auto last_offsets = hn::Set(tag, kCellsPerLine - 1);
  auto positions = hn::Add(hn::Set(tag, begin), hn::Iota(tag, 0));
  size_t long_count = 0;
  for (size_t first = begin; first < end; first += hn::Lanes(tag)) {
    const auto cell_counts = hn::LoadU(tag, sizes + first);
    const auto first_cells = hn::LoadU(tag, begins + first);
    const auto last_cells = hn::Sub(hn::Add(first_cells, cell_counts), hn::Set(tag, 1));
    const auto first_lines = hn::ShiftRight<kLineShift>(first_cells);
    const auto last_lines = hn::ShiftRight<kLineShift>(last_cells);
    const auto is_one_line = hn::Eq(first_lines, last_lines);
    const auto first_masks = hn::Shl(full_masks, hn::And(first_cells, last_offsets));
    const auto last_masks = hn::Shr(full_masks, hn::AndNot(last_cells, last_offsets));
    const uint32_t bits = ~GetMaskBits(tag, hn::Eq(cell_counts, hn::Zero(tag))) &
                          ((1U << std::min(end - first, hn::Lanes(tag))) - 1);
    writer.AppendSelected(bits, first_lines,
                          hn::And(first_masks, hn::IfThenElse(is_one_line, last_masks, full_masks)),
                          positions);
    writer.AppendSelected(bits & ~GetMaskBits(tag, is_one_line), last_lines, last_masks, positions);
    const uint32_t long_bits =
        bits &
        GetMaskBits(signed_tag, hn::Gt(hn::BitCast(signed_tag, hn::Sub(last_lines, first_lines)),
                                       hn::Set(signed_tag, 1)));
    hn::StoreU(CompressByBits(tag, positions, long_bits), tag, long_positions + long_count);
    long_count += std::popcount(long_bits);
    positions = hn::Add(positions, hn::Set(tag, hn::Lanes(tag)));
  }
  return long_count;
}

void ListLines(const CellRanges& ranges, size_t begin, size_t end, LineList& lines,
               ScratchArray<uint32_t>& buffer) {
  lines.Resize(0);
  lines.Resize(ranges.CountCells(begin, end) / kCellsPerLine + 2 * (end - begin) +
               LineWriter::kMaxLinesPerIteration);
  LineWriter writer = {lines.indices.data(), lines.cell_masks.data(),
                       lines.source_positions.data()};
  buffer.resize(end - begin + kMaxLaneCount);
  buffer.resize(AppendOuterLines(ranges, begin, end, writer, buffer.data()));
  const ParameterIndex* const begins = ranges.begins.data();
  const uint32_t* const sizes = ranges.sizes.data();
  const bool are_ranges_short =
      ranges.CountCells(begin, end) <=
      buffer.size() * (LineWriter::kMinLinesPerIteration + 1) * kCellsPerLine;
  for (const uint32_t position : buffer) {
    const LineIndex second_line = begins[position] / kCellsPerLine + 1;
    const LineIndex last_line = (begins[position] + sizes[position] - 1) / kCellsPerLine;
    const uint32_t count = last_line - second_line;
    if (are_ranges_short) {
      writer.AppendFullLines<LineWriter::kMinLinesPerIteration>(second_line, count, position);
    } else {
      writer.AppendFullLines<LineWriter::kMaxLinesPerIteration>(second_line, count, position);
    }
  }
  std::fill_n(writer.indices + writer.size, kLinesPerBlock, 0);
  std::fill_n(writer.cell_masks + writer.size, kLinesPerBlock, 0);
  std::fill_n(writer.source_positions + writer.size, kLinesPerBlock, begin);
  lines.Resize(writer.size + -writer.size % kLinesPerBlock);
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(ListLines);

void ListLines(const CellRanges& ranges, size_t begin, size_t end, LineList& lines,
               ScratchArray<uint32_t>& buffer) {
  HWY_DYNAMIC_DISPATCH(ListLines)(ranges, begin, end, lines, buffer);
}

}  // namespace neurocut::engine
#endif
