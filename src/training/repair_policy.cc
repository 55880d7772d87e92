#include "training/repair_policy.h"

#include <algorithm>
#include <map>
#include <optional>
#include <tuple>

#include "plan/replica_balance.h"

namespace neurocut::training {
namespace {

using runtime::NodeState;
using runtime::Topology;

// This many silent servers are never widespread, nor is a quarter of all.
constexpr size_t kMaxIsolatedSilentCount = 3;

// Whether the group keeps two servers in sync and with working disks without `server`, in as many
// domains as before.
bool CanSpare(const Topology& topology, const ServerHealth& health, NodeId server) {
  const auto get_domain = [&](NodeId node) { return topology.failure_domains[node.value()]; };
  std::vector<uint32_t> domains;
  for (const NodeId peer :
       health.in_sync.ListGroupMembers(topology, topology.GetPartition(server))) {
    if (peer != server && topology.IsActive(peer) && !health.stalled_disks.Contains(peer)) {
      domains.push_back(get_domain(peer));
    }
  }
  return domains.size() >= 2 && (std::ranges::min(domains) != std::ranges::max(domains) ||
                                 domains.front() == get_domain(server));
}

std::optional<NodeId> ChooseDonor(const Topology& topology, const ServerHealth& health,
                                  const plan::ReplicaBalance& balance,
                                  const std::vector<bool>& is_changing, PartitionId recipient) {
  std::vector<NodeId> candidates = health.in_sync.ListServers();
  std::erase_if(candidates, [&](NodeId server) {
    const PartitionId source = topology.GetPartition(server);
    const bool is_available =
        topology.IsActive(server) || topology.GetState(server) == NodeState::kMoving;
    return !is_available || is_changing[source.value()] ||
           balance.GetNeed(source, -1) >= balance.GetNeed(recipient) ||
           !CanSpare(topology, health, server);
  });
  if (candidates.empty()) return std::nullopt;
  return std::ranges::min(candidates, {}, [&](NodeId server) {
    const PartitionId source = topology.GetPartition(server);
    return std::tuple(topology.IsActive(server), balance.GetNeed(source, -1),
                      balance.CountNeighbors(topology.GetMember(server), recipient),
                      ~server.value());
  });
}

}  // namespace

std::string DescribeWidespreadSilence(const Topology& topology, const runtime::ServerSet& silent) {
  struct Zone {
    size_t server_count = 0;
    size_t silent_count = 0;
  };
  std::map<std::string_view, Zone> zones;
  size_t server_count = 0;
  size_t silent_count = 0;
  for (const NodeId server : topology.servers()) {
    // A donor still counts, or its move could make its zone look silent and so cancel itself.
    if (!topology.IsActive(server) && topology.GetState(server) != NodeState::kMoving) continue;
    Zone& zone = zones[topology.GetMember(server).zone];
    ++zone.server_count;
    ++server_count;
    if (!silent.Contains(server)) continue;
    ++zone.silent_count;
    ++silent_count;
  }
  for (const auto& [name, zone] : zones) {
    if (zones.size() > 1 && zone.server_count > 1 && zone.silent_count == zone.server_count) {
      return fmt::format("all {} servers of zone {} are silent", zone.server_count, name);
    }
  }
  if (silent_count <= std::max(kMaxIsolatedSilentCount, server_count / 4)) return {};
  return fmt::format("{} of {} servers are silent", silent_count, server_count);
}

std::vector<ServerMove> PlanMoves(const Topology& topology, const ServerHealth& health) {
  std::vector<NodeId> replicas;
  std::vector<bool> is_changing(topology.partition_count);
  std::vector<PartitionId> recipients;
  for (const NodeId server : topology.servers()) {
    const PartitionId partition = topology.GetPartition(server);
    const NodeState state = topology.GetState(server);
    if (health.lost.Contains(server)) {
      if (state == NodeState::kActive) recipients.push_back(partition);
    } else if (state == NodeState::kActive || state == NodeState::kMoving) {
      replicas.push_back(server);
    } else if (state != NodeState::kDraining) {
      is_changing[partition.value()] = true;
    }
  }
  const plan::ReplicaBalance balance(topology, replicas);
  std::ranges::stable_sort(recipients, std::greater(),
                           [&](PartitionId partition) { return balance.GetNeed(partition); });
  std::vector<ServerMove> moves;
  for (const PartitionId recipient : recipients) {
    if (is_changing[recipient.value()]) continue;
    const std::optional<NodeId> donor =
        ChooseDonor(topology, health, balance, is_changing, recipient);
    if (!donor) continue;
    moves.push_back({*donor, recipient});
    is_changing[recipient.value()] = is_changing[topology.GetPartition(*donor).value()] = true;
  }
  return moves;
}

}  // namespace neurocut::training
