#include "plan/replica_balance.h"

#include <algorithm>
#include <limits>
#include <map>
#include <ranges>
#include <string_view>
#include <tuple>

namespace neurocut::plan {

ReplicaNeed::ReplicaNeed(uint32_t cost, uint32_t replica_count)
    : missing_count(kPreferredMinReplicaCount - std::min(replica_count, kPreferredMinReplicaCount)),
      cost_per_replica(replica_count == 0 ? std::numeric_limits<double>::infinity()
                                          : static_cast<double>(cost) / replica_count) {}

ReplicaBalance::ReplicaBalance(const runtime::Topology& topology, std::span<const NodeId> servers)
    : topology_(topology), groups_(topology.partition_count) {
  // On one machine another replica adds no core, so the groups stay equal.
  const std::string& first_host = topology.GetMember(topology.servers().front()).host;
  has_equal_costs_ = topology.partition_costs.empty() ||
                     std::ranges::all_of(topology.servers(), [&](NodeId server) {
                       return topology.GetMember(server).host == first_host;
                     });
  for (const NodeId server : servers) AddServer(server, topology.GetPartition(server));
}

ReplicaNeed ReplicaBalance::GetNeed(PartitionId partition, int added_count) const {
  return {has_equal_costs_ ? 1 : topology_.partition_costs[partition.value()],
          static_cast<uint32_t>(std::ssize(GetServers(partition)) + added_count)};
}

std::pair<size_t, size_t> ReplicaBalance::CountNeighbors(const runtime::Member& server,
                                                         PartitionId partition) const {
  std::pair<size_t, size_t> counts;
  for (const NodeId other : GetServers(partition)) {
    const runtime::Member& member = topology_.GetMember(other);
    if (&member == &server) continue;
    counts.first += member.zone == server.zone ? 1 : 0;
    counts.second += member.host == server.host ? 1 : 0;
  }
  return counts;
}

void ReplicaBalance::AssignPartitions(std::span<runtime::Member> new_servers) const {
  std::vector<runtime::Member*> unassigned;
  std::map<std::string_view, int> unassigned_counts;  // By zone.
  for (runtime::Member& server : new_servers) {
    unassigned.push_back(&server);
    ++unassigned_counts[server.zone];
  }
  std::vector<std::vector<const runtime::Member*>> assigned(groups_.size());
  while (!unassigned.empty()) {
    const PartitionId partition(
        std::ranges::max(std::views::iota(0U, topology_.partition_count), {}, [&](uint32_t index) {
          return GetNeed(PartitionId(index), static_cast<int>(assigned[index].size()));
        }));
    const auto best = std::ranges::min_element(unassigned, {}, [&](const runtime::Member* server) {
      auto [zone_count, host_count] = CountNeighbors(*server, partition);
      zone_count +=
          std::ranges::count(assigned[partition.value()], server->zone, &runtime::Member::zone);
      host_count +=
          std::ranges::count(assigned[partition.value()], server->host, &runtime::Member::host);
      return std::tuple(zone_count, host_count, -unassigned_counts[server->zone]);
    });
    (*best)->partition = partition;
    --unassigned_counts[(*best)->zone];
    assigned[partition.value()].push_back(*best);
    unassigned.erase(best);
  }
}

std::optional<NodeId> ReplicaBalance::ChooseSurplusServer() const {
  std::vector<NodeId> candidates;
  for (const std::vector<NodeId>& group : groups_) {
    if (group.size() > 1) candidates.insert(candidates.end(), group.begin(), group.end());
  }
  if (candidates.empty()) return std::nullopt;
  return std::ranges::min(candidates, {}, [this](NodeId server) {
    const PartitionId partition = topology_.GetPartition(server);
    const auto [zone_count, host_count] = CountNeighbors(topology_.GetMember(server), partition);
    return std::tuple(GetNeed(partition, -1), ~zone_count, ~host_count, ~server.value());
  });
}

void ReplicaBalance::RemoveServer(NodeId server) {
  std::erase(groups_[topology_.GetPartition(server).value()], server);
}

}  // namespace neurocut::plan
