#include "model/feed_discount.h"

#include <algorithm>

namespace neurocut::model {
namespace {

// After rows of the other label have lowered the scores, the bucket holds up to this much more, so
// that a late batch of the limited label can restore them.
constexpr uint64_t kMaxFeedCreditRows = 150;
// A step with this many rows of the limited label halves the credit that it leaves. A lasting fall
// of the scores, like that of an empty model, therefore admits no later burst.
constexpr double kCreditHalvingRows = 20;

// A step with this much weighted error halves the sums of the history.
constexpr double kHistoryHalvingError = 256;
// Of the usual error. It lets the history follow a lasting rise.
constexpr double kMinMarginShare = 0.25;

// Of the usual error. With less, the other label's rows get a lower weight.
constexpr double kMinErrorShare = 0.5;

// A few surprising rows must fit into the bucket of any model.
constexpr double kMinRowError = 0.375;

double ComputeUsualError(const FeedUsage& usage, double row_count) {
  return row_count * usage.history_error / std::max(usage.history_rows, usage.history_error + 1);
}

// The drafted number of the other label's rows for one row of the limited label.
double GetRowRatio(const FeedLimit& limit) {
  return static_cast<double>(limit.interval_rows) / kRowsPerFeedInterval;
}

// It admits a run of the other label that normally comes with twice burst_rows rows. Counted in
// errors, an accurate model would get a longer run, whose rows would lower its scores no less.
double ComputeMaxMissingError(const FeedLimit& limit, const FeedUsage& usage) {
  return kMinErrorShare * 2 * static_cast<double>(limit.burst_rows) *
         std::min(1.0, ComputeUsualError(usage, GetRowRatio(limit)));
}

// A model that improves has lower errors, and a label that gets rarer has fewer rows than the draft
// had. Only the lack of both shows that rows are missing.
double ComputeArrivedError(const FeedLimit& limit, const FeedUsage& usage, const StepLabels& step) {
  const double other_row_count =
      static_cast<double>(step.row_counts[limit.label]) * GetRowRatio(limit);
  return std::max<double>(ToFloat(step.errors[limit.label]),
                          ComputeUsualError(usage, other_row_count));
}

struct Refill {
  double expected_error = 0;  // It may become credit.
  double margin = 0;
};

// A calibrated model has equal errors for both labels. With those of the other label alone, a feed
// would raise its own refill without bound. With the history alone, an attack wave would be slow.
Refill ComputeRefill(const FeedLimit& limit, const FeedUsage& usage, const StepLabels& step) {
  const auto row_count = static_cast<double>(step.row_counts[!limit.label]);
  const double usual_error = ComputeUsualError(usage, row_count);
  return {.expected_error = (usual_error + ToFloat(step.errors[!limit.label])) / 2,
          .margin = std::max(row_count / static_cast<double>(limit.interval_rows),
                             kMinMarginShare * usual_error)};
}

// The errors of burst_rows usual rows. An accurate model would otherwise take many more rows in one
// step, which can multiply its scores.
double ComputeCapacity(const FeedLimit& limit, const FeedUsage& usage) {
  const double row_error =
      usage.history_error == 0 ? 1 : ComputeUsualError(usage, GetRowRatio(limit));
  return static_cast<double>(limit.burst_rows) * std::clamp(row_error, kMinRowError, 1.0);
}

// The capacity may have fallen below excess_error.
double ComputeAvailableError(const FeedLimit& limit, const FeedUsage& usage) {
  return std::max(0.0, ComputeCapacity(limit, usage) - usage.excess_error);
}

}  // namespace

// A step that exceeds one bucket is within the other, so at most one weight is below 1.
LabelWeights FeedUsage::ChooseWeights(const FeedLimit& limit, const StepLabels& step) const {
  LabelWeights weights = kFullLabelWeights;
  if (limit.burst_rows == 0) return weights;
  const auto limit_weight = [&weights](bool label, double demand, double supply) {
    if (demand > supply) weights[label] = static_cast<float>(supply / demand);
  };
  const double error = ToFloat(step.errors[limit.label]);
  const Refill refill = ComputeRefill(limit, *this, step);
  limit_weight(limit.label, error,
               ComputeAvailableError(limit, *this) + refill.expected_error + refill.margin);
  const auto other_row_count = static_cast<double>(step.row_counts[!limit.label]);
  limit_weight(!limit.label, kMinErrorShare * ComputeUsualError(*this, other_row_count),
               std::max(0.0, ComputeMaxMissingError(limit, *this) - missing_error) +
                   ComputeArrivedError(limit, *this, step));
  return weights;
}

void FeedUsage::AddStep(const FeedLimit& limit, const StepLabels& step, LabelWeights weights) {
  if (limit.burst_rows == 0) {
    *this = {.discounted_rows = discounted_rows};
    return;
  }
  const double capacity = ComputeCapacity(limit, *this);
  const auto row_count = static_cast<double>(step.row_counts[limit.label]);
  const double weight = weights[limit.label];
  const double error = weight * ToFloat(step.errors[limit.label]);
  const auto other_row_count = static_cast<double>(step.row_counts[!limit.label]);
  const double other_weight = weights[!limit.label];
  missing_error = std::clamp(
      missing_error + kMinErrorShare * ComputeUsualError(*this, other_weight * other_row_count) -
          ComputeArrivedError(limit, *this, step),
      0.0, ComputeMaxMissingError(limit, *this));
  const Refill refill = ComputeRefill(limit, *this, step);
  const double sum =
      std::min(excess_error, capacity) + error - other_weight * refill.expected_error;
  excess_error = sum > 0 ? std::clamp(sum - refill.margin, 0.0, capacity)
                         : std::max(sum, -static_cast<double>(kMaxFeedCreditRows)) /
                               (1 + row_count / kCreditHalvingRows);
  const double divisor = 1 + error / kHistoryHalvingError;
  history_error = (history_error + error) / divisor;
  history_rows = (history_rows + other_weight * other_row_count) / divisor;
  discounted_rows += (1 - weight) * row_count +
                     (1 - other_weight) * other_row_count / std::max(1.0, GetRowRatio(limit));
}

}  // namespace neurocut::model
