#include "tools/ingest/field_watcher.h"

#include <span>

#include "api/http/json_text.h"
#include "tools/client/json_response.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools::ingest {

StatusOr<bool> FieldWatcher::UpdateFields() {
  // This precedes each step, so an unchanged reply is not parsed.
  ASSIGN_OR_RETURN(std::string reply, client_.Get("/v1/model"));
  if (reply == model_reply_) return false;
  ASSIGN_OR_RETURN(const bool is_current, ConvertResponse(reply, [](const nlohmann::json& json) {
                     return json.value("fields_current", true);
                   }));
  ASSIGN_OR_RETURN(const ModelDescription model, FetchModelDescription(client_));
  if (!is_current || !model.are_fields_current || !model.features) {
    return absl::UnavailableError("no gateway confirms the model's fields");
  }
  model_reply_ = std::move(reply);
  if (model.features->added.size() <= added_count_) return false;
  const IngestOptions& options = context_.options;
  for (const std::string& name : std::span(model.features->added).subspan(added_count_)) {
    // Every message would otherwise be malformed, and become a dead letter.
    if (NormalizeText(options.table.weight_column) == NormalizeText(name)) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the key {} of the weight is now also a field of the model",
                       api::QuoteExcerpt(options.table.weight_column));
    }
    const bool is_label = NormalizeText(options.table.label_column) == NormalizeText(name);
    options.on_note(fmt::format("{} the added field {}{}", is_label ? "Ignoring" : "Learning",
                                api::QuoteExcerpt(name), is_label ? ", which is the label" : ""));
  }
  added_count_ = model.features->added.size();
  context_.parsers.ReplaceParsers(options, *model.features);
  return true;
}

}  // namespace neurocut::tools::ingest
