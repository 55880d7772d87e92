// Coarsening: groups neurons that are densely connected.
#pragma once

#include <cstdint>
#include <vector>

#include "plan/partitioner/neuron_graph.h"

namespace neurocut::plan {

struct Clustering {
  uint32_t cluster_count = 0;
  // By neuron id. kNoLabel for isolated neurons, and for hubs: the neurons with a large part of a
  // partition's load in their layer, or with many times the layer's mean load.
  std::vector<uint32_t> clusters;
};

// Label propagation with a limit on the size of a cluster, until there are about
// `target_cluster_count` clusters or few neurons move. `max_cluster_share` is the limit on the sum
// over layers of the cluster's load, each as a share of one partition's.
StatusOr<Clustering> ClusterNeurons(const NeuronGraph& graph, uint32_t partition_count,
                                    uint32_t target_cluster_count, double max_cluster_share);

}  // namespace neurocut::plan
