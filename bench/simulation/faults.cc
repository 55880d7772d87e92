#include "bench/simulation/faults.h"

#include <algorithm>
#include <vector>

#include "tests/simulation/node_changes.h"

namespace neurocut::simulation {
namespace {

using Nodes = std::vector<NodeId>;

Nodes DrawServer(const SimulatedCluster& cluster, Random& random) {
  return {cluster.topology().servers()[random.DrawBelow(cluster.topology().server_count())]};
}

// Draws one server in `kDivisor`, or fewer if a partition would keep under two replicas.
template <uint32_t kDivisor>
Nodes DrawServerShare(const SimulatedCluster& cluster, Random& random) {
  constexpr size_t kMinReplicaCount = 2;
  const runtime::Topology& topology = cluster.topology();
  Nodes candidates = topology.servers();
  std::map<PartitionId, size_t> failure_counts;
  Nodes servers;
  while (!candidates.empty() && servers.size() < topology.server_count() / kDivisor) {
    std::swap(candidates[random.DrawBelow(candidates.size())], candidates.back());
    const PartitionId partition = topology.GetPartition(candidates.back());
    if (++failure_counts[partition] + kMinReplicaCount <=
        topology.ListGroupMembers(partition).size()) {
      servers.push_back(candidates.back());
    }
    candidates.pop_back();
  }
  return servers;
}

Nodes DrawGroup(const SimulatedCluster& cluster, Random& random) {
  const runtime::Topology& topology = cluster.topology();
  return topology.ListGroupMembers(PartitionId(random.DrawBelow(topology.partition_count)));
}

Nodes SelectCoordinator(const SimulatedCluster& cluster, Random& /*random*/) {
  return {cluster.GetCoordinator()};
}

Nodes SelectAllNodes(const SimulatedCluster& cluster, Random& /*random*/) {
  return cluster.ListNodes();
}

void PauseNodes(SimulatedCluster& cluster, const Nodes& nodes, Duration duration) {
  for (const NodeId node : nodes) cluster.Pause(node, duration);
}

template <Crash kCrash>
void KillNodes(SimulatedCluster& cluster, const Nodes& nodes, Duration duration) {
  for (const NodeId node : nodes) cluster.Kill(node, kCrash, duration);
}

void ReplaceMachines(SimulatedCluster& cluster, const Nodes& nodes, Duration duration) {
  KillNodes<Crash::kPower>(cluster, nodes, duration);
  for (const NodeId node : nodes) cluster.GetMachine(node).disk.RestoreImage({});
}

void IsolateNodes(SimulatedCluster& cluster, const Nodes& nodes, Duration duration) {
  Nodes others = cluster.ListNodes();
  std::erase_if(others, [&](NodeId node) { return std::ranges::count(nodes, node) != 0; });
  cluster.network().AddCut(nodes, others, CutKind::kDrop, duration);
  cluster.network().AddCut(others, nodes, CutKind::kDrop, duration);
}

void RequestChange(SimulatedCluster& cluster, wire::ConfigurationChange change) {
  runtime::AdminCall call{MakeChangeRequest(std::move(change)),
                          Version(cluster.decision().record().version())};
  call.request.set_request_id(std::to_string(cluster.decision().record().version()));
  cluster.CallGateway(cluster.topology().GetGateway(0), [call](runtime::GatewayService& gateway) {
    gateway.Administer(call, [](const StatusOr<wire::AdminReply>& reply) {
      if (!reply.ok()) fmt::print("the change failed: {}\n", GetMessage(reply.status()));
    });
  });
}

// Adds as many servers as `nodes` has.
void AddServers(SimulatedCluster& cluster, const Nodes& nodes, Duration /*duration*/) {
  wire::ConfigurationChange change;
  for (size_t index = 0; index < nodes.size(); ++index) {
    change.add_added_nodes()->set_name(
        fmt::format("server-{}", cluster.topology().node_count() + index));
  }
  RequestChange(cluster, std::move(change));
}

void RemoveServers(SimulatedCluster& cluster, const Nodes& nodes, Duration /*duration*/) {
  wire::ConfigurationChange change;
  for (const NodeId node : nodes) change.add_removed_names(cluster.topology().GetName(node));
  RequestChange(cluster, std::move(change));
}

Fault MakeFault(auto select_nodes, auto inject_fault) {
  return [=](SimulatedCluster& cluster, Random& random, Duration duration) {
    inject_fault(cluster, select_nodes(cluster, random), duration);
  };
}

}  // namespace

std::map<std::string, Fault> ListFaults() {
  return {
      {"pause-server", MakeFault(DrawServer, PauseNodes)},
      {"kill-server", MakeFault(DrawServer, KillNodes<Crash::kProcess>)},
      {"replace-server", MakeFault(DrawServer, ReplaceMachines)},
      {"kill-group", MakeFault(DrawGroup, KillNodes<Crash::kProcess>)},
      {"pause-coordinator", MakeFault(SelectCoordinator, PauseNodes)},
      {"kill-coordinator", MakeFault(SelectCoordinator, KillNodes<Crash::kProcess>)},
      {"isolate-fifth", MakeFault(DrawServerShare<5>, IsolateNodes)},
      {"power-off-half", MakeFault(DrawServerShare<2>, KillNodes<Crash::kPower>)},
      {"add-server", MakeFault(DrawServer, AddServers)},
      {"add-half", MakeFault(DrawServerShare<2>, AddServers)},
      {"remove-server", MakeFault(DrawServer, RemoveServers)},
      {"remove-fifth", MakeFault(DrawServerShare<5>, RemoveServers)},
      {"power-off-all", MakeFault(SelectAllNodes, KillNodes<Crash::kPower>)},
  };
}

}  // namespace neurocut::simulation
