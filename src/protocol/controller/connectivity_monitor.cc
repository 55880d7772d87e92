#include "protocol/controller/connectivity_monitor.h"

#include <algorithm>

#include "protocol/timing.h"

namespace neurocut {
namespace {

// Controllers notice a node's failure or return at slightly different times.
constexpr Duration kPoorConnectivityTimeout = 1s;
// Servers report only to the coordinator, so a former one cannot see that its links have returned.
constexpr Duration kDemotionDuration = 30s;

}  // namespace

ConnectivityMonitor::ConnectivityMonitor(Environment& environment, const PeerTracker& peers)
    : environment_(environment),
      peers_(peers),
      status_times_(environment.topology().server_count(), kDistantPast) {}

void ConnectivityMonitor::ObserveServerStatus(NodeId server) {
  if (environment_.topology().GetRole(server) != Role::kServer) return;
  status_times_[server.value()] = environment_.GetTime();
}

void ConnectivityMonitor::FillHeartbeat(wire::Heartbeat& heartbeat) const {
  heartbeat.set_connectivity(GetConnectivity());
  heartbeat.set_reporting_servers(GetReportingServers().bytes());
}

// Links beyond a majority do not count. So every healthy controller has the highest value, whatever
// happens to its links into one faulty zone.
uint32_t ConnectivityMonitor::GetConnectivity() const {
  if (!peers_.HasStableMajority() || environment_.GetTime() < demotion_end_time_) return 0;
  const uint32_t gateway_majority = environment_.topology().gateway_count / 2 + 1;
  return 1 + std::min(peers_.CountReachableGateways(), gateway_majority);
}

ServerSet ConnectivityMonitor::GetReportingServers() const {
  const TimePoint min_time = environment_.GetTime() - GetStatusTimeout(environment_.topology());
  ServerSet servers;
  for (NodeId server; server.value() < status_times_.size(); server = server.GetNext()) {
    if (status_times_[server.value()] > min_time) servers.Insert(server);
  }
  return servers;
}

std::vector<const wire::Heartbeat*> ConnectivityMonitor::ListCandidateHeartbeats(
    NodeId coordinator) const {
  std::vector<const wire::Heartbeat*> heartbeats;
  for (const NodeId peer : environment_.topology().ListControllers()) {
    if (peer != environment_.self() && peer != coordinator && peers_.IsAlive(peer) &&
        peers_.IsCaughtUp(peer)) {
      heartbeats.push_back(&peers_.GetHeartbeat(peer));
    }
  }
  return heartbeats;
}

bool ConnectivityMonitor::HasBetterConnectedPeer(NodeId coordinator) const {
  return std::ranges::any_of(ListCandidateHeartbeats(coordinator),
                             [connectivity = GetConnectivity()](const wire::Heartbeat* heartbeat) {
                               return heartbeat->connectivity() > connectivity;
                             });
}

// A server that gets no answer from the coordinator reports to every controller. Returns whether,
// in some group, more members report only to one other controller than report to this one.
bool ConnectivityMonitor::IsCutOffFromGroup() const {
  const Topology& topology = environment_.topology();
  const ServerSet own_servers = GetReportingServers();
  for (const wire::Heartbeat* heartbeat : ListCandidateHeartbeats(environment_.self())) {
    std::vector<size_t> unreachable_counts(topology.partition_count);
    for (const NodeId server : ServerSet(heartbeat->reporting_servers()).ListServers()) {
      if (own_servers.Contains(server)) continue;
      const PartitionId partition = topology.GetPartition(server);
      if (++unreachable_counts[partition.value()] >
          own_servers.ListGroupMembers(topology, partition).size()) {
        return true;
      }
    }
  }
  return false;
}

bool ConnectivityMonitor::DecideResignation(TimePoint takeover_time) {
  const TimePoint now = environment_.GetTime();
  const bool is_cut_off_from_group =
      now - takeover_time > GetStatusInterval(environment_.topology()) && IsCutOffFromGroup();
  if (!is_cut_off_from_group && !HasBetterConnectedPeer(environment_.self())) {
    last_well_connected_time_ = now;
  }
  if (now - std::max(takeover_time, last_well_connected_time_) <= kPoorConnectivityTimeout) {
    return false;
  }
  if (is_cut_off_from_group) demotion_end_time_ = now + kDemotionDuration;
  return true;
}

}  // namespace neurocut
