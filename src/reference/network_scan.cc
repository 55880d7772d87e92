#include "reference/network_scan.h"

#include <algorithm>
#include <atomic>
#include <mutex>

#include "model/update_rules.h"

namespace neurocut::reference {

model::Digest HashNeuron(model::NeuronId neuron, const model::NeuronParameters& parameters) {
  const auto [value, square_sum] = parameters.output_weight;
  return model::HashParameter(model::ParameterKind::kBias, neuron, parameters.bias) +
         model::HashParameter(model::ParameterKind::kOutputWeight, neuron, value) +
         model::HashParameter(model::ParameterKind::kOutputSquareSum, neuron, square_sum);
}

model::Digest HashNetwork(const model::Network& network, ThreadPool& thread_pool) {
  std::atomic<model::Digest> digest = 0;
  const auto hash_range = [&](model::NeuronId begin, model::NeuronId end) {
    model::Digest sum = 0;
    std::vector<model::Connection> connections;
    for (model::NeuronId neuron = begin; neuron < end; ++neuron) {
      sum += HashNeuron(neuron, network.GetNeuron(neuron));
      network.GetConnections(neuron, connections);
      for (const auto [target, weight] : connections)
        sum += model::HashConnection(neuron, target, weight);
    }
    digest += sum;
  };
  RunOverNeurons(thread_pool, 0, network.settings().neuron_count(), hash_range);
  return digest;
}

bool CanActivateAlone(const model::LayerSettings& layer, float bias) {
  return bias >
         (layer.is_regulated() ? std::min(layer.initial_threshold, 0.0F) : layer.initial_threshold);
}

std::vector<BiasSummary> SummarizeBiases(const model::Network& network, ThreadPool& thread_pool) {
  const std::vector<model::LayerSettings>& layers = network.settings().layers;
  std::vector<BiasSummary> summaries(layers.size());
  std::mutex mutex;
  for (size_t index = 1; index < layers.size(); ++index) {
    const auto summarize_range = [&](model::NeuronId begin, model::NeuronId end) {
      BiasSummary part;
      for (model::NeuronId neuron = begin; neuron < end; ++neuron) {
        const float bias = network.GetNeuron(neuron).bias;
        part.upper_bound = std::max(part.upper_bound, bias);
        if (CanActivateAlone(layers[index], bias)) part.spontaneous_neurons.insert(neuron);
      }
      const std::lock_guard lock(mutex);
      summaries[index].upper_bound = std::max(summaries[index].upper_bound, part.upper_bound);
      summaries[index].spontaneous_neurons.merge(part.spontaneous_neurons);
    };
    RunOverNeurons(thread_pool, layers[index].begin, layers[index].end, summarize_range);
  }
  return summaries;
}

}  // namespace neurocut::reference
