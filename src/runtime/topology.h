#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"
#include "model/layer_assignment.h"

namespace neurocut::runtime {

enum class Role { kServer, kController, kGateway };

std::string_view GetRoleName(Role role);

// The partition of each server, and the servers of each partition by ascending id.
class ReplicaGroups {
 public:
  // `server_partitions` is indexed by NodeId, and must name every partition up to its maximum.
  explicit ReplicaGroups(std::vector<PartitionId> server_partitions);
  // Equal groups, numbered by NumberServers.
  ReplicaGroups(uint32_t partition_count, uint32_t replica_count)
      : ReplicaGroups(NumberServers(std::vector(partition_count, replica_count))) {}

  // The first replica of every partition, then the second of those that have one, and so on.
  static std::vector<PartitionId> NumberServers(std::span<const uint32_t> replica_counts);

  uint32_t partition_count() const { return members_.size(); }
  const std::vector<PartitionId>& server_partitions() const { return server_partitions_; }
  const std::vector<NodeId>& GetMembers(PartitionId partition) const {
    return members_[partition.value()];
  }
  uint32_t GetReplicaIndex(NodeId server) const { return replica_indices_[server.value()]; }

 private:
  std::vector<PartitionId> server_partitions_;
  std::vector<uint32_t> replica_indices_;
  std::vector<std::vector<NodeId>> members_;
};

// The fixed shape of a cluster. Node ids number the servers first, then the controllers, then the
// gateways.
struct Topology {
  ReplicaGroups groups{1, 1};
  uint32_t partition_count = groups.partition_count();  // Never set to another value.
  uint32_t controller_count = 1;
  uint32_t gateway_count = 1;
  // One for each node.
  std::vector<std::string> names;
  // One for each server: its zone's index if the servers span several zones, else its host's index
  // if they span several hosts, else its own index.
  std::vector<uint32_t> failure_domains;
  model::LayerAssignment assignment{.partition_count = partition_count};

  uint32_t server_count() const { return groups.server_partitions().size(); }
  uint32_t node_count() const { return server_count() + controller_count + gateway_count; }
  uint32_t majority() const { return controller_count / 2 + 1; }

  NodeId GetServer(PartitionId partition, uint32_t replica_index) const {
    return ListGroupMembers(partition)[replica_index];
  }
  NodeId GetController(uint32_t index) const { return NodeId(server_count() + index); }
  NodeId GetGateway(uint32_t index) const {
    return NodeId(server_count() + controller_count + index);
  }

  Role GetRole(NodeId node) const {
    if (node.value() < server_count()) return Role::kServer;
    return node.value() < server_count() + controller_count ? Role::kController : Role::kGateway;
  }
  PartitionId GetPartition(NodeId server) const {
    return groups.server_partitions()[server.value()];
  }
  uint32_t GetReplicaIndex(NodeId server) const { return groups.GetReplicaIndex(server); }
  uint32_t GetReplicaCount(PartitionId partition) const {
    return ListGroupMembers(partition).size();
  }
  std::vector<uint32_t> ListReplicaCounts() const;
  uint32_t GetMinReplicaCount() const { return std::ranges::min(ListReplicaCounts()); }
  uint32_t GetControllerIndex(NodeId controller) const {
    return controller.value() - server_count();
  }
  uint32_t GetGatewayIndex(NodeId gateway) const {
    return gateway.value() - server_count() - controller_count;
  }
  const std::string& GetName(NodeId node) const { return names[node.value()]; }

  std::vector<NodeId> ListControllers() const;
  const std::vector<NodeId>& ListGroupMembers(PartitionId partition) const {
    return groups.GetMembers(partition);
  }
};

}  // namespace neurocut::runtime
