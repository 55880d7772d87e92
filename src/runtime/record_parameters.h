// Conversions between global parameters and the fields of a record.
#pragma once

#include "model/global_parameters.h"
#include "wire/log.pb.h"

namespace neurocut::runtime {

inline model::GlobalParameters GetGlobalParameters(const wire::Record& record) {
  return {{record.thresholds().begin(), record.thresholds().end()},
          {record.output_bias(), record.output_bias_square_sum()}};
}

inline void SetGlobalParameters(wire::Record& record, const model::GlobalParameters& parameters) {
  record.mutable_thresholds()->Assign(parameters.thresholds.begin(), parameters.thresholds.end());
  record.set_output_bias(parameters.output_bias.value);
  record.set_output_bias_square_sum(parameters.output_bias.square_sum);
}

}  // namespace neurocut::runtime
