// What the planner knows about a model.
#pragma once

#include <cstdint>
#include <filesystem>
#include <vector>

#include "model/network.h"

namespace neurocut::plan {

// Of a set of neurons. Fractional, because it may be one partition's share of a layer.
struct ModelSize {
  double neuron_count = 0;
  double connection_count = 0;     // Incoming.
  double visit_count = 0;          // Of those connections, by a typical row.
  double hidden_neuron_count = 0;  // Of neuron_count, those that are not inputs.

  ModelSize operator+(ModelSize other) const {
    return {neuron_count + other.neuron_count, connection_count + other.connection_count,
            visit_count + other.visit_count, hidden_neuron_count + other.hidden_neuron_count};
  }
  ModelSize operator/(double divisor) const {
    return {neuron_count / divisor, connection_count / divisor, visit_count / divisor,
            hidden_neuron_count / divisor};
  }
};

struct LayerProfile {
  ModelSize size;
  uint32_t stage_index = 0;  // If every layer is cut. The indices in use have no gaps.
};

struct ModelProfile {
  ModelSize GetTotalSize() const;

  std::vector<LayerProfile> layers;
  // The model's path. If it is a network directory, its assignment files override the layer cut.
  std::filesystem::path path;
};

// Estimates the sizes from a fixed sample of the sources, and the visits from the activity targets.
// `network` must allow GetConnections.
ModelProfile ProfileNetwork(const model::Network& network, std::filesystem::path path = {});

}  // namespace neurocut::plan
