#pragma once

#include <vector>

#include "dataflow/role_assignment.h"
#include "training/administrator.h"
#include "training/checkpoint_planner.h"
#include "training/recovery.h"
#include "training/replica_tracker.h"

namespace neurocut::training {

// Builds the coordinator's answers to the servers' status messages.
class DesiredStateBuilder {
 public:
  // The reference arguments must outlive this object.
  DesiredStateBuilder(Epoch epoch, const runtime::Topology& topology,
                      const ReplicaTracker& replicas, const dataflow::RoleAssignment& roles,
                      const CheckpointPlanner& checkpoints, const Recovery& recovery,
                      const Administrator& admin)
      : epoch_(epoch),
        topology_(topology),
        replicas_(replicas),
        roles_(roles),
        checkpoints_(checkpoints),
        recovery_(recovery),
        admin_(admin) {}

  // `timestamp` is that of the status. `head` is null before the first commit.
  wire::Envelope BuildDesiredState(NodeId server, const wire::Timestamp& timestamp,
                                   const wire::Record* head);

 private:
  bool MayBeRestoring(NodeId server) const;
  // The members of its group from which `server` may copy deltas or a snapshot.
  std::vector<NodeId> ChooseSources(NodeId server) const;

  const Epoch epoch_;
  const runtime::Topology& topology_;
  const ReplicaTracker& replicas_;
  const dataflow::RoleAssignment& roles_;
  const CheckpointPlanner& checkpoints_;
  const Recovery& recovery_;
  const Administrator& admin_;
  wire::RecordId head_id_;  // Of the last `head`.
};

}  // namespace neurocut::training
