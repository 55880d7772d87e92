#include "tools/archive/archived_scores.h"

#include <cmath>
#include <limits>

#include "api/json_request_parser.h"
#include "model/sample_weights.h"
#include "runtime/added_fields.h"
#include "runtime/guards.h"
#include "runtime/training_rates.h"
#include "tools/archive/step_files.h"
#include "tools/tables/request_rows.h"

namespace neurocut::tools {
namespace {

constexpr size_t kEvaluatedRowsPerChunk = 4096;

// Evaluates each row, and that row without each of its fields. Not thread-safe.
class RowExplainer {
 public:
  // `version` must outlive this object.
  explicit RowExplainer(ArchivedVersion& version)
      : version_(version), parser_(api::JsonRequestParser::Create(version.settings())) {}

  bool is_full() const { return evaluated_row_count_ >= kEvaluatedRowsPerChunk; }

  // The rows take the form of a request, so that they are encoded by the gateway's own code.
  Status AddRow(const RequestRowReader& reader, const RequestRow& row) {
    std::string body =
        fmt::format(R"({{"explain":{:d},"{}":[{}]}})", version_.settings().features.has_value(),
                    reader.request_key(), row.json);
    ASSIGN_OR_RETURN(const runtime::ScoreRequest request, parser_->ParseScoreRequest(body));
    model::RowBatch batch;
    RETURN_IF_ERROR(batch.AppendEncoded(request.rows, version_.settings().input_count()));
    evaluated_row_count_ += batch.row_count();
    batches_.push_back(std::move(batch));
    rows_.push_back(
        {row.line_number, reader.table_row().ids, request.row_count, request.explanation});
    return OkStatus();
  }

  // Appends the results of the added rows to `scores`, up to any row that is over the work limit.
  Status TakeScores(std::vector<ExplainedScore>& scores) {
    std::vector<float> logits;
    for (const auto& result : version_.reference().Score(std::exchange(batches_, {}))) {
      logits.push_back(result.is_over_work_limit ? std::numeric_limits<float>::quiet_NaN()
                                                 : result.logit);
    }
    evaluated_row_count_ = 0;
    std::span<const float> remaining_logits = logits;
    for (PendingRow& row : std::exchange(rows_, {})) {
      const auto row_logits = remaining_logits.first(row.logit_count);
      remaining_logits = remaining_logits.subspan(row.logit_count);
      if (std::isnan(row_logits.front())) {
        return MakeError(StatusCode::kOutOfRange, "line {}: the row is over the model's work limit",
                         row.line_number);
      }
      ExplainedScore& score = scores.emplace_back(std::move(row.ids), row_logits.front());
      if (row.plan) score.contributions = row.plan->ComputeContributions(row_logits, 0);
    }
    return OkStatus();
  }

 private:
  struct PendingRow {
    uint64_t line_number = 0;
    std::vector<std::string> ids;
    uint32_t logit_count = 0;
    std::shared_ptr<const model::ExplanationPlan> plan;  // Null for raw inputs.
  };

