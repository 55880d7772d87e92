#include "tools/client/model_description.h"

#include "model/added_fields.h"
#include "model/feature_settings.h"
#include "tools/client/json_response.h"

namespace neurocut::tools {
namespace {

using AddedFields = std::vector<std::pair<std::string, bool>>;  // The name, and if it is numeric.

StatusOr<ModelDescription> FetchModelReply(BlockingClient& client, AddedFields& added_fields) {
  return ConvertResponse(client.Get("/v1/model"), [&](const nlohmann::json& json) {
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
    description.are_fields_current = json.value("fields_current", true);
    for (const nlohmann::json& field : json.value("added_fields", nlohmann::json::array())) {
      added_fields.emplace_back(field.at("name"), field.at("type") == "numeric");
    }
    return description;
  });
}

}  // namespace

StatusOr<ModelDescription> FetchModelDescription(BlockingClient& client) {
  AddedFields added_fields;
  ASSIGN_OR_RETURN(ModelDescription description, FetchModelReply(client, added_fields));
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
  description.initial_features = description.features;
  for (const auto& [name, is_numeric] : added_fields) {
    if (description.features) model::AddField(name, is_numeric, *description.features);
  }
  return description;
}

Status ConfirmFields(BlockingClient& client, ModelDescription& model) {
  constexpr int kMaxAttemptCount = 10;
  for (int count = 0; !model.are_fields_current; ++count) {
    if (count == kMaxAttemptCount)
      return absl::UnavailableError("no gateway confirms the model's fields");
    // Unlike GET /v1/model, this fails while the gateway cannot read the version.
    RETURN_IF_ERROR(client.Get("/v1/guards").status());
    ASSIGN_OR_RETURN(model, FetchModelDescription(client));
  }
  return OkStatus();
}

}  // namespace neurocut::tools
