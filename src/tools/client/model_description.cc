#include "tools/client/model_description.h"

#include "tools/client/json_response.h"

namespace neurocut::tools {

StatusOr<ModelDescription> FetchModelDescription(BlockingClient& client) {
  return ConvertResponse(client.Get("/v1/model"), [](const nlohmann::json& json) {
    ModelDescription description;
    json.at("toml").get_to(description.toml_text);
    json.at("fingerprint").get_to(description.fingerprint);
    json.at("input_count").get_to(description.input_count);
    if (const nlohmann::json& features = json.at("features"); !features.is_null()) {
      description.features.emplace();
      features.at("categorical").get_to(description.features->categorical);
      features.at("numeric").get_to(description.features->numeric);
      description.features->has_canonical_categories = json.value("canonical_categories", false);
    }
    return description;
  });
}

}  // namespace neurocut::tools
