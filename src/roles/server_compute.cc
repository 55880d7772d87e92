#include "roles/server_compute.h"
#include "base/drain_trace.h"

#include <algorithm>
#include <utility>

namespace neurocut::roles {
namespace {

constexpr Duration kLoadSampleInterval = 1s;
// While workers add gradients.
constexpr Duration kMemoryCheckInterval = 10ms;
// Further requests are declined, and so go to another replica.
constexpr size_t kMaxHeldRequestCount = 256;

}  // namespace

ServerCompute::ServerCompute(dataflow::FailureDetector& environment,
                             const model::ModelSettings& settings, ThreadPool& threads,
                             state::Replica& replica, ServerStorage& storage)
    : environment_(environment),
      threads_(threads),
      replica_(replica),
      storage_(storage),
      graph_(settings, environment.topology().assignment),
      roles_(environment.topology(), environment.tuning()),
      stalls_(environment),
      attempts_(environment, replica, threads, stalls_),
      stages_(environment, graph_, threads),
      router_(environment, graph_, roles_, stalls_),
      load_{environment.GetTime()} {}

void ServerCompute::HandleMessage(NodeId sender, wire::Envelope& message) {
  switch (message.body_case()) {
    case wire::Envelope::kStageRequest:
      return HandleStageRequest(sender, *message.mutable_stage_request());
    case wire::Envelope::kStageReply:
      return router_.HandleStageReply(sender, message.stage_reply());
    case wire::Envelope::kTrainingRequest:
      return router_.HandleRequest(sender, *message.mutable_training_request());
    case wire::Envelope::kRowReadReply:
      return router_.HandleRows(sender, *message.mutable_row_read_reply());
    case wire::Envelope::kPrepare:
      return HandlePrepare(message);
    case wire::Envelope::kShardGradients:
      return attempts_.HandleGradients(sender, *message.mutable_shard_gradients());
    case wire::Envelope::kShardDelta:
      return attempts_.HandleDelta(sender, *message.mutable_shard_delta());
    case wire::Envelope::kShardRelay:
      return attempts_.HandleRelay(sender, message);
    case wire::Envelope::kPrepared:
      return attempts_.HandlePrepared(sender, message.prepared());
    case wire::Envelope::kAttemptQuery:
      if (!message.attempt_query().has_unresponsive_server()) {
        attempts_.RepeatReport(message.attempt_query().attempt());
      }
      return stalls_.HandleQuery(sender, message.attempt_query(),
                                 router_.HasPasses(message.attempt_query().attempt()) ||
                                     attempts_.OwesReport(message.attempt_query().attempt()));
    default:
      return;
  }
}

void ServerCompute::HandleStageRequest(NodeId router, wire::StageRequest& request) {
  replica_.StartCommit(state::CommittedStateId(request.state()));
  if (request.pass_class() == wire::LIVE_SCORING) {
    trace_has_scored = true;
    if (replica_.IsCatchingUpTo(request.state())) Trace("held");
    else if (!replica_.FindCommitted(request.state())) Trace("decl");
  }
  if (replica_.IsCatchingUpTo(request.state()) && held_requests_.size() < kMaxHeldRequestCount) {
    held_requests_.emplace_back(router, std::move(request));
    return;
  }
  const state::StateHandle state = replica_.FindCommitted(request.state());
  const bool is_training = request.pass_class() == wire::TRAINING;
  // During a replay, scoring requests name a state that no peer holds yet.
  if (is_training || request.state().attempt() == attempts_.newest_id()) {
    storage_.ObserveCommittedVersion(Version(request.state().version()));
  }
  // Declining would fail the attempt on this server.
  if (is_training && attempts_.IsOverMemoryBudget(request.attempt())) return;
  const auto gradients = is_training ? attempts_.JoinAttempt(request) : nullptr;
  if (!state || (is_training && !gradients)) {
    return stages_.HandleRequest(router, request, std::nullopt);
  }
  storage_.ObservePass();
  if (is_training) {
    storage_.ObserveTrainingPass(state->version());
    slice_scheduler_.ObserveCommit(environment_.GetTime() - request.version_age_ms() * 1ms);
  }
  stages_.HandleRequest(
      router, request,
      dataflow::StageContext{replica_.partition(), state->version(), state, gradients});
}

void ServerCompute::ReleaseHeldRequests() {
  if (held_requests_.empty() || replica_.IsCatchingUpTo(held_requests_.front().second.state())) {
    return;
  }
  for (auto& [router, request] : std::exchange(held_requests_, {})) {
    HandleStageRequest(router, request);
  }
}

void ServerCompute::HandlePrepare(const wire::Envelope& message) {
  const wire::Prepare& prepare = message.prepare();
  storage_.ObserveCommittedVersion(Version(prepare.base().version()));
  slice_scheduler_.ObserveCommit(environment_.GetTime() - prepare.version_age_ms() * 1ms);
  stalls_.ObserveAttempt(prepare.attempt(), NodeId(prepare.coordinator()), prepare.timeout_scale());
  router_.ObserveAttempt(prepare.first_attempt());
  attempts_.HandlePrepare(message);
}

void ServerCompute::ReleaseReplica() {
  stages_.DiscardAll();
  attempts_.Abandon();
}

void ServerCompute::AccountWorkerTime(TimePoint now) {
  compute_time_ += now - std::exchange(worker_start_time_, std::nullopt).value_or(now);
}

TimePoint ServerCompute::Advance(TimePoint start_time) {
  ReleaseHeldRequests();
  const TimePoint deadline =
      std::min({[&] { const TraceTimer timer{"+route"}; return router_.Advance(); }(), attempts_.AwaitMembers(), stalls_.Advance()});
  if (storage_.ComputeExportSlice(/*is_idle=*/false) || ComputeSlice() ||
      storage_.ComputeExportSlice(/*is_idle=*/true)) {
    compute_time_ += environment_.GetTime() - start_time;
    return start_time;
  }
  if (!stages_.HasRequests()) return deadline;
  worker_start_time_ = start_time;
  return std::min(deadline, start_time + kMemoryCheckInterval);
}

bool ServerCompute::ComputeSlice() {
  const TimePoint start_time = environment_.GetTime();
  dataflow::OverdueWork overdue =
      slice_scheduler_.FindOverdueWork(start_time, stages_.GetBulkDelay());
  stages_.SetOverdueWork(overdue);
  // Only this thread can lead a preparation, and the workers can score meanwhile.
  overdue.has_step |= threads_.thread_count() > 1 && attempts_.IsPreparing();
  overdue.has_step |= replica_.is_catching_up();
  const bool has_computed =
      slice_scheduler_.ComputeSlice(overdue, [this](wire::PassClass pass_class) {
        if (pass_class == wire::TRAINING) {
          if (const TraceTimer timer{"+prep"}; attempts_.ComputeSlice()) return true;
          if (const TraceTimer timer{"+catch"}; storage_.ComputeCatchUpSlice()) return true;
          if (storage_.ComputeRollbackSlice()) return true;
        }
        const TraceTimer timer{pass_class == wire::TRAINING ? "+train" : "+score"};
        return stages_.ComputeSlice(pass_class);
      });
  if (has_computed && overdue.has_step) Trace("overdue");
  if (has_computed) slice_scheduler_.ObserveSliceDuration(environment_.GetTime() - start_time);
  return has_computed;
}

void ServerCompute::SampleLoad() {
  const TimePoint now = environment_.GetTime();
  if (now - load_.time < kLoadSampleInterval) return;
  const double seconds = ToSeconds(now - load_.time);
  load_ = {now, compute_time_, stages_.scored_row_count(),
           static_cast<float>(ToSeconds(compute_time_ - load_.compute_time) / seconds),
           static_cast<float>((stages_.scored_row_count() - load_.scored_row_count) / seconds)};
}

void ServerCompute::FillStatus(wire::ServerStatus& status) {
  SampleLoad();
  *status.mutable_attempt_progress() = attempts_.MakeProgressReport(stages_.training_slice_count());
  status.set_scored_rows_per_second(load_.scored_rows_per_second);
  status.mutable_report()->set_busy_fraction(load_.busy_fraction);
  status.mutable_report()->set_visit_count(stages_.workspace().visit_count());
}

}  // namespace neurocut::roles
