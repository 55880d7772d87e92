#include "replication/connectivity_monitor.h"

#include <algorithm>
#include <tuple>

#include "runtime/identifiers.h"

namespace neurocut::replication {
namespace {

auto GetSortKey(const wire::Connectivity& connectivity) {
  return std::tuple(connectivity.has_log_majority(), connectivity.has_stable_log_majority(),
                    connectivity.covers_every_partition(), connectivity.gateway_count(),
                    connectivity.reaches_half_of_each_group(), !connectivity.has_lossy_links());
}

}  // namespace

ViewCandidates ConnectivityMonitor::ListCandidates(const wire::Record& head,
                                                   const wire::StateId& state,
                                                   const runtime::ServerSet& view) const {
  const runtime::Topology& topology = environment_.topology();
  const LinkGraph& links = reports_.links();
  const std::vector<NodeId> controllers = topology.ListControllers();
  ViewCandidates candidates;
  runtime::ServerSet view_members;
  std::vector<std::vector<NodeId>> state_checkpoint_replicas(topology.partition_count);
  for (const NodeId node : topology.ListNodes()) {
    if (reports_.HoldsState(node, state, view)) {
      state_checkpoint_replicas[topology.GetPartition(node).value()].push_back(node);
      if (view.Contains(node)) view_members.Insert(node);
    }
    if (!reports_.IsReporting(node) || !links.AreConnected(environment_.self(), node)) continue;
    if (topology.GetRole(node) == runtime::Role::kServer) {
      candidates.servers.push_back(node);
      if (reports_.GetSilenceDuration(node) >
          environment_.tuning().GetStatusInterval(topology) * 3 / 2) {
        candidates.late_servers.Insert(node);
      }
    } else if (topology.GetRole(node) == runtime::Role::kGateway &&
               links.CountConnected(node, controllers) >= topology.majority()) {
      candidates.gateways.push_back(node);
    }
  }
  // `sources` has a list for each partition.
  const auto add_tier = [&](const std::vector<std::vector<NodeId>>& sources, bool needs_source) {
    runtime::ServerSet& tier = candidates.tiers.emplace_back();
    for (const NodeId server : candidates.servers) {
      if (!needs_source ||
          links.CountConnected(server, sources[topology.GetPartition(server).value()]) != 0) {
        tier.Insert(server);
      }
    }
  };
  candidates.tiers.push_back(std::move(view_members));
  add_tier(state_checkpoint_replicas, /*needs_source=*/true);
  for (const wire::Checkpoint* checkpoint : {&head.checkpoint(), &head.previous_checkpoint()}) {
    add_tier(reports_.ListCheckpointReplicas(checkpoint->state()),
             !runtime::IsInitialState(checkpoint->state()));
  }
  return candidates;
}

bool ConnectivityMonitor::HasStalledGroup(const runtime::ServerSet& servers,
                                          const runtime::ServerSet& late_servers) const {
  const runtime::Topology& topology = environment_.topology();
  const auto is_stalled = [&](NodeId server) {
    return late_servers.Contains(server) || !reports_.IsReportingSteadily(server);
  };
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    if (std::ranges::all_of(servers.ListGroupMembers(topology, PartitionId(index)), is_stalled)) {
      return true;
    }
  }
  return false;
}

