#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

#include "base/ids.h"

namespace neurocut::runtime {

enum class Role { kServer, kController, kGateway };

std::string_view GetRoleName(Role role);

// The fixed shape of a cluster. Node ids number the servers first (model replica by model replica),
// then the controllers, then the gateways.
struct Topology {
  uint32_t partition_count = 1;
  uint32_t replica_count = 1;
  uint32_t controller_count = 1;
  uint32_t gateway_count = 1;
  // One for each node.
  std::vector<std::string> names;
  // One for each server: its zone's index if the servers span several zones, else its host's index
  // if they span several hosts, else its own index.
  std::vector<uint32_t> failure_domains;

  uint32_t server_count() const { return partition_count * replica_count; }
  uint32_t node_count() const { return server_count() + controller_count + gateway_count; }
  uint32_t majority() const { return controller_count / 2 + 1; }

  NodeId GetServer(PartitionId partition, uint32_t replica_index) const {
    return NodeId(replica_index * partition_count + partition.value());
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
    return PartitionId(server.value() % partition_count);
  }
  uint32_t GetReplicaIndex(NodeId server) const { return server.value() / partition_count; }
  uint32_t GetControllerIndex(NodeId controller) const {
    return controller.value() - server_count();
  }
  uint32_t GetGatewayIndex(NodeId gateway) const {
    return gateway.value() - server_count() - controller_count;
  }
  const std::string& GetName(NodeId node) const { return names[node.value()]; }

  std::vector<NodeId> ListControllers() const;
  std::vector<NodeId> ListGroupMembers(PartitionId partition) const;
};

}  // namespace neurocut::runtime
