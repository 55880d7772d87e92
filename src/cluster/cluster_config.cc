#include "cluster/cluster_config.h"

#include <algorithm>
#include <cmath>
#include <set>
#include <span>

#include "base/bytes.h"
#include "base/random.h"
#include "consensus/etcd_options.h"
#include "runtime/configuration.h"
#include "transport/credentials.h"
#include "transport/revocation_list.h"

namespace neurocut::cluster {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
// Of a node that this file first learned of after its removal, when it had no address any more.
// A host names a directory of a deployment, so it must not be empty.
constexpr const char* kUnknownHost = "removed.invalid";

Status ValidateNode(const NodeConfig& node, bool is_secure) {
  RETURN_IF_ERROR(runtime::ValidateName("name", node.name));
  RETURN_IF_ERROR(transport::ValidateHost(node.host));
  if (!node.is_present() && node.port == 0) return OkStatus();  // See kUnknownHost.
  if (!is_secure && !transport::Address{node.host}.IsLoopback()) {
    return MakeError(kInvalid, "host '{}' is not loopback, which requires the key 'credentials'",
                     node.host);
  }
  if ((node.http_port != 0) != (node.role == runtime::Role::kGateway)) {
    return MakeError(kInvalid, "gateways, and no other nodes, must have an http_port");
  }
  if ((node.etcd_port != 0) != (node.role == runtime::Role::kController)) {
    return MakeError(kInvalid, "controllers, and no other nodes, must have an etcd_port");
  }
  if (std::ranges::count(node.ListPorts(), 0) > 0) {
    return MakeError(kInvalid, "every port must be from 1 to 65535");
  }
  if (!std::ranges::all_of(node.replaced_certificates, transport::IsSerialNumber)) {
    return MakeError(kInvalid,
                     "replaced_certificates must list serial numbers in upper-case hexadecimal");
  }
  return OkStatus();
}

Status ValidateCounts(const ClusterConfig& config) {
  if (config.nodes.size() > kMaxNodeCount) {
    return MakeError(kInvalid, "{} nodes exceed the limit of {}", config.nodes.size(),
                     kMaxNodeCount);
  }
  if (const uint32_t count = config.CountNodes(runtime::Role::kController);
      count != 3 && count != 5) {
    return MakeError(kInvalid, "a cluster needs 3 or 5 controllers, not {}", count);
  }
  if (config.CountNodes(runtime::Role::kGateway) == 0) {
    return MakeError(kInvalid, "a cluster needs at least one gateway");
  }
  if (config.configuration_number == 0 &&
      !std::ranges::is_sorted(config.nodes, {}, &NodeConfig::role)) {
    return MakeError(kInvalid, "nodes must list the servers, then controllers, then gateways");
  }
  return OkStatus();
}

Status ValidatePartitions(const ClusterConfig& config) {
  if (config.partitions.empty())
    return MakeError(kInvalid, "a cluster needs at least one partition");
  std::vector<bool> has_server(config.partition_count());
  for (const NodeConfig& node : config.nodes) {
    if (node.role != runtime::Role::kServer) continue;
    if (node.partition.value() >= config.partition_count()) {
      return MakeError(kInvalid, "node {}: partition is {}; expected 0 to {}", node.name,
                       node.partition.value(), config.partition_count() - 1);
    }
    if (node.state == runtime::NodeState::kActive) has_server[node.partition.value()] = true;
  }
  for (uint32_t index = 0; index < config.partition_count(); ++index) {
    if (!has_server[index]) return MakeError(kInvalid, "partition {} has no server", index);
    const std::vector<uint32_t>& layers = config.partitions[index].layers;
    if (std::ranges::adjacent_find(layers, std::greater_equal()) != layers.end()) {
      return MakeError(kInvalid, "partitions[{}].layers must ascend strictly", index);
    }
  }
  return OkStatus();
}

// Only the cluster changes these keys, so an error means that the file was edited.
Status ValidateChanges(const ClusterConfig& config) {
  bool is_valid = config.added_node_count < config.nodes.size();
  for (size_t index = 0; is_valid && index < config.nodes.size(); ++index) {
    const NodeConfig& node = config.nodes[index];
    const bool is_changed = index + config.added_node_count >= config.nodes.size() ||
                            node.state != runtime::NodeState::kActive;
    is_valid = node.change_number <= config.configuration_number &&
               (node.change_number != 0 ? node.role != runtime::Role::kController : !is_changed);
  }
  if (!is_valid) {
    return MakeError(kInvalid,
                     "configuration, added_nodes and the nodes' state and change disagree; only "
                     "`neurocut cluster` may change the nodes");
  }
  if (config.configuration_number == 0) return OkStatus();
  const ClusterConfig first_config = GetFirstConfig(config);
  RETURN_IF_ERROR(ValidateCounts(first_config));
  return ValidatePartitions(first_config);
}

std::vector<PartitionId> ListServerPartitions(const ClusterConfig& config) {
  std::vector<PartitionId> server_partitions;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == runtime::Role::kServer) server_partitions.push_back(node.partition);
  }
  return server_partitions;
}

}  // namespace

