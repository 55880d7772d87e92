#include "model/regulation.h"

#include <algorithm>
#include <cmath>

namespace neurocut::model {
namespace {

constexpr Fixed kOne = Fixed{1} << 32;

RowWeights ComputeRowWeight(std::span<const Input> row, uint32_t inputs_per_row) {
  Fixed mass = 0;
  for (const Input& input : row) mass += ToFixed(std::abs(input.value));
  const Fixed share = std::min(mass / inputs_per_row, kOne);
  return {.lower = 2 * share >= kOne ? share : 0, .upper = std::min(2 * share, kOne)};
}

}  // namespace

RowWeights ComputeRowWeights(const ModelSettings& settings, uint32_t arithmetic_version,
                             const RowBatch& rows, uint32_t row_begin, uint32_t row_end) {
  const uint32_t row_count = row_end - row_begin;
  if (arithmetic_version < kAlwaysWeightedArithmeticVersion && !settings.has_weighted_regulation) {
    return {row_count * kOne, row_count * kOne};
  }
  RowWeights weights;
  for (uint32_t index = row_begin; index < row_end; ++index) {
    weights += ComputeRowWeight(rows.GetRow(index), settings.inputs_per_row);
  }
  return weights;
}

float RegulateThreshold(float threshold, uint64_t active_count, uint64_t row_count,
                        RowWeights weights, float target_active, bool is_relative) {
  NEUROCUT_CHECK(weights.lower <= weights.upper);
  // A threshold has the scale of its layer's sums. The lower bound lets it rise from 0.
  const double max_change = is_relative ? std::clamp(0.2 * threshold, 0x1p-16, 0.1) : 0.1;
  const auto compute_change = [&](double weight, double gain_row_count) {
    if (weight == 0) return 0.0;
    const double excess = static_cast<double>(active_count) / weight / target_active - 1;
    return max_change * std::min(1.0, gain_row_count / 2000) * std::clamp(excess, -1.0, 1.0);
  };
  const double lower = static_cast<double>(weights.lower) * 0x1p-32;
  const double upper = static_cast<double>(weights.upper) * 0x1p-32;
  const double rise = std::max(compute_change(upper, static_cast<double>(row_count)), 0.0);
  const double fall = std::min(compute_change(lower, lower), 0.0);
  return static_cast<float>(std::clamp<double>(threshold + (rise + fall), 0, kMaxParameter));
}

}  // namespace neurocut::model
