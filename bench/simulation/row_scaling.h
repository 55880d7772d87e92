// One process cannot compute the rows of hundreds of machines, so a simulated row is charged as
// several.
#pragma once

#include <cstdint>

#include "runtime/tuning.h"
#include "tests/simulation/cost_model.h"

namespace neurocut::simulation {

// The simulated rows that stand for `row_count` rows; at least 1.
uint32_t ScaleRowCount(uint32_t row_count, uint32_t row_scale);

// Multiplies the cost of counted work, and the size of each message's payloads, by `row_scale`.
// Rows share parameters, so gradient and delta messages grow only by `shard_byte_share` of that.
CostModel ScaleCosts(CostModel costs, uint32_t row_scale, double shard_byte_share);

// Divides the pass sizes by `row_scale`, so that the number of passes does not depend on it.
runtime::Tuning ScaleTuning(runtime::Tuning tuning, uint32_t row_scale);

}  // namespace neurocut::simulation
