#include "runtime/configuration.h"

#include <algorithm>
#include <set>
#include <utility>

namespace neurocut::runtime {
namespace {

constexpr StatusCode kConflict = StatusCode::kFailedPrecondition;

Status CheckEntry(const wire::ConfiguredNode& node, const Topology& topology) {
  if (!wire::ConfiguredNode::State_IsValid(node.state()) ||
      node.partition() >= topology.partition_count) {
    return MakeError(kConflict, "node id {} has an invalid state or partition", node.id());
  }
  if (node.id() >= topology.node_count()) return OkStatus();
  const NodeId id(node.id());
  if (topology.GetName(id) == node.name() && topology.GetRole(id) == ReadMember(node).role &&
      topology.GetPartition(id).value() == node.partition()) {
    return OkStatus();
  }
  return MakeError(kConflict, "node id {} is {} in this history, and another node in that one",
                   node.id(), topology.GetName(id));
}

Status CheckActiveMembers(const std::vector<Member>& members, uint32_t partition_count) {
  std::vector<bool> has_server(partition_count);
  bool has_gateway = false;
  for (const Member& member : members) {
    if (member.state != NodeState::kActive) continue;
    if (member.role == Role::kServer) has_server[member.partition.value()] = true;
    has_gateway |= member.role == Role::kGateway;
  }
  if (has_gateway && std::ranges::count(has_server, false) == 0) return OkStatus();
  return MakeError(kConflict, "it needs an active gateway, and an active server of each partition");
}

}  // namespace

Member ReadMember(const wire::ConfiguredNode& node) {
  return {.role = node.is_gateway() ? Role::kGateway : Role::kServer,
          .partition = PartitionId(node.partition()),
          .zone = node.zone(),
          .host = node.host(),
          .port = static_cast<uint16_t>(node.port()),
          .http_port = static_cast<uint16_t>(node.http_port()),
          .thread_count = node.thread_count()};
}

wire::ConfiguredNode DescribeNode(const Topology& topology, NodeId node) {
  const Member& member = topology.GetMember(node);
  wire::ConfiguredNode entry;
  entry.set_id(node.value());
  entry.set_state(static_cast<wire::ConfiguredNode::State>(member.state));
  entry.set_change_number(member.change_number);
  entry.set_name(topology.GetName(node));
  entry.set_is_gateway(member.role == Role::kGateway);
  entry.set_partition(member.partition.value());
  // Every cluster file has the remaining fields of the first nodes.
  if (node.value() <
      topology.first_server_count + topology.controller_count + topology.first_gateway_count) {
    return entry;
  }
  entry.set_zone(member.zone);
  entry.set_host(member.host);
  entry.set_port(member.port);
  entry.set_http_port(member.http_port);
  entry.set_thread_count(member.thread_count);
  return entry;
}

void OmitAddressesOfRemovedNodes(const Topology& topology, wire::Configuration& changes) {
  std::set<std::string_view> member_names;
  for (const NodeId node : topology.ListNodes()) member_names.insert(topology.GetName(node));
  for (wire::ConfiguredNode& entry : *changes.mutable_nodes()) {
    if (member_names.contains(entry.name())) continue;
    entry.clear_zone();
    entry.clear_host();
    entry.clear_port();
    entry.clear_http_port();
    entry.clear_thread_count();
  }
}

wire::Configuration ListChanges(const Topology& topology, uint64_t base_number) {
  wire::Configuration changes;
  changes.set_number(topology.configuration_number);
  changes.set_base_number(base_number);
  changes.set_node_count(topology.node_count());
  for (NodeId node; node.value() < topology.node_count(); node = node.GetNext()) {
    if (topology.GetMember(node).change_number > base_number) {
      *changes.add_nodes() = DescribeNode(topology, node);
    }
  }
  if (changes.ByteSizeLong() > kMaxConfigurationBytes)
    OmitAddressesOfRemovedNodes(topology, changes);
  return changes;
}

Status ApplyConfiguration(const wire::Configuration& changes, Topology& topology) {
  const auto add_context = [&](const Status& status) {
    return AddContext(status, fmt::format("configuration {}", changes.number()));
  };
  for (const wire::ConfiguredNode& node : changes.nodes()) {
    if (const Status status = CheckEntry(node, topology); !status.ok()) return add_context(status);
  }
  if (changes.number() <= topology.configuration_number) return OkStatus();
  std::vector<Member> members = topology.members;
  std::vector<std::string> names = topology.names;
  bool is_successor = changes.base_number() <= topology.configuration_number;
  for (const wire::ConfiguredNode& node : changes.nodes()) {
    if (node.id() == members.size()) {
      members.push_back(ReadMember(node));
      names.push_back(node.name());
    }
    is_successor &= node.id() < members.size() && node.change_number() != 0 &&
                    node.change_number() <= changes.number();
    if (!is_successor) break;
    Member& member = members[node.id()];
    const auto state = static_cast<NodeState>(node.state());
    is_successor = member.state != NodeState::kRemoved || state == NodeState::kRemoved;
    member.state = state;
    member.change_number = node.change_number();
  }
  if (!is_successor || members.size() != changes.node_count() || members.size() > kMaxNodeCount) {
    return add_context(MakeError(kConflict, "it does not follow this node's configuration {}",
                                 topology.configuration_number));
  }
  if (const Status status = CheckActiveMembers(members, topology.partition_count); !status.ok()) {
    return add_context(status);
  }
  topology.configuration_number = changes.number();
  topology.names = std::move(names);
  topology.SetMembers(std::move(members));
  return OkStatus();
}

}  // namespace neurocut::runtime
