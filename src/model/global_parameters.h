// The parameters of a version that belong to no neuron.
#pragma once

#include <array>
#include <cstdint>
#include <vector>

#include "model/arithmetic.h"
#include "model/feed_discount.h"
#include "model/regulation.h"
#include "model/settings.h"

namespace neurocut::model {

struct GlobalParameters {
  std::vector<float> thresholds;  // One for each layer.
  AdagradParameter output_bias;

  bool operator==(const GlobalParameters&) const = default;
};

// Sums over the applied rows of one step.
struct StepTotals {
  uint64_t row_count = 0;
  Fixed output_bias_gradient = 0;
  std::vector<uint64_t> active_counts;  // One for each layer; the input layer's is not used.
  RowWeights row_weights;               // The sum of ComputeRowWeights.
  LabelErrors label_errors{};
  std::array<Fixed, 2> extra_weights{};  // By label: the sum of each row's sample weight less 1.

  // Requires that `row_counts`, by label, add up to row_count.
  StepLabels WeighLabels(LabelRowCounts row_counts) const;
};

GlobalParameters GetInitialGlobalParameters(const ModelSettings& settings);

GlobalParameters UpdateGlobalParameters(const ModelSettings& settings, GlobalParameters parameters,
                                        const StepTotals& totals);

Digest ComputeDigest(const GlobalParameters& parameters);

}  // namespace neurocut::model
