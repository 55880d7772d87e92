#include "tools/file_training/prediction_metrics.h"

#include <algorithm>
#include <cmath>
#include <vector>

namespace neurocut::tools {

double ComputeLogLoss(Prediction prediction) {
  const double margin = prediction.label ? prediction.logit : -prediction.logit;
  return std::max(-margin, 0.0) + std::log1p(std::exp(-std::abs(margin)));
}

std::optional<double> ComputeMeanLogLoss(std::span<const Prediction> predictions) {
  if (predictions.empty()) return std::nullopt;
  double sum = 0;
  for (const Prediction prediction : predictions) sum += ComputeLogLoss(prediction);
  return sum / static_cast<double>(predictions.size());
}

std::optional<double> ComputeAuc(std::span<const Prediction> predictions) {
  std::vector<Prediction> sorted(predictions.begin(), predictions.end());
  std::ranges::sort(sorted, {}, &Prediction::logit);
  double positive_count = 0;
  double negative_count = 0;
  double ordered_pair_count = 0;
  for (auto tie = sorted.begin(); tie != sorted.end();) {
    const auto tie_end = std::find_if(tie + 1, sorted.end(),
                                      [&](Prediction next) { return next.logit != tie->logit; });
    const double tied_positive_count = std::ranges::count_if(tie, tie_end, &Prediction::label);
    const double tied_negative_count = (tie_end - tie) - tied_positive_count;
    ordered_pair_count += tied_positive_count * (negative_count + tied_negative_count / 2);
    positive_count += tied_positive_count;
    negative_count += tied_negative_count;
    tie = tie_end;
  }
  if (positive_count == 0 || negative_count == 0) return std::nullopt;
  return ordered_pair_count / (positive_count * negative_count);
}

}  // namespace neurocut::tools
