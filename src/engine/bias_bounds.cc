#include "engine/bias_bounds.h"

#include <algorithm>
#include <ranges>

namespace neurocut::engine {

BiasBounds::BiasBounds(const model::ModelSettings& settings, const CellStore& store)
    : layers_(settings.layers.size()), is_candidate_(store.layer_offsets.back()) {
  for (uint32_t index = 1; index < layers_.size(); ++index) {
    const model::LayerSettings& layer = settings.layers[index];
    layers_[index].min_threshold =
        layer.is_regulated() ? std::min(0.0F, layer.initial_threshold) : layer.initial_threshold;
    for (LocalIndex neuron = store.layer_offsets[index]; neuron < store.layer_offsets[index + 1];
         ++neuron) {
      RecordBias(index, neuron, store.cells[store.GetNeuronCell(neuron)].value);
    }
  }
}

void BiasBounds::RecordChanges(std::span<const Change> changes, const CellStore& store) {
  const auto find_layer_begin = [&](uint32_t layer_index) {
    return std::ranges::lower_bound(changes, store.GetNeuronCell(store.layer_offsets[layer_index]),
                                    {}, &Change::index);
  };
  for (auto change = find_layer_begin(1); change != changes.end();) {
    const uint32_t layer_index = store.FindLayer(store.GetNeuron(change->index));
    const Layer& layer = layers_[layer_index];
    // By field, since that is unpredictable: the highest value that cannot widen a bound.
    const float limits[kNeuronFieldCount] = {std::min(layer.max_bias, layer.min_threshold),
                                             model::kMaxParameter, model::kMaxSquareSum};
    for (const auto end = find_layer_begin(layer_index + 1); change != end; ++change) {
      if (change->value <= limits[store.GetField(change->index)]) continue;
      RecordBias(layer_index, store.GetNeuron(change->index), change->value);
    }
  }
}

void BiasBounds::RecordBias(uint32_t layer_index, LocalIndex neuron, float bias) {
  Layer& layer = layers_[layer_index];
  layer.max_bias = std::max(layer.max_bias, bias);
  if (bias > layer.min_threshold && !is_candidate_[neuron]) {
    is_candidate_[neuron] = true;
    layer.candidates.push_back(neuron);
  }
}

std::vector<LocalIndex> BiasBounds::FindBiasActivatedNeurons(const ParameterReader& reader,
                                                             uint32_t layer_index,
                                                             float threshold) const {
  const Layer& layer = layers_[layer_index];
  const CellStore& store = reader.store();
  std::vector<LocalIndex> neurons;
  if (layer.max_bias <= threshold) return neurons;
  const auto add_if_active = [&](LocalIndex neuron) {
    if (reader.ReadValue(store.GetNeuronCell(neuron)) > threshold) neurons.push_back(neuron);
  };
  if (threshold >= layer.min_threshold) {
    std::ranges::for_each(layer.candidates, add_if_active);
  } else {
    std::ranges::for_each(
        std::views::iota(store.layer_offsets[layer_index], store.layer_offsets[layer_index + 1]),
        add_if_active);
  }
  return neurons;
}

}  // namespace neurocut::engine
