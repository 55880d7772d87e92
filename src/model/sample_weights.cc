#include "model/sample_weights.h"

#include <algorithm>

namespace neurocut::model {
namespace {

bool IsValidWeight(double value) { return value >= 0 && value <= kMaxSampleWeight; }

}  // namespace

StatusOr<float> ConvertSampleWeight(double value) {
  if (IsValidWeight(value)) return static_cast<float>(value + 0.0);
  return MakeError(StatusCode::kInvalidArgument, "a weight must be a number from 0 to {}",
                   kMaxSampleWeight);
}

Status AppendStoredWeights(absl::Span<const float> stored, size_t row_begin, size_t row_end,
                           std::vector<float>& weights) {
  if (stored.empty()) return OkStatus();
  if (stored.size() != row_end - row_begin || !std::ranges::all_of(stored, IsValidWeight)) {
    return absl::DataLossError("the weights of a batch are not one valid number for each row");
  }
  weights.resize(row_begin, 1);
  weights.insert(weights.end(), stored.begin(), stored.end());
  return OkStatus();
}

}  // namespace neurocut::model
