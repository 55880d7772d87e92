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
using simd::HWY_NAMESPACE::CompressLanes;
using simd::HWY_NAMESPACE::StoreSelected;
using LineTag = hn::CappedTag<uint32_t, kMaxLaneCount>;

// Appends the ranges that lie within one line, and sets `long_ranges` to the positions of those
// that do not.
void AppendShortRanges(const CellRanges& ranges, size_t begin, size_t end, LineList& lines,
                       ScratchArray<uint32_t>& long_ranges) {
  const LineTag tag;
  const hn::Rebind<uint8_t, LineTag> byte_tag;
  size_t line_count = lines.size();
  size_t long_count = 0;
  lines.Resize(line_count + end - begin + kMaxLaneCount);
  long_ranges.resize(end - begin + kMaxLaneCount);
  const ParameterIndex* const begins = ranges.begins.data();
  const uint32_t* const sizes = ranges.sizes.data();
  LineIndex* const indices = lines.indices.data();
  uint8_t* const cell_masks = lines.cell_masks.data();
  uint32_t* const source_positions = lines.source_positions.data();
  uint32_t* const long_positions = long_ranges.data();
  const auto one = hn::Set(tag, 1);
  auto positions = hn::Iota(tag, begin);
  for (size_t first = begin; first < end; first += hn::Lanes(tag)) {
    const auto first_cell = hn::LoadU(tag, begins + first);
    const auto size =
        hn::IfThenElseZero(hn::Lt(positions, hn::Set(tag, end)),
                           hn::Min(hn::LoadU(tag, sizes + first), hn::Set(tag, kCellsPerLine + 1)));
    const auto bits = hn::Shl(hn::Sub(hn::Shl(one, size), one),
                              hn::And(first_cell, hn::Set(tag, kCellsPerLine - 1)));
    const auto cell_mask = hn::And(bits, hn::Set(tag, kFullLineMask));
    const auto is_long = hn::Ne(bits, cell_mask);
    const auto is_short = hn::AndNot(is_long, hn::Ne(size, hn::Zero(tag)));
    StoreSelected(tag, hn::ShiftRight<std::countr_zero(kCellsPerLine)>(first_cell), is_short,
                  indices + line_count);
    hn::StoreU(hn::TruncateTo(byte_tag, CompressLanes(tag, cell_mask, is_short)), byte_tag,
               cell_masks + line_count);
    StoreSelected(tag, positions, is_short, source_positions + line_count);
    line_count += hn::CountTrue(tag, is_short);
    StoreSelected(tag, positions, is_long, long_positions + long_count);
    long_count += hn::CountTrue(tag, is_long);
    positions = hn::Add(positions, hn::Set(tag, hn::Lanes(tag)));
  }
  lines.Resize(line_count);
  long_ranges.resize(long_count);
}

void AppendLines(const CellRanges& ranges, size_t begin, size_t end, LineList& lines,
                 ScratchArray<uint32_t>& buffer) {
  // Most ranges take one iteration, so that the branch is predictable.
  constexpr size_t kLinesPerIteration = 2 * hn::MaxLanes(LineTag());
  AppendShortRanges(ranges, begin, end, lines, buffer);
  const LineTag tag;
  const ParameterIndex* const begins = ranges.begins.data();
  const uint32_t* const sizes = ranges.sizes.data();
  size_t size = lines.size();
  lines.Resize(size + ranges.CountCells(begin, end) / kCellsPerLine + 2 * buffer.size() +
               kLinesPerIteration);
  LineIndex* const indices = lines.indices.data();
  uint8_t* const cell_masks = lines.cell_masks.data();
  uint32_t* const source_positions = lines.source_positions.data();
  const auto offsets = hn::Iota(tag, 0);
  for (const uint32_t position : buffer) {
    const ParameterIndex first_cell = begins[position];
    const LineIndex first_line = first_cell / kCellsPerLine;
    const ParameterIndex last_cell = first_cell + sizes[position] - 1;
    const uint32_t line_count = last_cell / kCellsPerLine - first_line + 1;
    size_t line = 0;
    do {
      std::memset(cell_masks + size + line, kFullLineMask, kLinesPerIteration);
#pragma GCC unroll 2
      for (size_t count = 0; count < kLinesPerIteration; count += hn::Lanes(tag)) {
        hn::StoreU(hn::Add(hn::Set(tag, first_line + line), offsets), tag, indices + size + line);
        hn::StoreU(hn::Set(tag, position), tag, source_positions + size + line);
        line += hn::Lanes(tag);
      }
    } while (line < line_count);
    cell_masks[size] = kFullLineMask << first_cell % kCellsPerLine & kFullLineMask;
    size += line_count;
    cell_masks[size - 1] = (2U << last_cell % kCellsPerLine) - 1;
  }
  lines.Resize(size);
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(AppendLines);

void AppendLines(const CellRanges& ranges, size_t begin, size_t end, LineList& lines,
                 ScratchArray<uint32_t>& buffer) {
  if (begin < end) HWY_DYNAMIC_DISPATCH(AppendLines)(ranges, begin, end, lines, buffer);
}

}  // namespace neurocut::engine
#endif
