// Thresholds from a network's weights alone, without training rows.
#pragma once

#include <cstdint>
#include <functional>
#include <vector>

#include "model/network.h"

namespace neurocut::model {

// Replaces its second argument with the outgoing connections of its first.
using ConnectionReader = std::function<void(NeuronId, std::vector<Connection>&)>;

// Raises the initial threshold of each regulated layer until `row_count` random rows of
// `inputs_per_row` inputs activate at most target_active neurons on average. For the generator,
// whose stored models depend on this result: all biases count as 0, and max_active is not applied.
void CalibrateThresholds(const ConnectionReader& read_connections, uint32_t row_count,
                         uint32_t inputs_per_row, ModelSettings& model);

// The same with the biases of `network` and with max_active, as a pass computes them.
void CalibrateThresholds(const Network& network, uint32_t row_count, ModelSettings& model);

}  // namespace neurocut::model
