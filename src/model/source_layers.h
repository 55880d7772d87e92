// Which layers have connections into which.
#pragma once

#include <cstdint>
#include <vector>

#include "model/settings.h"

namespace neurocut::model {

// For each layer, the layers in which some of a network's connections into it start, ascending.
using SourceLayers = std::vector<std::vector<uint32_t>>;

// Makes source_layers and has_outgoing_connections those of a network without connections.
void ClearSourceLayers(ModelSettings& settings);
// These two record connections in both members. They require ClearSourceLayers.
void AddSourceLayer(uint32_t source_index, uint32_t target_index, ModelSettings& settings);
void AddSourceLayers(const SourceLayers& source_layers, ModelSettings& settings);

// False if `settings` rule out a connection between these layers.
bool MayConnectLayers(const ModelSettings& settings, uint32_t source_index, uint32_t target_index);

}  // namespace neurocut::model
