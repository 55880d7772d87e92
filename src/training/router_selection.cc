#include "training/router_selection.h"

#include <algorithm>
#include <numeric>
#include <ranges>
#include <tuple>

#include "runtime/server_set.h"

#include "base/step_knobs.h"

namespace neurocut::training {
namespace {

// A multiple of the candidates' median cost.
constexpr double kMaxFastCostRatio = 1.4;

// By partition: its last layer.
std::vector<size_t> ListLastLayers(const model::LayerAssignment& assignment,
                                   uint32_t partition_count) {
  std::vector<size_t> layers(partition_count);
  for (size_t layer = 0; layer < assignment.layer_partitions.size(); ++layer) {
    for (const PartitionId partition : assignment.layer_partitions[layer]) {
      layers[partition.value()] = layer;
    }
  }
  return layers;
}

}  // namespace

std::vector<NodeId> SelectRouters(const runtime::Topology& topology, const runtime::Tuning& tuning,
                                  const dataflow::ReplicaWeights& weights,
                                  std::vector<NodeId> candidates, uint64_t step_size, const dataflow::RoleAssignment& roles) {
  const size_t router_count = StepKnob("steps_routers", 0);
  const size_t count = std::max<uint64_t>(router_count != 0 ? router_count : (candidates.size() + 1) / 2,
                                          step_size / tuning.steps.max_training_pass_size + 1);
  if (count >= candidates.size()) return candidates;
  const double max_fast_cost = kMaxFastCostRatio * weights.GetMedianCost(candidates);
  const std::vector<size_t> last_layers =
      ListLastLayers(topology.assignment, topology.partition_count);
  std::vector<bool> is_busy(topology.partition_count);
  for (size_t partition = 0; StepKnob("steps_busy", 0) != 0 && partition < is_busy.size(); ++partition) {
    std::vector<double> peers;
    for (size_t other = 0; other < is_busy.size(); ++other) {
      if (last_layers[other] == last_layers[partition]) peers.push_back(g_group_latencies[other]);
    }
    std::ranges::sort(peers);
    is_busy[partition] = g_group_latencies[partition] > StepKnob("steps_busy", 0) * peers[peers.size() / 2];
  }
  std::vector<NodeId> ranking = candidates;
  std::ranges::stable_sort(ranking, {}, [&](NodeId server) {
    const double cost = weights.GetCost(server);
    return std::tuple(bool{is_busy[topology.GetPartition(server).value()]}, std::max(cost, max_fast_cost),
                      last_layers[topology.GetPartition(server).value()], cost);
  });
  runtime::ServerSet selection;
  if (router_count != 0) {
    // Of the usual routers, or more if needed, the best one of each run of neighbours.
    ranking.resize(std::max(count, (candidates.size() + 1) / 2));
    std::vector<size_t> ranks(ranking.size());
    std::iota(ranks.begin(), ranks.end(), 0);
    std::ranges::sort(ranks, {}, [&](size_t rank) { return roles.GetPosition(ranking[rank]); });
    for (size_t index = 0; index < count; ++index) {
      selection.Insert(ranking[*std::min_element(ranks.begin() + index * ranks.size() / count,
                                                 ranks.begin() + (index + 1) * ranks.size() / count)]);
    }
    std::erase_if(candidates, [&](NodeId server) { return !selection.Contains(server); });
    return candidates;
  }
  for (const NodeId server : ranking | std::views::take(count)) selection.Insert(server);
  std::erase_if(candidates, [&](NodeId server) { return !selection.Contains(server); });
  return candidates;
}

}  // namespace neurocut::training
