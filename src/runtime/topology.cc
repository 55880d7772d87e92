#include "runtime/topology.h"

namespace neurocut::runtime {

std::string_view GetRoleName(Role role) {
  if (role == Role::kServer) return "server";
  return role == Role::kController ? "controller" : "gateway";
}

std::vector<NodeId> Topology::ListControllers() const {
  std::vector<NodeId> controllers(controller_count);
  for (uint32_t index = 0; index < controller_count; ++index) {
    controllers[index] = GetController(index);
  }
  return controllers;
}

std::vector<NodeId> Topology::ListGroupMembers(PartitionId partition) const {
  std::vector<NodeId> members(replica_count);
  for (uint32_t index = 0; index < replica_count; ++index) {
    members[index] = GetServer(partition, index);
  }
  return members;
}

}  // namespace neurocut::runtime
