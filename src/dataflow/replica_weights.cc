#include "dataflow/replica_weights.h"

#include <algorithm>
#include <cmath>
#include <utility>

namespace neurocut::dataflow {
namespace {

// Bounds the effect of one stall, and keeps a slow server in use, so that it is still measured.
constexpr double kMaxCostRatio = 3;
constexpr double kSmoothingFactor = 0.15;
constexpr double kUnitWeight = 64;

int GetWeight(std::string_view weights, NodeId server) {
  return server.value() < weights.size() ? static_cast<uint8_t>(weights[server.value()]) : 0;
}

}  // namespace

void ReplicaWeights::ObserveStep(const std::map<NodeId, Duration>& pass_durations) {
  struct GroupSums {
    double seconds = 0;
    double cost = 0;
  };
  std::vector<GroupSums> groups(topology_.partition_count);
  for (const auto& [server, duration] : pass_durations) {
    GroupSums& group = groups[topology_.GetPartition(server).value()];
    group = {group.seconds + ToSeconds(duration), group.cost + costs_[server]};
  }
  for (const auto& [server, duration] : pass_durations) {
    const GroupSums& group = groups[topology_.GetPartition(server).value()];
    if (group.seconds == 0) continue;
    const double sample = ToSeconds(duration) / group.seconds * group.cost;
    double& cost = costs_[server];
    cost += kSmoothingFactor * (std::clamp(sample, 1 / kMaxCostRatio, kMaxCostRatio) - cost);
  }
}

std::string ReplicaWeights::EncodeWeights(const runtime::ServerSet& trainers) const {
  std::string weights(topology_.servers().back().value() + 1, '\0');
  for (const NodeId server : trainers.ListServers()) {
    weights[server.value()] = static_cast<char>(std::lround(kUnitWeight / costs_[server]));
  }
  return weights;
}

std::optional<NodeId> AssignReplica(std::span<const NodeId> replicas, std::string_view weights,
                                    double position) {
  int total_weight = 0;
  for (const NodeId server : replicas) total_weight += GetWeight(weights, server);
  for (int end = 0; const NodeId server : replicas) {
    end += GetWeight(weights, server);
    if (position * total_weight < end) return server;
  }
  return std::nullopt;
}

Route PreferWeightedNodes(Route route, std::string_view weights) {
  const auto has_weight = [weights](NodeId server) { return GetWeight(weights, server) != 0; };
  const auto nearest_node = std::ranges::find_if(route.nodes, has_weight);
  if (nearest_node == route.nodes.end()) return route;
  if (std::cmp_greater_equal(nearest_node - route.nodes.begin(), route.linked_count)) {
    std::rotate(route.nodes.begin(), nearest_node, nearest_node + 1);
  }
  const std::span linked_nodes = std::span(route.nodes).first(route.linked_count);
  route.preferred_count =
      linked_nodes.size() - std::ranges::stable_partition(linked_nodes, has_weight).size();
  route.active_count = route.preferred_count;
  return route;
}

}  // namespace neurocut::dataflow
