// Decoding of the summed kResult payloads of a pass, for the node that started the pass.
#pragma once

#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/global_parameters.h"
#include "model/settings.h"

namespace neurocut::engine {

struct RowResult {
  float logit = 0;  // Not meaningful if the row is over the work limit.
  bool is_over_work_limit = false;
};

struct TrainingResult {
  // If one row of a batch is over the work limit, the results of its other rows are not meaningful.
  std::vector<RowResult> rows;
  // These cover the batches without such a row.
  std::vector<uint64_t> active_counts;  // One for each layer.
  uint64_t visit_count = 0;
};

// Both fail if `sum` does not have the size that `row_count` implies.
StatusOr<std::vector<RowResult>> DecodeScoringResult(const model::ModelSettings& settings,
                                                     float output_bias, uint32_t row_count,
                                                     std::string_view sum);
StatusOr<TrainingResult> DecodeTrainingResult(const model::ModelSettings& settings,
                                              float output_bias, uint32_t row_count,
                                              std::string_view sum);

}  // namespace neurocut::engine
