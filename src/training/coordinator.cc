#include "training/coordinator.h"

#include <algorithm>

#include "training/scrub_query.h"

namespace neurocut::training {
namespace {

constexpr int kSupervisionsPerStatusInterval = 8;

}  // namespace

Coordinator::Coordinator(dataflow::FailureDetector& environment,
                         const model::ModelSettings& settings, replication::LogReplica& log,
                         replication::Election& election, const replication::PeerTracker& peers,
                         const replication::ConnectivityMonitor& connectivity,
                         Duration checkpoint_interval, SnapshotOptions snapshot_options,
                         Version accepted_omission_version, Version lost_fallback_version,
                         Duration repair_delay, uint32_t max_first_cluster_version)
    : environment_(environment),
      settings_(settings),
      log_(log),
      election_(election),
      peers_(peers),
      reports_(connectivity.reports()),
      epoch_(election.locator().epoch()),
      replicas_(environment, connectivity),
      roles_(environment.topology(), environment.tuning()),
      estimator_(environment.tuning()),
      queue_(environment, log.applied_batch_table(), estimator_),
      sizer_(environment),
      failure_classifier_(environment),
      checkpoints_(environment, replicas_, checkpoint_interval),
      recovery_(environment, log, replicas_, connectivity, estimator_, accepted_omission_version,
                lost_fallback_version),
      admin_({environment, settings, log, reports_, replicas_, checkpoints_, recovery_, queue_},
             snapshot_options, repair_delay),
      desired_states_(epoch_, environment.topology(), replicas_, roles_, checkpoints_, recovery_,
                      admin_),
      reporter_(environment, replicas_, checkpoints_, recovery_, peers, reports_, log),
      committer_({environment, log, election, peers, sizer_, replicas_, checkpoints_, queue_,
                  admin_, reporter_, recovery_, settings.initial_version}),
      attempts_(
          {environment, settings, roles_, queue_, replicas_, failure_classifier_, committer_}),
      step_(environment, log, queue_, attempts_),
      attempt_supervisor_(
          {environment, replicas_, queue_, sizer_, failure_classifier_, attempts_, step_}) {
  if (const wire::Record* head = committer_.FindHead()) {
    replicas_.Reset(head->state(), runtime::ServerSet(head->view()));
    if (head->has_unverified_steps()) recovery_.InheritUnverifiedSteps();
    sizer_.ResumeFrom(head->step_row_limit());
    checkpoints_.ResumeAbsences(log, reports_);
    const uint64_t target_version = head->rollback_candidates().checkpoint_target_version();
    if (const wire::Record* target = log.FindCoveringRecord(Version(target_version));
        target != nullptr && target_version > head->checkpoint().version()) {
      checkpoints_.ResumeCheckpoint(*target);
    }
  } else {
    replicas_.Reset(runtime::MakeInitialState(settings), {});
    EnterMode<StartupMode>(StartupMode::Parts{environment, settings, replicas_, committer_,
                                              max_first_cluster_version});
  }
  environment.Log(runtime::Severity::kInfo, fmt::format("coordinating epoch {}", epoch_.value()));
}

bool Coordinator::FollowTopology() {
  if (!roles_.Update()) return true;
  if (attempts_.has_attempt() || recovery_.is_active() || admin_.has_rollback()) return false;
  replicas_.DropRemovedServers();
  checkpoints_.UpdateWriters();
  return true;
}

void Coordinator::HandleMessage(NodeId sender, wire::Envelope& message) {
  const wire::Record* head = committer_.FindHead();
  const Version head_version(head == nullptr ? 0 : head->version());
  if (message.has_server_status()) {
    HandleStatus(sender, std::move(*message.mutable_server_status()));
  } else if (message.has_submissions()) {
    queue_.Submit(sender, *message.mutable_submissions(), sizer_.GetMaxWaitingSize(), head_version);
  } else if (message.has_segment_stored()) {
    step_.HandleSegmentStored(sender, message.segment_stored());
  } else if (message.has_report_query()) {
    report_queries_.Submit(sender, message.report_query().request_id());
    AdvanceReports();
  } else if (message.has_process_probe_reply()) {
    report_queries_.HandleProbeReply(sender, message.process_probe_reply());
    attempts_.HandleProbeReply(sender, message.process_probe_reply());
  } else if (message.has_admin_query()) {
    if (head != nullptr) admin_.requests().Submit(sender, message.admin_query(), head_version);
  } else if (message.has_scrub_query()) {
    if (head == nullptr) return;
    environment_.Send(sender,
                      AnswerScrubQuery(message.scrub_query(), *head, recovery_, checkpoints_));
  } else {
    attempts_.HandleMessage(sender, message);
  }
}

void Coordinator::HandleStatus(NodeId server, wire::ServerStatus status) {
  if (environment_.topology().GetRole(server) != runtime::Role::kServer) return;
  const wire::Timestamp timestamp = status.timestamp();
  if (status.is_exiting()) {
    environment_.Log(runtime::Severity::kInfo,
                     environment_.topology().GetName(server) + " was asked to exit");
    failure_classifier_.ObserveRequestedExit();
  }
  attempts_.HandleProgress(server, status.attempt_progress());
  replicas_.HandleStatus(server, std::move(status));
  if (reports_.IsPreviousStatusLost(server) && replicas_.view().Contains(server))
    failure_classifier_.ObserveNetworkFault();
  failure_classifier_.ObserveStatus(server, timestamp);
  environment_.Send(server,
                    desired_states_.BuildDesiredState(server, timestamp, committer_.FindHead()));
}

wire::ClusterReport Coordinator::MakeReport() const {
  wire::ClusterReport report = reporter_.MakeReport(committer_.FindHead());
  attempts_.delays().FillReport(environment_.GetTime(), report);
  report.set_epoch(epoch_.value());
  report.set_has_user_batches(log_.applied_batch_table().has_user_batches());
  report.set_producer_count(log_.applied_batch_table().producer_count());
  report.set_resident_producer_count(log_.applied_batch_table().resident_producer_count());
  report.set_resident_range_count(log_.applied_batch_table().resident_range_count());
  report.set_backlog_rows(queue_.waiting_row_count());
  admin_.FillReport(committer_.FindHead(), report);
  return report;
}

void Coordinator::AdvanceReports() {
  report_queries_.Advance([this] { return MakeReport(); });
}

TimePoint Coordinator::Advance() {
  if (committer_.FinishCommitIfDecided()) HandleNewHead();
  const auto is_published = [this](Version version) { return committer_.IsPublished(version); };
  queue_.ReleaseAnswers(is_published);
  admin_.requests().ReleaseAnswers(is_published);
  AdvanceReports();
  const TimePoint renewal_time = step_.AdvanceRenewals();
  if (committer_.is_committing()) return renewal_time;
  if (environment_.GetTime() >= next_supervision_time_) Supervise();
  const TimePoint deadline =
      std::min({next_supervision_time_, renewal_time, attempt_supervisor_.Advance()});
  if (!election_.is_coordinator() || committer_.FindHead() == nullptr) return deadline;
  if (!attempts_.has_attempt() && environment_.GetTime() < attempts_.GetRetryTime()) {
    return std::min(deadline, attempts_.GetRetryTime());
  }
  return std::min(deadline, AdvanceMode());
}

void Coordinator::Supervise() {
  const runtime::Tuning& tuning = environment_.tuning();
  // Supervision reads every server's status, so a large cluster's slower reports also slow it.
  next_supervision_time_ =
      environment_.GetTime() +
      std::max(tuning.heartbeat_interval,
               tuning.GetStatusInterval(environment_.topology()) / kSupervisionsPerStatusInterval);
  replicas_.ExcludeUnreachableServers();
  if (!attempts_.has_attempt()) replicas_.AdmitServers();
  checkpoints_.ObserveView(replicas_.view());
  checkpoints_.UpdateWriters();
  const wire::Record* head = committer_.FindHead();
  if (head == nullptr) return std::get<StartupMode>(mode_).CommitFirstRecordIfReady();
  if (recovery_.Supervise(*head)) {
    EnterMode<WaitingMode>();
    attempts_.SkipRetryDelay();
  }
  admin_.Supervise(*head);
  if (!replicas_.is_every_partition_covered() || recovery_.is_active()) return;
  checkpoints_.Advance(*head);
  if (peers_.IsMajorityLogLarge()) checkpoints_.AwaitFallbackScrub(*head);
}

void Coordinator::HandleNewHead() {
  const bool has_new_state = committer_.head().state() != replicas_.state();
  checkpoints_.ObserveView(runtime::ServerSet(committer_.head().view()));
  // The view only shrinks until a step commits, or servers that fail in turn could prevent that.
  if (step_.empty() || has_new_state) replicas_.StartAdmissionDelays();
  attempts_.ObserveCommitEnd();
  // The record of a change has no state of its own, and precedes the next attempt.
  NEUROCUT_CHECK(FollowTopology());
  if (!has_new_state) return;
  if (auto* mode = std::get_if<StepMode>(&mode_)) return mode->FinishAttempt();
  std::get<ReplacementMode>(mode_).FinishAttempt();
}

TimePoint Coordinator::AdvanceMode() {
  if (recovery_.NeedsUnverifiedRecord(committer_.head())) {
    EnterMode<WaitingMode>();
    if (!committer_.MayCommit()) return kDistantFuture;
    step_.Withdraw();
    checkpoints_.Reset();  // The fallback must not advance, even if that server has restarted.
    committer_.Commit(committer_.MakeNextRecord());
    next_supervision_time_ = kDistantPast;
    return kDistantFuture;
  }
  const bool has_ready_rollback = admin_.FindReadyRollback() != nullptr;
  if (!replicas_.is_every_partition_covered() || recovery_.is_restoring() ||
      (!recovery_.is_active() && recovery_.NeedsFallback(committer_.head())) ||
      (recovery_.is_rolling_back() && !has_ready_rollback)) {
    EnterMode<WaitingMode>();
    return kDistantFuture;
  }
  if (recovery_.is_active()) {
    if (recovery_.is_rolling_back() || recovery_.NeedsCorrection(committer_.head())) {
      return EnterReplacementMode().Advance();
    }
    return EnterMode<ReplayMode>(ReplayMode::Parts{environment_, settings_, committer_, replicas_,
                                                   recovery_, attempts_})
        .Advance();
  }
  if (has_ready_rollback && step_.empty() && committer_.IsTableCurrent()) {
    return EnterReplacementMode().Advance();
  }
  return EnterMode<StepMode>(StepMode::Parts{environment_, settings_, peers_, checkpoints_, queue_,
                                             replicas_, estimator_, sizer_, failure_classifier_,
                                             admin_, reporter_, committer_, attempts_, step_})
      .Advance();
}

template <typename NextMode, typename... Arguments>
NextMode& Coordinator::EnterMode(Arguments... arguments) {
  NEUROCUT_CHECK(!committer_.is_committing());
  if (auto* mode = std::get_if<NextMode>(&mode_)) return *mode;
  attempts_.DiscardAttempt();
  return mode_.emplace<NextMode>(arguments...);
}

ReplacementMode& Coordinator::EnterReplacementMode() {
  return EnterMode<ReplacementMode>(ReplacementMode::Parts{
      environment_, admin_, checkpoints_, recovery_, committer_, attempts_, step_});
}

void Coordinator::CheckInvariants() const {
  replicas_.CheckInvariants();
  NEUROCUT_CHECK(step_.segments() == ListSegments(step_.batches()));
  committer_.CheckInvariants();
  attempts_.CheckInvariants();
  NEUROCUT_CHECK(committer_.FindHead() != nullptr || std::holds_alternative<StartupMode>(mode_));
  std::visit(
      [this](const auto& mode) {
        if constexpr (requires { mode.CheckInvariants(); }) {
          mode.CheckInvariants();
        } else {
          NEUROCUT_CHECK(!attempts_.has_attempt());
        }
      },
      mode_);
}

}  // namespace neurocut::training
