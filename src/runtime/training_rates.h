// Conversions between the rates in model settings and those in records.
#pragma once

#include "base/status.h"
#include "model/settings.h"
#include "wire/log.pb.h"

namespace neurocut::runtime {

wire::TrainingRates GetRates(const model::ModelSettings& settings);
// The rates of the steps after `record`.
wire::TrainingRates GetRates(const model::ModelSettings& settings, const wire::Record& record);

// `rates` must have each layer of `settings`, or none; it then changes nothing.
model::ModelSettings ReplaceRates(model::ModelSettings settings, const wire::TrainingRates& rates);

// Fails with kInvalidArgument if `change` has no rate, or one that the model does not allow.
StatusOr<wire::TrainingRates> ChangeRates(wire::TrainingRates rates,
                                          const wire::RateChange& change);

}  // namespace neurocut::runtime
