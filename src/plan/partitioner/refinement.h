// Improving an assignment by moving single neurons.
#pragma once

#include "plan/partitioner/assignment.h"
#include "plan/partitioner/neuron_graph.h"

namespace neurocut::plan {

// Lowers the weight of crossing connections. Moves neurons out of each partition that has more than
// 1 + `imbalance` times the mean load of a layer, as far as the sizes of the neurons allow.
Status RefineCrossings(const NeuronGraph& graph, double imbalance, Assignment& assignment);

inline constexpr uint32_t kMaxPairRefinementPartitionCount = 512;

// Lowers the weight of distinct (neuron, remote partition) pairs, and accepts up to 1% more
// crossing connections for each 1% fewer pairs. Overloads no partition. Takes 2 bits for each
// neuron and partition, so it does nothing above kMaxPairRefinementPartitionCount.
Status RefinePairs(const NeuronGraph& graph, double imbalance, Assignment& assignment);

}  // namespace neurocut::plan
