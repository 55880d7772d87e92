// The quality of scores, as `neurocut evaluate` and `neurocut ingest` report it.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "tools/quality/ranking.h"
#include "tools/quality/score_totals.h"

namespace neurocut::tools {

inline constexpr double kDefaultFalsePositiveRate = 0.01;

// A measure is absent if it is undefined, as is the AUC of rows with one label.
struct Measures {
  ScoreTotals totals;
  std::optional<double> log_loss;
  std::optional<double> auc;
  std::optional<double> average_precision;
  std::optional<double> recall;
  std::optional<double> threshold;  // The lowest score that `recall` flags.
  std::optional<double> mean_score;
  std::optional<double> positive_rate;
  std::optional<double> calibration_error;
};

struct MeasureName {
  std::string_view key;  // In JSON and in metrics.
  std::string_view title;
  std::optional<double> Measures::* member;
};

inline constexpr auto kMeasureNames = std::to_array<MeasureName>(
    {{"log_loss", "Log loss", &Measures::log_loss},
     {"auc", "AUC", &Measures::auc},
     {"average_precision", "Average precision", &Measures::average_precision},
     {"recall", "Recall", &Measures::recall},
     {"threshold", "Threshold", &Measures::threshold},
     {"mean_score", "Mean score", &Measures::mean_score},
     {"positive_rate", "Positive rate", &Measures::positive_rate},
     {"calibration_error", "Calibration error", &Measures::calibration_error}});

// `totals` and `ranking` must describe the same rows.
Measures ComputeMeasures(const ScoreTotals& totals, const std::optional<Ranking>& ranking,
                         double max_false_positive_rate);

}  // namespace neurocut::tools
