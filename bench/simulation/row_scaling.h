// One process cannot compute the rows of hundreds of machines, so a simulated row is charged as
// several.
#pragma once

#include <cstdint>

#include "tests/simulation/cost_model.h"

namespace neurocut::simulation {

// Multiplies the cost of counted work, and the size of each message's payloads, by `row_scale`.
CostModel ScaleCosts(CostModel costs, uint32_t row_scale);

}  // namespace neurocut::simulation
