// The backward pass. It reads the forward pass's traces, and no cells.
#pragma once

#include "engine/pass_state.h"

namespace neurocut::engine {

// Does about kSliceWork of the present backward stage for `range`, and at least one row of a
// layer. Appends to the range's errors, and adds to its active counts and to `table`.
void ComputeBackwardSlice(const PassState& pass, RowRange& range, GradientTable& table);

// Removes the ranges' errors for other partitions, and returns one payload for each partition.
std::vector<std::string> TakeErrors(PassState& pass);
// Adds this partition's own errors and those in `inputs` to their neurons. Fails with kDataLoss on
// a malformed payload.
Status AddErrors(PassState& pass, std::span<const StageInput> inputs, ThreadPool& threads);

}  // namespace neurocut::engine
