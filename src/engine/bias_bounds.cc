#include "engine/bias_bounds.h"

#include <algorithm>
#include <numeric>

namespace neurocut::engine {

BiasBounds::BiasBounds(const model::ModelSettings& settings, const CellStore& store)
    : layers_(settings.layers.size()), is_candidate_(2 * size_t{store.layer_offsets.back()}) {
  for (uint32_t index = 1; index < layers_.size(); ++index) {
    const model::LayerSettings& layer = settings.layers[index];
    layers_[index].min_threshold =
        layer.is_regulated() ? std::min(0.0F, layer.initial_threshold) : layer.initial_threshold;
    layers_[index].bounds_hash = layers_[index].HashBounds();
    for (LocalIndex neuron = store.layer_offsets[index]; neuron < store.layer_offsets[index + 1];
         ++neuron) {
      RecordBias(index, neuron, store.GetValue(store.GetNeuronCell(neuron)), store);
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
      RecordBias(layer_index, store.GetNeuron(change->index), change->value, store);
    }
  }
}

void BiasBounds::RecordBias(uint32_t layer_index, LocalIndex neuron, float bias,
                            const CellStore& store) {
  Layer& layer = layers_[layer_index];
  const uint32_t previous_hash = layer.HashBounds();
  layer.max_bias = std::max(layer.max_bias, bias);
  layer.bounds_hash ^= previous_hash ^ layer.HashBounds();
  if (bias <= layer.min_threshold) return;
  const size_t bit_index = 2 * size_t{neuron};
  store.RecordCheck(is_candidate_[bit_index] == is_candidate_[bit_index + 1]);
  if (is_candidate_[bit_index]) return;
  is_candidate_[bit_index] = is_candidate_[bit_index + 1] = true;
  layer.candidates.push_back(neuron);
  layer.candidate_sum += neuron;
}

std::vector<std::string_view> BiasBounds::ListArrays() const {
  std::vector<std::string_view> arrays;
  for (const Layer& layer : layers_) {
    arrays.insert(arrays.end(),
                  {ViewBytes(std::span(&layer.max_bias, 1)),
                   ViewBytes(std::span(&layer.min_threshold, 1)), ViewBytes(layer.candidates)});
  }
  return arrays;
}

std::vector<LocalIndex> BiasBounds::FindBiasActivatedNeurons(const CellLineReader& reader,
                                                             uint32_t layer_index,
                                                             float threshold) const {
  const Layer& layer = layers_[layer_index];
  const CellStore& store = reader.store();
  std::vector<LocalIndex> neurons;
  if (!store.RecordCheck(layer.HashBounds() == layer.bounds_hash) || layer.max_bias <= threshold) {
    return {};
  }
  if (threshold >= layer.min_threshold) {
    neurons = layer.candidates;
    const uint64_t sum = std::accumulate(neurons.begin(), neurons.end(), uint64_t{0});
    if (!store.RecordCheck(sum == layer.candidate_sum)) return {};
  } else {
    neurons.resize(store.layer_offsets[layer_index + 1] - store.layer_offsets[layer_index]);
    std::iota(neurons.begin(), neurons.end(), store.layer_offsets[layer_index]);
  }
  constexpr size_t kNeuronsPerBatch = 256;
  ScratchArray<LineIndex> indices;
  FetchedLines lines;
  size_t active_count = 0;
  for (size_t first = 0; first < neurons.size(); first += kNeuronsPerBatch) {
    const auto batch =
        std::span(neurons).subspan(first, std::min(kNeuronsPerBatch, neurons.size() - first));
    indices.resize(batch.size());
    std::ranges::transform(batch, indices.begin(), [&](LocalIndex neuron) {
      return store.GetNeuronCell(neuron) / kCellsPerLine;
    });
    if (!reader.ReadLines(indices, lines)) return {};
    for (const CellLine* const* line = lines.addresses.data(); const LocalIndex neuron : batch) {
      const float bias = (*line++)->values[store.GetNeuronCell(neuron) % kCellsPerLine];
      if (bias > threshold) neurons[active_count++] = neuron;
    }
  }
  neurons.resize(active_count);
  return neurons;
}

}  // namespace neurocut::engine
