#include "model/source_layers.h"

#include <algorithm>

#include "base/status.h"

namespace neurocut::model {

void ClearSourceLayers(ModelSettings& settings) {
  for (LayerSettings& layer : settings.layers) {
    layer.has_outgoing_connections = false;
    layer.source_layers.emplace();
  }
}

void AddSourceLayer(uint32_t source_index, uint32_t target_index, ModelSettings& settings) {
  auto& sources = settings.layers[target_index].source_layers;
  NEUROCUT_CHECK(source_index < target_index && sources.has_value());
  settings.layers[source_index].has_outgoing_connections = true;
  const auto position = std::ranges::lower_bound(*sources, source_index);
  if (position == sources->end() || *position != source_index)
    sources->insert(position, source_index);
}

void AddSourceLayers(const SourceLayers& source_layers, ModelSettings& settings) {
  for (uint32_t target_index = 0; target_index < source_layers.size(); ++target_index) {
    for (const uint32_t source_index : source_layers[target_index]) {
      AddSourceLayer(source_index, target_index, settings);
    }
  }
}

bool MayConnectLayers(const ModelSettings& settings, uint32_t source_index, uint32_t target_index) {
  const auto& sources = settings.layers[target_index].source_layers;
  return source_index < target_index && settings.layers[source_index].has_outgoing_connections &&
         (!sources || std::ranges::binary_search(*sources, source_index));
}

}  // namespace neurocut::model
