#include "protocol/lineup.h"

#include <algorithm>
#include <cmath>

namespace neurocut {

std::vector<uint32_t> ListUsableReplicas(const Topology& topology, const ServerSet& usable) {
  std::vector<uint32_t> usable_counts(topology.replica_count);
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    bool has_server = false;
    for (uint32_t index = 0; index < topology.replica_count; ++index) {
      if (!usable.Contains(topology.GetServer(partition, index))) continue;
      has_server = true;
      ++usable_counts[index];
    }
    if (!has_server) return {};
  }
  std::vector<uint32_t> replica_indices;
  for (uint32_t index = 0; index < topology.replica_count; ++index) {
    if (usable_counts[index] * 2 >= topology.partition_count) replica_indices.push_back(index);
  }
  if (replica_indices.empty()) {
    replica_indices.push_back(std::ranges::max_element(usable_counts) - usable_counts.begin());
  }
  return replica_indices;
}

Lineup BuildLineup(const Topology& topology, const ServerSet& usable, uint32_t replica_index,
                   uint32_t rotation) {
  Lineup lineup(topology.partition_count);
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    lineup[index] = topology.GetServer(PartitionId(index), replica_index);
    if (usable.Contains(lineup[index])) continue;
    const std::vector<NodeId> members = usable.ListGroupMembers(topology, PartitionId(index));
    lineup[index] = members[(rotation + replica_index) % members.size()];
  }
  return lineup;
}

wire::Routing ChooseRouting(uint32_t partition_count, bool /*is_training*/, uint32_t rotation) {
  constexpr uint32_t kMaxDirectPartitionCount = 6;
  constexpr uint32_t kMaxGridPartitionCount = 16;
  wire::Routing routing;
  routing.set_rotation(rotation);
  routing.set_uses_relays(partition_count > kMaxGridPartitionCount);
  routing.set_group_count(partition_count <= kMaxDirectPartitionCount
                              ? partition_count
                              : static_cast<uint32_t>(std::sqrt(partition_count * 0.75)));
  return routing;
}

Route MakeRoute(uint32_t partition_count, const wire::Routing& routing) {
  return {partition_count, routing.group_count(), routing.uses_relays(), routing.rotation()};
}

std::vector<NodeId> ListPossiblePeers(const Topology& topology, NodeId server) {
  const PartitionId own_partition = topology.GetPartition(server);
  ServerSet peers;
  const auto insert_group = [&](PartitionId partition) {
    for (const NodeId member : topology.ListGroupMembers(partition)) peers.Insert(member);
  };
  insert_group(own_partition);
  for (const bool is_training : {false, true}) {
    wire::Routing routing = ChooseRouting(topology.partition_count, is_training, 0);
    routing.set_uses_relays(false);  // The grid has the links of every rotation of the relays.
    for (const Hop& hop :
         MakeRoute(topology.partition_count, routing).PlanAllToAll(own_partition)) {
      std::ranges::for_each(hop.receivers, insert_group);
    }
  }
  peers.Erase(server);
  return peers.ListServers();
}

}  // namespace neurocut
