// The refusal of long runs and of feeds of one label. See docs/guards.md.
//
// The batches of a step count in the order in which the coordinator took them. Each record holds
// the resulting run and feed usage, so nothing is rebuilt after a takeover or a restart.
#pragma once

#include <span>
#include <string_view>

#include "base/status.h"
#include "model/feed_limit.h"
#include "model/label_run.h"
#include "training/step.h"

namespace neurocut::training {

// How long a batch waits for a run to end. Far below the timeout of a training request.
inline constexpr Duration kMaxLabelRunDelay = 1s;

// `labels` has one byte, 0 or 1, for each row. `weights` is as in model/sample_weights.h.
wire::LabelRunSummary SummarizeLabels(std::string_view labels, std::span<const float> weights = {});

// Returns the run after a step that follows `run`. Rejected batches do not count.
model::LabelRun ExtendLabelRun(model::LabelRun run, std::span<const LoggedBatch> batches);

// Decides which batches may join one step. A copy continues independently. Not thread-safe.
class LabelRunAdmission {
 public:
  LabelRunAdmission() = default;  // Admits every batch.
  // `run` and `feed_usage` are those of the version which the step follows.
  LabelRunAdmission(model::LabelRunLimits limits, model::LabelRun run,
                    model::FeedLimit feed_limit = {}, model::FeedUsage feed_usage = {})
      : limits_(limits),
        run_(run),
        feed_limit_(feed_limit),
        available_feed_rows_(feed_usage.CountAvailableRows(feed_limit)) {}

  // Fails with a message for the client if `batch` would exceed a limit.
  Status CheckBatch(const LoggedBatch& batch) const;
  // Whether CheckBatch fails after any other batches too.
  bool IsNeverAdmitted(const LoggedBatch& batch) const;
  void AddBatch(const LoggedBatch& batch);

 private:
  Status CheckFeedLimit(const LoggedBatch& batch) const;

  model::LabelRunLimits limits_{};
  model::LabelRun run_;
  model::FeedLimit feed_limit_;
  uint64_t available_feed_rows_ = 0;
};

}  // namespace neurocut::training
