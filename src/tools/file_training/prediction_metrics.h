#pragma once

#include <optional>
#include <span>

namespace neurocut::tools {

struct Prediction {
  float logit = 0;
  bool label = false;
  float weight = 1;  // The row counts this many times in the mean log loss and the AUC.
};

double ComputeLogLoss(Prediction prediction);

// Returns nullopt unless a prediction has a weight.
std::optional<double> ComputeMeanLogLoss(std::span<const Prediction> predictions);

// The area under the ROC curve; a tie counts as half. Returns nullopt unless both labels occur.
std::optional<double> ComputeAuc(std::span<const Prediction> predictions);

}  // namespace neurocut::tools
