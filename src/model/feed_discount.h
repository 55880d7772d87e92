// The lower weights with which cluster version 4 learned a surplus of one label. They also hid real
// attack waves, so later versions have only the refusals of feed_limit.h. This rule remains for
// clusters whose upgrade is not finalized, and to verify their histories.
//
// A row moves the parameters in proportion to its error. A token bucket therefore bounds the errors
// of that label's rows, and rows of the other label refill it by about the errors that usually come
// with them. Its state depends on neither batches nor producers. A step that would exceed it learns
// the limited label with a lower weight. A second bucket does the same for the other label, while
// those errors stay away. journal/guards.md has the measurements.
#pragma once

#include <array>
#include <cstdint>

#include "model/arithmetic.h"
#include "model/feed_limit.h"

namespace neurocut::model {

// Both are indexed by label.
using LabelErrors = std::array<Fixed, 2>;   // The sum of the scores' distances from the label.
using LabelWeights = std::array<float, 2>;  // The factor of each row's error, in [0, 1].
inline constexpr LabelWeights kFullLabelWeights = {1, 1};

// Sums over the applied rows of one step. Each row counts with its sample weight.
struct StepLabels {
  std::array<double, 2> row_counts{};
  LabelErrors errors{};
};

// The state of the bucket after a sequence of steps. The default is a full bucket. The unit of
// errors is that of a row that the model gets entirely wrong.
struct FeedUsage {
  // The limited label's weighted errors, less the refills. In [-kMaxFeedCreditRows, burst_rows].
  double excess_error = 0;
  // A share of the usual errors, less those that have come. In [0, burst_rows].
  double missing_error = 0;
  // Decaying sums of those errors, and of the other label's weights. Their ratio is the usual
  // error.
  double history_error = 0;
  double history_rows = 0;
  // The sum of 1 - weight over the rows so far.
  double discounted_rows = 0;

  // The highest weights with which the next step stays within `limit`.
  LabelWeights ChooseWeights(const FeedLimit& limit, const StepLabels& step) const;
  // Requires that `weights` do not exceed those of ChooseWeights.
  void AddStep(const FeedLimit& limit, const StepLabels& step, LabelWeights weights);
  bool operator==(const FeedUsage&) const = default;
};

}  // namespace neurocut::model
