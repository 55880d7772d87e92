#pragma once

#include <algorithm>
#include <cstdint>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "model/layer_assignment.h"

namespace neurocut::runtime {

inline constexpr uint32_t kMaxNodeCount = 4096;  // Including the removed nodes.
inline constexpr uint32_t kMaxThreadCount = 1024;

enum class Role { kServer, kController, kGateway };

// Only an active node gets a share of the work. A server in the next four states is still a replica
// of its group, and answers when the active ones fail. The values are those of the wire format.
enum class NodeState {
  kActive,
  kJoining,   // It becomes active once it holds the state.
  kDraining,  // Other servers take over its checkpoint copies.
  kLeaving,   // Likewise, and then it is removed.
  kMoving,    // Likewise, and then its name joins another group under a new id.
  kRemoved,   // Final. Its id is never used again.
};

std::string_view GetRoleName(Role role);
std::string_view GetStateName(NodeState state);
// Names become file names and certificate subjects. An error names `key`.
Status ValidateName(std::string_view key, const std::string& name);

struct Member {
  Role role = Role::kServer;
  NodeState state = NodeState::kActive;
  uint64_t change_number = 0;  // Of the configuration that set `state`.
  PartitionId partition;       // Servers only.
  // See cluster::NodeConfig.
  std::string zone;
  std::string host;
  uint16_t port = 0;
  uint16_t http_port = 0;
  uint32_t thread_count = 0;
};

// The servers of each partition, by ascending id.
class ReplicaGroups {
 public:
  // `server_partitions` is indexed by NodeId, and must name every partition up to its maximum.
  explicit ReplicaGroups(const std::vector<PartitionId>& server_partitions);
  // The servers among `members` that are not removed.
  ReplicaGroups(uint32_t partition_count, std::span<const Member> members);
  // Equal groups, numbered by NumberServers.
  ReplicaGroups(uint32_t partition_count, uint32_t replica_count)
      : ReplicaGroups(NumberServers(std::vector(partition_count, replica_count))) {}

  // The first replica of every partition, then the second of those that have one, and so on.
  static std::vector<PartitionId> NumberServers(std::span<const uint32_t> replica_counts);

  uint32_t partition_count() const { return members_.size(); }
  const std::vector<NodeId>& servers() const { return servers_; }
  const std::vector<NodeId>& GetMembers(PartitionId partition) const {
    return members_[partition.value()];
  }

 private:
  std::vector<NodeId> servers_;
  std::vector<std::vector<NodeId>> members_;
};

// The nodes of a cluster in one configuration. The first configuration numbers the servers, then
// the controllers, then the gateways. An added node takes the next id, and an id keeps its name,
// role and partition for ever. The controllers, the partitions and the assignment never change.
struct Topology {
  ReplicaGroups groups{1, 1};
  uint32_t partition_count = groups.partition_count();  // Never set to another value.
  uint32_t controller_count = 1;
  uint32_t gateway_count = 1;  // The size of `gateways`.
  // By node id.
  std::vector<std::string> names;
  // By server id: its zone's index if the active servers span several zones, else its host's index
  // if they span several hosts, else its own index.
  std::vector<uint32_t> failure_domains;
  model::LayerAssignment assignment{.partition_count = partition_count};
  // For each partition, its work relative to the others. Empty means equal.
  std::vector<uint32_t> partition_costs;
  uint64_t configuration_number = 0;
  // These follow from the first fields. Only SetMembers changes them.
  uint32_t first_server_count = groups.servers().size();
  uint32_t first_gateway_count = gateway_count;
  std::vector<Member> members = MakeFirstMembers();  // By node id.
  std::vector<NodeId> gateways = ListNodes(Role::kGateway);

  // Updates the groups, the gateways and the failure domains too.
  void SetMembers(std::vector<Member> new_members);
  // Updates the failure domains too, and invalidates no reference to a member or a group.
  void SetHost(NodeId node, std::string host);

  // Removed nodes count in node_count() only, which bounds the ids.
  const std::vector<NodeId>& servers() const { return groups.servers(); }
  uint32_t server_count() const { return servers().size(); }
  uint32_t node_count() const { return members.size(); }
  uint32_t majority() const { return controller_count / 2 + 1; }

  NodeId GetServer(PartitionId partition, uint32_t replica_index) const {
    return ListGroupMembers(partition)[replica_index];
  }
  NodeId GetController(uint32_t index) const { return NodeId(first_server_count + index); }
  NodeId GetGateway(uint32_t index) const { return gateways[index]; }

  // These accept any id. A removed server is a server, but no member.
  bool IsServer(NodeId node) const {
    return node.value() < node_count() && GetRole(node) == Role::kServer;
  }
  bool IsMember(NodeId node) const {
    return node.value() < node_count() && GetState(node) != NodeState::kRemoved;
  }

  const Member& GetMember(NodeId node) const { return members[node.value()]; }
  Role GetRole(NodeId node) const { return GetMember(node).role; }
  NodeState GetState(NodeId node) const { return GetMember(node).state; }
  bool IsActive(NodeId node) const { return GetState(node) == NodeState::kActive; }
  // Whether the node is draining, leaving, moving or removed.
  bool IsOutgoing(NodeId node) const { return GetState(node) >= NodeState::kDraining; }
  PartitionId GetPartition(NodeId server) const { return GetMember(server).partition; }
  uint32_t GetReplicaIndex(NodeId server) const;
  uint32_t GetReplicaCount(PartitionId partition) const {
    return ListGroupMembers(partition).size();
  }
  std::vector<uint32_t> ListReplicaCounts() const;
  uint32_t GetMinReplicaCount() const { return std::ranges::min(ListReplicaCounts()); }
  uint32_t GetControllerIndex(NodeId controller) const {
    return controller.value() - first_server_count;
  }
  uint32_t GetGatewayIndex(NodeId gateway) const {
    return std::ranges::lower_bound(gateways, gateway) - gateways.begin();
  }
  const std::string& GetName(NodeId node) const { return names[node.value()]; }
  // The last id with that name, which may be removed.
  std::optional<NodeId> FindNode(std::string_view name) const;

  // The members, ascending.
  std::vector<NodeId> ListNodes(std::optional<Role> role = std::nullopt) const;
  std::vector<NodeId> ListControllers() const;
  const std::vector<NodeId>& ListGroupMembers(PartitionId partition) const {
    return groups.GetMembers(partition);
  }

  // For the initializer of `members`.
  std::vector<Member> MakeFirstMembers() const;
};

}  // namespace neurocut::runtime
