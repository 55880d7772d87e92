// Vector code that finds the few visits that can activate a neuron. It runs on the best instruction
// set of the CPU.
#pragma once

#include <cstdint>
#include <span>

#include "engine/cell_store.h"
#include "engine/line_list.h"
#include "engine/line_reader.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// An input or an active hidden neuron of any partition.
struct Source {
  model::NeuronId neuron;
  float activation;
  PartitionId owner;  // Not meaningful for an input.
  uint32_t row;
};

// The visits of a few adjacent rows in one layer: the cells of the lines that are in their line's
// mask and have a target below `target_end`. A visit is numbered line * kCellsPerLine + offset.
struct Tile {
  const Cell& GetCell(uint32_t visit) const {
    return (*lines[visit / kCellsPerLine])[visit % kCellsPerLine];
  }
  ParameterIndex GetIndex(uint32_t visit) const {
    return line_indices[visit / kCellsPerLine] * kCellsPerLine + visit % kCellsPerLine;
  }
  const Source& GetLineSource(size_t line) const { return sources[source_positions[line]]; }
  const Source& GetSource(uint32_t visit) const { return GetLineSource(visit / kCellsPerLine); }

  uint32_t row_begin;
  uint32_t row_end;
  LocalIndex target_begin;
  LocalIndex target_end;
  model::Fixed sum_bound;  // A neuron whose sum does not exceed this is inactive.
  const Source* sources;
  size_t line_count;             // The length of the arrays below.
  const CellLine* const* lines;  // With kPrefetchDistance readable elements after the last.
  const LineIndex* line_indices;
  const uint8_t* cell_masks;  // With kMaxLaneCount readable elements after the last.
  const uint32_t* source_positions;
};

// The results and temporary memory of the functions below.
struct VisitFilter {
  ScratchArray<uint32_t> unfinished_lines;  // Those with cells for later layers.
  uint64_t visit_count = 0;
  ScratchArray<uint8_t> visit_masks;       // For each line, the bits of its mask that are visits.
  ScratchArray<uint32_t> selected_visits;  // In ascending order.

  // For each cell of each line, its rounded term and its bucket, a hash of row and target.
  AlignedScratchArray<uint32_t> cell_terms;
  ScratchArray<uint32_t> positive_terms;  // The elements of cell_terms whose term is not 0.
  AlignedScratchArray<uint16_t> bounds;   // For each bucket, the sum of its positive terms.
  ScratchArray<uint32_t> bucket_bitmap;   // The buckets whose bound exceeds kScaledBound.
};

// Sets unfinished_lines, visit_count and visit_masks.
void FindVisits(const Tile& tile, VisitFilter& filter);

// Sets selected_visits too. It selects every visit to a target whose
// sum in that row exceeds tile.sum_bound, and all or none of the visits to any other target.
void FilterVisits(const Tile& tile, VisitFilter& filter);

// Sets `order` to the positions of `keys`, which are distinct and below 2^31, by ascending key.
// Overwrites `keys`.
void SortKeys(ScratchArray<uint32_t>& keys, ScratchArray<uint32_t>& order);

}  // namespace neurocut::engine
