#pragma once

#include <cstdint>
#include <optional>

#include "replication/election.h"
#include "training/administrator.h"
#include "training/attempt_driver.h"
#include "training/recovery.h"
#include "training/reporter.h"
#include "training/step_sizer.h"

namespace neurocut::training {

// Appends the records of one epoch to the log, one at a time. It owns the head, and fills in the
// fields that every kind of record has. Nothing else calls Election::Commit.
class Committer {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    runtime::Environment& environment;
    const replication::LogReplica& log;
    replication::Election& election;
    const replication::PeerTracker& peers;
    const StepSizer& sizer;
    ReplicaTracker& replicas;
    CheckpointPlanner& checkpoints;
    BatchQueue& batches;
    Administrator& admin;
    Reporter& reporter;
    const Recovery& recovery;
    Version initial_version;
  };

  explicit Committer(Parts parts);

  // The last committed record, or nullptr before the first.
  const wire::Record* FindHead() const { return head_ ? &*head_ : nullptr; }
  // These require a head.
  const wire::Record& head() const { return head_.value(); }
  Version head_version() const { return Version(head().version()); }
  // Whether the applied batch table has reached the head.
  bool IsTableCurrent() const;
  // Whether the record after the head may be committed.
  bool MayCommit() const;

  // Whether a commit's outcome is unknown. No attempt and no other commit may start meanwhile.
  bool is_committing() const { return committing_.has_value(); }
  TimePoint last_commit_time() const { return last_commit_time_; }
  // Whether `version` is committed, and a majority has synced the log up to it.
  bool IsPublished(Version version) const;

  // Greater than the id of every earlier attempt.
  wire::AttemptId AllocateAttemptId();
  // An attempt has removed servers from the view; see MayCommit.
  void ObserveExclusion() { last_exclusion_time_ = parts_.environment.GetTime(); }

  // An empty step after the head.
  wire::Record MakeNextRecord();
  // The next record, with the state that `attempt` has prepared.
  wire::Record MakeAttemptRecord(const AttemptDriver& attempt);
  // `attempt` is that of MakeAttemptRecord, or nullptr if `record` keeps the servers' state.
  void Commit(wire::Record record, const AttemptDriver* attempt = nullptr);
  // Makes the record of Commit the head once the election has decided it. Returns whether it did.
  [[nodiscard]] bool FinishCommitIfDecided();
  // Announces the head's state, which an attempt has prepared, and makes it that of the view.
  void PublishState();

  void CheckInvariants() const;

 private:
  uint64_t GetEpochId();

  const Parts parts_;
  const Epoch epoch_;
  const TimePoint start_time_;
  std::optional<wire::Record> head_;
  std::optional<wire::Record> committing_;  // The successor of head_, in epoch_.
  uint64_t initial_elapsed_ms_ = 0;
  std::optional<uint64_t> epoch_id_;  // Drawn at its first use.
  uint64_t attempt_count_ = 0;
  TimePoint last_exclusion_time_ = kDistantPast;
  TimePoint last_commit_time_ = kDistantPast;
};

}  // namespace neurocut::training
