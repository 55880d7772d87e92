#include "dataflow/role_assignment.h"

#include <algorithm>

namespace neurocut::dataflow {
namespace {

// A late scoring request needs a second scorer.
constexpr uint32_t kMinDividedGroupSize = 3;

// A small cluster usually shares one machine, where idle trainers' cores would be wasted.
bool IsLargeCluster(const runtime::Topology& topology) {
  return topology.partition_count > 16 || topology.server_count() >= 5 * topology.partition_count;
}

}  // namespace

RoleAssignment::RoleAssignment(const runtime::Topology& topology, const runtime::Tuning& tuning)
    : topology_(topology),
      has_dedicated_trainers_(tuning.trainer_mode == runtime::TrainerMode::kAutomatic
                                  ? IsLargeCluster(topology)
                                  : tuning.trainer_mode != runtime::TrainerMode::kShared) {
  std::vector<bool> is_router(topology.server_count());
  for (uint32_t turn = 0, failed_turn_count = 0;
       training_routers_.size() < tuning.max_router_count &&
       failed_turn_count < topology.partition_count;
       ++turn) {
    const PartitionId partition(turn % topology.partition_count);
    const auto trainers =
        std::span(topology.ListGroupMembers(partition)).last(CountTrainers(partition));
    ++failed_turn_count;
    // Router i prefers trainer i of each group, which in its own group is best itself.
    for (size_t offset = 0; offset < trainers.size(); ++offset) {
      const NodeId trainer = trainers[(training_routers_.size() + offset) % trainers.size()];
      if (is_router[trainer.value()]) continue;
      is_router[trainer.value()] = true;
      training_routers_.push_back(trainer);
      failed_turn_count = 0;
      break;
    }
  }
}

uint32_t RoleAssignment::CountTrainers(PartitionId partition) const {
  const uint32_t group_size = topology_.GetReplicaCount(partition);
  return has_dedicated_trainers_ && group_size >= kMinDividedGroupSize ? group_size / 2
                                                                       : group_size;
}

bool RoleAssignment::IsTrainer(NodeId server) const {
  const PartitionId partition = topology_.GetPartition(server);
  return topology_.GetReplicaIndex(server) + CountTrainers(partition) >=
         topology_.GetReplicaCount(partition);
}

uint32_t RoleAssignment::GetRouterIndex(NodeId router) const {
  if (topology_.GetRole(router) == runtime::Role::kGateway)
    return topology_.GetGatewayIndex(router);
  return std::ranges::find(training_routers_, router) - training_routers_.begin();
}

Route RoleAssignment::GetRoute(NodeId router, PartitionId partition) const {
  Route route{topology_.ListGroupMembers(partition), CountTrainers(partition)};
  std::vector<NodeId>& nodes = route.nodes;
  size_t router_count = training_routers_.size();
  if (topology_.GetRole(router) == runtime::Role::kServer) {
    std::ranges::rotate(nodes, nodes.end() - route.preferred_count);
  } else {
    router_count = topology_.gateway_count;
    if (route.preferred_count < nodes.size()) {
      route.preferred_count = nodes.size() - route.preferred_count;
    }
  }
  for (const std::span part : {std::span(nodes).first(route.preferred_count),
                               std::span(nodes).subspan(route.preferred_count)}) {
    if (part.empty()) continue;
    std::ranges::rotate(part, part.begin() + GetRouterIndex(router) % part.size());
  }
  // Consecutive routers start at consecutive nodes, so the last one must reach the end.
  route.active_count = route.preferred_count + 2 - std::min(route.preferred_count, router_count);
  route.active_count = std::min(route.active_count, route.preferred_count);
  return route;
}

Route RoleAssignment::GetLogRoute(NodeId router, NodeId coordinator) const {
  std::vector<NodeId> nodes = topology_.ListControllers();
  std::erase(nodes, coordinator);
  const size_t follower_count = nodes.size();
  if (follower_count != 0) {
    std::ranges::rotate(nodes, nodes.begin() + GetRouterIndex(router) % follower_count);
  }
  nodes.push_back(coordinator);
  return {std::move(nodes), follower_count, 2};
}

std::vector<NodeId> RoleAssignment::ListPeers(NodeId node) const {
  std::vector<NodeId> peers = topology_.ListControllers();
  const bool is_gateway = topology_.GetRole(node) == runtime::Role::kGateway;
  const bool is_training_router = !is_gateway && GetRouterIndex(node) < training_routers_.size();
  for (NodeId server; server.value() < topology_.server_count(); server = server.GetNext()) {
    if (is_gateway || is_training_router ||
        topology_.GetPartition(server) == topology_.GetPartition(node)) {
      peers.push_back(server);
    }
  }
  return peers;
}

}  // namespace neurocut::dataflow
