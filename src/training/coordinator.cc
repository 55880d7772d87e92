#include "training/coordinator.h"

#include <algorithm>

#include "replication/lineage.h"
#include "runtime/gateway_service.h"

namespace neurocut::training {
namespace {

constexpr int kSupervisionsPerStatusInterval = 8;
// A step of several batches is sized to need no empty step. This leaves a status interval and a
// commit until the gap reaches a second.
constexpr Duration kMaxDivisibleStepGap = 750ms;
constexpr uint32_t kMaxTimeoutScale = 16;
// An exhausted log may have this many versions after the fallback. By default that is several
// segment lifetimes, and more than the empty steps between two new fallbacks.
constexpr uint64_t kExhaustedLogVersionCount = 512;

using Phase = AttemptDriver::Phase;

}  // namespace

Coordinator::Coordinator(dataflow::FailureDetector& environment,
                         const model::ModelSettings& settings, replication::LogReplica& log,
                         replication::Election& election, const replication::PeerTracker& peers,
                         const replication::ConnectivityMonitor& connectivity,
                         Duration checkpoint_interval, SnapshotOptions snapshot_options)
    : environment_(environment),
      settings_(settings),
      log_(log),
      election_(election),
      peers_(peers),
      reports_(connectivity.reports()),
      epoch_(election.locator().epoch()),
      start_time_(environment.GetTime()),
      replicas_(environment, connectivity),
      roles_(environment.topology(), environment.tuning()),
      weights_(environment.topology(), roles_),
      estimator_(environment.tuning()),
      queue_(environment, log.applied_batch_table(), estimator_),
      sizer_(environment),
      failure_classifier_(environment),
      checkpoints_(environment, replicas_, checkpoint_interval),
      recovery_(environment, log, replicas_, connectivity, estimator_),
      admin_({environment, settings, log, connectivity.reports(), replicas_, checkpoints_,
              recovery_, queue_},
             snapshot_options),
      desired_states_(environment.topology(), epoch_, replicas_, roles_, checkpoints_, recovery_,
                      admin_),
      reporter_(environment, replicas_, checkpoints_, recovery_, peers, connectivity.reports(),
                log),
      initial_elapsed_ms_(log.head() == nullptr ? 0 : log.head()->elapsed_ms()),
      last_uncovered_time_(start_time_) {
  if (log.head() == nullptr) {
    replicas_.Reset(runtime::MakeInitialState(settings), {});
  } else {
    head_ = *log.head();
    replicas_.Reset(head_->state(), runtime::ServerSet(head_->view()));
    sizer_.ResumeFrom(head_->step_row_limit());
  }
  environment.Log(runtime::Severity::kInfo, fmt::format("coordinating epoch {}", epoch_.value()));
}

void Coordinator::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (message.has_server_status()) {
    HandleStatus(sender, std::move(*message.mutable_server_status()));
  } else if (message.has_submissions()) {
    queue_.Submit(sender, *message.mutable_submissions(), sizer_.GetMaxWaitingSize(),
                  Version(head_ ? head_->version() : 0));
  } else if (message.has_segment_stored()) {
    renewer_.HandleStored(sender, message.segment_stored(), step_);
  } else if (message.has_report_query()) {
    report_queries_.Submit(sender, message.report_query().request_id());
    AdvanceReports();
  } else if (message.has_process_probe_reply()) {
    report_queries_.HandleProbeReply(sender, message.process_probe_reply());
  } else if (message.has_admin_query()) {
    if (head_) admin_.requests().Submit(sender, message.admin_query(), Version(head_->version()));
  } else if (attempt_) {
    attempt_->HandleMessage(sender, message);
  }
}

void Coordinator::HandleLinkFailure(NodeId peer) {
  if (attempt_) attempt_->HandleLinkFailure(peer);
}

void Coordinator::HandleStatus(NodeId server, wire::ServerStatus status) {
  if (environment_.topology().GetRole(server) != runtime::Role::kServer) return;
  const wire::Timestamp timestamp = status.timestamp();
  if (attempt_) attempt_->HandleProgress(server, status.attempt_progress());
  full_history_servers_.erase(server);
  if (status.attempt_progress().is_history_full()) full_history_servers_.insert(server);
  replicas_.HandleStatus(server, std::move(status));
  if (reports_.IsPreviousStatusLost(server) && replicas_.view().Contains(server))
    failure_classifier_.ObserveNetworkFault();
  failure_classifier_.ObserveStatus(server, timestamp);
  environment_.Send(
      server, desired_states_.BuildDesiredState(server, timestamp, head_ ? &*head_ : nullptr));
}

