#include "dataflow/role_assignment.h"

#include <algorithm>
#include <cmath>
#include <numbers>

namespace neurocut::dataflow {
namespace {

// A late scoring request needs a second scorer.
constexpr uint32_t kMinDividedGroupSize = 3;
// Gateways send most of a group's scores to its one or two fastest scorers. With a quarter of a
// larger group, this many leave them that choice.
constexpr uint32_t kSufficientScorerCount = 3;
// Some group's scorers are usually all on slow hosts, and a hop waits for that group. So each
// gateway also uses this many trainers, if they answer sooner (journal/score-factors.md).
constexpr size_t kSpareScorerCount = 2;
// A router's position stays within the intervals of this many trainers while their weights change
// or one of them is missing.
constexpr size_t kTrainersPerRouter = 3;

double GetIntervalMiddle(size_t index, size_t count) {
  return (static_cast<double>(index) + 0.5) / static_cast<double>(count);
}

// A small cluster usually shares one machine, where idle trainers' cores would be wasted.
bool IsLargeCluster(const runtime::Topology& topology, const runtime::Tuning& tuning) {
  return topology.partition_count > 16 ||
         std::ranges::count_if(topology.servers(), [&](NodeId id) {
           return topology.IsActive(id);
         }) >= tuning.steps.min_replica_count_for_scorers * topology.partition_count;
}

}  // namespace

RoleAssignment::RoleAssignment(const runtime::Topology& topology, const runtime::Tuning& tuning)
    : topology_(topology), tuning_(tuning) {
  AssignRoles();
}

bool RoleAssignment::Update() {
  if (configuration_number_ == topology_.configuration_number) return false;
  AssignRoles();
  return true;
}

void RoleAssignment::AssignRoles() {
  const runtime::Topology& topology = topology_;
  configuration_number_ = topology.configuration_number;
  has_dedicated_trainers_ = IsLargeCluster(topology, tuning_);
  active_members_.assign(topology.partition_count, {});
  for (const NodeId server : topology.servers()) {
    if (!topology.IsActive(server)) continue;
    active_members_[topology.GetPartition(server).value()].push_back(server);
  }
  positions_.assign(topology.node_count(), 0);
  training_routers_.clear();
  for (PartitionId partition; partition.value() < topology.partition_count;
       partition = partition.GetNext()) {
    const uint32_t trainer_count = CountTrainers(partition);
    for (size_t index = 0;
         const NodeId trainer : std::span(active_members_[partition.value()]).last(trainer_count)) {
      positions_[trainer.value()] =
          GetIntervalMiddle(index++ * topology.partition_count + partition.value(),
                            size_t{trainer_count} * topology.partition_count);
      training_routers_.push_back(trainer);
    }
  }
  std::ranges::stable_sort(training_routers_, {},
                           [this](NodeId node) { return GetPosition(node); });
  // The indices whose product with the golden ratio has a small fraction are evenly spaced.
  std::vector<double> sort_keys(topology.node_count());
  for (int index = 0; const NodeId router : training_routers_) {
    sort_keys[router.value()] = std::fmod(++index * std::numbers::phi, 1);
  }
  std::ranges::sort(training_routers_, {}, [&](NodeId node) { return sort_keys[node.value()]; });
  training_routers_.resize(
      std::min<size_t>(training_routers_.size(), tuning_.steps.max_router_count));
}

uint32_t RoleAssignment::CountTrainers(PartitionId partition) const {
  const uint32_t group_size = active_members_[partition.value()].size();
  if (!has_dedicated_trainers_ || group_size < kMinDividedGroupSize) return group_size;
  return std::max(group_size * 3 / 5,
                  std::min(group_size - kSufficientScorerCount, group_size * 3 / 4));
}

uint32_t RoleAssignment::GetActiveIndex(NodeId server) const {
  const std::vector<NodeId>& members = active_members_[topology_.GetPartition(server).value()];
  return std::ranges::lower_bound(members, server) - members.begin();
}

bool RoleAssignment::IsTrainer(NodeId server) const {
  const PartitionId partition = topology_.GetPartition(server);
  return topology_.IsActive(server) && GetActiveIndex(server) + CountTrainers(partition) >=
                                           active_members_[partition.value()].size();
}

bool RoleAssignment::IsDedicatedTrainer(NodeId server) const {
  const PartitionId partition = topology_.GetPartition(server);
  return IsTrainer(server) && CountTrainers(partition) < active_members_[partition.value()].size();
}

uint32_t RoleAssignment::GetRouterIndex(NodeId router) const {
  if (topology_.GetRole(router) == runtime::Role::kGateway)
    return topology_.GetGatewayIndex(router);
  return std::ranges::find(training_routers_, router) - training_routers_.begin();
}

Route RoleAssignment::GetRoute(NodeId router, PartitionId partition) const {
  Route route{active_members_[partition.value()], CountTrainers(partition)};
  std::vector<NodeId>& nodes = route.nodes;
  const size_t scorer_count = nodes.size() - route.preferred_count;
  const auto append_inactive_members = [&] {
    std::ranges::copy_if(topology_.ListGroupMembers(partition), std::back_inserter(nodes),
                         [this](NodeId member) { return !topology_.IsActive(member); });
  };
  if (topology_.GetRole(router) == runtime::Role::kServer) {
    std::ranges::rotate(nodes, nodes.begin() + scorer_count);
    std::ranges::stable_sort(std::span(nodes).first(route.preferred_count), {}, [&](NodeId node) {
      const size_t index = GetActiveIndex(node) - scorer_count;
      return std::abs(GetIntervalMiddle(index, route.preferred_count) - GetPosition(router));
    });
    // With few routers, each must use more nodes, or some would be idle.
    const size_t idle_count =
        route.preferred_count - std::min(route.preferred_count, training_routers_.size());
    const size_t count = std::min(route.preferred_count, kTrainersPerRouter + idle_count);
    append_inactive_members();
    return {nodes, count, count, count};
  }
  if (scorer_count != 0) route.preferred_count = scorer_count;
  for (const std::span part : {std::span(nodes).first(route.preferred_count),
                               std::span(nodes).subspan(route.preferred_count)}) {
    if (part.empty()) continue;
    std::ranges::rotate(part, part.begin() + GetRouterIndex(router) % part.size());
  }
  append_inactive_members();
  route.active_count = route.preferred_count;
  route.linked_count = nodes.size();
  route.spare_count = kSpareScorerCount;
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
  return {std::move(nodes), follower_count, 2, follower_count};
}

std::vector<NodeId> RoleAssignment::ListPeers(NodeId node) const {
  std::vector<NodeId> peers = topology_.ListControllers();
  const bool is_gateway = topology_.GetRole(node) == runtime::Role::kGateway;
  if (!is_gateway) {
    std::ranges::copy(topology_.ListGroupMembers(topology_.GetPartition(node)),
                      std::back_inserter(peers));
    if (GetRouterIndex(node) == training_routers_.size()) return peers;
  }
  for (uint32_t partition = 0; partition < topology_.partition_count; ++partition) {
    const Route route = GetRoute(node, PartitionId(partition));
    std::copy_n(route.nodes.begin(), route.linked_count, std::back_inserter(peers));
  }
  return peers;
}

}  // namespace neurocut::dataflow