std::vector<uint16_t> NodeConfig::ListPorts() const {
  std::vector<uint16_t> ports = {port};
  if (role == runtime::Role::kGateway) ports.push_back(http_port);
  if (role == runtime::Role::kController) {
    for (uint16_t offset = 0; offset < consensus::kEtcdPortCount; ++offset)
      ports.push_back(etcd_port + offset);
  }
  return ports;
}

uint32_t ClusterConfig::CountNodes(runtime::Role role) const {
  return std::ranges::count(ListPresentNodes(), role, &NodeConfig::role);
}

bool ClusterConfig::HasName(std::string_view name) const {
  return std::ranges::count(ListPresentNodes(), name, &NodeConfig::name) != 0;
}

NodeId ClusterConfig::FindFirstId(NodeId node) const {
  return NodeId(std::ranges::find(nodes, nodes[node.value()].name, &NodeConfig::name) -
                nodes.begin());
}

StatusOr<NodeId> ClusterConfig::FindNode(std::string_view name) const {
  const auto node = std::ranges::find(nodes.rbegin(), nodes.rend(), name, &NodeConfig::name);
  if (node == nodes.rend()) {
    return MakeError(StatusCode::kNotFound, "the cluster has no node named '{}'", name);
  }
  return NodeId(nodes.rend() - node - 1);
}

std::string ClusterConfig::GetUrl(const NodeConfig& gateway) const {
  return (is_secure() ? "https://" : "http://") +
         transport::Address{gateway.host, gateway.http_port}.ToString();
}

std::vector<std::string> ClusterConfig::ListUrls() const {
  std::vector<std::string> urls;
  for (const NodeConfig& node : nodes) {
    if (node.role == runtime::Role::kGateway && node.state < runtime::NodeState::kDraining) {
      urls.push_back(GetUrl(node));
    }
  }
  return urls;
}

StatusOr<runtime::Role> ParseRole(std::string_view name) {
  for (const runtime::Role role :
       {runtime::Role::kServer, runtime::Role::kController, runtime::Role::kGateway}) {
    if (name == runtime::GetRoleName(role)) return role;
  }
  return MakeError(kInvalid, "role '{}' must be server, controller or gateway", name);
}

NodeConfig MakeNode(runtime::Role role, size_t index, std::string host, std::string zone) {
  return {.name = fmt::format("{}-{}", runtime::GetRoleName(role), index),
          .role = role,
          .host = std::move(host),
          .zone = std::move(zone)};
}

void SetPlacement(const plan::Placement& placement, const std::string& host,
                  ClusterConfig& config) {
  config.partitions.clear();
  for (uint32_t index = 0; index < placement.partition_count(); ++index) {
    std::vector<uint32_t> layers = placement.assignment.ListLayers(PartitionId(index));
    NEUROCUT_CHECK(!layers.empty());
    if (layers.size() == placement.assignment.layer_partitions.size()) layers.clear();
    config.partitions.push_back({std::move(layers), placement.costs[index]});
  }
  std::vector<NodeConfig> nodes;
  for (const PartitionId partition :
       runtime::ReplicaGroups::NumberServers(placement.replica_counts)) {
    nodes.push_back(MakeNode(runtime::Role::kServer, nodes.size(), host, ""));
    nodes.back().partition = partition;
  }
  for (NodeConfig node : config.nodes) {
    if (node.role == runtime::Role::kServer || node.state >= runtime::NodeState::kDraining)
      continue;
    node.state = runtime::NodeState::kActive;
    node.change_number = 0;
    nodes.push_back(std::move(node));
  }
  config.nodes = std::move(nodes);
  config.configuration_number = config.added_node_count = 0;
}

