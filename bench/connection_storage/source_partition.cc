#include "bench/connection_storage/source_partition.h"

namespace neurocut {
namespace {

SourceLayer LoadLayer(const Network& network, uint32_t layer_index, uint32_t partition,
                      uint32_t partition_count) {
  const std::vector<LayerSettings>& layers = network.settings().layers;
  std::vector<NeuronId> first_targets(partition_count * kDistanceCount);
  for (uint32_t channel = 0; channel < first_targets.size(); ++channel) {
    const size_t target_layer = layer_index + 1 + channel % kDistanceCount;
    if (target_layer >= layers.size()) continue;
    const NeuronRange part =
        GetLayerPart(layers[target_layer], channel / kDistanceCount, partition_count);
    NEUROCUT_CHECK(part.size() <= kTargetMask);
    first_targets[channel] = part.begin;
  }

  SourceLayer layer{.ids = GetLayerPart(layers[layer_index], partition, partition_count)};
  std::vector<Connection> row;
  std::array<std::vector<OutgoingCell>, kDistanceCount + 1> sections;
  for (NeuronId id = layer.ids.begin; id < layer.ids.end; ++id) {
    network.GetConnections(id, row);
    uint32_t distance = 0;
    for (const auto [target, weight] : row) {
      while (target >= layers[layer_index + 1 + distance].end) ++distance;
      NEUROCUT_CHECK(distance < kDistanceCount);
      NEUROCUT_CHECK(std::abs(weight) * kMaxSourceValue < kMaxTerm);
      const uint32_t owner =
          FindLayerPart(layers[layer_index + 1 + distance], target, partition_count);
      const uint32_t channel = owner * kDistanceCount + distance;
      sections[owner == partition ? distance : kDistanceCount].emplace_back(
          channel << kTargetBits | (target - first_targets[channel]), weight);
    }
    const NeuronParameters parameters = network.GetNeuron(id);
    layer.max_bias = std::max(layer.max_bias, parameters.bias);
    layer.neurons.Append(
        {static_cast<uint32_t>(layer.cells.size()),
         {static_cast<uint16_t>(sections[0].size()), static_cast<uint16_t>(sections[1].size())},
         parameters.bias,
         parameters.output_weight.value});
    for (std::vector<OutgoingCell>& section : sections) {
      layer.cells.Grow(section.size());
      std::ranges::copy_backward(section, layer.cells.data() + layer.cells.size());
      section.clear();
    }
  }
  NEUROCUT_CHECK(layer.cells.size() <= UINT32_MAX);
  layer.neurons.Append({static_cast<uint32_t>(layer.cells.size())});
  return layer;
}

}  // namespace

SourcePartition LoadSourcePartition(const Network& network, uint32_t partition,
                                    uint32_t partition_count) {
  NEUROCUT_CHECK(network.settings().activation_cap <= kMaxSourceValue);
  SourcePartition result{network.settings(), partition_count};
  for (uint32_t index = 0; index < network.settings().layers.size(); ++index) {
    result.layers.push_back(LoadLayer(network, index, partition, partition_count));
  }
  return result;
}

}  // namespace neurocut
