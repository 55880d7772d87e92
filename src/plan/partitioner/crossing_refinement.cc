#include <array>

#include "plan/partitioner/affinity_table.h"
#include "plan/partitioner/layer_loads.h"
#include "plan/partitioner/refinement.h"

namespace neurocut::plan {
namespace {

// In round i, a neuron leaves an overloaded partition if that cuts at most this share of its
// connections, so the cheapest moves come first.
constexpr std::array kLossTolerances = {0.0, 0.02, 0.05, 0.1, 0.2, 0.4, 0.7, 1.0, 1.0};
constexpr size_t kMaxRoundCount = 24;
constexpr double kMinGainShare = 0.0003;

struct alignas(64) Worker {
  AffinityTable table;
  int64_t gain = 0;
  int64_t total_weight = 0;
};

void MoveNeuron(const NeuronGraph& graph, const Neighborhood& neighborhood,
                const Assignment& assignment, double loss_tolerance, LayerLoads& loads,
                Worker& worker) {
  const uint32_t layer_index = neighborhood.layer_index;
  const uint32_t own_partition = assignment.partitions[neighborhood.neuron];
  int64_t own_weight = 0;
  int64_t total_weight = 0;
  Affinity best{kNoLabel};
  for (const Affinity affinity : worker.table.SumByLabel(graph, neighborhood, assignment.partitions,
                                                         assignment.partition_count)) {
    total_weight += affinity.weight;
    if (affinity.label == own_partition) {
      own_weight = affinity.weight;
    } else if (affinity.weight > best.weight && loads.HasCapacity(neighborhood, affinity.label)) {
      best = affinity;
    }
  }
  worker.total_weight += total_weight;

  const int64_t gain = best.weight - own_weight;
  bool is_moved = false;
  if (loads.IsOverloaded(layer_index, own_partition)) {
    if (-gain > loss_tolerance * total_weight) return;
    is_moved = best.label != kNoLabel
                   ? loads.MoveNeuron(neighborhood, best.label)
                   : loads.MoveNeuron(neighborhood, loads.FindLightestPartition(layer_index),
                                      /*allows_overload=*/true);
  } else if (best.label != kNoLabel && gain >= 0) {
    is_moved = (gain > 0 || loads.GetLoad(layer_index, best.label) <
                                loads.GetLoad(layer_index, own_partition)) &&
               loads.MoveNeuron(neighborhood, best.label);
  }
  if (is_moved) worker.gain += std::abs(gain);
}

}  // namespace

Status RefineCrossings(const NeuronGraph& graph, double imbalance, Assignment& assignment) {
  LayerLoads loads(graph, assignment, imbalance);
  for (size_t round = 0; round < kMaxRoundCount; ++round) {
    const double loss_tolerance = kLossTolerances[std::min(round, kLossTolerances.size() - 1)];
    std::vector<Worker> workers(graph.thread_count());
    RETURN_IF_ERROR(graph.VisitNeurons([&](const Neighborhood& neighborhood) {
      MoveNeuron(graph, neighborhood, assignment, loss_tolerance, loads,
                 workers[neighborhood.thread_index]);
    }));
    double gain = 0;
    double total_weight = 0;
    for (const Worker& worker : workers) {
      gain += worker.gain;
      total_weight += worker.total_weight / 2.0;
    }
    const bool is_balancing = round + 1 < kLossTolerances.size() && loads.HasOverload();
    if (!is_balancing && gain <= kMinGainShare * total_weight) break;
  }
  return OkStatus();
}

}  // namespace neurocut::plan
