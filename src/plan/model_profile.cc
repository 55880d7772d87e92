#include "plan/model_profile.h"

#include <algorithm>
#include <utility>

#include "base/random.h"
#include "model/slices.h"
#include "plan/stage_graph.h"

namespace neurocut::plan {
namespace {

// The sample grows with the network, as does the precision that its partition count needs.
constexpr uint64_t kConnectionsPerSample = 4096;
constexpr uint64_t kMinSampleCount = 1 << 13;
constexpr uint64_t kMaxSampleCount = 1 << 18;
constexpr double kAssumedActiveCount = 64;

double EstimateActiveCount(const model::ModelSettings& settings, uint32_t layer_index) {
  const model::LayerSettings& layer = settings.layers[layer_index];
  if (layer_index == 0 && settings.features) {
    return settings.features->categorical.size() + settings.features->numeric.size();
  }
  return layer.is_regulated() ? layer.target_active
                              : std::min(kAssumedActiveCount, layer.size() / 2.0);
}

}  // namespace

ModelSize ModelProfile::GetTotalSize() const {
  ModelSize total;
  for (const LayerProfile& layer : layers) total = total + layer.size;
  return total;
}

ModelProfile ProfileNetwork(const model::Network& network, std::filesystem::path path) {
  const model::ModelSettings& settings = network.settings();
  const uint64_t connection_count = network.EstimateConnectionCount();
  const uint64_t sample_count =
      std::clamp(connection_count / kConnectionsPerSample, kMinSampleCount, kMaxSampleCount);
  // One random source stands for each range between two of these.
  std::vector<model::NeuronId> boundaries =
      network.SplitSources((connection_count + settings.neuron_count()) / sample_count + 1);

  ModelProfile profile{.path = std::move(path)};
  const StageGraph stages(settings, MakeUniformAssignment(network, 2));
  for (uint32_t index = 0; index < settings.layers.size(); ++index) {
    const model::LayerSettings& layer = settings.layers[index];
    const double neuron_count = layer.size();
    profile.layers.push_back(
        {{.neuron_count = neuron_count, .hidden_neuron_count = index == 0 ? 0 : neuron_count},
         stages.GetRoute(index).stage_index});
    boundaries.push_back(layer.begin);
  }
  std::ranges::sort(boundaries);

  Random random(1);
  std::vector<model::Connection> connections;
  for (size_t index = 0; index + 1 < boundaries.size(); ++index) {
    const uint32_t source_count = boundaries[index + 1] - boundaries[index];
    if (source_count == 0) continue;
    const uint32_t source_layer = model::FindLayerIndex(settings, boundaries[index]);
    const double active_count = EstimateActiveCount(settings, source_layer) * source_count /
                                settings.layers[source_layer].size();
    network.GetConnections(boundaries[index] + random.DrawBelow(source_count), connections);
    for (const model::Connection& connection : connections) {
      ModelSize& size = profile.layers[model::FindLayerIndex(settings, connection.target)].size;
      size.connection_count += source_count;
      size.visit_count += active_count;
    }
  }
  return profile;
}

}  // namespace neurocut::plan
