#pragma once

#include "engine/scratch_array.h"
#include "engine/visit_filter.h"

namespace neurocut::engine {

// Replaces `sums` with the exact sum of each key of `tile`.
// Replaces `keys` with those whose sum exceeds tile.sum_bound, in ascending order. Returns false
// instead if a line is corrupt.
[[nodiscard]] bool SumAllVisits(const Tile& tile, ScratchArray<model::Fixed>& sums,
                                ScratchArray<uint32_t>& keys);

}  // namespace neurocut::engine
