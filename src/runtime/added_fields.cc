#include "runtime/added_fields.h"

#include <utility>

#include "model/added_fields.h"

namespace neurocut::runtime {

void ApplyAddedFields(const wire::AddedFields& added, model::ModelSettings& settings) {
  if (!settings.features) return;
  for (const wire::AddedFields::Field& field : added.fields()) {
    model::AddField(field.name(), field.is_numeric(), *settings.features);
  }
}

Status AddRequestedField(const model::ModelSettings& settings, const wire::AdminRequest& request,
                         wire::Record& record) {
  model::ModelSettings current{.features = settings.features};
  ApplyAddedFields(record.added_fields(), current);
  if (!current.features) {
    return absl::InvalidArgumentError("the model has no [features], so it takes no transactions");
  }
  ASSIGN_OR_RETURN(const bool is_new, model::CheckNewField(*current.features, request.field(),
                                                           request.is_field_numeric()));
  if (!is_new) return OkStatus();
  if (std::cmp_greater_equal(record.added_fields().fields_size(), model::kMaxAddedFieldCount)) {
    return MakeError(StatusCode::kOutOfRange,
                     "this cluster has added {} fields, which is the limit; a cluster that starts "
                     "from its export can add more",
                     model::kMaxAddedFieldCount);
  }
  wire::AddedFields::Field& field = *record.mutable_added_fields()->add_fields();
  field.set_name(request.field());
  field.set_is_numeric(request.is_field_numeric());
  field.set_version(record.version());
  return OkStatus();
}

}  // namespace neurocut::runtime
