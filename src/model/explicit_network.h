// A network that is given neuron by neuron and edge by edge, and held in memory.
#pragma once

#include <cstdint>
#include <memory>
#include <vector>

#include "base/status.h"
#include "model/network.h"

namespace neurocut {

struct Edge {
  NeuronId source = 0;
  NeuronId target = 0;
  float weight = 0;
};

struct ExplicitNetworkData {
  // The layers' has_outgoing_connections are ignored, and derived from `edges`.
  ModelSettings settings;
  // One for each neuron. If empty, all parameters are 0.
  std::vector<NeuronParameters> neurons;
  // In any order.
  std::vector<Edge> edges;
  // Neuron i belongs to partition `assignment[i] % partition_count`. If empty, each layer is cut
  // into partition_count consecutive ranges.
  std::vector<uint32_t> assignment;
};

// Both fail with kInvalidArgument for what CreateExplicitNetwork refuses. `previous` may be
// nullptr.
Status ValidateNeuron(const NeuronParameters& neuron, const LayerSettings& layer);
Status ValidateEdge(const Edge& edge, const Edge* previous, const ModelSettings& settings);

// Fails with kInvalidArgument for invalid settings, a parameter outside its range, a bias on an
// input, a positive bias in a regulated layer, a repeated edge, or an edge whose target is not in a
// later layer than its source.
StatusOr<std::unique_ptr<Network>> CreateExplicitNetwork(ExplicitNetworkData data);

}  // namespace neurocut
