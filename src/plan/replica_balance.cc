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

// The coordinator runs this between two heartbeats, so the inner loop only reads counters.
void ReplicaBalance::AssignPartitions(std::span<runtime::Member> new_servers) const {
  struct Domain {
    std::vector<uint32_t> server_counts;  // By partition.
    int unassigned_count = 0;
  };
  struct Candidate {
    runtime::Member* server;
    Domain* zone;
    Domain* host;
  };
  using Domains = std::map<std::string_view, Domain>;
  const auto get_domain = [this](Domains& domains, std::string_view name) {
    Domain& domain = domains[name];
    domain.server_counts.resize(groups_.size());
    return &domain;
  };
  Domains zones;
  Domains hosts;
  for (size_t index = 0; index < groups_.size(); ++index) {
    for (const NodeId server : groups_[index]) {
      ++get_domain(zones, topology_.GetMember(server).zone)->server_counts[index];
      ++get_domain(hosts, topology_.GetMember(server).host)->server_counts[index];
    }
  }
  std::vector<Candidate> unassigned;
  for (runtime::Member& server : new_servers) {
    unassigned.push_back({&server, get_domain(zones, server.zone), get_domain(hosts, server.host)});
    ++unassigned.back().zone->unassigned_count;
  }
  std::vector<int> assigned_counts(groups_.size());
  while (!unassigned.empty()) {
    const uint32_t index = std::ranges::max(
        std::views::iota(0U, topology_.partition_count), {},
        [&](uint32_t other) { return GetNeed(PartitionId(other), assigned_counts[other]); });
    const auto best = std::ranges::min_element(unassigned, {}, [index](const Candidate& candidate) {
      return std::tuple(candidate.zone->server_counts[index], candidate.host->server_counts[index],
                        -candidate.zone->unassigned_count);
    });
    best->server->partition = PartitionId(index);
    --best->zone->unassigned_count;
    ++best->zone->server_counts[index];
    ++best->host->server_counts[index];
    ++assigned_counts[index];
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
