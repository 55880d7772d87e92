// The measures that are sums over rows: log loss and calibration.
#pragma once

#include <array>
#include <cstdint>

namespace neurocut::tools {

// The inclusive upper bounds of the calibration bins.
inline constexpr auto kScoreBounds =
    std::to_array({0.001, 0.003, 0.01, 0.03, 0.1, 0.2, 0.3, 0.5, 0.7, 0.9, 1.0});

// The Get functions require a positive weight.
struct ScoreSums {
  void AddSums(const ScoreSums& other);
  double GetMeanScore() const { return score_sum / weight; }
  double GetPositiveRate() const { return positive_weight / weight; }
  double GetLogLoss() const { return log_loss_sum / weight; }

  uint64_t row_count = 0;
  uint64_t positive_count = 0;
  // These are weighted.
  double weight = 0;
  double positive_weight = 0;
  double score_sum = 0;
  double log_loss_sum = 0;
};

struct ScoreTotals {
  // `score` must be in [0, 1].
  void AddRow(double score, bool label, double weight);
  void AddTotals(const ScoreTotals& other);
  ScoreSums SumBins() const;
  // The distance between a bin's mean score and its positive rate, averaged over the rows.
  // Requires a positive weight.
  double ComputeCalibrationError() const;

  std::array<ScoreSums, kScoreBounds.size()> bins;
};

}  // namespace neurocut::tools
