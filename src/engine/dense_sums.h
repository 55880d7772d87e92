#pragma once

#include "engine/scratch_array.h"
#include "engine/visit_filter.h"

namespace neurocut::engine {

// Replaces `sums` with the exact sum of each key of `tile`.
void SumAllVisits(const Tile& tile, ScratchArray<model::Fixed>& sums);

}  // namespace neurocut::engine
