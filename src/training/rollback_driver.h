#pragma once

#include <cstdint>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "training/checkpoint_inventory.h"
#include "training/recovery.h"
#include "training/replica_tracker.h"

namespace neurocut::training {

// Brings the servers to where one attempt without batches can commit a snapshot's parameters as the
// next version. It commits nothing, so it may be discarded at any time, with
// Recovery::CancelRollback. It uses the first method that is possible:
//   1. Every server in the view prepares the snapshot beside its newest state.
//   2. Half of each group leaves the view and restores the snapshot, and then replaces the view.
//   3. If downtime is allowed, every server restores the snapshot.
class RollbackDriver {
 public:
  static constexpr const char* kTooFewCopiesReason =
      "the running servers hold too few copies of the snapshot";

  // The reference arguments must outlive this object. No attempt before `id` may commit.
  // `snapshot` must not have the present state.
  RollbackDriver(runtime::Environment& environment, ReplicaTracker& replicas,
                 const replication::ReportTable& reports, Recovery& recovery,
                 wire::AdminRequest request, wire::Record snapshot, wire::AttemptId id);

  const wire::AdminRequest& request() const { return request_; }
  const wire::Record& snapshot() const { return snapshot_; }
  const wire::AttemptId& id() const { return id_; }
  // Whether the attempt may run and commit.
  bool is_ready() const { return is_ready_; }
  const std::string& pending_reason() const { return pending_reason_; }
  // Unless it is OK, the rollback must be refused.
  const Status& error() const { return error_; }

  // Returns false if a failure has interrupted the rollback, which must then be discarded.
  // While `is_awaited` is false, it neither replaces the view nor becomes ready.
  [[nodiscard]] bool Supervise(bool is_awaited);
  void FillDesiredState(NodeId server, wire::DesiredState& desired_state) const;

 private:
  enum class Phase { kPreparing, kRestoringHalf, kViewReplaced, kFailed };

  // Both return whether the attempt can run.
  bool SupervisePreparation();
  bool SuperviseRestore(bool is_awaited);
  // Whether the rollback proceeds without the group's `pending_count` slow members. Their time
  // limit starts once `finished_count` is as large.
  bool HasWaitedForSlowMembers(PartitionId partition, size_t finished_count, size_t pending_count);
  void HandleGroupFailure(NodeId server, const wire::RollbackResult& result);
  // The running members that are to restore the snapshot, or none if the group has no spare one.
  std::vector<NodeId> ChooseRestoringServers(PartitionId partition);
  void HandleGroupWithoutSpare(PartitionId partition, bool is_awaited);
  bool HasRestored(NodeId server) const;
  // Whether `server` has restarted twice since it was chosen to restore the snapshot.
  bool HasRestartedRepeatedly(NodeId server) const;
  void Fail(Status error);

  runtime::Environment& environment_;
  const runtime::Topology& topology_;
  ReplicaTracker& replicas_;
  const CheckpointInventory inventory_{topology_, replicas_};
  const replication::ReportTable& reports_;
  Recovery& recovery_;
  const wire::AdminRequest request_;
  const wire::Record snapshot_;
  const wire::AttemptId id_;
  Phase phase_ = Phase::kPreparing;
  TimePoint phase_start_time_ = environment_.GetTime();
  std::map<PartitionId, TimePoint> slow_member_deadlines_;  // Of this phase.
  bool is_ready_ = false;
  std::vector<std::vector<NodeId>> sources_;  // By partition.
  runtime::ServerSet restoring_servers_;
  std::map<NodeId, std::set<uint64_t>> chosen_incarnations_;
  // Never empty, since a gateway takes a reply without a reason for a final one.
  std::string pending_reason_ = "the rollback waits for the cluster to commit";
  std::string memory_error_;  // Why method 1 has failed.
  Status error_;
};

}  // namespace neurocut::training
