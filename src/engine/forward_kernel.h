// The forward pass over one range of rows.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/change_set.h"
#include "engine/pass_state.h"
#include "engine/sum_table.h"

namespace neurocut::engine {

// One thread's temporary memory. Only `visit_count` carries over from one slice to the next.
struct alignas(64) ForwardScratch {
  // A neuron of this partition that is active, unless its bias is too low.
  struct Candidate {
    LocalIndex neuron;
    uint32_t slot_index;
    Fixed sum;
    float input_value;
  };

  // The cells [begin, end) that one row visited from one source.
  struct Segment {
    ParameterIndex begin;
    ParameterIndex end;
    Source source;
  };

  // For the present group of rows.
  RowLists<Cursor> new_cursors;
  RowLists<Candidate> candidates;
  RowLists<TracedConnection> candidate_connections;

  // For the present row.
  SumTable sums;
  std::vector<Cell> patched_cells;
  std::vector<Segment> segments;
  std::vector<uint32_t> visited_slots;
  std::vector<uint32_t> active_positions;

  uint64_t visit_count = 0;
};

// Does about kSliceWork of the present forward stage for `range`, and at least one row of a layer.
void ComputeForwardSlice(PassState& pass, const ParameterReader& reader, RowRange& range,
                         ForwardScratch& scratch);

}  // namespace neurocut::engine
