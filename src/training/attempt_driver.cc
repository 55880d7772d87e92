#include "training/attempt_driver.h"

#include <algorithm>

namespace neurocut::training {

AttemptDriver::AttemptDriver(dataflow::FailureDetector& environment,
                             const model::ModelSettings& settings, AttemptPlan plan,
                             StepDelays& delays)
    : environment_(environment),
      plan_(std::move(plan)),
      participants_(plan_.view),
      watched_servers_(plan_.view),
      start_time_(environment.GetTime()),
      progress_time_(start_time_),
      tracer_(environment, delays, plan_.base.version()),
      passes_(environment, settings, plan_),
      stall_detector_(environment, plan_, watched_servers_) {
  passes_.DispatchPasses();
  FinishPhaseIfComplete();
}

void AttemptDriver::StartPreparing(const wire::StateId& result_state,
                                   const runtime::ServerSet& next_view) {
  NEUROCUT_CHECK(phase_ == Phase::kPassesComplete);
  NEUROCUT_CHECK(result_state.version() > plan_.base.state().version());
  phase_ = Phase::kPreparing;
  progress_time_ = environment_.GetTime();
  participants_ = watched_servers_ = next_view;
  tracer_.ObservePrepareStart();
  preparation_.emplace(environment_, plan_, result_state, next_view, passes_.backward_counts());
}

bool AttemptDriver::IsNeeded(NodeId server) const {
  if (preparation_) return preparation_->IsContributor(server);
  // The coordinator learns which servers a pass has used only from its report.
  return passes_.backward_counts()[server.value()] != 0 ||
         (phase_ == Phase::kRunningPasses && (plan_.server_weights[server.value()] != 0 ||
                                              std::ranges::count(plan_.routers, server) != 0));
}

void AttemptDriver::RetainServers(const runtime::ServerSet& next_view) {
  if (phase_ == Phase::kFailed) return;
  if (phase_ == Phase::kPrepared && preparation_->IsCompleteWithin(next_view)) return;
  for (const NodeId server : participants_.ListServers()) {
    if (next_view.Contains(server)) continue;
    if (phase_ == Phase::kPrepared || IsNeeded(server)) {
      return Fail({.failed_servers = {server}, .reason = "it has left the view"});
    }
    participants_.Erase(server);
    watched_servers_.Erase(server);
    plan_.view.Erase(server);
    if (preparation_ && preparation_->DropFollower(server)) tracer_.ObserveDroppedServer(server);
  }
  FinishPhaseIfComplete();
}

void AttemptDriver::HandleMessage(NodeId sender, const wire::Envelope& message) {
  if (phase_ == Phase::kPrepared && message.prepared().attempt() == plan_.id) {
    return preparation_->HandleReport(message.prepared());
  }
  if (!IsRunning() || !participants_.Contains(sender)) return;
  if (message.pass_report().attempt() == plan_.id && phase_ == Phase::kRunningPasses) {
    HandlePassReport(sender, message.pass_report());
  } else if (message.prepared().attempt() == plan_.id && phase_ == Phase::kPreparing) {
    HandlePrepared(sender, message.prepared());
  } else if (message.stall_report().attempt() == plan_.id) {
    return stall_detector_.HandleReport(sender, message.stall_report());
  } else {
    return;
  }
  progress_time_ = environment_.GetTime();
  stall_detector_.ObserveProgress(sender);
  FinishPhaseIfComplete();
}

void AttemptDriver::HandleProgress(NodeId server, const wire::AttemptProgress& progress) {
  if (!IsRunning() || !participants_.Contains(server) || progress.attempt() != plan_.id) return;
  if (progress.has_exceeded_memory_budget()) {
    return Fail({.cause = AttemptFailure::Cause::kOverMemoryBudget,
                 .failed_servers = {server},
                 .reason = fmt::format(
                     "the batch is over the memory budget: its gradients need more than {} MB on "
                     "{}; send its rows in smaller batches",
                     progress.exceeded_memory_budget() / 1'000'000,
                     environment_.topology().GetName(server))});
  }
  if (progress.lacks_memory()) {
    return Fail({.cause = AttemptFailure::Cause::kFullHistory,
                 .failed_servers = {server},
                 .reason = fmt::format("earlier steps fill the memory budget of {}",
                                       environment_.topology().GetName(server))});
  }
  uint64_t& slice_count = slice_counts_[server];
  if (progress.slice_count() <= slice_count) return;
  slice_count = progress.slice_count();
  progress_time_ = environment_.GetTime();
  stall_detector_.ObserveComputation();
}

void AttemptDriver::HandlePassReport(NodeId router, const wire::PassReport& report) {
  if (const std::optional<TimePoint> time = passes_.FindDispatchTime(report.pass_number())) {
    tracer_.ObservePass(router, *time, report.trace());
  }
  if (std::optional<AttemptFailure> failure = passes_.HandleReport(router, report)) {
    return Fail(*std::move(failure));
  }
  for (const uint32_t server : report.gradient_servers()) {
    if (participants_.Contains(NodeId(server))) continue;
    return Fail({.failed_servers = {NodeId(server)}, .reason = "it has left the view"});
  }
}

void AttemptDriver::HandlePrepared(NodeId sender, const wire::Prepared& report) {
  if (!report.is_declined()) {
    tracer_.ObservePrepared(sender, report);
    return preparation_->HandleReport(report);
  }
  if (report.error().empty()) {
    return Fail({.failed_servers = {sender}, .reason = "it declined to prepare a step"});
  }
  Fail({AttemptFailure::Cause::kComputation, {sender}, report.error()});
}

void AttemptDriver::FinishPhaseIfComplete() {
  if (phase_ == Phase::kRunningPasses && passes_.is_complete()) phase_ = Phase::kPassesComplete;
  if (phase_ != Phase::kPreparing) return;
  watched_servers_ = preparation_->awaited_servers();
  if (!preparation_->is_complete()) return;
  result_ = {passes_.summary()};
  if (const Status status = preparation_->SumDigests(result_); !status.ok()) {
    return environment_.Halt(status);
  }
  phase_ = Phase::kPrepared;
  tracer_.ObservePrepareEnd();
  progress_time_ = environment_.GetTime();
}

void AttemptDriver::Fail(AttemptFailure failure) {
  NEUROCUT_CHECK(phase_ != Phase::kFailed);
  phase_ = Phase::kFailed;
  failure_ = std::move(failure);
  using enum AttemptFailure::Cause;
  // The other causes lie in the batches.
  if (failure_.cause == kStall || failure_.cause == kBrokenLink) {
    tracer_.ObserveFailure(failure_.failed_servers);
  }
}

TimePoint AttemptDriver::Advance() {
  if (!IsRunning()) return kDistantFuture;
  tracer_.ObserveTime();
  passes_.DispatchPasses();
  if (environment_.GetTime() < stall_detector_.check_time()) return stall_detector_.check_time();
  std::optional<AttemptFailure> failure = stall_detector_.Diagnose(
      preparation_ ? preparation_->ListBusyLeaders() : passes_.ListBusyRouters());
  if (!failure) return stall_detector_.check_time();
  // A router never stops waiting for a backward reply, whichever server owes it.
  const bool can_continue =
      !failure->failed_servers.empty() &&
      std::ranges::all_of(failure->failed_servers, [this](NodeId server) {
        return !IsNeeded(server) && (preparation_ || participants_.Contains(server));
      });
  if (can_continue) {
    follower_failure_ = std::move(failure);
  } else {
    Fail(*std::move(failure));
  }
  return stall_detector_.check_time();
}

}  // namespace neurocut::training
