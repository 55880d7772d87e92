#include "training/configuration_change.h"

#include <algorithm>
#include <map>
#include <set>
#include <vector>

#include "plan/replica_balance.h"
#include "runtime/cluster_version.h"

namespace neurocut::training {
namespace {

using runtime::NodeState;
using runtime::Role;
using runtime::Topology;

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;
// With fewer, one failure stops scoring and training.
constexpr size_t kMinReplicaCount = 2;

std::vector<NodeId> SelectActive(const Topology& topology, std::vector<NodeId> nodes) {
  std::erase_if(nodes, [&](NodeId node) { return !topology.IsActive(node); });
  return nodes;
}

size_t CountMembers(const runtime::ServerSet& set, const std::vector<NodeId>& nodes) {
  return std::ranges::count_if(nodes, [&](NodeId node) { return set.Contains(node); });
}

size_t CountDomains(const Topology& topology, const std::vector<NodeId>& servers) {
  std::set<uint32_t> domains;
  for (const NodeId server : servers) domains.insert(topology.failure_domains[server.value()]);
  return domains.size();
}

StatusOr<NodeId> FindChangeableNode(const Topology& topology, const std::string& name) {
  const std::optional<NodeId> node = topology.FindNode(name);
  if (!node) return MakeError(StatusCode::kNotFound, "the cluster has no node named '{}'", name);
  if (topology.GetRole(*node) != Role::kController) return *node;
  return MakeError(kInvalid, "{} is a controller; `neurocut replace` moves it to another machine",
                   name);
}

Status AddNodes(const wire::ConfigurationChange& change, const Topology& topology,
                const runtime::ServerSet& healthy, uint32_t cluster_version,
                ConfigurationBuilder& builder) {
  std::set<std::string> names(topology.names.begin(), topology.names.end());
  std::set<std::pair<std::string, uint32_t>> addresses;
  for (const NodeId node : topology.ListNodes()) {
    const runtime::Member& member = topology.GetMember(node);
    addresses.insert({{member.host, member.port}, {member.host, member.http_port}});
  }
  std::vector<runtime::Member> servers;
  for (const wire::ConfiguredNode& node : change.added_nodes()) {
    if (!names.insert(node.name()).second) {
      return MakeError(kInvalid, "the name {} has been used; an added node needs a new one",
                       node.name());
    }
    for (const uint32_t port : {node.port(), node.http_port()}) {
      if (port == 0 || addresses.emplace(node.host(), port).second) continue;
      return MakeError(kInvalid, "{}: another node has port {} of its host", node.name(), port);
    }
    if (!node.is_gateway()) servers.push_back(runtime::ReadMember(node));
  }
  // A new server goes where one is missing, also if that one is only down.
  std::vector<NodeId> replicas = topology.servers();
  std::erase_if(replicas, [&](NodeId server) {
    return topology.GetState(server) != NodeState::kJoining &&
           !(topology.IsActive(server) && healthy.Contains(server));
  });
  plan::ReplicaBalance(topology, replicas).AssignPartitions(servers);
  for (auto server = servers.begin(); const wire::ConfiguredNode& node : change.added_nodes()) {
    builder.AddNode(node.name(), node.is_gateway() ? runtime::ReadMember(node) : *server++);
  }
  return builder.CheckLimits(cluster_version);
}

Status ChangeStates(const wire::ConfigurationChange& change, const Topology& topology,
                    ConfigurationBuilder& builder) {
  std::set<NodeId> changed_nodes;
  for (const auto& [names, state] : {std::pair(&change.drained_names(), NodeState::kDraining),
                                     {&change.removed_names(), NodeState::kLeaving},
                                     {&change.restored_names(), NodeState::kJoining}}) {
    for (const std::string& name : *names) {
      ASSIGN_OR_RETURN(const NodeId node, FindChangeableNode(topology, name));
      if (!changed_nodes.insert(node).second) {
        return MakeError(kInvalid, "the change names {} twice", name);
      }
      if (!topology.IsMember(node)) {
        if (state == NodeState::kLeaving) continue;
        return MakeError(kInvalid, "{} has been removed", name);
      }
      if (state == NodeState::kJoining && !topology.IsOutgoing(node)) continue;
      if (state == NodeState::kJoining && topology.GetRole(node) == Role::kGateway) {
        return MakeError(kInvalid, "{} ends when it is drained; remove it, and add a new gateway",
                         name);
      }
      builder.SetState(node, state);
    }
  }
  return OkStatus();
}

Status CheckRemainingServers(const Topology& topology, const Topology& next, PartitionId partition,
                             const runtime::ServerSet& in_sync) {
  const std::vector<NodeId> present = SelectActive(topology, topology.ListGroupMembers(partition));
  const std::vector<NodeId> remaining = SelectActive(next, next.ListGroupMembers(partition));
  if (std::ranges::includes(remaining, present)) return OkStatus();
  const size_t min_count = GetMinReplicaCount(topology, partition);
  if (remaining.size() < min_count) {
    return MakeError(
        kInvalid, "partition {} would keep {} active server(s), and needs {}; add a server first",
        partition.value(), remaining.size(), min_count);
  }
  if (const size_t count = CountMembers(in_sync, remaining);
      count < std::clamp<size_t>(CountMembers(in_sync, present), 1, min_count)) {
    return MakeError(kInvalid,
                     "partition {} would keep {} server(s) that hold the newest version, and needs "
                     "{}; first bring back the others of {}",
                     partition.value(), count, min_count, runtime::DescribeNodes(next, remaining));
  }
  if (CountDomains(next, remaining) < std::min(min_count, CountDomains(next, present))) {
    return MakeError(kInvalid,
                     "partition {} would keep only {}, which share a zone or host; add a server in "
                     "another first",
                     partition.value(), runtime::DescribeNodes(next, remaining));
  }
  return OkStatus();
}

Status CheckRemainingGateways(const Topology& topology, const Topology& next,
                              const runtime::ServerSet& healthy) {
  const std::vector<NodeId> remaining = SelectActive(next, next.gateways);
  if (remaining == SelectActive(topology, topology.gateways) ||
      CountMembers(healthy, remaining) != 0) {
    return OkStatus();
  }
  return MakeError(
      kInvalid,
      "no active gateway that is running and reaches every partition would remain; add one first");
}

}  // namespace

void ConfigurationBuilder::SetState(NodeId node, NodeState state) {
  runtime::Member& member = next_.members[node.value()];
  NEUROCUT_CHECK(member.state != NodeState::kRemoved && member.role != Role::kController);
  if (std::exchange(member.state, state) == state) return;
  member.change_number = next_.configuration_number;
  has_changes_ = true;
}

void ConfigurationBuilder::AddNode(std::string name, runtime::Member member) {
  member.state = NodeState::kJoining;
  member.change_number = next_.configuration_number;
  next_.names.push_back(std::move(name));
  next_.members.push_back(std::move(member));
  has_changes_ = true;
}

// Each node may yet change its state, which must never be refused for the size.
Status ConfigurationBuilder::CheckLimits(uint32_t cluster_version) const {
  constexpr size_t kMaxNumberBytes = 10;  // Of an entry's state and change_number.
  wire::Configuration all_nodes;
  for (NodeId node; node.value() < next_.node_count(); node = node.GetNext()) {
    *all_nodes.add_nodes() = runtime::DescribeNode(next_, node);
  }
  size_t changeable_count = next_.node_count();
  if (cluster_version >= runtime::kClusterVersion5) {
    runtime::OmitAddressesOfRemovedNodes(next_, all_nodes);
    changeable_count = next_.ListNodes().size();
  }
  const size_t byte_count = all_nodes.ByteSizeLong() + changeable_count * kMaxNumberBytes;
  if (next_.node_count() <= runtime::kMaxNodeCount &&
      byte_count <= runtime::kMaxConfigurationBytes) {
    return OkStatus();
  }
  return MakeError(StatusCode::kOutOfRange,
                   "the configuration would list {} nodes in {} bytes, with the removed ones; the "
                   "limits are {} and {}. Start a new cluster from an export",
                   next_.node_count(), byte_count, runtime::kMaxNodeCount,
                   runtime::kMaxConfigurationBytes);
}

const Topology& ConfigurationBuilder::BuildTopology() {
  next_.SetMembers(next_.members);
  return next_;
}

size_t GetMinReplicaCount(const Topology& topology, PartitionId partition) {
  return std::min<size_t>(
      kMinReplicaCount,
      std::ranges::count(std::span(topology.members).first(topology.first_server_count), partition,
                         &runtime::Member::partition));
}

StatusOr<wire::Configuration> PlanChange(const wire::ConfigurationChange& change,
                                         const Topology& topology,
                                         const runtime::ServerSet& healthy,
                                         uint32_t cluster_version) {
  ConfigurationBuilder builder(topology);
  RETURN_IF_ERROR(ChangeStates(change, topology, builder));
  RETURN_IF_ERROR(AddNodes(change, topology, healthy, cluster_version, builder));
  if (!builder.has_changes()) return runtime::ListChanges(topology);
  const Topology& next = builder.BuildTopology();
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    RETURN_IF_ERROR(CheckRemainingServers(topology, next, PartitionId(index), healthy));
  }
  RETURN_IF_ERROR(CheckRemainingGateways(topology, next, healthy));
  return runtime::ListChanges(next);
}

std::string DescribeLastChange(const wire::Configuration& configuration) {
  Topology named_nodes;
  named_nodes.names.resize(configuration.node_count());
  std::map<NodeState, std::vector<NodeId>> nodes_by_state;
  for (const wire::ConfiguredNode& node : configuration.nodes()) {
    if (node.change_number() != configuration.number()) continue;
    named_nodes.names[node.id()] = node.name();
    nodes_by_state[static_cast<NodeState>(node.state())].emplace_back(node.id());
  }
  std::string text;
  for (const auto& [state, nodes] : nodes_by_state) {
    text += fmt::format("{}{} {}", text.empty() ? "" : "; ",
                        runtime::DescribeNodes(named_nodes, nodes), runtime::GetStateName(state));
  }
  return text;
}

}  // namespace neurocut::training
