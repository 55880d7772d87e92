// The forward pass over one range of rows.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/layer_scratch.h"
#include "engine/line_reader.h"
#include "engine/pass_state.h"
#include "engine/tile_summer.h"

namespace neurocut::engine {

// Does about kSliceWork of the present forward stage for `range`, and at least one row of a layer.
void ComputeForwardSlice(PassState& pass, const CellLineReader& reader, RowRange& range,
                         LayerScratch& scratch);

}  // namespace neurocut::engine
