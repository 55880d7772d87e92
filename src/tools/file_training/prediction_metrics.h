#pragma once

#include <optional>
#include <span>

namespace neurocut::tools {

struct Prediction {
  float logit = 0;
  bool label = false;
};

double ComputeLogLoss(Prediction prediction);

// Returns nullopt for no predictions.
std::optional<double> ComputeMeanLogLoss(std::span<const Prediction> predictions);

// The area under the ROC curve; a tie counts as half. Returns nullopt unless both labels occur.
std::optional<double> ComputeAuc(std::span<const Prediction> predictions);

}  // namespace neurocut::tools
