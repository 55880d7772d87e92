#pragma once

#include <map>
#include <memory>
#include <optional>
#include <string>
#include <vector>

#include "dataflow/work_estimator.h"
#include "replication/log_replica.h"
#include "training/replica_tracker.h"
#include "training/step.h"

namespace neurocut::training {

// Rebuilds the committed state when some partition has lost it from the memory of every connected
// server: all servers return to a checkpoint, and the coordinator replays the log on them. Steps
// are deterministic, so this is always safe; it only costs time. If the partition has a lagging
// survivor, a PartialReplay comes first, which needs no checkpoint.
//
// It also replays from the fallback when a server has trained with memory that proved corrupt.
// A step that was committed with corrupt memory replays to another digest. The replay has then
// diverged: it goes on with the logged batches under new state ids, and the coordinator commits the
// result as a new version, the correction. A replay that ends on the checkpoint of a rollback,
// which has the snapshot's state id, needs one too.
//
// A correction that would lack an acknowledged batch waits for an operator to accept that. So does
// a replay after a memory error that cannot start at the fallback.
class Recovery {
 public:
  // The reference arguments must outlive this object. A correction may omit the batches of the
  // steps up to `accepted_omission_version`. The newest checkpoint may replace an unavailable
  // fallback of `lost_fallback_version`.
  Recovery(runtime::Environment& environment, replication::LogReplica& log,
           ReplicaTracker& replicas, const replication::ConnectivityMonitor& connectivity,
           const dataflow::WorkEstimator& estimator, Version accepted_omission_version,
           Version lost_fallback_version)
      : environment_(environment),
        log_(log),
        replicas_(replicas),
        connectivity_(connectivity),
        estimator_(estimator),
        accepted_omission_version_(accepted_omission_version),
        lost_fallback_version_(lost_fallback_version) {}

  // Whether the servers are at an older state than the log's head.
  bool is_active() const { return position_.has_value(); }
  bool is_restoring() const { return is_restoring_; }
  bool is_rolling_back() const { return is_rolling_back_; }
  // Whether the replay has ended, but lacks a batch whose omission is not accepted.
  bool is_blocked() const { return !omission_error_.empty(); }
  // Whether a server has trained with corrupt memory, and no replay has checked those steps yet.
  bool has_unverified_steps() const { return !unverified_steps_ids_.empty(); }
  // Whether a record must state that before the replay starts. That server may lose its disk.
  bool NeedsUnverifiedRecord(const wire::Record& head) const {
    return has_unverified_steps() && !is_active() && !head.has_unverified_steps();
  }
  // Whether no step may commit before a replay from the fallback of `head` has finished.
  bool NeedsFallback(const wire::Record& head) const;
  // For a new coordinator whose head has_unverified_steps.
  void InheritUnverifiedSteps() { unverified_steps_ids_[environment_.self()] = 1; }
  // What the cluster is waiting for, if anything.
  const std::string& detail() const { return is_blocked() ? omission_error_ : detail_; }

  // Starts or restarts a recovery if waiting cannot help, and ends the restore once the servers
  // have the checkpoint. Returns whether the servers' state has been reset.
  bool Supervise(const wire::Record& head);
  void FillDesiredState(NodeId server, wire::DesiredState& desired_state) const;

  // Makes `snapshot` the position(), and `servers`, which hold it, the view. Unless they cover
  // every partition, all servers restore it. The rollback is cancelled if a partition loses it.
  void StartRollback(const wire::Record& snapshot, const runtime::ServerSet& servers);
  // Returns to the servers that hold the state of `head`, as a new coordinator would.
  void CancelRollback(const wire::Record& head);

  // A step to replay. GetNextStep returns nullptr until the log has its record and segments.
  struct ReplayStep {
    wire::Record record;
    // Only the applied ones. After a divergence, a rejected one could be within the work limit.
    std::vector<LoggedBatch> batches;
    bool is_diverged = false;
  };
  ReplayStep* GetNextStep();
  // The record of the state that the servers hold. Requires is_active().
  const wire::Record& position() const { return *position_; }
  // Empty unless the replay is partial.
  const std::vector<Version>& held_versions() const { return held_versions_; }
  // `result` is that of replaying GetNextStep(). Returns false if the replay diverges here, and the
  // step must be repeated under its new id. Fails if the servers did not hold position().
  StatusOr<bool> AcceptStep(const model::ModelSettings& settings, const AttemptResult& result);
  void FinishStep(const wire::Record& head);