wire::ClusterReport Coordinator::MakeReport() const {
  wire::ClusterReport report = reporter_.MakeReport(head_ ? &*head_ : nullptr);
  report.set_epoch(epoch_.value());
  report.set_has_user_batches(log_.applied_batch_table().has_user_batches());
  report.set_producer_count(log_.applied_batch_table().producer_count());
  report.set_resident_producer_count(log_.applied_batch_table().resident_producer_count());
  report.set_resident_range_count(log_.applied_batch_table().resident_range_count());
  report.set_backlog_rows(queue_.waiting_row_count());
  admin_.FillReport(head_ ? &*head_ : nullptr, report);
  return report;
}

void Coordinator::AdvanceReports() {
  report_queries_.Advance([this] { return MakeReport(); });
}

TimePoint Coordinator::Advance() {
  if (committing_ && !election_.is_committing()) FinishCommit();
  const auto is_published = [this](Version version) {
    return head_ && version <= Version(head_->version()) && peers_.IsPublished(version);
  };
  queue_.ReleaseAnswers(is_published);
  admin_.requests().ReleaseAnswers(is_published);
  AdvanceReports();
  const TimePoint renewal_time = renewer_.Advance(step_);
  if (committing_) return renewal_time;
  if (environment_.GetTime() >= next_supervision_time_) Supervise();
  TimePoint deadline = std::min({next_supervision_time_, renewal_time, AdvanceAttempt()});
  if (!election_.is_coordinator() || committing_ || !head_ || recovery_.is_restoring() ||
      !replicas_.is_every_partition_covered()) {
    return deadline;
  }
  return std::min(deadline, recovery_.is_active() ? AdvanceReplay() : AdvanceStep());
}

void Coordinator::Supervise() {
  const TimePoint now = environment_.GetTime();
  const runtime::Topology& topology = environment_.topology();
  // Supervision reads every server's status, so a large cluster's slower reports also slow it.
  next_supervision_time_ = now + std::max(environment_.tuning().heartbeat_interval,
                                          environment_.tuning().GetStatusInterval(topology) /
                                              kSupervisionsPerStatusInterval);
  replicas_.ExcludeUnreachableServers();
  if (!attempt_) replicas_.AdmitServers();
  checkpoints_.UpdateWriters();
  if (!head_) return CommitFirstRecordIfReady();
  if (recovery_.Supervise(*head_)) attempt_.reset();
  admin_.Supervise(*head_);
  if (replicas_.is_every_partition_covered() && !recovery_.is_active()) {
    checkpoints_.Advance(*head_);
  }
}

// Ends an attempt that cannot succeed.
TimePoint Coordinator::AdvanceAttempt() {
  if (!attempt_) return kDistantFuture;
  const TimePoint deadline = attempt_->Advance();
  if (const auto failure = attempt_->TakeFollowerFailure()) ExcludeFailedServers(*failure);
  if (const uint64_t count = replicas_.view_change_count();
      std::exchange(handled_view_change_count_, count) != count) {
    attempt_->RetainServers(replicas_.GetNextView());
  }
  const TimePoint now = environment_.GetTime();
  const Duration progress_timeout =
      environment_.tuning().steps.progress_timeout * (recovery_.is_active() ? timeout_scale_ : 1);
  if (attempt_->phase() == Phase::kFailed) {
    HandleFailedAttempt(attempt_->failure());
  } else if (!replicas_.is_every_partition_covered()) {
    attempt_.reset();
  } else if (attempt_->phase() == Phase::kPrepared) {
    return kDistantFuture;
  } else if (now - attempt_->progress_time() >= progress_timeout) {
    HandleFailedAttempt({.reason = "no pass or group completed within the timeout"});
  } else if (!recovery_.is_active() && !IsStepLarge() &&
             now - attempt_->start_time() >= timeout_scale_ * sizer_.GetAttemptTimeout()) {
    SplitStep("is too slow");
  } else {
    return deadline;
  }
  replicas_.AdmitServers();
  return kDistantFuture;
}

