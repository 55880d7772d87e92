#include "tools/launcher/online_resize.h"

#include <algorithm>

#include "cluster/added_nodes.h"
#include "cluster/credential_files.h"
#include "plan/replica_balance.h"
#include "plan/sizing.h"
#include "roles/configuration_file.h"
#include "roles/wait_until.h"
#include "tools/client/cluster_changes.h"
#include "tools/launcher/node_directories.h"
#include "tools/launcher/readiness.h"

namespace neurocut::tools {
namespace {

using runtime::Role;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

// A moving server stays in the cluster.
std::vector<NodeId> ListStayingNodes(const runtime::Topology& topology, Role role) {
  std::vector<NodeId> nodes = topology.ListNodes(role);
  std::erase_if(nodes, [&](NodeId node) {
    return topology.IsOutgoing(node) && topology.GetState(node) != runtime::NodeState::kMoving;
  });
  return nodes;
}

// The supervisor reserves the ports again, and replaces any that has been taken meanwhile.
Status AddNodes(Role role, size_t count, cluster::ClusterConfig& config,
                wire::ConfigurationChange& change) {
  PortReservations ports;
  for (size_t index = 0; index < count; ++index) {
    auto present_nodes = config.ListPresentNodes() | std::views::reverse;
    const cluster::NodeConfig last =
        *std::ranges::find(present_nodes, role, &cluster::NodeConfig::role);
    cluster::NodeConfig node = cluster::MakeNextNode(config, role, last.host, "");
    node.thread_count = last.thread_count;
    ASSIGN_OR_RETURN(node.port, ports.AllocatePorts(node.host, 1));
    if (role == Role::kGateway && config.has_automatic_http_ports) {
      ASSIGN_OR_RETURN(node.http_port, ports.AllocatePorts(node.host, 1));
    } else if (role == Role::kGateway) {
      node.http_port = last.http_port + 1;
      RETURN_IF_ERROR(ports.ReservePorts({node.host, node.http_port}, 1));
    }
    *change.add_added_nodes() = cluster::DescribeAddedNode(node);
    config.nodes.push_back(std::move(node));
  }
  return OkStatus();
}

Status CheckMemory(const LocalPaths& paths, const cluster::ClusterConfig& config,
                   size_t added_count) {
  ASSIGN_OR_RETURN(const uint64_t server_bytes,
                   cluster::EstimateServerBytes(config, paths.GetConfigDirectory()));
  ASSIGN_OR_RETURN(const uint64_t available_bytes, plan::GetAvailableMemoryBytes());
  if (added_count * server_bytes <= available_bytes) return OkStatus();
  return MakeError(kInvalid, "{} more servers need up to {} of memory, and {} is available",
                   added_count, plan::FormatBytes(added_count * server_bytes),
                   plan::FormatBytes(available_bytes));
}

StatusOr<wire::ConfigurationChange> PlanResize(const LocalPaths& paths,
                                               cluster::ClusterConfig config, NodeCounts counts) {
  const runtime::Topology topology = cluster::BuildTopology(config);
  wire::ConfigurationChange change;
  const std::vector<NodeId> servers = ListStayingNodes(topology, Role::kServer);
  const size_t server_count = counts.server_count.value_or(servers.size());
  plan::ReplicaBalance balance(topology, servers);
  for (size_t count = servers.size(); count > server_count; --count) {
    const std::optional<NodeId> server = balance.ChooseSurplusServer();
    if (!server) {
      return MakeError(kInvalid, "--servers {} is fewer than the {} partitions, which stay",
                       server_count, topology.partition_count);
    }
    balance.RemoveServer(*server);
    change.add_removed_names(topology.GetName(*server));
  }
  if (server_count > servers.size()) {
    RETURN_IF_ERROR(CheckMemory(paths, config, server_count - servers.size()));
    RETURN_IF_ERROR(AddNodes(Role::kServer, server_count - servers.size(), config, change));
  }
  const std::vector<NodeId> gateways = ListStayingNodes(topology, Role::kGateway);
  const size_t gateway_count = counts.gateway_count.value_or(gateways.size());
  for (size_t index = gateway_count; index < gateways.size(); ++index) {
    change.add_removed_names(topology.GetName(gateways[index]));
  }
  if (gateway_count > gateways.size()) {
    RETURN_IF_ERROR(AddNodes(Role::kGateway, gateway_count - gateways.size(), config, change));
  }
  return change;
}

Status ReserveOrReplacePort(PortReservations& ports, const std::string& host, uint16_t& port) {
  // The command that chose the port may still hold it.
  if (port == 0 || roles::WaitUntil(1s, [&] { return ports.ReservePorts({host, port}, 1).ok(); })) {
    return OkStatus();
  }
  ASSIGN_OR_RETURN(port, ports.AllocatePorts(host, 1));
  return OkStatus();
}

}  // namespace

StatusOr<uint64_t> StartResize(const LocalPaths& paths, NodeCounts counts, Duration timeout) {
  ASSIGN_OR_RETURN(cluster::ClusterConfig config, cluster::ReadClusterFile(paths.GetClusterFile()));
  ASSIGN_OR_RETURN(const std::vector<Endpoint> endpoints, ListGatewayEndpoints(paths, config));
  ASSIGN_OR_RETURN(wire::Configuration configuration, FetchConfiguration(endpoints));
  RETURN_IF_ERROR(cluster::ApplyConfiguration(configuration, config));
  ASSIGN_OR_RETURN(const wire::ConfigurationChange change, PlanResize(paths, config, counts));
  if (change.ByteSizeLong() != 0) {
    ASSIGN_OR_RETURN(configuration, RequestChange(endpoints, change, timeout));
  }
  return configuration.number();
}

StatusOr<cluster::ClusterConfig> ResizeRunningCluster(const std::filesystem::path& data_directory,
                                                      NodeCounts counts, Duration timeout) {
  const LocalPaths paths{data_directory};
  if (!PathExists(paths.GetClusterFile())) {
    return MakeError(kInvalid, "{} holds no cluster of `neurocut up`", paths.root.string());
  }
  ASSIGN_OR_RETURN(const auto supervisor, roles::DirectoryLock::FindHolder(paths.root));
  if (!supervisor) {
    return MakeError(StatusCode::kFailedPrecondition,
                     "the cluster in {} is not running; run `neurocut up` first",
                     paths.root.string());
  }
  const auto list_endpoints = [&]() -> StatusOr<std::vector<Endpoint>> {
    ASSIGN_OR_RETURN(const auto config, cluster::ReadClusterFile(paths.GetClusterFile()));
    return ListGatewayEndpoints(paths, config);
  };
  ASSIGN_OR_RETURN(const uint64_t number, StartResize(paths, counts, timeout));
  RETURN_IF_ERROR(AwaitChange({list_endpoints, number,
                               [](const NodeProgress& node) {
                                 return node.state != "draining" &&
                                        (node.state != "active" || !node.is_healthy);
                               }},
                              timeout));
  // Scripts read the cluster file and nodes.json next.
  ASSIGN_OR_RETURN(const std::vector<Endpoint> last_endpoints, list_endpoints());
  ASSIGN_OR_RETURN(const wire::Configuration configuration, FetchConfiguration(last_endpoints));
  cluster::ClusterConfig config;
  const bool has_followed = roles::WaitUntil(30s, [&] {
    const StatusOr<cluster::ClusterConfig> stored =
        cluster::ReadClusterFile(paths.GetClusterFile());
    if (!stored.ok() || stored->configuration_number < configuration.number()) return false;
    config = *stored;
    return std::ranges::none_of(config.nodes, [&](const cluster::NodeConfig& node) {
      return !config.HasName(node.name) && HasOwnDirectory(paths, config, node.name);
    });
  });
  if (has_followed) return config;
  return MakeError(StatusCode::kUnavailable,
                   "the change is complete, but the supervisor has not followed it; see {}",
                   paths.GetLogFile("supervisor").string());
}

Status FollowConfiguration(LocalCluster& cluster) {
  cluster::ClusterConfig config = cluster.config;
  for (const cluster::NodeConfig& node : cluster.config.nodes) {
    if (node.role != Role::kController) continue;
    RETURN_IF_ERROR(
        roles::LoadConfiguration(cluster.paths.GetNodeDirectory(node.name), node.name, config));
  }
  if (config.configuration_number == cluster.config.configuration_number) return OkStatus();
  for (const cluster::NodeConfig& node : cluster.config.ListPresentNodes()) {
    if (config.HasName(node.name)) continue;
    for (const uint16_t port : node.ListPorts()) cluster.ports.ReleasePort({node.host, port});
  }
  const std::filesystem::path directory = cluster.paths.GetConfigDirectory();
  for (NodeId id(cluster.config.nodes.size()); id.value() < config.nodes.size();
       id = id.GetNext()) {
    cluster::NodeConfig& node = config.nodes[id.value()];
    if (!node.is_present() || cluster.config.HasName(node.name)) continue;
    RETURN_IF_ERROR(ReserveOrReplacePort(cluster.ports, node.host, node.port));
    RETURN_IF_ERROR(ReserveOrReplacePort(cluster.ports, node.host, node.http_port));
    if (!config.is_secure()) continue;
    RETURN_IF_ERROR(cluster::WriteNodeCredentials(directory / "authority", node,
                                                  directory / config.credentials_path));
  }
  RETURN_IF_ERROR(cluster::WriteClusterFile(cluster.paths.GetClusterFile(), config));
  cluster.config = std::move(config);
  return OkStatus();
}

}  // namespace neurocut::tools
