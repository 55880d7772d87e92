#include "training/attempt_driver.h"

#include <algorithm>

#include "training/commit_quorum.h"

namespace neurocut::training {
namespace {

// After this many, the attempt waits for its servers, or until they are removed.
constexpr uint32_t kMaxCutCount = 4;

}  // namespace

AttemptDriver::AttemptDriver(dataflow::FailureDetector& environment,
                             const model::ModelSettings& settings, AttemptPlan plan,
                             StepDelays& delays, LateServerDetector& late_servers)
    : environment_(environment),
      late_servers_(late_servers),
      plan_(std::move(plan)),
      participants_(plan_.view),
      watched_servers_(plan_.view),
      start_time_(environment.GetTime()),
      progress_time_(start_time_),
      tracer_(environment, delays, plan_.base.version()),
      passes_(environment, settings, plan_),
      stall_detector_(std::in_place, environment, plan_, watched_servers_) {
  AvoidLateServers();
  passes_.DispatchPasses();
}

void AttemptDriver::RenewId(const wire::AttemptId& id) {
  NEUROCUT_CHECK(phase_ == Phase::kPassesComplete && cut_ && id > plan_.id);
  plan_.id = id;
  cut_.reset();
  stall_detector_.emplace(environment_, plan_, watched_servers_);
  environment_.Log(
      runtime::Severity::kInfo,
      fmt::format("preparing a step again without the gradients of {}",
                  runtime::DescribeNodes(environment_.topology(), avoided_servers_.ListServers())));
}

void AttemptDriver::StartPreparing(const wire::StateId& result_state,
                                   const runtime::ServerSet& next_view) {
  NEUROCUT_CHECK(phase_ == Phase::kPassesComplete && !cut_);
  NEUROCUT_CHECK(result_state.version() > plan_.base.state().version());
  phase_ = Phase::kPreparing;
  progress_time_ = environment_.GetTime();
  participants_ = next_view;
  cut_ = passes_.MakeCut();
  ++cut_count_;
  is_cut_lost_ = false;
  // None of them then leads its group.
  for (const NodeId server : avoided_servers_.ListServers()) plan_.lagging_servers.Insert(server);
  tracer_.ObservePrepareStart();
  preparation_.emplace(environment_, plan_, result_state, next_view, *cut_);
  UpdateWatchedServers();
}

bool AttemptDriver::IsNeeded(NodeId server) const {
  if (preparation_) return preparation_->IsContributor(server);
  // The coordinator learns which servers a pass has used only from its report.
  return passes_.HoldsGradients(server) ||
         (phase_ == Phase::kRunningPasses && (plan_.server_weights[server.value()] != 0 ||
                                              std::ranges::count(plan_.routers, server) != 0));
}

bool AttemptDriver::HasSubstitute(NodeId server, const runtime::ServerSet& excluded) const {
  const runtime::Topology& topology = environment_.topology();
  return std::ranges::any_of(plan_.view.ListGroupMembers(topology, topology.GetPartition(server)),
                             [&](NodeId member) {
                               return member != server && !excluded.Contains(member) &&
                                      !plan_.lagging_servers.Contains(member);
                             });
}

bool AttemptDriver::HasRouterOutside(const runtime::ServerSet& excluded) const {
  return !std::ranges::all_of(plan_.routers,
                              [&](NodeId router) { return excluded.Contains(router); });
}

// The second failure in a group may be the fault of a batch, which FailureClassifier decides.
bool AttemptDriver::MayReplace(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  runtime::ServerSet excluded = departed_servers_;
  excluded.Insert(server);
  return passes_.may_repeat() && cut_count_ < kMaxCutCount && HasSubstitute(server, excluded) &&
         HasRouterOutside(excluded) &&
         departed_servers_.ListGroupMembers(topology, topology.GetPartition(server)).empty();
}

bool AttemptDriver::MayLag(NodeId server) const {
  const runtime::Topology& topology = environment_.topology();
  const std::vector<NodeId> members =
      participants_.ListGroupMembers(topology, topology.GetPartition(server));
  runtime::ServerSet responsive_servers;
  for (const NodeId member : members) {
    if (!late_servers_.late_servers().Contains(member)) responsive_servers.Insert(member);
  }
  return late_servers_.GetSilence(server) < environment_.tuning().ping_timeout &&
         HasCommitQuorum(topology, members, responsive_servers, plan_.scorers);
}

void AttemptDriver::ProbeAwaitedServers() {
  if (preparation_) {
    std::vector<NodeId> contributors = preparation_->awaited_servers().ListServers();
    std::erase_if(contributors, [this](NodeId server) { return !IsNeeded(server); });
    late_servers_.ProbeServers(contributors, start_time_);
  }
  late_servers_.ProbeServers(passes_.ListBusyRouters(), start_time_);
  // A late server's substitutes may have failed with it.
  const runtime::Topology& topology = environment_.topology();
  runtime::ServerSet substitutes;
  for (const NodeId server : late_servers_.late_servers().ListServers()) {
    for (const NodeId member :
         plan_.view.ListGroupMembers(topology, topology.GetPartition(server))) {
      substitutes.Insert(member);
    }
  }
  late_servers_.ProbeServers(substitutes.ListServers(), start_time_);
  // The routers of a large cluster hedge their requests long before a probe would be due.
  if (!preparation_ && LateServerDetector::GetProbeInterval(plan_.routers.size()) <
                           environment_.tuning().pause_timeout) {
    late_servers_.ProbeServers(plan_.routers, start_time_);
  }
}

void AttemptDriver::AvoidLateServers() {
  avoided_servers_ = departed_servers_;
  if (passes_.may_repeat() && cut_count_ < kMaxCutCount) {
    for (const NodeId server : late_servers_.late_servers().ListServers()) {
      if (plan_.view.Contains(server) && HasSubstitute(server, late_servers_.late_servers())) {
        avoided_servers_.Insert(server);
      }
    }
  }
  if (!HasRouterOutside(avoided_servers_)) avoided_servers_ = departed_servers_;
  const bool needs_new_cut =
      !preparation_ || is_cut_lost_ ||
      std::ranges::any_of(avoided_servers_.ListServers(), [this](NodeId server) {
        return IsNeeded(server) && preparation_->awaited_servers().Contains(server);
      });
  passes_.AvoidServers(needs_new_cut ? avoided_servers_ : runtime::ServerSet());
  is_cut_delayed_ = preparation_ && needs_new_cut;
  FinishPhaseIfComplete();
}

void AttemptDriver::UpdateWatchedServers() {
  watched_servers_ = preparation_ ? preparation_->awaited_servers() : participants_;
  if (!passes_.may_repeat()) return;
  for (const NodeId server : avoided_servers_.ListServers()) {
    if (!watched_servers_.Contains(server)) continue;
    if (MayLag(server)) {
      watched_servers_.Erase(server);
    } else {
      environment_.Await(server);  // No other node may be waiting for it.
    }
  }
}

void AttemptDriver::RetainServers(const runtime::ServerSet& next_view) {
  if (phase_ == Phase::kFailed) return;
  if (phase_ == Phase::kPrepared && preparation_->IsCompleteWithin(next_view)) return;
  for (const NodeId server : participants_.ListServers()) {
    if (next_view.Contains(server)) continue;
    const bool is_needed = IsNeeded(server);
    if (phase_ == Phase::kPrepared || (is_needed && !MayReplace(server))) {
      return Fail({.failed_servers = {server}, .reason = "it has left the view"});
    }
    // A later cut could need a router or gradients that the present one does not.
    if (is_needed || phase_ != Phase::kRunningPasses) {
      MayReplace(server) ? departed_servers_.Insert(server) : passes_.StopRepeating();
    }
    participants_.Erase(server);
    plan_.view.Erase(server);
    if (!preparation_) continue;
    is_cut_lost_ |= is_needed;
    if (!is_needed && preparation_->DropFollower(server)) tracer_.ObserveDroppedServer(server);
  }
  if (phase_ != Phase::kPrepared) AvoidLateServers();
}

void AttemptDriver::HandleMessage(NodeId sender, const wire::Envelope& message) {
  if (phase_ == Phase::kPrepared && message.prepared().attempt() == plan_.id) {
    return preparation_->HandleReport(message.prepared());
  }
  if ((!IsRunning() && phase_ != Phase::kPassesComplete) || !participants_.Contains(sender)) return;
  if (message.pass_report().attempt() == plan_.first_id) {
    HandlePassReport(sender, message.pass_report());
  } else if (message.prepared().attempt() == plan_.id && phase_ == Phase::kPreparing) {
    HandlePrepared(sender, message.prepared());
  } else if (message.stall_report().attempt() == plan_.id) {
    return stall_detector_->HandleReport(sender, message.stall_report());
  } else {
    return;
  }
  progress_time_ = environment_.GetTime();
  stall_detector_->ObserveProgress(sender);
  FinishPhaseIfComplete();
}

void AttemptDriver::HandleProgress(NodeId server, const wire::AttemptProgress& progress) {
  if (!IsRunning() || !participants_.Contains(server) || progress.attempt() < plan_.first_id ||
      progress.attempt() > plan_.id) {
    return;
  }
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
  stall_detector_->ObserveComputation();
}

void AttemptDriver::HandlePassReport(NodeId router, const wire::PassReport& report) {
  if (const std::optional<TimePoint> time = passes_.FindDispatchTime(report.pass_number());
      time && !preparation_) {
    tracer_.ObservePass(router, *time, report.trace());
  }
  if (std::optional<AttemptFailure> failure = passes_.HandleReport(router, report)) {
    // The present cut does not need the execution.
    if (preparation_ && failure->cause != AttemptFailure::Cause::kRejectedBatch) {
      return passes_.StopRepeating();
    }
    return Fail(*std::move(failure));
  }
  for (const uint32_t index : report.gradient_servers()) {
    const NodeId server(index);
    if (participants_.Contains(server) || departed_servers_.Contains(server)) continue;
    if (preparation_) return passes_.StopRepeating();
    return Fail({.failed_servers = {server}, .reason = "it has left the view"});
  }
}

void AttemptDriver::HandlePrepared(NodeId sender, const wire::Prepared& report) {
  if (!report.is_declined()) {
    tracer_.ObservePrepared(sender, report);
    return preparation_->HandleReport(report);
  }
  if (report.error().empty()) {
    return HandleFailure({.failed_servers = {sender}, .reason = "it declined to prepare a step"});
  }
  Fail({AttemptFailure::Cause::kComputation, {sender}, report.error()});
}

void AttemptDriver::FinishPhaseIfComplete() {
  if (phase_ == Phase::kFailed || phase_ == Phase::kPrepared) return;
  if (const std::vector<NodeId> departed = departed_servers_.ListServers();
      !passes_.may_repeat() && !departed.empty() && (!preparation_ || is_cut_lost_)) {
    return Fail({.failed_servers = departed, .reason = "it has left the view"});
  }
  const bool is_prepared = preparation_ && !is_cut_lost_ && preparation_->is_complete();
  if (is_cut_delayed_ && !is_prepared && passes_.may_repeat() && passes_.is_complete()) {
    preparation_.reset();
    is_cut_delayed_ = false;
  }
  if (!preparation_)
    phase_ = passes_.is_complete() ? Phase::kPassesComplete : Phase::kRunningPasses;
  UpdateWatchedServers();
  if (!is_prepared) return;
  result_ = {cut_->summary};
  if (const Status status = preparation_->SumDigests(result_); !status.ok()) {
    return environment_.Halt(status);
  }
  phase_ = Phase::kPrepared;
  tracer_.ObservePrepareEnd();
  progress_time_ = environment_.GetTime();
}

void AttemptDriver::HandleFailure(AttemptFailure failure) {
  // Unless it is hedged, a router never stops waiting for a backward reply, whichever server owes
  // it.
  const bool can_continue =
      !failure.failed_servers.empty() &&
      std::ranges::all_of(failure.failed_servers, [this](NodeId server) {
        return IsNeeded(server) && !departed_servers_.Contains(server)
                   ? MayReplace(server)
                   : preparation_ || participants_.Contains(server) || passes_.may_repeat();
      });
  if (!can_continue) return Fail(std::move(failure));
  if (follower_failure_) {
    std::ranges::copy(follower_failure_->failed_servers,
                      std::back_inserter(failure.failed_servers));
  }
  follower_failure_ = std::move(failure);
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
  const TimePoint now = environment_.GetTime();
  tracer_.ObserveTime();
  if (now >= next_probe_time_) {
    next_probe_time_ = kDistantFuture;
    if (passes_.may_repeat()) {
      next_probe_time_ = now + LateServerDetector::kCheckInterval;
      late_servers_.CheckProbes(plan_.view);
      ProbeAwaitedServers();
      AvoidLateServers();
    }
  }
  if (!IsRunning()) return now;
  passes_.DispatchPasses();
  if (now >= stall_detector_->check_time()) {
    std::vector<NodeId> awaited_servers =
        preparation_ ? preparation_->ListBusyLeaders() : passes_.ListBusyRouters();
    std::erase_if(awaited_servers,
                  [this](NodeId server) { return !watched_servers_.Contains(server); });
    if (auto failure = stall_detector_->Diagnose(awaited_servers))
      HandleFailure(*std::move(failure));
  }
  return std::min(next_probe_time_, stall_detector_->check_time());
}

}  // namespace neurocut::training
