#pragma once

#include <cstdint>
#include <map>
#include <span>
#include <string>
#include <vector>

#include "training/checkpoint_inventory.h"
#include "training/checkpoint_planner.h"
#include "training/replica_tracker.h"

namespace neurocut::training {

// Maintains the copies of the checkpoints that cannot be written again: the snapshots and the
// fallback. It has lost copies replaced, and those that stood in for a failed server deleted. A
// copy of a snapshot whose writer has ended before its scrub is replaced by a scrubbed one.
class CopyPlanner {
 public:
  // The arguments must outlive this object.
  CopyPlanner(runtime::Environment& environment, const ReplicaTracker& replicas,
              const replication::ReportTable& reports, const CheckpointPlanner& checkpoints)
      : topology_(environment.topology()),
        replicas_(replicas),
        reports_(reports),
        checkpoints_(checkpoints) {}

  // Checks the copies of one snapshot, or of the fallback. Successive calls take them in turn.
  void CheckNextState(const wire::AdminState& state, const wire::Record& head);
  void FillDesiredState(NodeId server, wire::DesiredState& desired_state) const;

  // Marks the HEALTHY servers that lack a copy, or whose partition has too few, as LAGGING. It uses
  // only the servers' reports, so the result does not depend on earlier calls of CheckNextState.
  void MarkLaggingServers(const wire::AdminState& state, const wire::Record& head,
                          wire::ClusterReport& report) const;

 private:
  using CopiesByServer = std::map<NodeId, std::vector<wire::CheckpointLocation>>;

  // `holders` are the servers that can read that partition of `state`.
  void PlanCopies(PartitionId partition, const wire::StateId& state,
                  const std::vector<NodeId>& holders, bool is_snapshot, bool is_newest);
  // Whether each of `holders` has the same file as one of them that is in the partition's group.
  bool HaveWritersFile(PartitionId partition, const wire::StateId& state,
                       const std::vector<NodeId>& holders) const;
  void PlanUnscrubbedCopies(PartitionId partition, const wire::StateId& state,
                            const std::vector<NodeId>& holders);
  // The members of `holders` that `server` can copy from: the scrubbed ones, if there are any.
  std::vector<NodeId> ChooseSources(NodeId server, PartitionId partition,
                                    const wire::StateId& state,
                                    const std::vector<NodeId>& holders) const;
  // Empty if `holders` suffice for the health of `server`.
  std::string DescribeMissingCopy(NodeId server, const wire::Record& snapshot,
                                  std::span<const NodeId> holders) const;
  // Whether `server` has returned since the snapshot `state`, and the next replaced disk could take
  // the last scrubbed copy until its own counts.
  bool AwaitsScrubbedCopy(NodeId server, const wire::StateId& state,
                          std::span<const NodeId> holders) const;

  const runtime::Topology& topology_;
  const ReplicaTracker& replicas_;
  const CheckpointInventory inventory_{topology_, replicas_};
  const replication::ReportTable& reports_;
  const CheckpointPlanner& checkpoints_;
  uint64_t check_count_ = 0;
  CopiesByServer missing_copies_;   // The sources are the servers to copy from.
  CopiesByServer surplus_copies_;   // The sources are the servers whose copies remain.
  CopiesByServer scrubbed_copies_;  // The source knows that the same stream is scrubbed.
};

}  // namespace neurocut::training
