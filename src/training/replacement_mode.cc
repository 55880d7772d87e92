#include "training/replacement_mode.h"

namespace neurocut::training {

TimePoint ReplacementMode::Advance() {
  if (!parts_.attempts.has_attempt()) {
    StartAttempt();
    return parts_.environment.GetTime();
  }
  if (parts_.attempts.attempt().phase() == AttemptDriver::Phase::kPrepared &&
      parts_.committer.MayCommit() && parts_.admin.state() != nullptr) {
    CommitReplacement();
  }
  return kDistantFuture;
}

void ReplacementMode::StartAttempt() {
  const bool is_recovering = parts_.recovery.is_active();
  AttemptPlan plan{.base = is_recovering ? parts_.recovery.position() : parts_.committer.head(),
                   .is_replay = is_recovering};
  if (!is_recovering) plan.rollback_id = parts_.admin.FindReadyRollback()->id();
  parts_.attempts.StartAttempt(std::move(plan));
  parts_.attempts.StartPreparing();
}

void ReplacementMode::CommitReplacement() {
  const AttemptDriver& attempt = parts_.attempts.attempt();
  parts_.step.ReturnBatches();  // Their rejections refer to the state that is replaced.
  parts_.checkpoints.Reset();
  wire::Record record = parts_.committer.MakeAttemptRecord(attempt);
  record.set_last_replacement_version(record.version());
  if (parts_.admin.FindReadyRollback() == nullptr) {
    parts_.recovery.FillCorrection(*parts_.admin.state(), record);
  } else if (Status status = parts_.admin.FillRollbackRecord(attempt.result().digest, record);
             !status.ok()) {
    return parts_.environment.Halt(std::move(status));
  }
  parts_.committer.Commit(std::move(record), &attempt);
}

void ReplacementMode::FinishAttempt() {
  if (parts_.recovery.is_active()) parts_.recovery.FinishCorrection(parts_.committer.head());
  parts_.committer.PublishState();
  parts_.attempts.DiscardAttempt();
}

void ReplacementMode::CheckInvariants() const {
  const AttemptRunner& attempts = parts_.attempts;
  NEUROCUT_CHECK(!attempts.has_attempt() || attempts.attempt().plan().batches.empty());
  NEUROCUT_CHECK(!parts_.committer.is_committing() ||
                 (attempts.has_attempt() && parts_.step.empty()));
}

}  // namespace neurocut::training
