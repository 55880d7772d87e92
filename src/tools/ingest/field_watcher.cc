#include "tools/ingest/field_watcher.h"

#include <span>

#include "api/http/json_text.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools::ingest {
namespace {

constexpr Duration kQueryInterval = 1s;

}  // namespace

Status FieldWatcher::UpdateFields(TimePoint now) {
  if (now < next_query_time_) return OkStatus();
  const StatusOr<ModelDescription> model = FetchModelDescription(client_);
  next_query_time_ = BootClock::now() + kQueryInterval;
  // The batches report a cluster that is unavailable, or that refuses this process.
  if (!model.ok() || !model->features) return OkStatus();
  if (model->features->added.size() <= added_count_) return OkStatus();
  const IngestOptions& options = context_.options;
  for (const std::string& name : std::span(model->features->added).subspan(added_count_)) {
    // Every message would otherwise be malformed, and become a dead letter.
    for (const std::string& key : {options.table.label_column, options.table.weight_column}) {
      if (NormalizeText(key) != NormalizeText(name)) continue;
      return MakeError(StatusCode::kInvalidArgument,
                       "the key {} of the label or weight is now also a field of the model",
                       api::QuoteExcerpt(key));
    }
    options.on_note("Learning the added field " + api::QuoteExcerpt(name));
  }
  added_count_ = model->features->added.size();
  context_.parsers.ReplaceParsers(options, *model->features);
  return OkStatus();
}

}  // namespace neurocut::tools::ingest
