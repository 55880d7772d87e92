// Turns the cell ranges of many sources into one flat list of cache lines, so that no later loop
// has a branch that depends on the number of a source's connections.
#pragma once

#include <cstdint>

#include "engine/cell_ranges.h"
#include "engine/cell_store.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// The length of a LineList is a multiple of this.
inline constexpr uint32_t kLinesPerBlock = 4;

// Each array has one element for each line.
struct LineList {
  size_t size() const { return indices.size(); }
  void Resize(size_t size) {
    indices.resize(size);
    cell_masks.resize(size);
    source_positions.resize(size);
  }

  ScratchArray<LineIndex> indices;
  ScratchArray<uint8_t> cell_masks;  // Bit i is set if cell i of the line belongs to the source.
  ScratchArray<uint32_t> source_positions;  // In the CellRanges.
};

// Replaces `lines` with those of the ranges at the positions [begin, end), padded with lines whose
// mask is 0. The arrays of `ranges` must have kMaxLaneCount readable elements after `end`.
void ListLines(const CellRanges& ranges, size_t begin, size_t end, LineList& lines,
               ScratchArray<uint32_t>& buffer);

}  // namespace neurocut::engine
