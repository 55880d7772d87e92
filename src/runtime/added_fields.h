// The fields that apply at a version: the model's, and those that admin actions have added.
#pragma once

#include "base/status.h"
#include "model/settings.h"
#include "wire/log.pb.h"

namespace neurocut::runtime {

// Adds the fields that `settings` lacks. A model without features stays as it is.
void ApplyAddedFields(const wire::AddedFields& added, model::ModelSettings& settings);

// Applies `request`, which is an ADD_FIELD, to `record`. `settings` are the cluster's initial ones.
// A field that exists with this type changes nothing. Fails like model::CheckNewField, and with
// kOutOfRange at kMaxAddedFieldCount.
Status AddRequestedField(const model::ModelSettings& settings, const wire::AdminRequest& request,
                         wire::Record& record);

}  // namespace neurocut::runtime
