#include "training/pass_input.h"

#include <cmath>
#include <numeric>

#include "model/arithmetic.h"

namespace neurocut::training {

StatusOr<PassInput> ParsePassInput(const model::ModelSettings& settings,
                                   const wire::PassStart& start, bool is_training) {
  PassInput input{
      .parameters = {{start.thresholds().begin(), start.thresholds().end()}, {start.output_bias()}},
      .training = {{start.labels().begin(), start.labels().end()},
                   {start.batch_row_counts().begin(), start.batch_row_counts().end()}}};
  RETURN_IF_ERROR(input.rows.AppendEncoded(start.rows(), settings.input_count()));
  const uint64_t batch_row_count =
      std::reduce(start.batch_row_counts().begin(), start.batch_row_counts().end(), uint64_t{0},
                  std::plus<uint64_t>());
  const size_t label_count = is_training ? input.rows.row_count() : 0;
  if (input.parameters.thresholds.size() != settings.layers.size() ||
      input.training.labels.size() != label_count || batch_row_count != label_count) {
    return absl::DataLossError("the sizes in a PassStart message do not agree");
  }
  for (const float threshold : input.parameters.thresholds) {
    if (std::abs(threshold) <= model::kMaxParameter) continue;
    return MakeError(StatusCode::kDataLoss, "threshold {} in a PassStart message is out of range",
                     threshold);
  }
  return input;
}

}  // namespace neurocut::training
