#include "tools/file_training/prediction_metrics.h"

#include <algorithm>
#include <cmath>
#include <vector>

#include "tools/quality/ranking.h"

namespace neurocut::tools {

double ComputeLogLoss(Prediction prediction) {
  const double margin = prediction.label ? prediction.logit : -prediction.logit;
  return std::max(-margin, 0.0) + std::log1p(std::exp(-std::abs(margin)));
}

std::optional<double> ComputeMeanLogLoss(std::span<const Prediction> predictions) {
  double loss_sum = 0;
  double weight_sum = 0;
  for (const Prediction prediction : predictions) {
    loss_sum += prediction.weight * ComputeLogLoss(prediction);
    weight_sum += prediction.weight;
  }
  return weight_sum > 0 ? std::optional(loss_sum / weight_sum) : std::nullopt;
}

std::optional<double> ComputeAuc(std::span<const Prediction> predictions) {
  std::vector<ScoredRow> rows;
  rows.reserve(predictions.size());
  // Only the order matters, so the logits can stand for the scores.
  for (const auto [logit, label, weight] : predictions) rows.push_back({logit, weight, label});
  const std::optional<Ranking> ranking = Ranking::Create(GroupEqualScores(std::move(rows)));
  if (!ranking) return std::nullopt;
  return ranking->ComputeAuc();
}

}  // namespace neurocut::tools
