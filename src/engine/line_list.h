// Turns the cell ranges of many sources into one flat list of cache lines, so that no later loop
// has a branch that depends on the number of a source's connections.
#pragma once

#include <cstdint>

#include "engine/cell_store.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// Arrays have this many spare elements, so that whole vectors can be loaded and stored.
inline constexpr uint32_t kMaxLaneCount = 16;

// The range at position i is the cells [begins[i], begins[i] + sizes[i]).
struct CellRanges {
  uint64_t CountCells(size_t begin, size_t end) const { return size_sums[end] - size_sums[begin]; }

  ScratchArray<ParameterIndex> begins;
  ScratchArray<uint32_t> sizes;
  ScratchArray<uint64_t> size_sums;  // Element i is the sum of the first i sizes.
};

// Each array has one element for each line, and `cell_masks` has spare elements.
struct LineList {
  size_t size() const { return indices.size(); }
  void Resize(size_t size) {
    indices.resize(size);
    cell_masks.resize(size + kMaxLaneCount);
    source_positions.resize(size);
  }

  ScratchArray<LineIndex> indices;
  ScratchArray<uint8_t> cell_masks;  // Bit i is set if cell i of the line belongs to the source.
  ScratchArray<uint32_t> source_positions;  // In the CellRanges.
};

// Appends the lines of the ranges at the positions [begin, end), in no particular order. The arrays
// of `ranges` must have kMaxLaneCount readable elements after `end`.
void AppendLines(const CellRanges& ranges, size_t begin, size_t end, LineList& lines,
                 ScratchArray<uint32_t>& buffer);

}  // namespace neurocut::engine
