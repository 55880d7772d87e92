#include "dataflow/replica_weights.h"

#include <algorithm>
#include <cmath>
#include <utility>

#include "base/step_knobs.h"

namespace neurocut::dataflow {
namespace {

// Keeps a slow server in use, so that it is still measured.
constexpr double kMaxCostRatio = 3;
// Bounds the effect of one stall.
constexpr double kMaxLatencyRatio = 2;
// The exponents of a step's correction, and of the cost's decay towards 1. Without the decay, a
// server whose latency does not depend on its load, such as a distant one, would lose most of its
// work.
constexpr double kCorrectionExponent = 0.25;
constexpr double kDecayExponent = 0.05;
constexpr double kUnitWeight = 64;

int GetWeight(std::string_view weights, NodeId server) {
  return server.value() < weights.size() ? static_cast<uint8_t>(weights[server.value()]) : 0;
}

}  // namespace

void ReplicaWeights::ObserveStep(const std::map<NodeId, LatencySum>& latencies) {
  std::vector<LatencySum> groups(topology_.partition_count);
  for (const auto& [server, sum] : latencies) groups[topology_.GetPartition(server).value()] += sum;
  const auto get_mean = [](const LatencySum& sum) {
    return ToSeconds(sum.duration / sum.request_count + 1us);
  };
  for (size_t index = 0; index < groups.size(); ++index) {
    if (groups[index].request_count != 0) g_group_latencies[index] += (get_mean(groups[index]) - g_group_latencies[index]) / 8;
  }
  for (const auto& [server, sum] : latencies) {
    const double ratio = get_mean(sum) / get_mean(groups[topology_.GetPartition(server).value()]);
    double& cost = costs_[server];
    cost *=
        std::pow(std::clamp(ratio, 1 / kMaxLatencyRatio, kMaxLatencyRatio), kCorrectionExponent) /
        std::pow(cost, kDecayExponent);
    cost = std::clamp(cost, 1 / kMaxCostRatio, kMaxCostRatio);
  }
}

std::string ReplicaWeights::EncodeWeights(const runtime::ServerSet& trainers) const {
  std::string weights(topology_.servers().back().value() + 1, '\0');
  for (const NodeId server : trainers.ListServers()) {
    weights[server.value()] = static_cast<char>(std::lround(kUnitWeight / std::pow(costs_[server], StepKnob("steps_weight_power", 1))));
  }
  return weights;
}

double ReplicaWeights::GetMedianCost(std::span<const NodeId> servers) const {
  std::vector<double> costs;
  for (const NodeId server : servers) costs.push_back(costs_[server]);
  const auto median = costs.begin() + (std::ssize(costs) - 1) / 2;
  std::ranges::nth_element(costs, median);
  return *median;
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