  // Whether every logged batch has been replayed without reaching the state of `head`, and every
  // omission is accepted. Requires is_active().
  bool NeedsCorrection(const wire::Record& head) const;
  // Gives `record` the replayed parameters, the checkpoint that they were replayed from, the
  // batches that they lack, and the snapshots of `admin_state` that hold wrong gradients.
  void FillCorrection(const wire::AdminState& admin_state, wire::Record& record) const;
  void FinishCorrection(const wire::Record& head);

 private:
  void ResetPosition(wire::Record position, const runtime::ServerSet& view);
  // Gives up position_, and admits the servers that hold the state of `head`.
  void ReturnToHead(const wire::Record& head);
  bool StartPartialReplay(const wire::Record& head);
  void UpdateUnverifiedSteps();
  bool IsStateLost(const std::vector<PartitionId>& partitions);
  // Whether waiting may bring `server` into the view, or make it a source of the state.
  bool MaySupplyState(NodeId server) const;
  // Such a server cannot copy position(), because only a restore replaces a state that is no older.
  bool IsAheadOfReplay(NodeId server) const;
  // The servers of `partition` that may join the view, and are connected to one of `sources`.
  std::vector<NodeId> ListConnectedMembers(PartitionId partition,
                                           std::span<const NodeId> sources) const;
  // Whether each of `partitions` has a server that still holds the state of `head`.
  bool HoldHeadState(const std::vector<PartitionId>& partitions, const wire::Record& head) const;
  void UpdateWorkingDiskTimes();
  // A stalled disk counts if it was seen to work within `max_stall_duration`.
  bool IsAvailable(const wire::Checkpoint& checkpoint, const std::vector<PartitionId>& partitions,
                   Duration max_stall_duration);
  void StartRestoreFrom(const wire::Checkpoint& checkpoint, const wire::Record& head);
  bool StartRestore(const wire::Record& head);
  void FinishRestoreIfReady(const wire::Record& head);
  bool HasReplayedLog(const wire::Record& head) const;
  // Those of rejected_batches_ that still count as applied, oldest first.
  std::vector<const LoggedBatch*> ListOmittedBatches() const;
  // Empty if there are none.
  std::string DescribeUnacceptedOmissions() const;
  // The first step after `version` that is not empty.
  std::optional<ReplayStep> FindStepAfter(Version version) const;

  runtime::Environment& environment_;
  replication::LogReplica& log_;
  ReplicaTracker& replicas_;
  const replication::ConnectivityMonitor& connectivity_;
  const dataflow::WorkEstimator& estimator_;
  const Version accepted_omission_version_;
  const Version lost_fallback_version_;
  std::string logged_fallback_error_;
  std::optional<wire::Record> position_;
  wire::Checkpoint checkpoint_;  // Where position_ started, unless the replay is partial.
  std::vector<Version> held_versions_;
  bool has_partial_replay_diverged_ = false;  // Only a restore finds the first wrong step.
  // The state that the last partial replays were to reach, and their number.
  wire::StateId partial_replay_state_;
  int partial_replay_count_ = 0;
  TimePoint fresh_report_time_ = kDistantPast;  // No restore follows a failed one before this.
  // The first version that replays from checkpoint_ to another digest than was committed.
  std::optional<uint64_t> diverged_version_;
  std::map<uint64_t, model::Digest> replayed_digests_;  // By the version of the step.
  // The batches that the replay has rejected, with the versions of their steps as last_version.
  std::vector<LoggedBatch> rejected_batches_;
  std::string omission_error_;  // It stays set while a server is out of the view.
  // The servers' ScrubStatus.unverified_steps_id: those that need a replay, those of them that
  // the present replay started with, and those that a replay has verified. The coordinator's own
  // id stands for an unknown server.
  std::map<NodeId, uint64_t> unverified_steps_ids_;
  std::map<NodeId, uint64_t> replayed_steps_ids_;
  std::map<NodeId, uint64_t> verified_steps_ids_;
  // No checkpoint can be restored, so the groups that lack the state resume from their own files.
  bool needs_local_resume_ = false;
  bool is_rolling_back_ = false;
  bool is_restoring_ = false;
  TimePoint restore_start_time_;
  int stalled_restore_count_ = 0;  // Since a restore last finished.
  // By server, when its disk was last not stalled. Only updated while a checkpoint is needed.
  runtime::NodeTable<TimePoint> working_disk_times_{kDistantPast};
  std::optional<TimePoint> covered_time_;  // Since when the restore has had enough servers.
  std::optional<ReplayStep> next_step_;
  std::string detail_;
};

}  // namespace neurocut::training
