#include "training/router_selection.h"

#include <algorithm>
#include <numeric>
#include <span>
#include <tuple>

#include "runtime/server_set.h"

namespace neurocut::training {
namespace {

// A multiple of the candidates' median cost.
constexpr double kMaxFastCostRatio = 1.4;
// More passes add messages, and shorten no step (journal/fewer-step-messages.md).
constexpr size_t kSufficientRouterCount = 40;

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
                                  const dataflow::RoleAssignment& roles,
                                  const dataflow::ReplicaWeights& weights,
                                  std::vector<NodeId> candidates, uint64_t step_size) {
  const size_t half_count = (candidates.size() + 1) / 2;
  const size_t count = std::max<uint64_t>(std::min(half_count, kSufficientRouterCount),
                                          step_size / tuning.steps.max_training_pass_size + 1);
  if (count >= candidates.size()) return candidates;
  const double max_fast_cost = kMaxFastCostRatio * weights.GetMedianCost(candidates);
  const std::vector<size_t> last_layers =
      ListLastLayers(topology.assignment, topology.partition_count);
  std::vector<NodeId> ranking = candidates;
  std::ranges::stable_sort(ranking, {}, [&](NodeId server) {
    const double cost = weights.GetCost(server);
    return std::tuple(std::max(cost, max_fast_cost),
                      last_layers[topology.GetPartition(server).value()], cost);
  });
  // A router has links only near its position, so the selection must cover the positions evenly.
  // It takes the best of each run of neighbours in the better half.
  std::vector<size_t> ranks(std::max(count, half_count));
  std::iota(ranks.begin(), ranks.end(), 0);
  std::ranges::stable_sort(ranks, {},
                           [&](size_t rank) { return roles.GetPosition(ranking[rank]); });
  runtime::ServerSet selection;
  for (size_t index = 0; index < count; ++index) {
    const size_t begin = index * ranks.size() / count;
    const size_t end = (index + 1) * ranks.size() / count;
    selection.Insert(ranking[std::ranges::min(std::span(ranks).subspan(begin, end - begin))]);
  }
  std::erase_if(candidates, [&](NodeId server) { return !selection.Contains(server); });
  return candidates;
}

}  // namespace neurocut::training
