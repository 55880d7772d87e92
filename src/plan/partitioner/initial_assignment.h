// The assignment that refinement starts from.
#pragma once

#include <cstdint>

#include "plan/partitioner/assignment.h"
#include "plan/partitioner/clustering.h"

namespace neurocut::plan {

// Partitions the graph of clusters with METIS, with one balance constraint for each group of
// layers, and then puts each neuron without a cluster into the least loaded partition of its layer.
// The graph of clusters is built from a uniform sample of about `max_sample_size` connections.
// METIS is not thread-safe, so neither is this function.
StatusOr<Assignment> AssignClusters(const NeuronGraph& graph, const Clustering& clustering,
                                    uint32_t partition_count, double imbalance,
                                    uint64_t max_sample_size);

}  // namespace neurocut::plan
