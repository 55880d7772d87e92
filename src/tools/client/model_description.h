#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "base/status.h"
#include "model/settings.h"
#include "tools/client/blocking_client.h"

namespace neurocut::tools {

// The reply to GET /v1/model.
struct ModelDescription {
  std::string toml_text;
  std::optional<model::FeatureSettings>
      features;  // Absent for a network that takes raw inputs only.
  uint32_t input_count = 0;
  uint64_t neuron_count = 0;  // With the inputs.
  uint32_t defaults_version = model::kLatestDefaultsVersion;
  uint64_t max_visits_per_row = model::ModelSettings().max_visits_per_row;
  std::string fingerprint;  // Network::GetFingerprint as 16 hexadecimal digits.
  std::optional<model::FeatureSettings> initial_features;  // Those of toml_text.
  bool are_fields_current = true;  // Otherwise `features` may lack an added field.
};

StatusOr<ModelDescription> FetchModelDescription(BlockingClient& client);
// Fetches `model` again unless its fields are current. Waits as long as `client` retries.
Status ConfirmFields(BlockingClient& client, ModelDescription& model);

}  // namespace neurocut::tools
