// The weights that clients give their training rows. A weight multiplies the row's loss.
// They are unrelated to RowWeights, which describe how complete a row is.
#pragma once

#include <absl/types/span.h>

#include <array>
#include <cmath>
#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "base/status.h"
#include "model/arithmetic.h"

namespace neurocut::model {

// A row's output error is at most its weight, so a step's sums stay below 2^31.
inline constexpr float kMaxSampleWeight = 1024;
static_assert(kMaxSampleWeight * kMaxRowsPerStep < 0x1p31);

// Returns `value` as a float32, and -0 as 0. Fails with kInvalidArgument outside
// [0, kMaxSampleWeight].
StatusOr<float> ConvertSampleWeight(double value);

// In every list of weights, the rows after its end have the weight 1.
inline float GetSampleWeight(std::span<const float> weights, size_t row_index) {
  return row_index < weights.size() ? weights[row_index] : 1;
}

// Counts the rows of each label by their weights, rounded. `labels` has 0 or 1 for each row.
std::array<uint64_t, 2> CountWeightedRows(const auto& labels, std::span<const float> weights) {
  std::array<double, 2> sums{};
  for (size_t index = 0; index < labels.size(); ++index) {
    sums[labels[index] ? 1 : 0] += GetSampleWeight(weights, index);
  }
  return {static_cast<uint64_t>(std::round(sums[0])), static_cast<uint64_t>(std::round(sums[1]))};
}

// Appends the `stored` weights of a batch with the rows from `row_begin` to before `row_end`.
// Fails with kDataLoss unless there are none, or a valid one for each row.
Status AppendStoredWeights(absl::Span<const float> stored, size_t row_begin, size_t row_end,
                           std::vector<float>& weights);

}  // namespace neurocut::model
