#include "training/committer.h"

#include <utility>

#include "replication/lineage.h"
#include "runtime/cluster_version.h"

namespace neurocut::training {
namespace {

// Returns 0 unless `record`, the successor of `head`, belongs to an idle run.
uint64_t ChooseFirstIdleVersion(const wire::Record& head, const wire::Record& record) {
  if (runtime::GetClusterVersion(head) < runtime::kClusterVersion5 || !record.is_log_full() ||
      record.state() != head.state() || !record.segments().empty() || record.has_admin_state()) {
    return 0;
  }
  // A controller that skips the superseded records must still learn each of their epochs.
  const uint64_t version = head.first_idle_version();
  return version == 0 || replication::HasDroppedEpochOf(record, version) ? record.version()
                                                                         : version;
}

}  // namespace

Committer::Committer(Parts parts)
    : parts_(parts),
      epoch_(parts.election.locator().epoch()),
      start_time_(parts.environment.GetTime()) {
  if (parts.log.head() == nullptr) return;
  head_ = *parts.log.head();
  initial_elapsed_ms_ = head_->elapsed_ms();
}

bool Committer::IsTableCurrent() const {
  return parts_.log.applied_batch_table().version() == head_version();
}

// A coordinator that can only send finds every server outside its own zone silent. Its write would
// still reach etcd, and commit a state that only the cut-off servers hold.
bool Committer::MayCommit() const {
  return parts_.peers.IsPublished(head_version()) &&
         parts_.peers.HasHeardMajorityAfter(last_exclusion_time_);
}

bool Committer::IsPublished(Version version) const {
  return head_ && version <= head_version() && parts_.peers.IsPublished(version);
}

uint64_t Committer::GetEpochId() {
  if (!epoch_id_) epoch_id_ = parts_.environment.DrawRandomBits();
  return *epoch_id_;
}

wire::AttemptId Committer::AllocateAttemptId() {
  wire::AttemptId id;
  id.set_epoch(epoch_.value());
  id.set_number(replication::GetFirstAttemptNumber(GetEpochId()) + attempt_count_++);
  return id;
}

wire::Record Committer::MakeNextRecord() {
  wire::Record record = head();
  record.set_version(head().version() + 1);
  record.set_previous_record_hash(replication::HashRecord(head()));
  record.clear_segments();
  record.clear_label_weights();
  record.clear_admin_state();
  record.clear_omitted_batches();
  parts_.checkpoints.FillRecord(record);
  return record;
}

wire::Record Committer::MakeAttemptRecord(const AttemptDriver& attempt) {
  NEUROCUT_CHECK(attempt.phase() == AttemptDriver::Phase::kPrepared);
  wire::Record record = MakeNextRecord();
  record.mutable_state()->set_version(record.version());
  *record.mutable_state()->mutable_attempt() = attempt.plan().id;
  return record;
}

void Committer::Commit(wire::Record record, const AttemptDriver* attempt) {
  const bool has_new_state = record.state() != parts_.replicas.state();
  NEUROCUT_CHECK(!is_committing() && has_new_state == (attempt != nullptr));
  record.set_epoch(epoch_.value());
  if (!head_ || head_->epoch() != record.epoch()) {
    replication::AppendEpochStart(GetEpochId(), record);
    if (head_ && head_->lineage().empty()) {
      record.mutable_lineage(0)->set_previous_epoch_id(
          replication::DeriveEpochId(parts_.environment.topology(), *head_));
    }
  }
  if (parts_.election.accepted_loss().epoch() != 0) {
    *record.mutable_accepted_loss() = parts_.election.accepted_loss();
  }
  record.set_coordinator(parts_.environment.self().value());
  // A joiner holds no state until the attempt's result.
  if (has_new_state) {
    record.set_view(parts_.replicas.GetNextView().bytes());
  } else if (parts_.replicas.is_every_partition_covered()) {
    record.set_view(parts_.replicas.GetScoringView().bytes());
  }
  record.set_has_unverified_steps(parts_.recovery.has_unverified_steps());
  record.clear_format_1_roster();
  wire::RollbackCandidates& candidates = *record.mutable_rollback_candidates();
  candidates.set_initial_version(parts_.initial_version.value());
  candidates.set_checkpoint_target_version(parts_.checkpoints.GetTargetVersion());
  record.set_step_row_limit(parts_.sizer.capacity());
  record.set_is_log_full(parts_.peers.GetMajorityLogSpace() != wire::Heartbeat::SUFFICIENT);
  if (head_) record.set_first_idle_version(ChooseFirstIdleVersion(*head_, record));
  record.set_elapsed_ms(initial_elapsed_ms_ + (parts_.environment.GetTime() - start_time_) / 1ms);
  parts_.admin.FillRollbackPins(record);
  parts_.peers.CopyTimestamps(record);
  parts_.batches.AssignAnswers(Version(record.version()));
  parts_.admin.requests().ObserveCommitStart();
  parts_.reporter.ObserveCommitStart(attempt);
  // After a stop, a release may need a higher version.
  const runtime::VersionRange versions = runtime::GetSupportedClusterVersions();
  record.set_cluster_version(
      head_ ? std::max(record.cluster_version(), versions.min)
            : std::clamp(record.cluster_version(), versions.min, versions.max));
  runtime::AdaptRecordToRelease(record);
  parts_.election.Commit(record);
  committing_ = std::move(record);
}

bool Committer::FinishCommitIfDecided() {
  if (!committing_ || parts_.election.is_committing()) return false;
  head_ = std::exchange(committing_, std::nullopt);
  last_commit_time_ = parts_.environment.GetTime();
  parts_.reporter.ObserveCommitEnd(head_version());
  parts_.admin.ObserveCommitEnd(head());
  return true;
}

void Committer::PublishState() {
  wire::Envelope message;
  *message.mutable_commit_notice() = head();
  parts_.environment.Multicast(parts_.environment.topology().gateways, message);
  parts_.replicas.FinishAttempt(head().state());
}

void Committer::CheckInvariants() const {
  if (!committing_) return;
  NEUROCUT_CHECK(Epoch(committing_->epoch()) == epoch_);
  NEUROCUT_CHECK(!head_ || committing_->version() == head_->version() + 1);
}

}  // namespace neurocut::training
