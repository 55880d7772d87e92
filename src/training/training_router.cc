#include "training/training_router.h"

#include <algorithm>
#include <cmath>
#include <ranges>

#include "dataflow/work_estimator.h"
#include "dataflow/work_limit.h"
#include "model/sample_weights.h"
#include "runtime/guards.h"
#include "runtime/identifiers.h"
#include "runtime/record_parameters.h"

namespace neurocut::training {
namespace {

// The coordinator waits for as long as servers compute, so a pass's deadline only frees the passes
// of an abandoned attempt that has no successor.
constexpr int kProgressTimeoutsPerPass = 64;

// For reports only, so it may use libm.
double ComputeLogLoss(float logit, bool label) {
  const double margin = label ? logit : -logit;
  return std::log1p(std::exp(-std::abs(margin))) + std::max(-margin, 0.0);
}

void AddSliceResult(std::span<const dataflow::RowResult> rows, std::string_view labels,
                    wire::PassReport& report) {
  wire::PassReport::Slice& slice = *report.add_slices();
  for (const dataflow::RowResult& row : rows) report.add_logits(row.logit);
  if (const std::optional<size_t> row_index = dataflow::FindRowOverWorkLimit(rows)) {
    return slice.set_rejected_row(*row_index);
  }
  for (size_t index = 0; index < rows.size(); ++index) {
    slice.set_visit_count(slice.visit_count() + rows[index].visit_count);
    slice.set_positive_count(slice.positive_count() + labels[index]);
    slice.set_log_loss_sum(slice.log_loss_sum() +
                           ComputeLogLoss(rows[index].logit, labels[index] != 0));
  }
}

void SetTotals(const model::StepTotals& totals, wire::PassReport::Totals& message) {
  message.set_row_count(totals.row_count);
  message.set_output_bias_gradient(totals.output_bias_gradient);
  message.mutable_active_counts()->Assign(totals.active_counts.begin(), totals.active_counts.end());
  message.set_lower_row_weight(totals.row_weights.lower);
  message.set_upper_row_weight(totals.row_weights.upper);
  message.set_negative_error(totals.label_errors[0]);
  message.set_positive_error(totals.label_errors[1]);
  message.set_negative_extra_weight(totals.extra_weights[0]);
  message.set_positive_extra_weight(totals.extra_weights[1]);
}

wire::PassReport MakeFailureReport(const dataflow::PassFailure& failure) {
  wire::PassReport report;
  report.set_outcome(wire::PassReport::FAILED);
  if (failure.server) report.set_failed_server(failure.server->value());
  report.set_error(failure.error);
  return report;
}

}  // namespace

TrainingRouter::TrainingRouter(dataflow::FailureDetector& environment,
                               const plan::StageGraph& graph, const dataflow::RoleAssignment& roles,
                               StallReporter& stalls)
    : environment_(environment),
      roles_(roles),
      stalls_(stalls),
      router_(environment, graph, roles),
      next_request_id_(environment.DrawRandomBits() >> 1) {}

bool TrainingRouter::HasPasses(const wire::AttemptId& attempt) const {
  return attempt >= attempt_ && !jobs_.empty();
}

void TrainingRouter::ObserveAttempt(const wire::AttemptId& attempt) {
  if (attempt <= attempt_) return;
  attempt_ = attempt;
  jobs_.clear();
}

void TrainingRouter::HandleRequest(NodeId coordinator, wire::TrainingRequest& request) {
  ObserveAttempt(request.attempt());
  if (request.attempt() != attempt_) return;
  const runtime::Tuning& tuning = environment_.tuning();
  const TimePoint now = environment_.GetTime();
  coordinator_ = coordinator;
  base_ = std::move(*request.mutable_base());
  is_replay_ = request.is_replay();
  server_weights_ = request.server_weights();
  pins_replicas_ = request.pins_replicas();
  router_.SetServerWeights(server_weights_);
  runtime::ServerSet late_servers;
  for (const uint32_t server : request.late_servers()) {
    if (environment_.topology().IsServer(NodeId(server))) late_servers.Insert(NodeId(server));
  }
  router_.SetLateServers(std::move(late_servers));
  last_commit_time_ = now - request.version_age_ms() * 1ms;
  log_route_ = roles_.GetLogRoute(environment_.self(), coordinator);
  router_.selector().set_view(runtime::ServerSet(base_.view()));
  stalls_.ObserveAttempt(attempt_, coordinator, request.timeout_scale());
  for (wire::TrainingRequest::Pass& plan : *request.mutable_passes()) {
    Job& job = jobs_[next_request_id_++];
    job.slices.resize(plan.slices_size());
    job.plan = std::move(plan);
    job.waits.emplace(tuning, now);
    job.deadline = now + kProgressTimeoutsPerPass * tuning.steps.progress_timeout;
    job.row_read.emplace(router_.selector(), router_.hedge_budget(), log_route_, tuning.ping_delay);
  }
}

void TrainingRouter::HandleRows(NodeId controller, wire::RowReadReply& reply) {
  const auto found = jobs_.find(reply.request_id());
  if (found == jobs_.end() || !found->second.row_read) return;
  Job& job = found->second;
  if (reply.slices_size() != std::ssize(job.slices)) return;
  const auto is_missing = [](const wire::RowReadReply::Rows& rows) {
    return rows.labels().empty();
  };
  for (int index = 0; index < reply.slices_size(); ++index) {
    if (is_missing(job.slices[index])) job.slices[index] = std::move(*reply.mutable_slices(index));
  }
  if (std::ranges::any_of(job.slices, is_missing)) {
    job.row_read->HandleRefusal(controller);
    return;
  }
  job.row_read->HandleReply(controller);
  job.row_read.reset();
  job.waits->FinishInitialWait(wire::Wait::ROWS, controller, environment_.GetTime());
  if (const Status status = StartPass(job); !status.ok()) {
    SendReport(job, MakeFailureReport({.error = std::string(GetMessage(status))}));
    jobs_.erase(found);
  }
}

void TrainingRouter::HandleLinkFailure(NodeId peer) {
  router_.HandleLinkFailure(peer);
  for (Job& job : std::views::values(jobs_)) {
    if (job.row_read) job.row_read->HandleRefusal(peer);
  }
}

Status TrainingRouter::StartPass(Job& job) {
  const model::ModelSettings& settings = router_.graph().settings();
  const runtime::Tuning& tuning = environment_.tuning();
  // A router may also score, and merging the replies of a costly pass is not sliced. So the budget
  // does not grow with max_training_pass_size.
  dataflow::PassInput input{
      .parameters = runtime::GetGlobalParameters(base_),
      .work_budget = dataflow::GetWorkBudget(tuning, tuning.steps.training_pass_size)};
  input.label_weights = runtime::GetLabelWeights(base_);
  input.is_replay = is_replay_;
  if (is_replay_) input.arithmetic_version = base_.arithmetic_version();
  if (base_.has_rates()) input.output_bias_rate = base_.rates().output_bias_rate();
  for (int index = 0; const wire::RowReadReply::Rows& slice : job.slices) {
    RETURN_IF_ERROR(input.rows.AppendEncoded(slice.rows(), settings.input_count()));
    RETURN_IF_ERROR(model::AppendStoredWeights(slice.weights(), input.labels.size(),
                                               input.rows.row_count(), input.sample_weights));
    input.labels.insert(input.labels.end(), slice.labels().begin(), slice.labels().end());
    input.slice_row_counts.push_back(job.plan.slices(index++).row_count());
    if (input.labels.size() != input.rows.row_count() ||
        input.slice_row_counts.back() != slice.labels().size()) {
      return absl::DataLossError("the rows and labels of a batch differ in number");
    }
  }
  if (job.slices.empty() || input.parameters.thresholds.size() != settings.layers.size()) {
    return absl::DataLossError("a training request does not fit the model");
  }
  job.pass.emplace(router_,
                   dataflow::PassOptions{wire::TRAINING, base_.state(), job.deadline, attempt_,
                                         job.plan.number(), last_commit_time_, server_weights_,
                                         job.plan.position(), is_replay_, job.plan.is_retained(),
                                         &*job.waits, pins_replicas_},
                   std::move(input));
  return OkStatus();
}

std::optional<wire::PassReport> TrainingRouter::MakeReport(const Job& job) {
  if (job.pass && job.pass->failure()) return MakeFailureReport(*job.pass->failure());
  if (job.pass ? !job.pass->is_finished() : !job.row_read->IsExhausted()) return std::nullopt;
  wire::PassReport report;
  if (!job.pass || job.pass->result().is_over_budget) {
    report.set_outcome(job.pass ? wire::PassReport::OVER_BUDGET : wire::PassReport::ROWS_MISSING);
    return report;
  }
  const dataflow::PassResult& result = job.pass->result();
  report.set_work(result.work);
  SetTotals(result.totals, *report.mutable_totals());
  for (const wire::RowReadReply::Rows& slice : job.slices) {
    AddSliceResult(std::span(result.rows).subspan(report.logits_size(), slice.labels().size()),
                   slice.labels(), report);
  }
  for (const NodeId server : std::views::join(job.pass->stage_servers())) {
    report.add_gradient_servers(server.value());
  }
  for (const auto& [server, duration] : job.pass->forward_latencies()) {
    report.add_forward_servers(server.value());
    report.add_forward_latency_us(duration / 1us);
  }
  return report;
}

void TrainingRouter::SendReport(Job& job, wire::PassReport report) {
  *report.mutable_attempt() = attempt_;
  report.set_pass_number(job.plan.number());
  *report.mutable_trace() = job.waits->MakeTrace(environment_.GetTime());
  wire::Envelope message;
  *message.mutable_pass_report() = std::move(report);
  environment_.Send(coordinator_, message);
}

TimePoint TrainingRouter::Advance() {
  TimePoint next_time = router_.Advance();
  for (auto entry = jobs_.begin(); entry != jobs_.end();) {
    auto& [request_id, job] = *entry;
    std::optional<wire::PassReport> report = MakeReport(job);
    if (report || environment_.GetTime() >= job.deadline) {
      if (report) SendReport(job, *std::move(report));
      entry = jobs_.erase(entry);
      continue;
    }
    ++entry;
    job.waits->ObserveTime(environment_.GetTime());
    if (job.pass) {
      if (!stalls_.IsCurrentAttempt(attempt_)) continue;
      job.pass->VisitAwaitedServers([&](NodeId server, TimePoint due_time) {
        next_time = std::min(next_time, stalls_.AwaitPeer(server, due_time));
      });
      continue;
    }
    const auto send_read = [&](NodeId controller) {
      wire::Envelope message;
      message.mutable_row_read()->set_request_id(request_id);
      *message.mutable_row_read()->mutable_slices() = job.plan.slices();
      environment_.Send(controller, message);
    };
    next_time = std::min(next_time, job.row_read->Advance(/*may_hedge=*/true, send_read));
  }
  return next_time;
}

}  // namespace neurocut::training
