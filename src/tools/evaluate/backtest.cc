#include "tools/evaluate/backtest.h"

#include <algorithm>
#include <deque>
#include <limits>
#include <numeric>

#include "api/json_request_parser.h"
#include "reference/reference.h"
#include "runtime/guards.h"
#include "runtime/record_parameters.h"
#include "tools/file_training/batch_plan.h"
#include "tools/tables/label_run_limits.h"
#include "training/label_runs.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kCacheLimitBytes = uint64_t{2} << 30;

// Rows that have been scored, and wait for their labels.
struct PendingStep {
  uint64_t begin = 0;
  int64_t label_time = 0;  // Only later rows are scored with this step.
  std::string encoded_rows;
};

Status AddGuardAdvice(const Status& status) {
  if (status.ok()) return status;
  return MakeError(StatusCode::kInvalidArgument,
                   "to evaluate this file, change the limit in the model's [guards]. "
                   "`neurocut train` would refuse it: {}",
                   GetMessage(status));
}

class Backtest {
 public:
  Backtest(const model::Network& network, RowSpool& spool, std::span<const int64_t> times,
           const BacktestOptions& options)
      : settings_(network.settings()),
        spool_(spool),
        times_(times),
        options_(options),
        parser_(api::JsonRequestParser::Create(settings_)),
        threads_(options.thread_count),
        reference_(network, threads_, kCacheLimitBytes) {}

  StatusOr<BacktestResult> Run(std::span<const size_t> step_offsets) {
    result_.scores.resize(spool_.row_count());
    for (size_t index = 0; index + 1 < step_offsets.size(); ++index) {
      RETURN_IF_ERROR(ScoreStep(step_offsets[index], step_offsets[index + 1]));
      options_.on_progress(step_offsets[index + 1]);
    }
    return std::move(result_);
  }

 private:
  // Encodes the rows as a gateway does.
  StatusOr<runtime::ScoreRequest> ParseRows(uint64_t begin, uint64_t end) {
    body_ = fmt::format(R"({{"{}":[)", spool_.request_key());
    for (uint64_t row = begin; row < end; ++row) {
      RETURN_IF_ERROR(spool_.AppendJson(row, body_));
      body_ += ',';
    }
    body_.back() = ']';
    StatusOr<runtime::ScoreRequest> request = parser_->ParseScoreRequest(body_ += '}');
    if (request.ok()) return request;
    return AddContext(request.status(),
                      fmt::format("the step of lines {} to {}", spool_.GetLineNumber(begin),
                                  spool_.GetLineNumber(end - 1)));
  }

  bool LacksRequiredField(const runtime::ScoreRequest& request) const {
    return std::ranges::any_of(request.absent_fields, [&](runtime::AbsentField field) {
      return !runtime::IsFieldSuspended(settings_.guards, wire::Record::default_instance(),
                                        field.required_index);
    });
  }

  Status CheckWorkLimit(const reference::ReferenceRowResult& result, uint64_t row) const {
    if (!result.is_over_work_limit) return OkStatus();
    return MakeError(StatusCode::kOutOfRange,
                     "{} exceeds max_visits_per_row ({}), so a cluster would refuse its step",
                     spool_.FormatLines({row}), settings_.max_visits_per_row);
  }

  Status ScoreStep(uint64_t begin, uint64_t end) {
    ASSIGN_OR_RETURN(runtime::ScoreRequest request, ParseRows(begin, end));
    model::RowBatch rows;
    RETURN_IF_ERROR(rows.AppendEncoded(request.rows, settings_.input_count()));
    for (uint64_t row = begin; row < end;) {
      while (!pending_steps_.empty() && pending_steps_.front().label_time < times_[row]) {
        RETURN_IF_ERROR(LearnStep(pending_steps_.front()));
        pending_steps_.pop_front();
      }
      // These rows share a version.
      const uint64_t version_end =
          pending_steps_.empty() ? end
                                 : std::upper_bound(times_.begin() + row, times_.begin() + end,
                                                    pending_steps_.front().label_time) -
                                       times_.begin();
      for (const auto& result : reference_.Score(rows.CopyRows(row - begin, version_end - row))) {
        RETURN_IF_ERROR(CheckWorkLimit(result, row));
        result_.scores[row++] = model::ComputeScore(result.logit);
      }
      if (result_.step_count == 0) result_.initial_version_row_count = row;
    }
    // A request names only the first row that lacks each field.
    if (LacksRequiredField(request)) RETURN_IF_ERROR(RemoveRefusedScores(begin, end));
    const int64_t latest_time =
        std::ranges::max(spool_.times().subspan(begin, end - begin), {}, &EventTime::last).last;
    pending_steps_.push_back(
        {begin, latest_time + options_.label_delay_seconds, std::move(request.rows)});
    return OkStatus();
  }

  Status RemoveRefusedScores(uint64_t begin, uint64_t end) {
    for (uint64_t row = begin; row < end; ++row) {
      ASSIGN_OR_RETURN(const runtime::ScoreRequest request, ParseRows(row, row + 1));
      if (!LacksRequiredField(request)) continue;
      result_.scores[row] = std::numeric_limits<float>::quiet_NaN();
    }
    return OkStatus();
  }

