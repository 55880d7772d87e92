#include "tools/quality/score_totals.h"

#include <algorithm>
#include <cmath>

#include "base/status.h"

namespace neurocut::tools {
namespace {

// A float32 score can round to 1, whose log loss would be infinite for a negative row.
constexpr double kMinProbability = 1e-7;

}  // namespace

void ScoreSums::AddSums(const ScoreSums& other) {
  row_count += other.row_count;
  positive_count += other.positive_count;
  weight += other.weight;
  positive_weight += other.positive_weight;
  score_sum += other.score_sum;
  log_loss_sum += other.log_loss_sum;
}

void ScoreTotals::AddRow(double score, bool label, double weight) {
  NEUROCUT_CHECK(score >= 0 && score <= 1);
  const double log_loss = -std::log(std::max(label ? score : 1 - score, kMinProbability));
  bins[std::ranges::lower_bound(kScoreBounds, score) - kScoreBounds.begin()].AddSums(
      {.row_count = 1,
       .positive_count = label ? 1U : 0U,
       .weight = weight,
       .positive_weight = label ? weight : 0,
       .score_sum = weight * score,
       .log_loss_sum = weight * log_loss});
}

void ScoreTotals::AddTotals(const ScoreTotals& other) {
  for (size_t index = 0; index < bins.size(); ++index) bins[index].AddSums(other.bins[index]);
}

ScoreSums ScoreTotals::SumBins() const {
  ScoreSums sums;
  for (const ScoreSums& bin : bins) sums.AddSums(bin);
  return sums;
}

double ScoreTotals::ComputeCalibrationError() const {
  double error_sum = 0;
  for (const ScoreSums& bin : bins) error_sum += std::abs(bin.score_sum - bin.positive_weight);
  return error_sum / SumBins().weight;
}

}  // namespace neurocut::tools
