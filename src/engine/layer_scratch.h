#pragma once

#include <array>
#include <cstdint>

#include "engine/line_list.h"
#include "engine/line_reader.h"
#include "engine/tile_summer.h"

namespace neurocut::engine {

// One thread's temporary memory, for one group of rows. Only `visit_count` carries over.
struct alignas(64) LayerScratch {
  struct TileBuffer {
    Tile tile{};  // It points into the other members.
    LineList lines;
    FetchedLines fetched_lines;
  };

  // These two have one element for each source.
  CellRanges ranges;
  ScratchArray<uint32_t> key_offsets;
  std::array<TileBuffer, 2> tiles;  // One is prefetched while the other is summed.
  TileSummer summer;
  ScratchArray<Candidate> candidates;
  FetchedLines neuron_lines;
  // These two have one element for each candidate.
  ScratchArray<ActiveNeuron> neurons;
  ScratchArray<uint32_t> active_positions;
  ScratchArray<uint32_t> buffer;

  uint64_t visit_count = 0;
};

}  // namespace neurocut::engine