  // Applies the coordinator's run limits to a learned batch, and advances `record_` as it does.
  Status UpdateGuards(const model::LabelledRows& batch, const reference::ReferenceTotals& totals) {
    const std::string labels(batch.labels.begin(), batch.labels.end());
    training::LoggedBatch logged_batch;
    logged_batch.header.set_row_count(batch.rows.row_count());
    logged_batch.header.mutable_file_rows();
    logged_batch.label_runs = training::SummarizeLabels(labels, batch.weights);
    training::LabelRunAdmission admission(settings_, record_);
    RETURN_IF_ERROR(admission.CheckBatch(logged_batch));
    admission.AddBatch(logged_batch);
    model::FeedBalance balance = admission.feed_balance();
    if (runtime::NeedsLabelCounts(settings_, record_)) {
      const uint64_t negative_count = std::ranges::count(labels, '\0');
      balance.CountLabels(
          totals.WeighLabels({negative_count, labels.size() - negative_count}).row_counts);
    }
    runtime::SetFeedBalance(record_, balance);
    *record_.mutable_label_run() = runtime::MakeLabelRunMessage(admission.run());
    runtime::SetGlobalParameters(record_, reference_.global_parameters());
    record_.set_applied_rows(record_.applied_rows() + labels.size());
    return OkStatus();
  }

  Status LearnStep(const PendingStep& step) {
    model::LabelledRows batch;
    RETURN_IF_ERROR(batch.rows.AppendEncoded(step.encoded_rows, settings_.input_count()));
    const uint64_t end = step.begin + batch.rows.row_count();
    for (uint64_t row = step.begin; row < end; ++row) {
      batch.labels.push_back(spool_.GetLabel(row) ? 1 : 0);
      if (spool_.has_weights()) batch.weights.push_back(spool_.GetWeight(row));
      result_.step_wait_seconds_sum += static_cast<double>(times_[end - 1] - times_[row]);
    }
    const reference::ReferenceStepResult result = reference_.ApplyStep(std::span(&batch, 1));
    for (uint64_t row = step.begin; row < end; ++row) {
      RETURN_IF_ERROR(CheckWorkLimit(result.batches.front().rows[row - step.begin], row));
    }
    if (const Status status = UpdateGuards(batch, result.totals); !status.ok()) {
      return AddGuardAdvice(AddContext(
          status, fmt::format("the step of lines {} to {}", spool_.GetLineNumber(step.begin),
                              spool_.GetLineNumber(end - 1))));
    }
    result_.learned_row_count = end;
    ++result_.step_count;
    result_.max_step_rows = std::max(result_.max_step_rows, batch.rows.row_count());
    return OkStatus();
  }

  const model::ModelSettings& settings_;
  RowSpool& spool_;
  const std::span<const int64_t> times_;
  const BacktestOptions& options_;
  const std::unique_ptr<api::JsonRequestParser> parser_;
  ThreadPool threads_;
  reference::Reference reference_;
  // Only the fields from which the guards are derived follow the steps.
  wire::Record record_ = training::MakeFirstRecord(settings_, /*partition_digest_sum=*/0);
  std::string body_;
  std::deque<PendingStep> pending_steps_;
  BacktestResult result_;
};

}  // namespace

ModelDescription DescribeModel(const model::ModelSettings& settings) {
  return {.features = settings.features,
          .input_count = settings.input_count(),
          .neuron_count = settings.neuron_count()};
}

Status CheckGuards(const model::ModelSettings& settings, const RowSpool& spool) {
  FileLabels rows{.has_event_times = true};
  rows.labels.reserve(spool.row_count());
  for (uint64_t row = 0; row < spool.row_count(); ++row) {
    rows.labels.push_back(spool.GetLabel(row));
    if (spool.has_weights()) rows.weights.push_back(spool.GetWeight(row));
  }
  // An export has derived limits from its first version on.
  const wire::Record record = training::MakeFirstRecord(settings, /*partition_digest_sum=*/0);
  model::GuardSettings guards = settings.guards;
  guards.run_limits = runtime::GetRunLimits(settings, record);
  guards.feed_limit = runtime::GetFeedLimit(settings, record);
  LabelGuards label_guards = MakeLabelGuards(guards);
  // A recent file ends without positive rows, whose labels are still to come. That lowers no score
  // that is served.
  label_guards.feed_max_common_run = 0;
  return AddGuardAdvice(
      CheckFileLabels(label_guards, rows, [&](size_t row) { return spool.FormatLines({row}); }));
}

StatusOr<BacktestResult> RunBacktest(const model::Network& network, RowSpool& spool,
                                     std::span<const int64_t> times,
                                     const BacktestOptions& options) {
  std::vector<uint64_t> rows(spool.row_count());
  std::iota(rows.begin(), rows.end(), 0);
  ASSIGN_OR_RETURN(const BatchPlan plan,
                   PlanBatches(spool, rows, {.step_rows = options.step_rows}));
  NEUROCUT_CHECK(plan.max_step_rows == 1);  // Each batch is a step.
  rows = std::vector<uint64_t>();
  return Backtest(network, spool, times, options).Run(plan.offsets);
}

}  // namespace neurocut::tools
