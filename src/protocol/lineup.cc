#include "protocol/lineup.h"

#include <algorithm>
#include <cmath>
#include <ranges>

namespace neurocut {

LineupSet::LineupSet(const Topology& topology, const ServerSet& servers) {
  std::vector<uint32_t> group_sizes;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    groups_.push_back(servers.ListGroupMembers(topology, PartitionId(index)));
    group_sizes.push_back(groups_.back().size());
  }
  std::ranges::sort(group_sizes);
  size_ = group_sizes.front() == 0 ? 0 : group_sizes[group_sizes.size() / 2];
}

Lineup LineupSet::BuildLineup(uint32_t index, uint32_t rotation) const {
  Lineup lineup;
  lineup.reserve(groups_.size());
  for (const std::vector<NodeId>& members : groups_) {
    lineup.push_back(members[index < members.size() ? index : rotation % members.size()]);
  }
  return lineup;
}

ServerSet ChooseTrainers(const Topology& topology, const ServerSet& view, uint32_t count) {
  ServerSet trainers;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    const std::vector<NodeId> members = view.ListGroupMembers(topology, PartitionId(index));
    for (const NodeId member : members | std::views::reverse | std::views::take(count)) {
      trainers.Insert(member);
    }
  }
  return trainers;
}

ServerSet ChooseScorers(const Topology& topology, const ServerSet& usable,
                        const ServerSet& trainers) {
  ServerSet scorers = usable;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    std::vector<NodeId> members = usable.ListGroupMembers(topology, PartitionId(index));
    const size_t member_count = members.size();
    std::erase_if(members, [&](NodeId member) { return !trainers.Contains(member); });
    if (member_count - members.size() < 2) continue;
    for (const NodeId trainer : members) scorers.Erase(trainer);
  }
  return scorers;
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
