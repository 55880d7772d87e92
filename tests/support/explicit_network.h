// A network that is given neuron by neuron and edge by edge, and held in memory.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/status.h"
#include "model/edge.h"
#include "model/network.h"

namespace neurocut {

struct ExplicitNetworkData {
  // The layers' has_outgoing_connections and source_layers are ignored, and derived from `edges`.
  model::ModelSettings settings;
  // One for each neuron. If empty, all parameters are 0.
  std::vector<model::NeuronParameters> neurons;
  // In any order.
  std::vector<model::Edge> edges;
  // Of the n partitions of its layer, neuron i belongs to the one at index `assignment[i] % n`. If
  // empty, each layer is cut into n consecutive ranges.
  std::vector<uint32_t> assignment;
};

// Fails with kInvalidArgument for invalid settings, a parameter outside its range, a bias on an
// input, a positive bias in a regulated layer, a repeated edge, or an edge whose target is not in a
// later layer than its source.
StatusOr<std::unique_ptr<model::Network>> CreateExplicitNetwork(ExplicitNetworkData data);

}  // namespace neurocut
