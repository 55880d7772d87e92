#pragma once

#include <algorithm>
#include <cmath>
#include <cstdint>
#include <vector>

#include "plan/partitioner/assignment.h"
#include "plan/partitioner/neuron_graph.h"
#include "plan/partitioner/relaxed_atomics.h"

namespace neurocut::plan {

// Inputs store no connections, so their numbers may differ more. That lets a partition with a hub
// take fewer clusters than the others.
inline double GetLayerImbalance(size_t layer_index, double imbalance) {
  constexpr double kInputImbalance = 0.25;
  return layer_index == 0 ? std::max(imbalance, kInputImbalance) : imbalance;
}

// The load of each partition in each layer, kept in step with an assignment. Thread-safe, if each
// neuron is moved by one thread only.
class LayerLoads {
 public:
  // `graph` and `assignment` must outlive the object.
  LayerLoads(const NeuronGraph& graph, Assignment& assignment, double imbalance)
      : graph_(graph), assignment_(assignment) {
    for (size_t index = 0; index < graph.layers().size(); ++index) {
      const model::LayerSettings& layer = graph.layers()[index];
      std::vector<int64_t>& loads = loads_.emplace_back(assignment.partition_count);
      for (model::NeuronId neuron = layer.begin; neuron < layer.end; ++neuron) {
        loads[assignment.partitions[neuron]] += graph.GetLoad(neuron);
      }
      const double mean = static_cast<double>(graph.GetLayerLoad(index)) / loads.size();
      capacities_.push_back(static_cast<int64_t>(
          std::max(std::ceil(mean), mean * (1 + GetLayerImbalance(index, imbalance)))));
    }
  }

  int64_t GetLoad(uint32_t layer_index, uint32_t partition) const {
    return LoadRelaxed(loads_[layer_index][partition]);
  }
  bool IsOverloaded(uint32_t layer_index, uint32_t partition) const {
    return GetLoad(layer_index, partition) > capacities_[layer_index];
  }
  bool HasOverload() const {
    for (size_t index = 0; index < loads_.size(); ++index) {
      if (std::ranges::max(loads_[index]) > capacities_[index]) return true;
    }
    return false;
  }

  uint32_t FindLightestPartition(uint32_t layer_index) const {
    const std::vector<int64_t>& loads = loads_[layer_index];
    return std::ranges::min_element(loads, {}, LoadRelaxed<int64_t>) - loads.begin();
  }

  bool HasCapacity(const Neighborhood& neuron, uint32_t partition) const {
    return GetLoad(neuron.layer_index, partition) + graph_.GetLoad(neuron.neuron) <=
           capacities_[neuron.layer_index];
  }

  // Returns false, and changes nothing, if `partition` would exceed its capacity. With
  // `allows_overload` it only has to end up lighter than the neuron's partition is now.
  bool MoveNeuron(const Neighborhood& neuron, uint32_t partition, bool allows_overload = false) {
    uint32_t& own_partition = assignment_.partitions[neuron.neuron];
    std::vector<int64_t>& loads = loads_[neuron.layer_index];
    const int64_t capacity =
        allows_overload ? LoadRelaxed(loads[own_partition]) - 1 : capacities_[neuron.layer_index];
    if (!TransferLoad(loads[own_partition], loads[partition], graph_.GetLoad(neuron.neuron),
                      capacity)) {
      return false;
    }
    StoreRelaxed(own_partition, partition);
    return true;
  }

 private:
  const NeuronGraph& graph_;
  Assignment& assignment_;
  std::vector<std::vector<int64_t>> loads_;  // By layer, and then by partition.
  std::vector<int64_t> capacities_;          // By layer.
};

}  // namespace neurocut::plan