StatusOr<std::string> GenerateClusterId() {
  ASSIGN_OR_RETURN(const std::string random_digits, transport::GenerateBearerToken());
  return random_digits.substr(0, 16);
}

Status ValidateClusterConfig(const ClusterConfig& config) {
  RETURN_IF_ERROR(runtime::ValidateName("cluster_id", config.cluster_id));
  RETURN_IF_ERROR(runtime::ValidateName("model_name", config.model_name));
  if (config.checkpoint_interval_ms == 0) {
    return MakeError(kInvalid, "checkpoint_interval_ms must be positive");
  }
  if (config.score_latency_target_ms == 0 ||
      config.score_latency_target_ms > kMaxScoreLatencyTargetMs) {
    return MakeError(kInvalid, "score_latency_target_ms is {}; expected 1 to {}",
                     config.score_latency_target_ms, kMaxScoreLatencyTargetMs);
  }
  RETURN_IF_ERROR(ValidateCounts(config));
  RETURN_IF_ERROR(ValidatePartitions(config));
  RETURN_IF_ERROR(ValidateChanges(config));
  std::set<std::string> names;
  std::set<std::string> addresses;
  for (const NodeConfig& node : config.nodes) {
    if (const Status status = ValidateNode(node, config.is_secure()); !status.ok()) {
      return AddContext(status, "node " + node.name);
    }
    if (!node.is_present()) continue;
    if (!names.insert(node.name).second) {
      return MakeError(kInvalid, "two nodes are named '{}'", node.name);
    }
    for (const uint16_t port : node.ListPorts()) {
      if (const std::string address = transport::Address{node.host, port}.ToString();
          !addresses.insert(address).second) {
        return MakeError(kInvalid, "node {}: {} is used twice", node.name, address);
      }
    }
  }
  return OkStatus();
}

ClusterConfig GetFirstConfig(ClusterConfig config) {
  config.nodes.resize(config.nodes.size() - config.added_node_count);
  config.configuration_number = config.added_node_count = 0;
  for (NodeConfig& node : config.nodes) {
    node.state = runtime::NodeState::kActive;
    node.change_number = 0;
  }
  return config;
}

Status ApplyConfiguration(const wire::Configuration& changes, ClusterConfig& config) {
  if (changes.number() <= config.configuration_number) return OkStatus();
  runtime::Topology topology = BuildTopology(config);
  RETURN_IF_ERROR(runtime::ApplyConfiguration(changes, topology));
  for (NodeId id; id.value() < topology.node_count(); id = id.GetNext()) {
    const runtime::Member& member = topology.GetMember(id);
    if (id.value() == config.nodes.size()) {
      const StatusOr<NodeId> previous_id = config.FindNode(topology.GetName(id));
      config.nodes.push_back(previous_id.ok() ? config.nodes[previous_id->value()]
                                              : NodeConfig{.name = topology.GetName(id),
                                                           .role = member.role,
                                                           .host = member.host,
                                                           .zone = member.zone,
                                                           .port = member.port,
                                                           .http_port = member.http_port,
                                                           .thread_count = member.thread_count});
      ++config.added_node_count;
    }
    NodeConfig& node = config.nodes[id.value()];
    if (node.host.empty() && member.state == runtime::NodeState::kRemoved) node.host = kUnknownHost;
    node.partition = member.partition;
    node.state = member.state;
    node.change_number = member.change_number;
  }
  config.configuration_number = topology.configuration_number;
  return OkStatus();
}

runtime::Tuning BuildTuning(const ClusterConfig& config) {
  return {.scoring = {.score_latency_target = config.score_latency_target_ms * 1ms}};
}

runtime::Topology BuildTopology(const ClusterConfig& config) {
  const ClusterConfig first_config = GetFirstConfig(config);
  runtime::Topology topology{.groups = runtime::ReplicaGroups(ListServerPartitions(first_config)),
                             .controller_count = config.CountNodes(runtime::Role::kController),
                             .gateway_count = first_config.CountNodes(runtime::Role::kGateway),
                             .configuration_number = config.configuration_number};
  std::vector<runtime::Member> members;
  for (const NodeConfig& node : config.nodes) {
    topology.names.push_back(node.name);
    members.push_back({.role = node.role,
                       .state = node.state,
                       .change_number = node.change_number,
                       .partition = node.partition,
                       .zone = node.zone,
                       .host = node.host,
                       .port = node.port,
                       .http_port = node.http_port,
                       .thread_count = node.thread_count});
  }
  topology.SetMembers(std::move(members));
  for (const PartitionConfig& partition : config.partitions) {
    topology.partition_costs.push_back(partition.cost);
  }
  return topology;
}