void Coordinator::ExcludeFailedServers(const AttemptFailure& failure) {
  replicas_.Exclude(failure.failed_servers, failure.reason);
  last_exclusion_time_ = environment_.GetTime();
  for (const NodeId server : failure.link_ends) broken_link_times_[server] = last_exclusion_time_;
}

void Coordinator::HandleFailedAttempt(AttemptFailure failure) {
  attempt_.reset();
  if (failure.cause == AttemptFailure::Cause::kOverMemoryBudget) {
    return HandleOverMemoryBudget(failure);
  }
  if (failure.cause == AttemptFailure::Cause::kFullHistory) {
    environment_.Log(runtime::Severity::kInfo, "delaying a step: " + failure.reason);
    return WithdrawStep();
  }
  // The next attempt at the same step leaves that batch out.
  if (failure.cause == AttemptFailure::Cause::kRejectedBatch) {
    return environment_.Log(runtime::Severity::kInfo, "repeating an attempt: " + failure.reason);
  }
  // A replayed step has been computed before, so its batches are not at fault.
  const bool has_new_batches = !recovery_.is_active() && !step_.empty();
  const FailureClassifier::Diagnosis diagnosis =
      !has_new_batches ? FailureClassifier::Diagnosis{.are_servers_faulty = true}
                       : failure_classifier_.ClassifyFailure(failure, replicas_.view());
  if (diagnosis.are_servers_faulty) {
    ExcludeFailedServers(failure);
    if (failure.failed_servers.empty()) {
      environment_.Log(runtime::Severity::kWarning, "repeating an attempt: " + failure.reason);
    }
    // The second failure in a row may mean that the timeouts are too short for this cluster.
    if (++failed_attempt_count_ > 1)
      timeout_scale_ = std::min(2 * timeout_scale_, kMaxTimeoutScale);
  }
  if (!has_new_batches) return;
  if (failure.cause == AttemptFailure::Cause::kMissingRows || diagnosis.defers_batches) {
    for (LoggedBatch& batch : step_) batch.last_version = Version();  // Gateways write them again.
  }
  const size_t batch_count = step_.size();
  if (!diagnosis.are_batches_faulty) sizer_.ObserveFailure(SumSizes(step_));
  WithdrawStep();
  if (!diagnosis.are_batches_faulty) return;
  environment_.Log(
      runtime::Severity::kWarning,
      fmt::format("cannot compute a step of {} batches: {}", batch_count, failure.reason));
  queue_.BisectFailedBatches(batch_count, failure.reason);
  if (batch_count == 1) failure_classifier_.ObserveRefusedBatch();
}

void Coordinator::HandleOverMemoryBudget(const AttemptFailure& failure) {
  if (step_.size() != 1) return SplitStep("needs too much memory");
  if (!step_.front().rejection.empty()) return;
  const runtime::Topology& topology = environment_.topology();
  const PartitionId partition = topology.GetPartition(failure.failed_servers.front());
  if (replicas_.view().ListGroupMembers(topology, partition).size() ==
      topology.GetReplicaCount(partition)) {
    step_.front().rejection = failure.reason;
    return;
  }
  // The replicas share the gradients, so the whole group may have the memory.
  WithdrawStep();
  queue_.RefuseReturnedBatch(
      wire::Outcome::OVERLOADED,
      fmt::format("{}, or send it again once partition {} has all its replicas", failure.reason,
                  partition.value()));
}

void Coordinator::SplitStep(std::string_view problem) {
  environment_.Log(runtime::Severity::kWarning,
                   fmt::format("splitting a step of {} batches that {}", step_.size(), problem));
  sizer_.ObserveTimeout(SumSizes(step_));
  WithdrawStep();
}

void Coordinator::WithdrawStep() {
  step_start_time_ = kDistantPast;  // Its replacement does not wait for the step interval.
  attempt_.reset();
  queue_.ReturnBatches(std::exchange(step_, {}));
}

