#pragma once

#include <optional>
#include <span>
#include <vector>

#include "training/replica_tracker.h"

namespace neurocut::training {

// Which checkpoints the running servers hold, by their last reports. It stores nothing that
// changes, so all instances over one tracker agree.
class CheckpointInventory {
 public:
  // The arguments must outlive this object.
  CheckpointInventory(const runtime::Topology& topology, const ReplicaTracker& replicas);

  // Whether the server runs, and reports that its disk hangs or is slow.
  bool HasStalledDisk(NodeId server) const;
  // Valid until the server's next report. Null unless the server runs and holds that checkpoint.
  const wire::HeldCheckpoint* FindCopy(NodeId server, PartitionId partition,
                                       const wire::StateId& state) const;
  bool HoldsCheckpoint(NodeId server, PartitionId partition, const wire::StateId& state) const {
    return FindCopy(server, partition, state) != nullptr;
  }
  // Whether a scrub has covered the memory that wrote the server's copy.
  bool HoldsScrubbedCopy(NodeId server, PartitionId partition, const wire::StateId& state) const;
  // For each of `states` and then for each partition, the running servers that hold its checkpoint.
  std::vector<std::vector<std::vector<NodeId>>> ListHolders(
      const std::vector<wire::StateId>& states) const;
  // How many failure domains must hold each partition of a checkpoint: two, or the only one.
  size_t required_domain_count() const;
  // Outgoing servers do not count, so their copies are replaced.
  bool SpansRequiredDomains(std::span<const NodeId> servers) const;
  // A partition whose checkpoint of `state` no running server holds.
  std::optional<PartitionId> FindUnavailable(const wire::StateId& state) const;
  // The partitions whose checkpoint of `state` running servers hold in too few domains, ascending.
  std::vector<PartitionId> ListUnderReplicated(const wire::StateId& state) const;
  // Whether `server` has a copy of `state` for which working disks are no substitute, because they
  // hold that partition in too few domains.
  bool IsCopyNeeded(NodeId server, const wire::StateId& state) const;
  // Whether each partition has scrubbed copies of `state` in the required domains.
  bool HasEnoughScrubbedCopies(const wire::StateId& state) const;

 private:
  const runtime::Topology& topology_;
  const ReplicaTracker& replicas_;
};

}  // namespace neurocut::training
