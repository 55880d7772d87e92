#include "runtime/topology.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <array>
#include <map>
#include <numeric>
#include <set>
#include <utility>

namespace neurocut::runtime {
namespace {

// Numbers the zones, hosts or names in the order of their first appearance.
std::vector<uint32_t> NumberFailureDomains(const Topology& topology) {
  // A removed server keeps an entry, since an attempt's plan may still name it.
  NodeId last_server(topology.node_count() - 1);
  while (!topology.IsServer(last_server)) last_server = NodeId(last_server.value() - 1);
  std::vector<uint32_t> domains(last_server.value() + 1);
  for (const auto key :
       std::array<std::string Member::*, 3>{&Member::zone, &Member::host, nullptr}) {
    std::map<std::string_view, uint32_t> indices;
    std::set<uint32_t> active_domains;
    for (const NodeId server : topology.servers()) {
      const std::string& name =
          key == nullptr ? topology.GetName(server) : topology.GetMember(server).*key;
      domains[server.value()] = indices.try_emplace(name, indices.size()).first->second;
      if (topology.IsActive(server)) active_domains.insert(domains[server.value()]);
    }
    if (active_domains.size() > 1) break;
  }
  return domains;
}

}  // namespace

std::string_view GetRoleName(Role role) {
  if (role == Role::kServer) return "server";
  return role == Role::kController ? "controller" : "gateway";
}

std::string_view GetStateName(NodeState state) {
  constexpr std::array kNames = {"active", "joining", "draining", "leaving", "moving", "removed"};
  return kNames.at(std::to_underlying(state));
}

Status ValidateName(std::string_view key, const std::string& name) {
  constexpr size_t kMaxNameBytes = 48;
  const auto is_allowed = [](char c) { return absl::ascii_isalnum(c) || c == '-' || c == '_'; };
  if (!name.empty() && name.size() <= kMaxNameBytes && std::ranges::all_of(name, is_allowed)) {
    return OkStatus();
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} '{}' must have 1 to {} letters, digits, '-' and '_'", key, name,
                   kMaxNameBytes);
}

ReplicaGroups::ReplicaGroups(const std::vector<PartitionId>& server_partitions) {
  for (const PartitionId partition : server_partitions) {
    if (partition.value() >= members_.size()) members_.resize(partition.value() + 1);
    members_[partition.value()].push_back(servers_.emplace_back(servers_.size()));
  }
  NEUROCUT_CHECK(std::ranges::none_of(members_, std::ranges::empty));
}

ReplicaGroups::ReplicaGroups(uint32_t partition_count, std::span<const Member> members)
    : members_(partition_count) {
  for (uint32_t id = 0; id < members.size(); ++id) {
    if (members[id].role != Role::kServer || members[id].state == NodeState::kRemoved) continue;
    members_[members[id].partition.value()].push_back(servers_.emplace_back(id));
  }
  NEUROCUT_CHECK(std::ranges::none_of(members_, std::ranges::empty));
}

std::vector<PartitionId> ReplicaGroups::NumberServers(std::span<const uint32_t> replica_counts) {
  const size_t server_count = std::reduce(replica_counts.begin(), replica_counts.end());
  std::vector<PartitionId> server_partitions;
  for (uint32_t replica = 0; server_partitions.size() < server_count; ++replica) {
    for (uint32_t partition = 0; partition < replica_counts.size(); ++partition) {
      if (replica < replica_counts[partition]) server_partitions.emplace_back(partition);
    }
  }
  return server_partitions;
}

std::vector<Member> Topology::MakeFirstMembers() const {
  std::vector<Member> first_members(first_server_count);
  for (PartitionId partition; partition.value() < partition_count;
       partition = partition.GetNext()) {
    for (const NodeId server : ListGroupMembers(partition)) {
      first_members[server.value()].partition = partition;
    }
  }
  first_members.insert(first_members.end(), controller_count, {.role = Role::kController});
  first_members.insert(first_members.end(), gateway_count, {.role = Role::kGateway});
  return first_members;
}

void Topology::SetMembers(std::vector<Member> new_members) {
  members = std::move(new_members);
  NEUROCUT_CHECK(names.size() == members.size());
  groups = ReplicaGroups(partition_count, members);
  gateways = ListNodes(Role::kGateway);
  gateway_count = gateways.size();
  failure_domains = NumberFailureDomains(*this);
}

void Topology::SetHost(NodeId node, std::string host) {
  if (GetMember(node).host == host) return;
  members[node.value()].host = std::move(host);
  if (IsServer(node)) failure_domains = NumberFailureDomains(*this);
}

uint32_t Topology::GetReplicaIndex(NodeId server) const {
  const std::vector<NodeId>& group = ListGroupMembers(GetPartition(server));
  return std::ranges::lower_bound(group, server) - group.begin();
}

std::optional<NodeId> Topology::FindNode(std::string_view name) const {
  const auto found = std::find(names.rbegin(), names.rend(), name);
  return found == names.rend() ? std::nullopt : std::optional(NodeId(names.rend() - found - 1));
}

std::vector<NodeId> Topology::ListNodes(std::optional<Role> role) const {
  std::vector<NodeId> nodes;
  for (NodeId node; node.value() < node_count(); node = node.GetNext()) {
    if (IsMember(node) && GetRole(node) == role.value_or(GetRole(node))) nodes.push_back(node);
  }
  return nodes;
}

std::vector<NodeId> Topology::ListControllers() const {
  std::vector<NodeId> controllers(controller_count);
  for (uint32_t index = 0; index < controller_count; ++index) {
    controllers[index] = GetController(index);
  }
  return controllers;
}

std::vector<uint32_t> Topology::ListReplicaCounts() const {
  std::vector<uint32_t> counts(partition_count);
  for (const NodeId server : servers()) ++counts[GetPartition(server).value()];
  return counts;
}

}  // namespace neurocut::runtime