StatusOr<model::LayerAssignment> BuildLayerAssignment(const ClusterConfig& config,
                                                      const model::ModelSettings& settings) {
  const size_t layer_count = settings.layers.size();
  model::LayerAssignment assignment{config.partition_count(),
                                    {layer_count, std::vector<PartitionId>()}};
  for (uint32_t index = 0; index < config.partition_count(); ++index) {
    const std::vector<uint32_t>& layers = config.partitions[index].layers;
    if (layers.empty()) {
      for (auto& partitions : assignment.layer_partitions) partitions.emplace_back(index);
    } else if (layers.back() >= layer_count) {
      return MakeError(kInvalid, "partitions[{}].layers has layer {}, but the model has {} layers",
                       index, layers.back(), layer_count);
    }
    for (const uint32_t layer : layers) assignment.layer_partitions[layer].emplace_back(index);
  }
  RETURN_IF_ERROR(assignment.Validate(layer_count));
  return assignment;
}

std::optional<uint64_t> HashPlacement(const ClusterConfig& config) {
  const std::vector<PartitionId> servers = ListServerPartitions(config);
  const std::vector<uint32_t> equal_counts(config.partition_count(),
                                           servers.size() / config.partition_count());
  bool is_uniform = servers == runtime::ReplicaGroups::NumberServers(equal_counts);
  uint64_t hash = HashBytes(ViewBytes(servers));
  for (const PartitionConfig& partition : config.partitions) {
    is_uniform &= partition.layers.empty();
    hash = HashBytes(ViewBytes(partition.layers), hash);
  }
  return is_uniform ? std::nullopt : std::optional(hash);
}

size_t ChooseThreadCount(const ClusterConfig& config, const NodeConfig& node,
                         size_t mean_thread_count) {
  if (node.role != runtime::Role::kServer) return std::max<size_t>(1, mean_thread_count);
  const runtime::ReplicaGroups groups = BuildTopology(config).groups;
  const auto get_work = [&](const NodeConfig& server) {
    return static_cast<double>(config.partitions[server.partition.value()].cost) /
           groups.GetMembers(server.partition).size();
  };
  double host_work = 0;
  size_t host_thread_count = 0;
  for (const NodeConfig& other : config.ListPresentNodes()) {
    if (other.role != runtime::Role::kServer || other.host != node.host) continue;
    host_work += get_work(other);
    host_thread_count += mean_thread_count;
  }
  return std::max<size_t>(1, std::lround(host_thread_count * get_work(node) / host_work));
}

std::vector<transport::Address> ListNodeAddresses(const ClusterConfig& config) {
  std::vector<transport::Address> addresses;
  addresses.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) addresses.push_back({node.host, node.port});
  return addresses;
}

std::vector<transport::Address> ListEtcdAddresses(const ClusterConfig& config) {
  std::vector<transport::Address> addresses;
  for (const NodeConfig& node : config.nodes) {
    if (node.role == runtime::Role::kController) addresses.push_back({node.host, node.etcd_port});
  }
  return addresses;
}

transport::ReplacementCounts ListReplacementCounts(const ClusterConfig& config) {
  transport::ReplacementCounts counts;
  counts.reserve(config.nodes.size());
  for (const NodeConfig& node : config.nodes) counts.push_back(node.replacement_count());
  return counts;
}

std::string GetLayoutId(const ClusterConfig& config) {
  const ClusterConfig first_config = GetFirstConfig(config);
  const runtime::Topology topology = BuildTopology(first_config);
  uint64_t hash = HashBytes(ViewBytes(topology.failure_domains),
                            CombineHashes(topology.partition_count, topology.controller_count));
  hash = CombineHashes(hash, HashPlacement(first_config).value_or(0));
  for (const std::string& name : topology.names) hash = HashBytes(name, hash);
  return fmt::format("{}/layout-{:016x}", config.cluster_id, hash);
}

}  // namespace neurocut::cluster
