#include "tools/inspect/integer_statistics.h"

#include <array>
#include <cmath>
#include <iterator>
#include <utility>

namespace neurocut::tools {
namespace {

constexpr double kMinSignificantZScore = 4;

std::optional<double> ComputeLabelContinuity(const CountsByValue& counts_by_value) {
  double total_row_count = 0;
  double total_positive_count = 0;
  for (const auto& [value, counts] : counts_by_value) {
    total_row_count += counts.row_count;
    total_positive_count += counts.positive_count;
  }
  const double prior = total_positive_count / total_row_count;
  // Sums of products of two rows' residuals (label - prior). They are scaled by row counts, so that
  // one frequent value does not dominate.
  double equal_sum = 0;
  double equal_weight = 0;
  double equal_variance = 0;
  double adjacent_sum = 0;
  double adjacent_weight = 0;
  double previous_residual = 0;
  double previous_row_count = 0;
  for (const auto& [value, counts] : counts_by_value) {
    const double row_count = counts.row_count;
    const double residual_sum = counts.positive_count - prior * row_count;
    const double square_sum = counts.positive_count * (1 - 2 * prior) + row_count * prior * prior;
    equal_sum += (residual_sum * residual_sum - square_sum) / row_count;
    equal_weight += row_count - 1;
    equal_variance += 2 * (row_count - 1) / row_count;
    const double residual = residual_sum / std::sqrt(row_count);
    adjacent_sum += residual * std::exchange(previous_residual, residual);
    adjacent_weight += std::sqrt(row_count * std::exchange(previous_row_count, row_count));
  }
  const double standard_error = std::sqrt(equal_variance) * prior * (1 - prior);
  if (standard_error == 0 || equal_sum < kMinSignificantZScore * standard_error)
    return std::nullopt;
  return (adjacent_sum / adjacent_weight) / (equal_sum / equal_weight);
}

// Pearson's chi-squared test, on ranges with equal numbers of distinct values.
bool HasLabelTrend(const CountsByValue& counts_by_value) {
  constexpr size_t kRangeCount = 8;
  constexpr double kMinChiSquared = 24.3;  // A p-value of 0.001.
  std::array<LabelCounts, kRangeCount> ranges;
  LabelCounts total;
  for (size_t index = 0; const auto& [value, counts] : counts_by_value) {
    for (LabelCounts* sum : {&ranges[index++ * kRangeCount / counts_by_value.size()], &total}) {
      sum->row_count += counts.row_count;
      sum->positive_count += counts.positive_count;
    }
  }
  const double prior = static_cast<double>(total.positive_count) / total.row_count;
  double square_sum = 0;
  for (const auto& [row_count, positive_count] : ranges) {
    if (row_count > 0) square_sum += std::pow(positive_count - prior * row_count, 2) / row_count;
  }
  return square_sum > kMinChiSquared * prior * (1 - prior);
}

double ComputeCountCorrelation(const CountsByValue& counts_by_value) {
  double mean = 0;
  for (const auto& [value, counts] : counts_by_value) {
    mean += std::log(counts.row_count) / counts_by_value.size();
  }
  double product_sum = 0;
  double square_sum = 0;
  double previous_deviation = 0;
  for (const auto& [value, counts] : counts_by_value) {
    const double deviation = std::log(counts.row_count) - mean;
    product_sum += deviation * std::exchange(previous_deviation, deviation);
    square_sum += deviation * deviation;
  }
  // Equal counts leave only rounding errors.
  return square_sum > 1e-9 ? product_sum / square_sum : 0;
}

double ComputeRoundShare(const CountsByValue& counts_by_value) {
  double round_weight = 0;
  double total_weight = 0;
  for (const auto& [value, counts] : counts_by_value) {
    const double weight = std::log1p(counts.row_count);
    total_weight += weight;
    if (std::fmod(value, 5) == 0) round_weight += weight;
  }
  return round_weight / total_weight;
}

double ComputeInterquartileShare(const CountsByValue& counts_by_value) {
  const auto compute_range = [&](size_t trimmed_count) {
    return std::next(counts_by_value.rbegin(), trimmed_count)->first -
           std::next(counts_by_value.begin(), trimmed_count)->first;
  };
  // The extremes may be sentinels, such as -999 and 999999.
  return compute_range(counts_by_value.size() / 4) / compute_range(1);
}

}  // namespace

IntegerStatistics ComputeIntegerStatistics(const CountsByValue& counts_by_value) {
  if (counts_by_value.size() < 4) return {};
  return {.label_continuity = ComputeLabelContinuity(counts_by_value),
          .count_correlation = ComputeCountCorrelation(counts_by_value),
          .round_share = ComputeRoundShare(counts_by_value),
          .interquartile_share = ComputeInterquartileShare(counts_by_value),
          .has_label_trend = HasLabelTrend(counts_by_value)};
}

}  // namespace neurocut::tools