TimePoint ConnectivityMonitor::Advance(const wire::Record& head, const wire::StateId& state,
                                       const runtime::ServerSet& view) {
  if (environment_.GetTime() < next_update_time_) return next_update_time_;
  const runtime::Topology& topology = environment_.topology();
  next_update_time_ = environment_.GetTime() + environment_.tuning().GetStatusInterval(topology);
  const ViewCandidates candidates = ListCandidates(head, state, view);
  const std::optional<ViewChoice> choice = ChooseView(topology, reports_.links(), candidates);

  // A choice must cover a stalled group too, and so omits every server that has waited for it.
  const bool keeps_candidates = choice && HasStalledGroup(choice->servers, candidates.late_servers);
  disconnected_servers_ = {};
  connectivity_.set_covers_every_partition(choice.has_value());
  connectivity_.set_gateway_count(choice ? choice->gateways.size() : 0);
  connectivity_.set_has_lossy_links(reports_.HasLossyLinks());
  connectivity_.set_reaches_half_of_each_group(true);
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    const std::vector<NodeId>& members = topology.ListGroupMembers(PartitionId(index));
    size_t candidate_count = 0;
    for (const NodeId server : members) {
      const bool is_candidate = std::ranges::binary_search(candidates.servers, server);
      candidate_count += is_candidate ? 1 : 0;
      if (choice && !choice->servers.Contains(server) && reports_.IsReporting(server) &&
          !(is_candidate && keeps_candidates)) {
        disconnected_servers_.Insert(server);
      }
    }
    if (2 * candidate_count < members.size()) connectivity_.set_reaches_half_of_each_group(false);
  }
  RequestLinkScans();
  return next_update_time_;
}

// The policy takes an untested link to work. A node with one broken link probably has more, and
// finding them one view after another would take too long.
void ConnectivityMonitor::RequestLinkScans() {
  runtime::ServerSet nodes;
  for (const NodeId node : environment_.topology().ListNodes()) {
    if (!reports_.IsReportingSteadily(node)) continue;
    for (const NodeId peer : reports_.links().GetUnreachableNodes(node).ListServers()) {
      if (environment_.topology().IsMember(peer) && reports_.IsReportingSteadily(peer)) {
        nodes.Insert(node);
        nodes.Insert(peer);
      }
    }
  }
  if (nodes.bytes().empty()) return;
  wire::Envelope message;
  message.mutable_link_scan_request();
  environment_.Multicast(nodes.ListServers(), message);
}

// Links to controllers beyond a majority do not count. So all healthy controllers are equal in
// them, whatever happens to their links into one faulty zone.
wire::Connectivity ConnectivityMonitor::GetConnectivity() const {
  wire::Connectivity connectivity = connectivity_;
  connectivity.set_has_log_majority(peers_.HasLogMajority());
  connectivity.set_has_stable_log_majority(peers_.HasStableLogMajority());
  return connectivity;
}

bool ConnectivityMonitor::HasBetterConnectedPeer(NodeId coordinator) const {
  const auto own_key = GetSortKey(GetConnectivity());
  return std::ranges::any_of(environment_.topology().ListControllers(), [&](NodeId peer) {
    // One that has resigned counts, or a worse controller would take its role and hand it back.
    const bool is_being_replaced =
        peer == coordinator && peers_.GetHeartbeat(peer).is_coordinator();
    return peer != environment_.self() && !is_being_replaced && peers_.IsAlive(peer) &&
           peers_.IsCaughtUp(peer) &&
           GetSortKey(peers_.GetHeartbeat(peer).connectivity()) > own_key;
  });
}

bool ConnectivityMonitor::DecideResignation(TimePoint takeover_time) {
  const TimePoint now = environment_.GetTime();
  if (!HasBetterConnectedPeer(environment_.self())) last_well_connected_time_ = now;
  is_resignation_pending_ =
      last_well_connected_time_ != now && last_well_connected_time_ >= takeover_time;
  const runtime::Tuning& tuning = environment_.tuning();
  // Each controller runs the view policy once in a status interval, so a peer's result may be that
  // much older or newer. The timeout covers only a small cluster's interval.
  const Duration update_delay =
      peers_.HasStableLogMajority()
          ? tuning.GetStatusInterval(environment_.topology()) - tuning.GetPollInterval()
          : Duration();
  return now - std::max(takeover_time, last_well_connected_time_) >
         tuning.GetPoorConnectivityTimeout() + update_delay;
}

}  // namespace neurocut::replication
