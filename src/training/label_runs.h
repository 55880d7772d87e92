// The refusal of long runs and of feeds of one label. See docs/guards.md.
//
// The batches of a step count in the order in which the coordinator took them. Each record holds
// the resulting run and feed balance, so nothing is rebuilt after a takeover or a restart.
#pragma once

#include <span>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "model/feed_limit.h"
#include "model/label_run.h"
#include "training/step.h"

namespace neurocut::training {

// How long a batch waits for a run to end. Far below the timeout of a training request.
inline constexpr Duration kMaxLabelRunDelay = 1s;

// `labels` has one byte, 0 or 1, for each row. `weights` is as in model/sample_weights.h.
wire::LabelRunSummary SummarizeLabels(std::string_view labels, std::span<const float> weights = {});

// Decides which batches may join one step. A copy continues independently. Not thread-safe.
class LabelRunAdmission {
 public:
  LabelRunAdmission() = default;  // Admits every batch.
  // `run` and `feed_balance` are those of the version which the step follows.
  LabelRunAdmission(model::LabelRunLimits limits, model::LabelRun run,
                    model::FeedLimit feed_limit = {}, model::FeedBalance feed_balance = {})
      : limits_(limits), run_(run), feed_limit_(feed_limit), feed_balance_(feed_balance) {}
  // For the step that follows `base`.
  LabelRunAdmission(const model::ModelSettings& settings, const wire::Record& base);

  // Both include the added batches.
  model::LabelRun run() const { return run_; }
  const model::FeedBalance& feed_balance() const { return feed_balance_; }

  // Fails with a message for the client if `batch` would exceed a limit.
  Status CheckBatch(const LoggedBatch& batch) const;
  // Whether it is useless for a batch that fails CheckBatch to wait for other batches.
  bool IsNeverAdmitted(const LoggedBatch& batch) const;
  // A batch with a rejection does not count.
  void AddBatch(const LoggedBatch& batch);
  // `batches` have passed CheckBatch in this order. Returns the ascending indices of those that
  // fail it now that some have a rejection.
  std::vector<size_t> FindExcessBatches(std::span<const LoggedBatch> batches) const;

 private:
  // For a run of rows like those of `batch`.
  uint64_t ComputeMaxCommonRun(const LoggedBatch& batch) const;
  bool ExceedsCommonRunLimit(uint64_t row_count, const LoggedBatch& batch) const;
  Status CheckFeedLimit(const LoggedBatch& batch) const;

  model::LabelRunLimits limits_{};
  model::LabelRun run_;
  model::FeedLimit feed_limit_;
  model::FeedBalance feed_balance_;
};

}  // namespace neurocut::training
