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

}  // namespace

// Sums are integers, so the result does not depend on the iteration order of the hash maps.
void CalibrateThresholds(const ConnectionReader& read_connections, uint32_t row_count,
                         uint32_t inputs_per_row, ModelSettings& model) {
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
    const auto layer_sums = std::move(sums[index]);
    if (layer.is_regulated()) {
      std::vector<Fixed> values;
      for (const auto& [key, sum] : layer_sums) values.push_back(sum);
      layer.initial_threshold = std::max(
          layer.initial_threshold,
          FindThreshold(std::move(values), static_cast<size_t>(layer.target_active * row_count)));
    }
    for (const auto& [key, sum] : layer_sums) {
      const float activation =
          ComputeActivation(sum, 0, layer.initial_threshold, model.activation_cap);
      if (activation > 0) propagate(key.first, key.second, activation);
    }
  }
}

}  // namespace neurocut::model
