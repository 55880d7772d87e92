#pragma once

#include <cstdint>

#include "engine/line_list.h"
#include "engine/line_reader.h"
#include "engine/tile_summer.h"

namespace neurocut::engine {

// One thread's temporary memory, for one group of rows. Only the last two members carry over.
struct alignas(64) LayerScratch {
  // These two have one element for each source.
  CellRanges ranges;
  ScratchArray<uint32_t> key_offsets;
  LineList lines;  // Of one tile.
  FetchedLines fetched_lines;
  TileSummer summer;
  ScratchArray<Candidate> candidates;
  // For each activated candidate, its position in the output if it is in the linear range, and
  // otherwise kNoPosition.
  ScratchArray<uint32_t> linear_positions;
  FetchedLines neuron_lines;
  ScratchArray<uint32_t> buffer;

  RestoredLineCache restored_lines;
  uint64_t visit_count = 0;
};

}  // namespace neurocut::engine
