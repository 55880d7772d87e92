#pragma once

#include <cstdint>
#include <vector>

#include "engine/line_list.h"
#include "engine/line_reader.h"
#include "engine/tile_summer.h"

namespace neurocut::engine {

// One thread's temporary memory, for one group of rows. Only `visit_count` carries over.
struct alignas(64) LayerScratch {
  struct TileExtent {
    uint32_t row_begin;
    uint32_t row_end;
    size_t line_begin;
    size_t line_end;
  };

  // The new sources by row, followed by the sources of the skip ranges by row.
  ScratchArray<Source> sources;
  std::vector<size_t> new_source_offsets;  // Of each row.
  CellRanges ranges;                       // One for each source.
  LineList lines;
  std::vector<TileExtent> tiles;
  FetchedLines fetched_lines;
  TileSummer summer;
  ScratchArray<Candidate> candidates;
  ScratchArray<TileConnection> candidate_connections;
  ScratchArray<uint32_t> active_positions;  // One for each candidate.
  ScratchArray<uint32_t> buffer;

  uint64_t visit_count = 0;
};

}  // namespace neurocut::engine
