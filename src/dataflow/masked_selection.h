#pragma once

#include <cstdint>
#include <span>

#include "engine/scratch_array.h"

namespace neurocut::dataflow {

// Returns the values[i] for which masks[i] & bit is not 0.
engine::ScratchArray<uint32_t> SelectMasked(std::span<const uint32_t> values,
                                            std::span<const uint32_t> masks, uint32_t bit);

}  // namespace neurocut::dataflow
