#include "tests/support/random_network.h"

#include <array>
#include <vector>

namespace neurocut {
namespace {

float DrawBetween(Random& random, double minimum, double maximum) {
  return static_cast<float>(minimum + (maximum - minimum) * random.DrawFraction());
}

model::ModelSettings DrawSettings(Random& random, const RandomNetworkOptions& options) {
  model::ModelSettings settings;
  settings.activation_cap = std::array{1.0F, 1.0F, 0.5F, 4.0F}[random.DrawBelow(4)];
  settings.output_bias_rate = DrawBetween(random, 0.01, 0.2);
  settings.initial_output_bias = {DrawBetween(random, -1, 1), DrawBetween(random, 0, 2)};
  settings.layers.resize(options.min_layer_count +
                         random.DrawBelow(options.max_layer_count - options.min_layer_count + 1));
  model::NeuronId next_id = 0;
  for (model::LayerSettings& layer : settings.layers) {
    layer.begin = next_id;
    layer.end = next_id += 1 + random.DrawBelow(options.max_layer_size);
    layer.output_rate = DrawBetween(random, 0.01, 0.2);
    if (layer.begin == 0) continue;
    if (random.DrawBool(0.7)) layer.initial_threshold = DrawBetween(random, 0, 0.4);
    if (random.DrawBool(0.5)) layer.target_active = DrawBetween(random, 0.1, 0.6) * layer.size();
    layer.connection_rate = DrawBetween(random, 0.01, 0.5);
    layer.bias_rate = DrawBetween(random, 0.01, 0.2);
    layer.clip = DrawBetween(random, 0.01, 0.2);
  }
  return settings;
}

model::NeuronParameters DrawNeuron(Random& random, const model::LayerSettings& layer) {
  model::NeuronParameters neuron;
  if (layer.begin != 0 && random.DrawBool(0.7)) {
    neuron.bias = DrawBetween(random, -0.3, layer.is_regulated() ? 0 : 0.7);
  }
  if (random.DrawBool(0.9)) neuron.output_weight.value = DrawBetween(random, -0.5, 0.5);
  if (random.DrawBool(0.3)) neuron.output_weight.square_sum = DrawBetween(random, 0, 5);
  return neuron;
}

std::vector<model::Edge> DrawEdges(Random& random,
                                   const std::vector<model::LayerSettings>& layers) {
  std::vector<model::Edge> edges;
  for (size_t source_index = 0; source_index < layers.size(); ++source_index) {
    for (size_t target_index = source_index + 1; target_index < layers.size(); ++target_index) {
      const bool is_skip = target_index > source_index + 1;
      if (random.DrawBool(is_skip ? 0.4 : 0.1)) continue;
      const double density = DrawBetween(random, 0.05, is_skip ? 0.3 : 0.7);
      const model::LayerSettings& sources = layers[source_index];
      const model::LayerSettings& targets = layers[target_index];
      for (model::NeuronId source = sources.begin; source < sources.end; ++source) {
        for (model::NeuronId target = targets.begin; target < targets.end; ++target) {
          if (!random.DrawBool(density)) continue;
          edges.push_back({source, target, DrawBetween(random, -0.8, 1)});
        }
      }
    }
  }
  return edges;
}

std::vector<uint32_t> DrawAssignment(Random& random, uint32_t neuron_count) {
  // 0 selects the contiguous default. A small bound leaves the higher partitions empty.
  const uint32_t bound = std::array{0U, 2U, 1000U, 1000U}[random.DrawBelow(4)];
  std::vector<uint32_t> assignment(bound == 0 ? 0 : neuron_count);
  for (uint32_t& partition : assignment) partition = random.DrawBelow(bound);
  return assignment;
}

}  // namespace

ExplicitNetworkData MakeRandomNetworkData(uint64_t seed, const RandomNetworkOptions& options) {
  Random random(seed);
  ExplicitNetworkData data{.settings = DrawSettings(random, options)};
  for (const model::LayerSettings& layer : data.settings.layers) {
    while (data.neurons.size() < layer.end) data.neurons.push_back(DrawNeuron(random, layer));
  }
  data.edges = DrawEdges(random, data.settings.layers);
  data.assignment = DrawAssignment(random, data.settings.neuron_count());
  for (model::LayerSettings& layer : std::span(data.settings.layers).subspan(1)) {
    if (!options.has_max_active || random.DrawBool(0.2)) continue;
    layer.max_active = 1 + random.DrawBelow(1 + layer.size() / 2);
  }
  return data;
}

std::unique_ptr<model::Network> MakeRandomNetwork(uint64_t seed,
                                                  const RandomNetworkOptions& options) {
  return CreateExplicitNetwork(MakeRandomNetworkData(seed, options)).value();
}

model::LabelledRows MakeRandomRows(const model::ModelSettings& settings, uint32_t row_count,
                                   Random& random) {
  model::LabelledRows result;
  for (uint32_t row_index = 0; row_index < row_count; ++row_index) {
    std::vector<model::Input> inputs(random.DrawBelow(9));
    for (model::Input& input : inputs) {
      input.neuron = random.DrawBelow(settings.input_count());
      input.value = random.DrawBool(0.6) ? 1 : DrawBetween(random, -1, 2);
    }
    NEUROCUT_CHECK(result.rows.AppendRow(inputs, settings.input_count()).ok());
    result.labels.push_back(random.DrawBool(0.3) ? 1 : 0);
  }
  return result;
}

}  // namespace neurocut