  ArchivedVersion& version_;
  const std::unique_ptr<api::JsonRequestParser> parser_;
  std::vector<PendingRow> rows_;
  std::vector<model::RowBatch> batches_;  // For each of rows_, the row and then its variants.
  size_t evaluated_row_count_ = 0;
};

}  // namespace

StatusOr<std::unique_ptr<ArchivedVersion>> ArchivedVersion::Replay(const Archive& archive,
                                                                   uint64_t version) {
  const std::optional<ReplayPlan> plan = archive.index.PlanReplay(version);
  if (!plan) {
    return MakeError(StatusCode::kNotFound, "the archive cannot reproduce version {}\n{}", version,
                     archive.DescribeVersions(std::max(version, archive.GetNewestVersion())));
  }
  // A step of arithmetic version 1 depends on whether the cluster's initial output_bias_rate was 0.
  // A snapshot has only the rate of its own version, so the digest decides between the two cases.
  for (bool is_first_case = true;; is_first_case = false) {
    ASSIGN_OR_RETURN(auto snapshot, archive.LoadSnapshot(plan->snapshot_version));
    auto result = std::make_unique<ArchivedVersion>(std::move(snapshot));
    if (plan->spans.empty()) return result;
    const bool is_initial_rate_zero = (result->settings().output_bias_rate == 0) == is_first_case;
    ASSIGN_OR_RETURN(const model::Digest committed_digest,
                     result->ApplySteps(archive, *plan, is_initial_rate_zero ? 0 : 1));
    // Earlier digests are not compared, because a memory error that the cluster corrected later
    // leaves wrong ones in the log.
    const model::Digest digest = result->reference().GetDigest();
    if (digest == committed_digest) return result;
    if (is_first_case && result->has_used_first_arithmetic_) continue;
    return MakeError(StatusCode::kDataLoss,
                     "the replay from snapshot {} gives digest {:016x} for version {}, but {:016x} "
                     "was committed",
                     plan->snapshot_version, digest, version, committed_digest);
  }
}

StatusOr<model::Digest> ArchivedVersion::ApplySteps(const Archive& archive, const ReplayPlan& plan,
                                                    float initial_output_bias_rate) {
  model::Digest committed_digest = 0;
  for (const ReplayPlan::Span& span : plan.spans) {
    RETURN_IF_ERROR(VisitSteps(*archive.directory, archive.manifest.cluster_id(), span.run,
                               span.versions.last, [&](const archive::Step& step) {
                                 committed_digest = step.record().digest();
                                 if (step.record().version() < span.versions.first)
                                   return OkStatus();
                                 return ApplyStep(step, initial_output_bias_rate);
                               }));
  }
  return committed_digest;
}

Status ArchivedVersion::ApplyStep(const archive::Step& step, float initial_output_bias_rate) {
  runtime::ApplyAddedFields(step.record().added_fields(), settings_);
  if (step.batches().empty()) return OkStatus();
  std::vector<model::LabelledRows> batches(step.batches_size());
  RETURN_IF_ERROR(RunFallibleTasks(thread_pool_, batches.size(), [&](size_t index, size_t) {
    const wire::Batch& batch = step.batches(index);
    batches[index].labels.assign(batch.labels().begin(), batch.labels().end());
    RETURN_IF_ERROR(model::AppendStoredWeights(batch.weights(), 0, batch.labels().size(),
                                               batches[index].weights));
    RETURN_IF_ERROR(batches[index].rows.AppendEncoded(batch.rows(), settings().input_count()));
    if (batches[index].rows.row_count() == batch.labels().size()) return OkStatus();
    return absl::DataLossError("the rows and labels of a batch differ in number");
  }));
  // Only a record without batches changes the rates, so this one has those of its own step.
  const bool has_first_arithmetic =
      step.record().has_rates() &&
      step.record().arithmetic_version() == model::kFirstArithmeticVersion;
  has_used_first_arithmetic_ |= has_first_arithmetic;
  reference_.SetRates(runtime::ReplaceRates(settings(), step.record().rates()));
  reference_.SetLabelWeights(runtime::GetLabelWeights(step.record()));
  reference_.SetArithmeticVersion(
      step.record().arithmetic_version(),
      has_first_arithmetic ? initial_output_bias_rate : settings().output_bias_rate);
  // The release with the first arithmetic kept max_visits_per_row when it recomputed a step.
  if (step.record().arithmetic_version() == model::kFirstArithmeticVersion) {
    reference_.ApplyStep(batches);
  } else {
    reference_.ReplayStep(batches);
  }
  return OkStatus();
}

Status ExplainFile(ArchivedVersion& version, const std::string& path, const TableOptions& table,
                   const NoteHandler& on_note,
                   const std::function<Status(std::span<const ExplainedScore>)>& on_scores) {
  const ModelDescription model{.features = version.settings().features,
                               .input_count = version.settings().input_count()};
  ASSIGN_OR_RETURN(RequestRowReader reader, RequestRowReader::Open(path, model, table));
  RowExplainer explainer(version);
  RequestRow row;
  StatusOr<bool> has_row = true;
  while (has_row.value_or(false)) {
    has_row = reader.ReadRow(row);
    if (has_row.value_or(false)) {
      const Status status = explainer.AddRow(reader, row);
      if (status.ok() && !explainer.is_full()) continue;
      if (!status.ok()) has_row = AddContext(status, fmt::format("line {}", row.line_number));
    }
    std::vector<ExplainedScore> scores;
    const Status status = explainer.TakeScores(scores);
    RETURN_IF_ERROR(on_scores(scores));
    RETURN_IF_ERROR(status);
  }
  RETURN_IF_ERROR(has_row.status());
  return reader.ReportOmissions(on_note);
}

}  // namespace neurocut::tools
