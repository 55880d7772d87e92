#include "model/quantile_scale.h"

#include <algorithm>
#include <array>
#include <limits>

#include "base/status.h"
#include "model/arithmetic.h"

namespace neurocut::model {
namespace {

float RoundToFiniteFloat(double value) {
  constexpr double kMaxFloat = std::numeric_limits<float>::max();
  // Adding 0 maps -0 to +0.
  return static_cast<float>(std::clamp(value, -kMaxFloat, kMaxFloat)) + 0.0F;
}

// For each quantile, the share of rows that are nearer to it in position than to any other.
std::array<double, kQuantileCount> ComputeRowShares() {
  std::array<double, kQuantileCount> shares;
  double sum = 0;
  for (size_t index = 0; index < kQuantileCount; ++index) {
    const double deviation = (index - kMedianPosition) / kPositionsPerDeviation;
    shares[index] = ComputeExponential(-deviation * deviation / 2);
    sum += shares[index];
  }
  for (double& share : shares) share /= sum;
  return shares;
}

}  // namespace

std::vector<float> ComputeQuantiles(std::vector<double> values) {
  NEUROCUT_CHECK(!values.empty());
  std::ranges::sort(values);
  std::vector<float> quantiles;
  double lower_share = 0;
  for (const double share : ComputeRowShares()) {
    const auto rank = static_cast<size_t>((lower_share + share / 2) * values.size());
    quantiles.push_back(RoundToFiniteFloat(values[rank]));
    lower_share += share;
  }
  return quantiles;
}

QuantileScale::QuantileScale(std::span<const float> quantiles) {
  NEUROCUT_CHECK(quantiles.size() == kQuantileCount && std::ranges::is_sorted(quantiles));
  const std::array shares = ComputeRowShares();
  for (size_t begin = 0, end = 0; begin < kQuantileCount; begin = end) {
    double share = 0;
    double weighted_offset = 0;
    for (; end < kQuantileCount && quantiles[end] == quantiles[begin]; ++end) {
      share += shares[end];
      weighted_offset += shares[end] * (end - begin);
    }
    values_.push_back(quantiles[begin]);
    points_.push_back({begin + weighted_offset / share, end - begin > 1 ? share : 0});
  }
}

QuantileScale::Point QuantileScale::FindPoint(double value) const {
  const double rounded = std::clamp(RoundToFiniteFloat(value), values_.front(), values_.back());
  const size_t index = std::ranges::lower_bound(values_, rounded) - values_.begin();
  if (values_[index] == rounded) return points_[index];
  const double lower_value = values_[index - 1];
  const double lower_position = points_[index - 1].position;
  const double fraction = (rounded - lower_value) / (values_[index] - lower_value);
  return {lower_position + fraction * (points_[index].position - lower_position)};
}

}  // namespace neurocut::model
