#include "engine/pass_result.h"

#include "base/bytes.h"
#include "engine/pass_codec.h"

namespace neurocut::engine {

StatusOr<std::vector<RowResult>> DecodeScoringResult(const model::ModelSettings& settings,
                                                     float output_bias, uint32_t row_count,
                                                     std::string_view sum) {
  return DecodeRowTotals(settings, output_bias, row_count, sum);
}

StatusOr<TrainingResult> DecodeTrainingResult(const model::ModelSettings& settings,
                                              float output_bias, uint32_t row_count,
                                              std::string_view sum) {
  ByteReader reader(sum);
  TrainingResult result{.visit_count = reader.ReadValue<uint64_t>()};
  result.active_counts.resize(settings.layers.size());
  for (uint64_t& count : result.active_counts) count = reader.ReadValue<uint64_t>();
  if (!reader.ok()) {
    return MakeError(StatusCode::kDataLoss, "a training result of {} bytes is truncated",
                     sum.size());
  }
  ASSIGN_OR_RETURN(result.rows,
                   DecodeRowTotals(settings, output_bias, row_count, reader.remaining()));
  return result;
}

}  // namespace neurocut::engine
