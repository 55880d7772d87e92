// Small random networks and rows for property tests. Each is a pure function of its seed.
#pragma once

#include <cstdint>
#include <memory>

#include "base/random.h"
#include "model/rows.h"
#include "tests/support/explicit_network.h"

namespace neurocut {

struct RandomNetworkOptions {
  uint32_t min_layer_count = 1;  // The input layer included.
  uint32_t max_layer_count = 5;
  uint32_t max_layer_size = 24;
  bool has_max_active = false;  // Whether most hidden layers get a limit that often binds.
};

// Across seeds the result covers skip connections, layers without outgoing connections, positive
// biases, regulated and unregulated layers, activation caps other than 1, and assignments that are
// contiguous, scattered or leave partitions empty. It has no [features], so it takes raw inputs.
ExplicitNetworkData MakeRandomNetworkData(uint64_t seed, const RandomNetworkOptions& options = {});

// CreateExplicitNetwork of MakeRandomNetworkData.
std::unique_ptr<model::Network> MakeRandomNetwork(uint64_t seed,
                                                  const RandomNetworkOptions& options = {});

// Rows of 0 to 8 inputs, with values that are 1, fractional or negative, and random labels.
model::LabelledRows MakeRandomRows(const model::ModelSettings& settings, uint32_t row_count,
                                   Random& random);

}  // namespace neurocut
