// The keys of a model file that do not depend on whether the network is generated or stored.
#pragma once

#include "model/settings.h"
#include "model/toml_reader.h"

namespace neurocut::model {

enum class NetworkKind : uint8_t { kStored, kGenerated, kGeneratedWithDenseLayer };

// Reads [features], [training], network.activation_cap and network.max_visits_per_row into
// `settings`, which must have its defaults_version and its layers' id ranges. Every rate and clip
// that is absent gets its default; target_active keeps its value. A dense
// layer takes its settings from [training.dense] and not from [training.hidden]. Errors are
// reported by reader.Finish().
//
// Returns network.inputs_per_row, on which some defaults depend.
uint32_t ReadCommonSettings(TomlReader& reader, NetworkKind kind, ModelSettings& settings);

}  // namespace neurocut::model