uint64_t Coordinator::GetEpochId() {
  if (!epoch_id_) epoch_id_ = environment_.DrawRandomBits();
  return *epoch_id_;
}

wire::AttemptId Coordinator::AllocateAttemptId() {
  wire::AttemptId id;
  id.set_epoch(epoch_.value());
  id.set_number(replication::GetFirstAttemptNumber(GetEpochId()) + attempt_count_++);
  return id;
}

void Coordinator::StartAttempt(const wire::Record& base, std::span<LoggedBatch> batches) {
  NEUROCUT_CHECK(!attempt_ && base.state() == replicas_.state());
  replicas_.AdmitServers();
  // Training beside scoring lengthens the tail, so scorers train only when the trainers need it.
  const bool uses_scorers =
      environment_.tuning().steps.trainer_mode == runtime::TrainerMode::kOverflow &&
      sizer_.IsLargeStep(SumSizes(batches));
  AttemptPlan plan{.id = AllocateAttemptId(),
                   .base = base,
                   .batches = batches,
                   .view = replicas_.view(),
                   .routers = roles_.training_routers(),
                   .server_weights = weights_.EncodeWeights(replicas_.view(), uses_scorers),
                   .timeout_scale = timeout_scale_,
                   .last_commit_time = last_commit_time_,
                   .is_replay = recovery_.is_active(),
                   .broken_link_times = broken_link_times_};
  plan.has_backlog = !plan.is_replay && queue_.has_waiting_batches() &&
                     std::ranges::none_of(batches, &LoggedBatch::max_step_rows);
  if (const RollbackDriver* rollback = admin_.FindReadyRollback();
      rollback != nullptr && !plan.is_replay) {
    NEUROCUT_CHECK(batches.empty());
    plan.rollback_id = rollback->id();
  }
  std::erase_if(plan.routers, [&](NodeId router) {
    return !plan.view.Contains(router) || environment_.IsUnresponsive(router);
  });
  if (plan.routers.empty()) plan.routers = plan.view.ListServers();
  for (const NodeId router : plan.routers)
    plan.router_positions.push_back(roles_.GetPosition(router));
  attempt_.emplace(environment_, settings_, std::move(plan));
  confirmation_deadline_.reset();
  failure_classifier_.ObserveAttemptStart(replicas_.view());
}

void Coordinator::StartPreparing(const wire::StateId* replayed_state) {
  wire::StateId next_state;
  next_state.set_version(head_->version() + 1);
  *next_state.mutable_attempt() = attempt_->plan().id;
  if (!attempt_->plan().rollback_id) replicas_.ChooseJoiners();
  attempt_->StartPreparing(replayed_state != nullptr ? *replayed_state : next_state,
                           replicas_.GetNextView());
}

// Such a step cannot be split, or would be split without knowing which batch is the large one. One
// with a rejected batch may take several attempts.
bool Coordinator::IsStepLarge() const {
  return step_.size() == 1 || attempt_->passes().has_exceeded_budget() ||
         !std::ranges::all_of(step_, &std::string::empty, &LoggedBatch::rejection);
}

bool Coordinator::IsHistoryFull() const {
  return std::ranges::any_of(full_history_servers_,
                             [this](NodeId server) { return replicas_.view().Contains(server); });
}

TimePoint Coordinator::AdvanceReplay() {
  if (recovery_.is_rolling_back()) return AdvanceAdminAction().value();
  if (recovery_.NeedsCorrection(*head_)) return AdvanceReplacement();
  Recovery::ReplayStep* step = recovery_.GetNextStep();
  if (step == nullptr || (!attempt_ && IsHistoryFull())) return kDistantFuture;
  if (!attempt_) {
    StartAttempt(recovery_.position(), step->batches);
    return environment_.GetTime();
  }
  if (attempt_->phase() == Phase::kPassesComplete) {
    StartPreparing(&step->record.state());
    return environment_.GetTime();
  }
  if (attempt_->phase() != Phase::kPrepared) return kDistantFuture;
  const StatusOr<bool> is_accepted = recovery_.AcceptStep(settings_, attempt_->result());
  if (!is_accepted.ok()) {
    environment_.Halt(is_accepted.status());
    return kDistantFuture;
  }
  attempt_.reset();
  if (!*is_accepted) return environment_.GetTime();
  failed_attempt_count_ = 0;
  replicas_.FinishAttempt(step->record.state());
  replicas_.StartAdmissionDelays();
  recovery_.FinishStep(*head_);
  return environment_.GetTime();
}

