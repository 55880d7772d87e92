#include "tools/client/model_description.h"

#include "model/feature_settings.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

StatusOr<ModelDescription> FetchModelReply(BlockingClient& client) {
  return ConvertResponse(client.Get("/v1/model"), [](const nlohmann::json& json) {
    ModelDescription description;
    json.at("toml").get_to(description.toml_text);
    json.at("fingerprint").get_to(description.fingerprint);
    json.at("input_count").get_to(description.input_count);
    json.at("neuron_count").get_to(description.neuron_count);
    if (const nlohmann::json& features = json.at("features"); !features.is_null()) {
      description.features.emplace();
      features.at("categorical").get_to(description.features->categorical);
      features.at("numeric").get_to(description.features->numeric);
      description.features->has_canonical_categories = json.value("canonical_categories", false);
    }
    return description;
  });
}

}  // namespace

StatusOr<ModelDescription> FetchModelDescription(BlockingClient& client) {
  ASSIGN_OR_RETURN(ModelDescription description, FetchModelReply(client));
  // Only the model's text says how the fields are encoded.
  ASSIGN_OR_RETURN(model::TomlReader reader, model::TomlReader::Parse(description.toml_text));
  description.defaults_version = model::ReadDefaultsVersion(reader, model::kFirstDefaultsVersion);
  description.max_visits_per_row = reader.ReadInteger("network.max_visits_per_row", 1, INT64_MAX)
                                       .value_or(description.max_visits_per_row);
  auto features = model::ReadFeatureSettings(reader, description.defaults_version);
  if (features && description.features) {
    RETURN_IF_ERROR(model::ValidateFeatureSettings(*features, description.input_count));
    features->has_canonical_categories = description.features->has_canonical_categories;
    description.features = std::move(features);
  }
  return description;
}

}  // namespace neurocut::tools
