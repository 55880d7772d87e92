// The backward pass over one range of rows. It reads the forward pass's traces, and no cells.
#pragma once

#include "engine/pass_state.h"

namespace neurocut::engine {

// Does about kSliceWork of the present backward stage for `range`, and at least one row of a
// layer. Appends to the range's gradients and errors, and adds to its active counts.
void ComputeBackwardSlice(const PassState& pass, RowRange& range);

}  // namespace neurocut::engine