TimePoint Coordinator::AdvanceStep() {
  const TimePoint now = environment_.GetTime();
  if (step_.empty()) {
    if (log_.applied_batch_table().version() != Version(head_->version())) return kDistantFuture;
    if (const std::optional<TimePoint> deadline = AdvanceAdminAction()) return *deadline;
    const bool is_log_restricted =
        head_->is_log_full() && !admin_.requests().NeedsRecentVersion(Version(head_->version()));
    if (is_log_restricted && peers_.GetMajorityLogSpace() == wire::Heartbeat::FILLED_BY_RETENTION) {
      return kDistantFuture;
    }
    // The remaining space is for the records that permit a trim: those of checkpoints, and enough
    // after each new fallback that the newest segments expire.
    if (is_log_restricted && peers_.GetMajorityLogSpace() == wire::Heartbeat::EXHAUSTED &&
        !checkpoints_.has_uncommitted_checkpoint() &&
        head_->version() - head_->previous_checkpoint().version() >= kExhaustedLogVersionCount) {
      return kDistantFuture;
    }
    const bool is_control_interval = !failure_classifier_.DecideBatchStart(replicas_.view());
    if (is_control_interval) {
      // With the scaled timeouts, one lost message of the next attempt would stop commits.
      timeout_scale_ = 1;
      failed_attempt_count_ = 0;
    }
    const bool starts_batches = !is_control_interval && !IsHistoryFull();
    const bool has_batches = queue_.has_waiting_batches() && starts_batches;
    const bool has_work = has_batches || queue_.has_unassigned_answers();
    // An idle cluster commits empty steps, which prove that its version is still the newest.
    const TimePoint start_time = has_work
                                     ? step_start_time_ + sizer_.GetStepInterval()
                                     : last_commit_time_ + environment_.tuning().GetPollInterval();
    if (now < start_time) return start_time;
    if (starts_batches) step_ = queue_.TakeBatches(sizer_.GetNextStepSize());
    if (step_.empty() && !MayCommit()) return kDistantFuture;
    step_start_time_ = now;
  }
  if (step_.empty()) {
    replicas_.AdmitServers();
    Commit(MakeNextRecord());
  } else if (!attempt_) {
    StartAttempt(*head_, step_);
    return now;
  } else if (attempt_->phase() == Phase::kRunningPasses || attempt_->phase() == Phase::kPreparing) {
    return KeepVersionFresh();
  } else if (attempt_->phase() == Phase::kPassesComplete) {
    StartPreparing(nullptr);
    return now;
  } else if (attempt_->phase() == Phase::kPrepared) {
    return CommitStepIfStored();
  }
  return kDistantFuture;
}

// Commits an empty step during a long attempt, but only while that makes progress, or while
// it leaves out returned servers. Those would otherwise replace a paused one.
TimePoint Coordinator::KeepVersionFresh() {
  const TimePoint fresh_time = std::max(last_commit_time_, attempt_->start_time());
  const TimePoint due_time =
      IsStepLarge() || last_commit_time_ > attempt_->start_time()
          ? last_commit_time_ + environment_.tuning().steps.target_step_duration
          : std::max(last_commit_time_ + kMaxDivisibleStepGap,
                     attempt_->start_time() + environment_.tuning().steps.target_step_duration);
  if (environment_.GetTime() < due_time) return due_time;
  const bool is_stalled =
      attempt_->progress_time() <= fresh_time && !replicas_.HasReturnedServers();
  if (is_stalled || !MayCommit()) return kDistantFuture;
  replicas_.ChooseReturnedServers();
  const Version next_version(head_->version() + 1);
  if (std::ranges::min_element(step_, {}, &LoggedBatch::last_version)->last_version <=
      next_version) {
    WithdrawStep();  // A renewal has failed, so the gateway must write the batch again.
  }
  renewer_.RenewSegments(step_, next_version);
  Commit(MakeNextRecord());
  return kDistantFuture;
}

}  // namespace neurocut::training
