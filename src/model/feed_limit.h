// The bound on how far a feed of one label may shift all scores. See docs/guards.md.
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

namespace neurocut::model {

// All three are indexed by label.
using LabelRowCounts = std::array<uint64_t, 2>;
using LabelErrors = std::array<Fixed, 2>;   // The sum of the scores' distances from the label.
using LabelWeights = std::array<float, 2>;  // The factor of each row's error, in [0, 1].
inline constexpr LabelWeights kFullLabelWeights = {1, 1};

inline constexpr uint64_t kMaxFeedLimitRows = 1'000'000'000;  // For burst_rows and interval_rows.
// In a drafted file, this many rows of the limited label come with FeedLimit::interval_rows.
inline constexpr uint64_t kRowsPerFeedInterval = 4;
// After rows of the other label have lowered the scores, the bucket holds up to this much more, so
// that a late batch of the limited label can restore them.
inline constexpr uint64_t kMaxFeedCreditRows = 150;

// Its unit is the error of a row that the model gets entirely wrong.
struct FeedLimit {
  bool label = true;        // The limited label.
  uint64_t burst_rows = 0;  // The bucket holds their usual error. 0 means no limit.
  // This many rows of the other label add at least one more than is usual. Never 0.
  uint64_t interval_rows = 1;

  bool operator==(const FeedLimit&) const = default;
};

// Whether so many of the rows have `label` that chance does not explain it, and the bucket may take
// over half of their weight. They are then refused, so that their sender can resend them. The bound
// does not depend on that refusal.
bool IsExcessiveFeed(LabelRowCounts row_counts, bool label, uint64_t available_rows);

// Sums over the applied rows of one step. Each row counts with its sample weight.
struct StepLabels {
  std::array<double, 2> row_counts{};
  LabelErrors errors{};
};

// The state of the bucket after a sequence of steps. The default is a full bucket.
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
  // This many rows of the limited label get their full weight, whatever their errors.
  uint64_t CountAvailableRows(const FeedLimit& limit) const;
  bool operator==(const FeedUsage&) const = default;
};

}  // namespace neurocut::model
