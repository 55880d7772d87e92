// The forward pass over one range of rows.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/change_set.h"
#include "engine/pass_state.h"
#include "engine/sum_table.h"
#include "engine/visit_filter.h"

namespace neurocut::engine {

// One thread's temporary memory. Only `visit_count` carries over from one slice to the next.
struct alignas(64) ForwardScratch {
  // A neuron of this partition that is active, unless its bias is too low.
  struct Candidate {
    LocalIndex neuron;
    float input_value;
    Fixed sum;  // At an earlier version than the newest, an upper bound.
  };

  // A new source with a connection into this partition.
  struct FoundSource {
    uint32_t rank;
    Source source;
  };

  // For the present group of rows.
  RowLists<FoundSource> found_sources;
  RowLists<Cursor> cursors;  // Those that may have a target in the present layer.
  LineList lines;
  std::vector<size_t> line_offsets;  // Of each row.
  RowLists<Candidate> candidates;
  RowLists<TracedConnection> candidate_connections;
  ScratchArray<ParameterIndex> parameter_indices;

  // For the present row.
  VisitFilter filter;
  SumTable sums;
  ScratchArray<uint32_t> candidate_slots;
  ScratchArray<LocalIndex> candidate_neurons;
  ScratchArray<uint32_t> candidate_order;
  ScratchArray<uint32_t> active_positions;

  uint64_t visit_count = 0;
};

// Does about kSliceWork of the present forward stage for `range`, and at least one row of a layer.
void ComputeForwardSlice(PassState& pass, const ParameterReader& reader, RowRange& range,
                         ForwardScratch& scratch);

}  // namespace neurocut::engine
