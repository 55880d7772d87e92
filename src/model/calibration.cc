#include "model/calibration.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <utility>

#include "model/slices.h"

namespace neurocut::model {
namespace {

// The threshold that `active_count` of the sums exceed, or 0 if fewer are positive.
float FindThreshold(std::vector<Fixed> sums, size_t active_count) {
  if (sums.size() <= active_count) return 0;
  std::ranges::nth_element(sums, sums.begin() + active_count, std::greater());
  return std::clamp(ToFloat(sums[active_count]), 0.0F, kMaxParameter);
}

// Sums are integers, so the result does not depend on the iteration order of the hash maps.
// `network` gives the biases and turns on max_active; it may be null.
void RaiseThresholds(const ConnectionReader& read_connections, const Network* network,
                     uint32_t row_count, uint32_t inputs_per_row, ModelSettings& model) {
  // For each layer, the sums by (row index, neuron).
  std::vector<absl::flat_hash_map<std::pair<uint32_t, NeuronId>, Fixed>> sums(model.layers.size());
  std::vector<Connection> connections;
  const auto propagate = [&](uint32_t row_index, NeuronId source, float activation) {
    read_connections(source, connections);
    for (const auto& [target, weight] : connections) {
      Fixed& sum = sums[FindLayerIndex(model, target)][{row_index, target}];
      sum = AddFixed(sum, ComputeTerm(weight, activation));
    }
  };

  Random random(0);
  for (uint32_t index = 0; index < row_count * inputs_per_row; ++index) {
    propagate(index / inputs_per_row, random.DrawBelow(model.connected_input_count()), 1);
  }
  for (size_t index = 1; index < model.layers.size(); ++index) {
    LayerSettings& layer = model.layers[index];
    auto layer_sums = std::move(sums[index]);
    if (network != nullptr) {
      for (auto& [key, sum] : layer_sums) {
        sum = AddFixed(sum, ToFixed(network->GetNeuron(key.second).bias));
      }
    }
    if (layer.is_regulated()) {
      std::vector<Fixed> values;
      for (const auto& [key, sum] : layer_sums) values.push_back(sum);
      layer.initial_threshold = std::max(
          layer.initial_threshold,
          FindThreshold(std::move(values), static_cast<size_t>(layer.target_active * row_count)));
    }
    // By row index. The activations are negated, so the neurons that count sort first.
    std::vector<std::vector<std::pair<float, NeuronId>>> active_neurons(row_count);
    for (const auto& [key, sum] : layer_sums) {
      const float activation =
          ComputeActivation(sum, 0, layer.initial_threshold, model.activation_cap);
      if (activation > 0) active_neurons[key.first].emplace_back(-activation, key.second);
    }
    for (uint32_t row_index = 0; row_index < row_count; ++row_index) {
      auto& neurons = active_neurons[row_index];
      if (network != nullptr && layer.max_active > 0 && neurons.size() > layer.max_active) {
        std::ranges::sort(neurons);
        neurons.resize(layer.max_active);
      }
      for (const auto& [activation, neuron] : neurons) propagate(row_index, neuron, -activation);
    }
  }
}

}  // namespace

void CalibrateThresholds(const ConnectionReader& read_connections, uint32_t row_count,
                         uint32_t inputs_per_row, ModelSettings& model) {
  RaiseThresholds(read_connections, nullptr, row_count, inputs_per_row, model);
}

void CalibrateThresholds(const Network& network, uint32_t row_count, ModelSettings& model) {
  RaiseThresholds(std::bind_front(&Network::GetConnections, &network), &network, row_count,
                  model.inputs_per_row, model);
}

}  // namespace neurocut::model
