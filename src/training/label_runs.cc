#include "training/label_runs.h"

#include <algorithm>
#include <array>
#include <cmath>

#include "model/feed_rows.h"
#include "model/sample_weights.h"
#include "runtime/guards.h"

namespace neurocut::training {
namespace {

constexpr double kMaxFileSurplusShare = 0.75;  // Of FeedLimit::burst_rows.

struct LabelSums {
  uint64_t row_count = 0;
  uint64_t weight_sum = 0;
};

// Both are 0 for the batch of a gateway that does not count its labels.
LabelSums GetLabelSums(const LoggedBatch& batch, bool label) {
  const wire::LabelRunSummary& runs = batch.label_runs;
  if (!runs.has_positive_label_count()) return {};
  if (label) return {runs.positive_label_count(), runs.positive_row_count()};
  return {batch.header.row_count() - runs.positive_label_count(), runs.negative_row_count()};
}

model::LabelRowCounts GetRowCounts(const model::FeedLimit& limit, const model::FeedBalance& balance,
                                   const LoggedBatch& batch) {
  const wire::LabelRunSummary& runs = batch.label_runs;
  model::LabelRowCounts weight_sums{runs.negative_row_count(), runs.positive_row_count()};
  const double surplus_rows = limit.CountSurplusRows(weight_sums);
  const model::LabelRowCounts label_counts{GetLabelSums(batch, false).row_count,
                                           GetLabelSums(batch, true).row_count};
  if (surplus_rows > 0 && balance.IsClassWeightedWave(limit.label, label_counts, weight_sums)) {
    weight_sums[limit.label] -= static_cast<uint64_t>(std::ceil(surplus_rows));
  }
  return model::CountFeedRows(limit, weight_sums, batch.header.row_count(),
                              balance.GetKnownMaxWeight());
}

// Returns the run that `run` makes with the first rows of a batch.
model::LabelRun JoinFirstRun(model::LabelRun run, const wire::LabelRunSummary& runs) {
  run.AppendRows(runs.first_run().label(), runs.first_run().row_count());
  return run;
}

constexpr std::string_view kDeclarationAdvice =
    "If these rows are the complete traffic, resend them with \"complete\": true";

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
  summary.set_positive_label_count(labels.size() - std::ranges::count(labels, '\0'));
  std::array<float, 2> max_weights{};
  for (size_t index = 0; index < weights.size(); ++index) {
    float& max_weight = max_weights[labels[index] != 0 ? 1 : 0];
    max_weight = std::max(max_weight, weights[index]);
  }
  summary.set_max_negative_weight(max_weights[0]);
  summary.set_max_positive_weight(max_weights[1]);
  return summary;
}

LabelRunAdmission::LabelRunAdmission(const model::ModelSettings& settings, const wire::Record& base)
    : LabelRunAdmission(
          runtime::GetRunLimits(settings, base), runtime::ReadLabelRun(base.label_run()),
          runtime::GetFeedLimit(settings, base), runtime::GetFeedBalance(settings, base)) {}

bool LabelRunAdmission::IsNeverAdmitted(const LoggedBatch& batch) const {
  // A backlog is repaid only at the usual rate of the rarer label.
  const model::FeedBalance balance =
      feed_balance_.has_backlog &&
              feed_limit_.CountSurplusRows(GetRowCounts(feed_limit_, feed_balance_, batch)) > 0
          ? feed_balance_
          : model::MakeMaxFeedBalance();
  return !LabelRunAdmission(limits_, {}, feed_limit_, balance).CheckBatch(batch).ok();
}

void LabelRunAdmission::AddBatch(const LoggedBatch& batch) {
  const wire::LabelRunSummary& runs = batch.label_runs;
  if (!batch.rejection.empty() || !runs.has_first_run()) return;
  const model::LabelRun joined_run = JoinFirstRun(run_, runs);
  const bool is_checked = runs.is_complete() || batch.header.has_file_rows();
  // A run that still lasts may be a feed without the rarer label, so it is no evidence yet.
  if (runs.has_last_run() || joined_run.label == feed_limit_.label || runs.is_complete()) {
    const bool label = !feed_limit_.label;
    uint64_t row_count = label ? runs.longest_positive_run() : runs.longest_negative_run();
    // Nor is a run that has reached the limit, because a refusal has probably ended it.
    const uint64_t next_row_count = run_.row_count + batch.header.row_count();
    if (is_checked || run_.label != label || !ExceedsCommonRunLimit(next_row_count, batch)) {
      for (const model::LabelRun run : {run_, joined_run}) {
        if (run.label == label) row_count = std::max(row_count, run.row_count);
      }
    }
    feed_balance_.AddCommonRun(row_count);
  }
  const LabelSums rare_sums = GetLabelSums(batch, feed_limit_.label);
  const model::LabelRowCounts row_counts = GetRowCounts(feed_limit_, feed_balance_, batch);
  feed_balance_.AddRareWeights(
      rare_sums.row_count, rare_sums.weight_sum,
      feed_limit_.label ? runs.max_positive_weight() : runs.max_negative_weight());
  feed_balance_.AddRows(feed_limit_, row_counts, runs.is_complete());
  // A file's wave may be of any size. Like a refused backlog, it must leave room for live frauds.
  if (batch.header.has_file_rows()) {
    const auto burst_rows =
        static_cast<double>(std::max(feed_limit_.burst_rows, model::kMinFeedBurstRows));
    feed_balance_.surplus_rows =
        std::min(feed_balance_.surplus_rows, kMaxFileSurplusShare * burst_rows);
  }
  run_ = runs.has_last_run() ? runtime::ReadLabelRun(runs.last_run()) : joined_run;
  // Other producers must not be refused for a run that is known to be real.
  if (runs.is_complete()) run_ = {};
}

std::vector<size_t> LabelRunAdmission::FindExcessBatches(
    std::span<const LoggedBatch> batches) const {
  std::vector<size_t> indices;
  if (std::ranges::all_of(batches, &std::string::empty, &LoggedBatch::rejection)) return indices;
  LabelRunAdmission admission = *this;
  for (size_t index = 0; index < batches.size(); ++index) {
    if (batches[index].rejection.empty() && !admission.CheckBatch(batches[index]).ok()) {
      indices.push_back(index);
    } else {
      admission.AddBatch(batches[index]);
    }
  }
  return indices;
}

Status LabelRunAdmission::CheckBatch(const LoggedBatch& batch) const {
  const wire::LabelRunSummary& runs = batch.label_runs;
  if (!runs.has_first_run() || runs.is_complete()) return OkStatus();
  for (const model::LabelRun run :
       {JoinFirstRun(run_, runs), model::LabelRun{false, runs.longest_negative_run()},
        model::LabelRun{true, runs.longest_positive_run()}}) {
    if (!run.Exceeds(limits_)) continue;
    return MakeError(
        StatusCode::kAlreadyExists,
        "with this batch the cluster would learn {1} {0} rows in a row, which would bias every "
        "score; the limit is {2}, and nothing was applied. Send these rows mixed with {3} ones, or "
        "lift the limit with `neurocut guards set --max-{0}-run 0` (admin action set_run_limits). "
        "{4}",
        model::kLabelNames[run.label], run.row_count, limits_[run.label],
        model::kLabelNames[!run.label], kDeclarationAdvice);
  }
  // `train` has checked its whole file, of which one batch may be an attack wave or a quiet hour.
  return batch.header.has_file_rows() ? OkStatus() : CheckFeedLimit(batch);
}

uint64_t LabelRunAdmission::ComputeMaxCommonRun(const LoggedBatch& batch) const {
  const auto [row_count, weight_sum] = GetLabelSums(batch, !feed_limit_.label);
  const double row_weight =
      row_count == 0 ? 0 : static_cast<double>(weight_sum) / static_cast<double>(row_count);
  return feed_balance_.ComputeMaxCommonRun(feed_limit_, limits_[!feed_limit_.label], row_weight);
}

bool LabelRunAdmission::ExceedsCommonRunLimit(uint64_t row_count, const LoggedBatch& batch) const {
  const uint64_t max_run = ComputeMaxCommonRun(batch);
  return max_run != 0 && row_count > max_run;
}

Status LabelRunAdmission::CheckFeedLimit(const LoggedBatch& batch) const {
  const bool rare_label = feed_limit_.label;
  const model::LabelRowCounts row_counts = GetRowCounts(feed_limit_, feed_balance_, batch);
  if (!feed_balance_.AdmitsRows(feed_limit_, row_counts)) {
    return MakeError(
        StatusCode::kAlreadyExists,
        "this batch has {2} {0} and {3} {1} rows, like a backlog of {0} rows, which would bias "
        "every score; nothing was applied. The cluster takes only a short burst of such rows; now "
        "it takes {4}. Send both labels in the order of the events, or resend after more {1} rows, "
        "or lift the limit with `neurocut guards set --feed-burst-rows 0` (admin action "
        "set_run_limits). {5}",
        model::kLabelNames[rare_label], model::kLabelNames[!rare_label], row_counts[rare_label],
        row_counts[!rare_label],
        static_cast<uint64_t>(feed_balance_.CountAvailableRows(feed_limit_)), kDeclarationAdvice);
  }
  const model::LabelRun run = JoinFirstRun(run_, batch.label_runs);
  if (batch.label_runs.has_last_run() || run.label == rare_label ||
      !ExceedsCommonRunLimit(run.row_count, batch)) {
    return OkStatus();
  }
  return MakeError(
      StatusCode::kAlreadyExists,
      "with this batch the cluster would learn {2} {1} rows without a {0} one, where about "
      "{3:.0f} "
      "are usual. If {0} labels are missing, that would bias every score; the limit is {4}, and "
      "nothing was applied. Send the {0} rows of that period, or lift the limit with `neurocut "
      "guards set --max-{1}-run 0` (admin action set_run_limits). {5}",
      model::kLabelNames[rare_label], model::kLabelNames[!rare_label], run.row_count,
      static_cast<double>(run.row_count) * feed_limit_.GetUsualOdds(), ComputeMaxCommonRun(batch),
      kDeclarationAdvice);
}

}  // namespace neurocut::training
