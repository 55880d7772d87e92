#include "runtime/topology.h"

#include <algorithm>
#include <numeric>
#include <utility>

namespace neurocut::runtime {

std::string_view GetRoleName(Role role) {
  if (role == Role::kServer) return "server";
  return role == Role::kController ? "controller" : "gateway";
}

ReplicaGroups::ReplicaGroups(std::vector<PartitionId> server_partitions)
    : server_partitions_(std::move(server_partitions)) {
  for (uint32_t server = 0; server < server_partitions_.size(); ++server) {
    const uint32_t partition = server_partitions_[server].value();
    if (partition >= members_.size()) members_.resize(partition + 1);
    replica_indices_.push_back(members_[partition].size());
    members_[partition].emplace_back(server);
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

std::vector<NodeId> Topology::ListControllers() const {
  std::vector<NodeId> controllers(controller_count);
  for (uint32_t index = 0; index < controller_count; ++index) {
    controllers[index] = GetController(index);
  }
  return controllers;
}

std::vector<uint32_t> Topology::ListReplicaCounts() const {
  std::vector<uint32_t> counts(partition_count);
  for (const PartitionId partition : groups.server_partitions()) ++counts[partition.value()];
  return counts;
}

}  // namespace neurocut::runtime
