#include "training/label_runs.h"

#include <algorithm>
#include <array>

#include "base/bytes.h"
#include "runtime/guards.h"

namespace neurocut::training {
namespace {

model::LabelRowCounts GetRowCounts(const LoggedBatch& batch) {
  return {batch.label_runs.negative_row_count(), batch.label_runs.positive_row_count()};
}

bool AddFeedBatch(const model::FeedLimit& limit, const LoggedBatch& batch,
                  model::FeedUsage& usage) {
  return usage.AddBatch(limit, HashBytes(batch.header.producer_id()), GetRowCounts(batch));
}

}  // namespace

wire::LabelRunSummary SummarizeLabels(std::string_view labels) {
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
  summary.set_negative_row_count(std::ranges::count(labels, 0));
  summary.set_positive_row_count(labels.size() - summary.negative_row_count());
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

model::FeedUsage ExtendFeedUsage(const model::FeedLimit& limit, model::FeedUsage usage,
                                 std::span<const LoggedBatch> batches) {
  for (const LoggedBatch& batch : batches) {
    // A batch that is exempt from the limit may exceed it.
    if (batch.rejection.empty()) AddFeedBatch(limit, batch, usage);
  }
  return usage;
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
  if (model::FeedUsage usage = feed_usage_; AddFeedBatch(feed_limit_, batch, usage))
    return OkStatus();
  return MakeError(
      StatusCode::kAlreadyExists,
      "this batch has {2} {0} rows with too few {1} ones, which would bias every score; nothing "
      "was applied. The cluster takes up to {3} such rows at once, and one more for every {4} {1} "
      "rows that it learns; now it takes {5}. Send both labels in each batch, or resend at most "
      "{3} rows after more {1} ones, or change the limit with `neurocut guards set "
      "--feed-burst-rows N --feed-interval-rows N` (admin action set_run_limits)",
      model::kLabelNames[feed_limit_.label], model::kLabelNames[!feed_limit_.label],
      GetRowCounts(batch)[feed_limit_.label], feed_limit_.burst_rows, feed_limit_.interval_rows,
      feed_usage_.CountAvailableRows(feed_limit_));
}

}  // namespace neurocut::training
