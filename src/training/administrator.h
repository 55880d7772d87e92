#pragma once

#include <absl/functional/function_ref.h>

#include <optional>

#include "replication/log_replica.h"
#include "training/admin_queue.h"
#include "training/batch_queue.h"
#include "training/checkpoint_inventory.h"
#include "training/copy_planner.h"
#include "training/reconfigurator.h"
#include "training/rollback_driver.h"
#include "training/snapshot_planner.h"

namespace neurocut::training {

// The fields of `record` that describe what the model has learned.
wire::Record MakeSnapshotRecord(const wire::Record& record);

// Decides the coordinator's admin actions. Each one, also a refused one, is committed between steps
// as a record of its own, and nothing else changes the admin state. A resent request therefore gets
// the outcome of its first commit.
class Administrator {
 public:
  // The coordinator's parts, which must outlive this object.
  struct Parts {
    runtime::Environment& environment;
    const model::ModelSettings& settings;
    const replication::LogReplica& log;
    const replication::ReportTable& reports;
    ReplicaTracker& replicas;
    CheckpointPlanner& checkpoints;
    Recovery& recovery;
    BatchQueue& batches;
  };

  Administrator(Parts parts, SnapshotOptions options, Duration repair_delay);

  AdminQueue& requests() { return requests_; }
  const SnapshotPlanner& snapshots() const { return snapshots_; }
  // The state at the coordinator's head, or nullptr while the applied batch table lags.
  const wire::AdminState* state() const { return state_ ? &*state_ : nullptr; }
  bool has_rollback() const { return rollback_.has_value(); }
  // The rollback whose attempt may run and commit now, or nullptr.
  const RollbackDriver* FindReadyRollback() const;

  void Supervise(const wire::Record& head);
  // Until the admin state is known, it tells the server to keep every checkpoint.
  void FillDesiredState(NodeId server, wire::DesiredState& desired_state) const;
  // `head` is null before the first commit.
  void FillReport(const wire::Record* head, wire::ClusterReport& report) const;

  // Call it before each step, with the applied batch table at `head`. Returns the request to commit
  // now, if there is one. It may start a rollback, and then calls `allocate_attempt_id`.
  std::optional<wire::AdminRequest> ChooseRequest(
      const wire::Record& head, absl::FunctionRef<wire::AttemptId()> allocate_attempt_id);
  // Makes `record`, an empty step after `head`, that of the chosen `request`.
  void FillRecord(const wire::AdminRequest& request, const wire::Record& head,
                  wire::Record& record) const;
  // The same for the ready rollback. Fails if the servers' digests differ from the snapshot's.
  Status FillRollbackRecord(model::Digest partition_digest_sum, wire::Record& record) const;
  // Call it for every record, once that has its elapsed_ms.
  void FillRollbackPins(wire::Record& record);
  void ObserveCommitEnd(const wire::Record& head);

 private:
  // Returns whether the admin state at `head` is known.
  bool LoadState(const wire::Record& head);
  // Returns whether the request can be committed now, and otherwise starts what it waits for.
  bool AdvanceRequest(AdminQueue::Entry& entry, const wire::Record& head,
                      absl::FunctionRef<wire::AttemptId()> allocate_attempt_id);
  bool IsPendingRollback(const wire::AdminRequest& request) const;
  // Includes a rollback that waits to start, whose wait for a scrub each new snapshot would
  // restart.
  bool HasPendingRollback();
  // Until then, the copies and the sizes of the snapshots are only partly known.
  bool HaveServersReported() const;
  bool IsAutomaticSnapshotDue(const wire::Record& head) const;
  // The record of the newest complete checkpoint, or nullptr if that cannot become a snapshot.
  const wire::Record* FindCheckpointRecord(const wire::Record& head) const;
  // Among the listed and the expired ones.
  const wire::AdminAction* FindCommittedAction(const std::string& request_id) const;
  StatusOr<wire::Record> FindRollbackSnapshot(uint64_t version) const;
  // Returns false while a scrub may still show that the newest snapshot has wrong gradients. No
  // replay crosses a rollback, so that could not be shown after one.
  bool AwaitSnapshotScrub(const wire::Record& head);
  // Fails if the rollback must be refused before it starts.
  StatusOr<wire::Record> CheckRollback(const wire::AdminRequest& request,
                                       const wire::Record& head) const;
  Status ApplyRequest(const wire::Record& head, wire::AdminAction& action,
                      wire::Record& record) const;
  Status ChangeNodes(const wire::AdminRequest& request, wire::AdminAction& action,
                     wire::Record& record) const;
  wire::AdminAction MakeAction(const wire::AdminRequest& request, const wire::Record& record) const;
  std::optional<wire::AdminReply> MakeReply(const wire::AdminRequest& request,
                                            const wire::Record& head) const;
  // Whether the server's memory holds a snapshot, or is being overwritten.
  bool MayHoldSnapshot(NodeId server) const;
  void FillRollbackExpiry(wire::Record& record) const;
  void EndRollback();
  void UpdatePauses();
  void UpdateRunLimits(const wire::Record& head);

  const Parts parts_;
  const CheckpointInventory inventory_{parts_.environment.topology(), parts_.replicas};
  const Duration snapshot_interval_;
  const TimePoint start_time_;
  AdminQueue requests_;
  SnapshotPlanner snapshots_;
  CopyPlanner copies_;
  Reconfigurator reconfigurator_;
  std::optional<wire::AdminState> state_;  // At the coordinator's head.
  std::optional<RollbackDriver> rollback_;
  // An earlier coordinator was preparing a rollback, which rollback_ continues or soon may.
  bool has_inherited_rollback_ = false;
};

}  // namespace neurocut::training
