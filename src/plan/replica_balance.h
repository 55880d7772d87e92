// Which replica group gets the next server, and which can spare one (docs/architecture.md).
#pragma once

#include <compare>
#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "runtime/topology.h"

namespace neurocut::plan {

inline constexpr uint32_t kPreferredMinReplicaCount = 3;

// How much a group needs one more server: first up to kPreferredMinReplicaCount, then by its work.
struct ReplicaNeed {
  ReplicaNeed(uint32_t cost, uint32_t replica_count);
  auto operator<=>(const ReplicaNeed&) const = default;

  uint32_t missing_count;
  double cost_per_replica;
};

// The servers that count as replicas of each partition, while a change is planned.
class ReplicaBalance {
 public:
  // `topology` must outlive this object.
  ReplicaBalance(const runtime::Topology& topology, std::span<const NodeId> servers);

  const std::vector<NodeId>& GetServers(PartitionId partition) const {
    return groups_[partition.value()];
  }
  // With `added_count` more servers, which may be negative.
  ReplicaNeed GetNeed(PartitionId partition, int added_count = 0) const;
  // How many of the group's other servers share the zone, and then the host, of `server`.
  std::pair<size_t, size_t> CountNeighbors(const runtime::Member& server,
                                           PartitionId partition) const;

  // Sets the partition of each of `new_servers`, so that each group spreads over zones and hosts.
  void AssignPartitions(std::span<runtime::Member> new_servers) const;
  // The server that is needed least, unless every group has only one.
  std::optional<NodeId> ChooseSurplusServer() const;

  void AddServer(NodeId server, PartitionId partition) {
    groups_[partition.value()].push_back(server);
  }
  void RemoveServer(NodeId server);

 private:
  const runtime::Topology& topology_;
  bool has_equal_costs_;
  std::vector<std::vector<NodeId>> groups_;  // By partition.
};

}  // namespace neurocut::plan
