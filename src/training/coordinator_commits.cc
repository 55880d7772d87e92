// The part of Coordinator that builds and commits records.
#include <algorithm>

#include "replication/lineage.h"
#include "replication/open_segments.h"
#include "training/coordinator.h"

namespace neurocut::training {
namespace {

using Phase = AttemptDriver::Phase;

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

void Coordinator::CommitFirstRecordIfReady() {
  const runtime::Topology& topology = environment_.topology();
  const TimePoint now = environment_.GetTime();
  if (!replicas_.is_every_partition_covered()) {
    last_uncovered_time_ = now;
    return;
  }
  if (replicas_.view().ListServers().size() < topology.server_count() &&
      now - last_uncovered_time_ < environment_.tuning().startup_timeout) {
    return;
  }
  model::Digest digest = 0;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    const wire::ServerStatus* status = replicas_.FindStatus(
        replicas_.view().ListGroupMembers(topology, PartitionId(index)).front());
    if (status == nullptr || !status->has_state()) return;
    digest += status->digest();
  }
  Commit(MakeFirstRecord(settings_, digest));
}

// A coordinator that can only send finds every server outside its own zone silent. Its write would
// still reach etcd, and commit a state that only the cut-off servers hold.
bool Coordinator::MayCommit() const {
  return peers_.IsPublished(Version(head_->version())) &&
         peers_.HasHeardMajorityAfter(last_exclusion_time_);
}

// An attempt without batches gives the next version to parameters that no step from the head has
// computed: those of a rollback, or of a replay that has not reached the head's state.
TimePoint Coordinator::AdvanceReplacement() {
  if (!attempt_) {
    StartAttempt(recovery_.is_active() ? recovery_.position() : *head_, {});
    StartPreparing(nullptr);
    return environment_.GetTime();
  }
  if (attempt_->phase() != Phase::kPrepared || !MayCommit() || admin_.state() == nullptr) {
    return kDistantFuture;
  }
  // A waiting step's rejections refer to the state that is replaced.
  queue_.ReturnBatches(std::exchange(step_, {}));
  checkpoints_.Reset();
  wire::Record record = MakeAttemptRecord();
  if (admin_.FindReadyRollback() == nullptr) {
    recovery_.FillCorrection(*admin_.state(), record);
  } else if (Status status = admin_.FillRollbackRecord(attempt_->result().digest, record);
             !status.ok()) {
    environment_.Halt(std::move(status));
    return kDistantFuture;
  }
  Commit(std::move(record));
  return kDistantFuture;
}

std::optional<TimePoint> Coordinator::AdvanceAdminAction() {
  if (admin_.FindReadyRollback() != nullptr) return AdvanceReplacement();
  attempt_.reset();  // Its rollback is no longer ready.
  if (recovery_.is_active()) return kDistantFuture;
  const auto request = admin_.ChooseRequest(*head_, [this] { return AllocateAttemptId(); });
  if (!request) return std::nullopt;
  if (!MayCommit()) return kDistantFuture;
  wire::Record record = MakeNextRecord();
  admin_.FillRecord(*request, *head_, record);
  Commit(std::move(record));
  return kDistantFuture;
}

wire::Record Coordinator::MakeNextRecord() {
  wire::Record record = *head_;
  record.set_version(head_->version() + 1);
  record.set_previous_record_hash(replication::HashRecord(*head_));
  record.clear_segments();
  record.clear_admin_state();
  record.clear_omitted_batches();
  checkpoints_.FillRecord(record);
  return record;
}

wire::Record Coordinator::MakeAttemptRecord() {
  NEUROCUT_CHECK(attempt_->phase() == Phase::kPrepared);
  wire::Record record = MakeNextRecord();
  record.mutable_state()->set_version(record.version());
  *record.mutable_state()->mutable_attempt() = attempt_->plan().id;
  return record;
}

TimePoint Coordinator::CommitStepIfStored() {
  const bool is_stored =
      replication::HasMajorityStored(environment_.topology(), peers_, ListOpenSegments());
  if (is_stored || !MayCommit() || !peers_.HasLogMajority()) {
    confirmation_deadline_.reset();
    if (is_stored && MayCommit()) CommitStep();
    return kDistantFuture;
  }
  const TimePoint now = environment_.GetTime();
  if (!confirmation_deadline_) {
    confirmation_deadline_ = now + environment_.tuning().GetReplyTimeout();
  }
  if (now < *confirmation_deadline_) return *confirmation_deadline_;
  environment_.Log(runtime::Severity::kWarning,
                   "repeating a step: no majority of the controllers has its batches on disk");
  for (LoggedBatch& batch : step_) batch.last_version = Version();  // Gateways write them again.
  WithdrawStep();
  return now;
}

void Coordinator::CommitStep() {
  wire::Record record = MakeAttemptRecord();
  const Status status = FillRecord(settings_, *head_, step_, attempt_->result(), record);
  if (!status.ok()) return environment_.Halt(status);
  uint64_t byte_count = 0;
  uint64_t limited_size = 0;
  for (const LoggedBatch& batch : step_) {
    NEUROCUT_CHECK(batch.last_version >= Version(record.version()));
    byte_count += batch.header.row_byte_count();
    if (batch.max_step_rows != 0) limited_size += batch.size;
  }
  estimator_.ObserveWork(byte_count, attempt_->passes().work());
  weights_.ObserveStep(attempt_->preparation().CollectPassDurations());
  sizer_.ObserveAttempt(SumSizes(step_), attempt_->duration(), limited_size);
  failure_classifier_.ObservePreparedStep();
  failed_attempt_count_ = 0;
  timeout_scale_ = std::max(1U, timeout_scale_ / 2);
  Commit(std::move(record));
}

void Coordinator::Commit(wire::Record record) {
  record.set_epoch(epoch_.value());
  if (!head_ || head_->epoch() != record.epoch()) {
    replication::AppendEpochStart(GetEpochId(), record);
  }
  if (election_.accepted_loss().epoch() != 0) {
    *record.mutable_accepted_loss() = election_.accepted_loss();
  }
  record.set_coordinator(environment_.self().value());
  record.set_arithmetic_version(model::kArithmeticVersion);
  // A joiner holds no state until the attempt's result.
  const bool has_new_state = record.state() != replicas_.state();
  record.set_view((has_new_state ? replicas_.GetNextView() : replicas_.GetScoringView()).bytes());
  record.clear_format_1_roster();
  record.set_step_row_limit(sizer_.capacity());
  record.set_is_log_full(peers_.GetMajorityLogSpace() != wire::Heartbeat::SUFFICIENT);
  record.set_elapsed_ms(initial_elapsed_ms_ + (environment_.GetTime() - start_time_) / 1ms);
  peers_.CopyTimestamps(record);
  queue_.AssignAnswers(Version(record.version()));
  admin_.requests().ObserveCommitStart();
  reporter_.ObserveCommitStart(attempt_ && attempt_->phase() == Phase::kPrepared ? &*attempt_
                                                                                 : nullptr);
  election_.Commit(record);
  committing_ = std::move(record);
}

void Coordinator::FinishCommit() {
  head_ = std::exchange(committing_, std::nullopt);
  last_commit_time_ = environment_.GetTime();
  // The view only shrinks until a step commits, or servers that fail in turn could prevent that.
  if (step_.empty() || head_->state() != replicas_.state()) replicas_.StartAdmissionDelays();
  reporter_.ObserveCommitEnd(Version(head_->version()));
  admin_.ObserveCommitEnd(*head_);
  if (attempt_) attempt_->set_last_commit_time(last_commit_time_);
  if (head_->state() == replicas_.state()) return;
  if (recovery_.is_active()) recovery_.FinishCorrection(*head_);
  NotifyGateways(environment_, *head_);
  replicas_.FinishAttempt(head_->state());
  if (step_.empty()) return attempt_.reset();
  for (const LoggedBatch& batch : step_) queue_.AnswerBatch(batch);
  reporter_.ObserveStep(attempt_->result().summary, last_commit_time_ - step_start_time_);
  attempt_.reset();
  step_.clear();
}

}  // namespace neurocut::training
