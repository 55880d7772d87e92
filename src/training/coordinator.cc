#include "training/coordinator.h"

#include <algorithm>

#include "replication/lineage.h"
#include "runtime/timing.h"

namespace neurocut::training {
namespace {

// An idle cluster commits empty steps, which prove that its version is still the newest.
constexpr Duration kIdleCommitInterval = 100ms;
// Supervision reads every server's status, so a large cluster's slower reports also slow it.
constexpr Duration kMinSupervisionInterval = 25ms;
constexpr int kSupervisionsPerStatusInterval = 8;
// The first record waits this long for all servers, once it has one for each partition.
constexpr Duration kStartupTimeout = 5s;
constexpr int kMaxTimeoutScale = 16;
// Further passes keep the servers computing while one is in an exchange.
constexpr uint32_t kPassesInFlightPerOwner = 16;

wire::Roster GetInitialRoster(const wire::Record* head, const StepPacer& pacer) {
  if (head != nullptr) return head->roster();
  wire::Roster roster;
  roster.set_trainer_count(pacer.trainer_count());
  return roster;
}

void NotifyGateways(runtime::Environment& environment, const wire::Record& record) {
  std::vector<NodeId> gateways(environment.topology().gateway_count);
  for (uint32_t index = 0; index < gateways.size(); ++index) {
    gateways[index] = environment.topology().GetGateway(index);
  }
  wire::Envelope message;
  *message.mutable_commit_notice() = record;
  environment.Multicast(gateways, message);
}

}  // namespace

Coordinator::Coordinator(runtime::Environment& environment, const model::ModelSettings& settings,
                         replication::LogReplica& log, replication::Election& election,
                         const replication::PeerTracker& peers,
                         const replication::ConnectivityMonitor& connectivity,
                         Duration checkpoint_interval)
    : environment_(environment),
      settings_(settings),
      log_(log),
      election_(election),
      peers_(peers),
      epoch_(election.locator().epoch()),
      start_time_(environment.GetTime()),
      membership_(environment, connectivity),
      queue_(environment, log.applied_batch_table()),
      pacer_(environment.topology()),
      failure_classifier_(environment),
      roster_planner_(environment, GetInitialRoster(log.head(), pacer_)),
      checkpoints_(environment, membership_, roster_planner_.roster(), checkpoint_interval),
      recovery_(environment, log, membership_, connectivity),
      desired_states_(environment.topology(), epoch_, membership_, roster_planner_, checkpoints_,
                      recovery_),
      reporter_(environment, membership_, checkpoints_, recovery_, peers),
      initial_elapsed_ms_(log.head() == nullptr ? 0 : log.head()->elapsed_ms()),
      timing_(environment.topology()),
      next_segment_key_(epoch_.value(), 0),
      last_uncovered_time_(start_time_) {
  if (log.head() == nullptr) {
    membership_.Reset(runtime::MakeInitialState(settings), {});
  } else {
    head_ = *log.head();
    membership_.Reset(head_->state(), runtime::ServerSet(head_->view()));
    pacer_.ResumeFrom(head_->step_row_limit(), head_->roster().trainer_count());
  }
  environment.Log(runtime::Severity::kInfo, fmt::format("coordinating epoch {}", epoch_.value()));
}

void Coordinator::HandleMessage(NodeId sender, wire::Envelope& message) {
  if (message.has_server_status()) {
    HandleStatus(sender, std::move(*message.mutable_server_status()));
  } else if (message.has_submissions()) {
    queue_.Submit(sender, *message.mutable_submissions(), pacer_.GetMaxWaitingRows());
  } else if (message.has_segment_stored()) {
    if (step_) step_->HandleSegmentStored(sender, message.segment_stored());
  } else if (message.has_report_query()) {
    SendReport(sender, message.report_query().request_id());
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
  roster_planner_.ObserveDelays(status);
  membership_.HandleStatus(server, std::move(status));
  environment_.Send(
      server, desired_states_.BuildDesiredState(server, timestamp, head_ ? &*head_ : nullptr));
}

void Coordinator::SendReport(NodeId gateway, uint64_t request_id) {
  wire::Envelope message;
  message.mutable_query_reply()->set_request_id(request_id);
  wire::ClusterReport& report = *message.mutable_query_reply()->mutable_report();
  report = reporter_.MakeReport(head_ ? &*head_ : nullptr);
  report.set_epoch(epoch_.value());
  report.set_has_user_batches(log_.applied_batch_table().has_user_batches());
  report.set_producer_count(log_.applied_batch_table().producer_count());
  report.set_resident_producer_count(log_.applied_batch_table().resident_producer_count());
  report.set_resident_range_count(log_.applied_batch_table().resident_range_count());
  report.set_backlog_rows(queue_.waiting_row_count());
  environment_.Send(gateway, message);
}

TimePoint Coordinator::Advance() {
  if (committing_ && !election_.is_committing()) FinishCommit();
  queue_.ReleaseAnswers([this](Version version) {
    return head_ && version <= Version(head_->version()) && peers_.IsPublished(version);
  });
  if (committing_) return kDistantFuture;
  if (environment_.GetTime() >= next_supervision_time_) Supervise();
  TimePoint deadline = std::min(next_supervision_time_, AdvanceAttempt());
  if (!election_.is_coordinator() || committing_ || !head_ || recovery_.is_restoring() ||
      !membership_.is_every_partition_covered()) {
    return deadline;
  }
  return std::min(deadline, recovery_.is_active() ? AdvanceReplay() : AdvanceStep());
}

void Coordinator::Supervise() {
  const TimePoint now = environment_.GetTime();
  const runtime::Topology& topology = environment_.topology();
  next_supervision_time_ =
      now + std::max(kMinSupervisionInterval,
                     runtime::GetStatusInterval(topology) / kSupervisionsPerStatusInterval);
  membership_.ExcludeUnreachableServers();
  if (!attempt_) membership_.AdmitServers();
  roster_planner_.Advance(membership_.view(), pacer_.trainer_count());
  checkpoints_.UpdateWriters();
  if (!head_) return CommitFirstRecordIfReady();
  if (recovery_.Supervise(*head_)) attempt_.reset();
  if (membership_.is_every_partition_covered() && !recovery_.is_active()) {
    checkpoints_.Advance(*head_);
  }
}

void Coordinator::CommitFirstRecordIfReady() {
  const runtime::Topology& topology = environment_.topology();
  const TimePoint now = environment_.GetTime();
  if (!membership_.is_every_partition_covered()) {
    last_uncovered_time_ = now;
    return;
  }
  if (membership_.view().ListServers().size() < topology.server_count() &&
      now - last_uncovered_time_ < kStartupTimeout) {
    return;
  }
  model::Digest digest = 0;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    const wire::ServerStatus* status = membership_.FindStatus(
        membership_.view().ListGroupMembers(topology, PartitionId(index)).front());
    if (status == nullptr || !status->has_state()) return;
    digest += status->digest();
  }
  Commit(MakeFirstRecord(settings_, digest));
}

// Ends an attempt that cannot succeed. The step stays, and gets a new attempt.
TimePoint Coordinator::AdvanceAttempt() {
  if (!attempt_) return kDistantFuture;
  if (attempt_->needs_restart()) attempt_->Restart(++attempt_count_);
  const TimePoint deadline = attempt_->Advance();
  if (const auto failure = attempt_->TakeFollowerFailure()) ExcludeSuspects(*failure);
  if (const uint64_t count = membership_.view_change_count();
      std::exchange(handled_view_change_count_, count) != count) {
    attempt_->RetainFollowers(membership_.GetNextView());
  }
  if (attempt_->is_prepared() && membership_.is_every_partition_covered()) return kDistantFuture;
  const Duration duration = environment_.GetTime() - attempt_->start_time();
  if (attempt_->failure()) {
    HandleFailedAttempt();
  } else if (membership_.is_attempt_intact()) {
    if (recovery_.is_active() || step_->batch_count() == 1 ||
        duration < timing_.timeout_scale * pacer_.GetAttemptTimeout()) {
      return deadline;
    }
    environment_.Log(
        runtime::Severity::kWarning,
        fmt::format("splitting a step of {} rows that is too slow", step_->row_count()));
    pacer_.ObserveTimeout(step_->row_count(), step_->last_batch_row_count());
    WithdrawStep();
  }
  attempt_.reset();
  membership_.AdmitServers();
  return kDistantFuture;
}

void Coordinator::ExcludeSuspects(const StallVerdict& failure) {
  membership_.Exclude(failure.suspects, failure.reason);
  last_exclusion_time_ = environment_.GetTime();
}

void Coordinator::HandleFailedAttempt() {
  const StallVerdict failure = *attempt_->failure();
  // A replayed step has been computed before, so its batches are not at fault.
  FailureClassifier::Blame blame{.is_on_suspects = true};
  if (!recovery_.is_active())
    blame = failure_classifier_.ClassifyFailure(failure, membership_.view());
  if (blame.is_on_suspects) {
    ExcludeSuspects(failure);
    if (failure.suspects.empty()) {
      environment_.Log(runtime::Severity::kWarning, "repeating an attempt: " + failure.reason);
    }
    // The second failure in a row may mean that the timeouts are too short for this cluster.
    if (++failed_attempt_count_ > 1) {
      timing_.timeout_scale = std::min(2 * timing_.timeout_scale, kMaxTimeoutScale);
    }
  }
  if (blame.is_on_batches) {
    const std::string& error = blame.is_on_suspects ? failure.reason : failure.computation_error;
    const size_t batch_count = step_->batch_count();
    environment_.Log(runtime::Severity::kWarning,
                     fmt::format("cannot compute a step of {} batches: {}", batch_count, error));
    WithdrawStep();
    queue_.BisectFailedBatches(batch_count, error);
  } else if (!recovery_.is_active() && pacer_.ObserveFailure(step_->row_count())) {
    // A shorter step ends the gap between commits sooner.
    WithdrawStep();
  }
}

void Coordinator::WithdrawStep() {
  step_start_time_ = kDistantPast;  // Its replacement does not wait for the step interval.
  attempt_.reset();
  std::exchange(step_, std::nullopt)->ReturnBatches(queue_);
}

void Coordinator::StartAttempt(const wire::Record& base, std::span<const wire::Segment> segments,
                               const wire::StateId* replayed_state) {
  membership_.AdmitServers();
  runtime::ServerSet owners = roster_planner_.ChooseOwners(membership_.view());
  uint32_t owners_per_group = roster_planner_.roster().trainer_count();
  std::vector<float> speeds = roster_planner_.EstimateSpeeds();
  if (replayed_state != nullptr) {
    // No score is served during a replay, so every server trains, over the links that it has.
    owners = membership_.view();
    owners_per_group = environment_.topology().GetReplicaCount(PartitionId(0));
    std::ranges::fill(speeds, 1);
  }
  AttemptPlan plan{.base = base,
                   .segments = segments,
                   .participants = membership_.BeginAttempt(std::move(owners)),
                   .roster = roster_planner_.roster(),
                   .speeds = std::move(speeds),
                   .passes_in_flight = kPassesInFlightPerOwner * owners_per_group,
                   .last_commit_time = last_commit_time_};
  plan.id.set_epoch(epoch_.value());
  plan.id.set_number(++attempt_count_);
  if (replayed_state != nullptr) {
    plan.result = *replayed_state;
  } else {
    plan.result.set_version(base.version() + 1);
    *plan.result.mutable_attempt() = plan.id;
  }
  attempt_.emplace(environment_, settings_, std::move(plan), timing_);
}

// A coordinator that can only send finds every server outside its own zone silent. Its write would
// still reach etcd, and commit a state that only the cut-off servers hold.
bool Coordinator::MayCommit() const {
  return peers_.IsPublished(Version(head_->version())) &&
         peers_.HasHeardMajorityAfter(last_exclusion_time_);
}

// An attempt without batches gives the replayed state the next version.
TimePoint Coordinator::AdvanceCorrection() {
  if (!attempt_) {
    wire::Record base = recovery_.position();
    base.set_version(head_->version());
    StartAttempt(base, {}, nullptr);
    return environment_.GetTime();
  }
  if (!attempt_->is_prepared() || !MayCommit()) return kDistantFuture;
  // A waiting step's segments were proposed for the version that the correction takes.
  if (step_) std::exchange(step_, std::nullopt)->ReturnBatches(queue_);
  checkpoints_.Reset();
  wire::Record record = MakeNextRecord();
  recovery_.FillCorrection(record);
  *record.mutable_state() = attempt_->plan().result;
  Commit(std::move(record));
  return kDistantFuture;
}

TimePoint Coordinator::AdvanceReplay() {
  if (recovery_.NeedsCorrection(*head_)) return AdvanceCorrection();
  const Recovery::ReplayStep* step = recovery_.GetNextStep();
  if (step == nullptr) return kDistantFuture;
  if (!attempt_) {
    StartAttempt(recovery_.position(), *step->segments, &step->record.state());
    return environment_.GetTime();
  }
  if (!attempt_->is_prepared()) return kDistantFuture;
  const StatusOr<bool> is_accepted = recovery_.AcceptStep(settings_, attempt_->result());
  if (!is_accepted.ok()) {
    environment_.Halt(is_accepted.status());
    return kDistantFuture;
  }
  attempt_.reset();
  if (!*is_accepted) return environment_.GetTime();
  failed_attempt_count_ = 0;
  membership_.FinishAttempt(step->record.state());
  membership_.StartAdmissionDelays();
  recovery_.FinishStep(*head_);
  return environment_.GetTime();
}

TimePoint Coordinator::AdvanceStep() {
  const TimePoint now = environment_.GetTime();
  const Version head_version(head_->version());
  if (!step_) {
    if (log_.applied_batch_table().version() != head_version) return kDistantFuture;
    const bool has_work = queue_.has_waiting_batches() || queue_.has_unassigned_answers();
    const TimePoint start_time = has_work ? step_start_time_ + pacer_.GetStepInterval()
                                          : last_commit_time_ + kIdleCommitInterval;
    if (now < start_time) return start_time;
    ProposeStep();
  }
  const bool may_commit = MayCommit();
  if (!step_) {
    if (!may_commit) return kDistantFuture;
    step_start_time_ = now;
    membership_.AdmitServers();
    Commit(MakeNextRecord());
    return kDistantFuture;
  }
  if (!attempt_) {
    StartAttempt(*head_, step_->segments(), nullptr);
    return now;
  }
  if (attempt_->is_prepared() && step_->is_durable() && may_commit) CommitStep();
  return step_->Advance();
}

void Coordinator::ProposeStep() {
  pacer_.set_owner_count(
      roster_planner_.ChooseOwners(membership_.view()).CountSmallestGroup(environment_.topology()));
  std::vector<wire::Batch> batches = queue_.TakeBatches(pacer_.GetNextStepRows());
  if (batches.empty()) return;
  step_start_time_ = environment_.GetTime();
  uint64_t row_count = 0;
  for (const wire::Batch& batch : batches) row_count += batch.labels().size();
  step_.emplace(environment_, log_, Version(head_->version()).GetNext(), std::move(batches),
                pacer_.ChooseSegmentCount(row_count), pacer_.GetLogWriteDuration(),
                next_segment_key_);
}

wire::Record Coordinator::MakeNextRecord() {
  wire::Record record = *head_;
  record.set_version(head_->version() + 1);
  record.set_previous_record_hash(replication::HashRecord(*head_));
  record.clear_segments();
  checkpoints_.FillRecord(record);
  return record;
}

void Coordinator::CommitStep() {
  wire::Record record = MakeNextRecord();
  *record.mutable_state() = attempt_->plan().result;
  StatusOr<StepSummary> summary =
      FillRecord(settings_, *head_, step_->segments(), attempt_->result(), record);
  if (!summary.ok()) return environment_.Halt(summary.status());
  step_summary_ = *std::move(summary);
  failure_classifier_.ObservePreparedStep();
  pacer_.ObserveAttempt(step_->row_count(), attempt_->duration());
  failed_attempt_count_ = 0;
  timing_.timeout_scale = std::max(1, timing_.timeout_scale / 2);
  Commit(std::move(record));
}

void Coordinator::Commit(wire::Record record) {
  record.set_epoch(epoch_.value());
  if (!head_ || head_->epoch() != record.epoch()) {
    replication::AppendEpochStart(environment_.DrawRandomBits(), record);
  }
  record.set_coordinator(environment_.self().value());
  record.set_arithmetic_version(model::kArithmeticVersion);
  record.set_view(membership_.GetNextView().bytes());
  *record.mutable_roster() = roster_planner_.roster().message();
  record.set_step_row_limit(pacer_.max_step_rows());
  record.set_elapsed_ms(initial_elapsed_ms_ + (environment_.GetTime() - start_time_) / 1ms);
  peers_.CopyTimestamps(record);
  queue_.AssignAnswers(Version(record.version()));
  reporter_.ObserveCommitStart(attempt_ ? &*attempt_ : nullptr);
  election_.Commit(record);
  committing_ = std::move(record);
}

void Coordinator::FinishCommit() {
  head_ = std::exchange(committing_, std::nullopt);
  last_commit_time_ = environment_.GetTime();
  membership_.StartAdmissionDelays();
  reporter_.ObserveCommitEnd(Version(head_->version()));
  if (recovery_.is_active()) {
    recovery_.FinishCorrection(*head_);
    membership_.FinishAttempt(head_->state());
    attempt_.reset();
  }
  if (!step_) return;
  NotifyGateways(environment_, *head_);
  step_->AnswerBatches(settings_, attempt_->result(), queue_);
  membership_.FinishAttempt(head_->state());
  reporter_.ObserveStep(std::move(step_summary_), last_commit_time_ - step_start_time_);
  attempt_.reset();
  step_.reset();
}

}  // namespace neurocut::training
