#include "training/label_runs.h"

#include <algorithm>
#include <array>

#include "model/sample_weights.h"
#include "runtime/guards.h"

namespace neurocut::training {
namespace {

model::LabelRowCounts GetRowCounts(const LoggedBatch& batch) {
  return {batch.label_runs.negative_row_count(), batch.label_runs.positive_row_count()};
}

}  // namespace

wire::LabelRunSummary SummarizeLabels(std::string_view labels, std::span<const float> weights) {
  wire::LabelRunSummary summary;
  std::array<uint32_t, 2> longest_runs{};
  model::LabelRun run;
  for (size_t begin = 0; begin < labels.size(); begin += run.row_count) {
    const size_t end = std::min(labels.find_first_not_of(labels[begin], begin), labels.size());
    run = {.label = labels[begin] != 0, .row_count = end - begin};
    longest_runs[run.label] = std::max<uint32_t>(longest_runs[run.label], run.row_count);
    if (begin == 0) *summary.mutable_first_run() = runtime::MakeLabelRunMessage(run);
  }
  if (run.row_count != labels.size()) {
    *summary.mutable_last_run() = runtime::MakeLabelRunMessage(run);
  }
  summary.set_longest_negative_run(longest_runs[0]);
  summary.set_longest_positive_run(longest_runs[1]);
  const model::LabelRowCounts row_counts = model::CountWeightedRows(labels, weights);
  summary.set_negative_row_count(row_counts[0]);
  summary.set_positive_row_count(row_counts[1]);
  return summary;
}

model::LabelRun ExtendLabelRun(model::LabelRun run, std::span<const LoggedBatch> batches) {
  for (const LoggedBatch& batch : batches) {
    const wire::LabelRunSummary& runs = batch.label_runs;
    if (!batch.rejection.empty() || !runs.has_first_run()) continue;
    run.AppendRows(runs.first_run().label(), runs.first_run().row_count());
    if (runs.has_last_run()) run = runtime::ReadLabelRun(runs.last_run());
  }
  return run;
}

bool LabelRunAdmission::IsNeverAdmitted(const LoggedBatch& batch) const {
  const model::FeedUsage usage{.excess_error = -static_cast<double>(model::kMaxFeedCreditRows)};
  return !LabelRunAdmission(limits_, {}, feed_limit_, usage).CheckBatch(batch).ok();
}

void LabelRunAdmission::AddBatch(const LoggedBatch& batch) {
  run_ = ExtendLabelRun(run_, {&batch, 1});
  const model::LabelRowCounts row_counts = GetRowCounts(batch);
  if (model::IsExcessiveFeed(row_counts, feed_limit_.label, 0)) {
    available_feed_rows_ -= std::min(available_feed_rows_, row_counts[feed_limit_.label]);
  }
}

Status LabelRunAdmission::CheckBatch(const LoggedBatch& batch) const {
  const wire::LabelRunSummary& runs = batch.label_runs;
  // A refusal would block a stream for ever, because it cannot reorder its rows. Its batches still
  // extend the run, and so raise the alert NeurocutLabelRunExceeded.
  if (!runs.has_first_run() || batch.header.has_last_sequence()) return OkStatus();
  model::LabelRun joined_run = run_;
  joined_run.AppendRows(runs.first_run().label(), runs.first_run().row_count());
  for (const model::LabelRun run : {joined_run, model::LabelRun{false, runs.longest_negative_run()},
                                    model::LabelRun{true, runs.longest_positive_run()}}) {
    if (!run.Exceeds(limits_)) continue;
    return MakeError(
        StatusCode::kAlreadyExists,
        "with this batch the cluster would learn {1} {0} rows in a row, which would bias every "
        "score; the limit is {2}, and nothing was applied. Send these rows mixed with {3} ones, or "
        "lift the limit with `neurocut guards set --max-{0}-run 0` (admin action set_run_limits)",
        model::kLabelNames[run.label], run.row_count, limits_[run.label],
        model::kLabelNames[!run.label]);
  }
  // `train` has checked the order of its whole file, of which one batch may be an attack wave.
  return batch.header.has_file_rows() ? OkStatus() : CheckFeedLimit(batch);
}

Status LabelRunAdmission::CheckFeedLimit(const LoggedBatch& batch) const {
  const model::LabelRowCounts row_counts = GetRowCounts(batch);
  if (feed_limit_.burst_rows == 0 ||
      !model::IsExcessiveFeed(row_counts, feed_limit_.label, available_feed_rows_)) {
    return OkStatus();
  }
  return MakeError(
      StatusCode::kAlreadyExists,
      "this batch has {2} {0} rows with too few {1} ones, which would bias every score; nothing "
      "was applied. The cluster takes about {3} such rows beyond those that its scores predict; "
      "now it takes {4}. Send both labels in each batch, or resend after more {1} rows, or change "
      "the limit with `neurocut guards set --feed-burst-rows N` (admin action set_run_limits)",
      model::kLabelNames[feed_limit_.label], model::kLabelNames[!feed_limit_.label],
      row_counts[feed_limit_.label], feed_limit_.burst_rows, available_feed_rows_);
}

}  // namespace neurocut::training
