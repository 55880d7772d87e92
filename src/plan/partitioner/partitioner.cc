#include "plan/partitioner/partitioner.h"

#include <algorithm>
#include <cmath>
#include <set>

#include "model/settings_checks.h"
#include "plan/partitioner/initial_assignment.h"
#include "plan/partitioner/quality.h"
#include "plan/partitioner/refinement.h"

namespace neurocut::plan {
namespace {

// journal/partitioner.md has the measurements behind these values.
constexpr double kMaxClusterShare = 1;
constexpr uint32_t kClustersPerPartition = 30;
// Keeps the graph of clusters within the 32-bit indices of METIS.
constexpr uint64_t kMaxSampleSize = 1 << 27;

// Each weight is a constant plus a term proportional to the activity, with equal totals.
StatusOr<std::vector<uint16_t>> ComputeSourceWeights(const model::Network& network,
                                                     std::span<const float> activity,
                                                     ThreadPool& threads) {
  constexpr double kStoredWeight = 2;
  std::vector<uint16_t> weights;
  if (activity.empty()) return weights;
  ASSIGN_OR_RETURN(
      const AssignmentQuality visited,
      MeasureAssignment(network, {1, std::vector(activity.size(), 0U)}, activity, threads));
  if (visited.connection_count == 0) return weights;
  const double scale = network.EstimateConnectionCount() / visited.connection_count;
  for (const float share : activity) {
    weights.push_back(
        std::lround(std::min<double>(kStoredWeight * (1 + scale * share), UINT16_MAX)));
  }
  return weights;
}

StatusOr<Assignment> ComputeInitialAssignment(const NeuronGraph& graph, uint32_t partition_count,
                                              const PartitionOptions& options) {
  options.report_phase("clustering neurons");
  const uint32_t target_cluster_count =
      graph.connection_count() <= options.in_memory_connection_count
          ? graph.neuron_count()
          : kClustersPerPartition * partition_count;
  ASSIGN_OR_RETURN(const Clustering clustering,
                   ClusterNeurons(graph, partition_count, target_cluster_count, kMaxClusterShare));
  options.report_phase("assigning clusters");
  const uint64_t sample_size = std::min(
      kMaxSampleSize,
      std::max<uint64_t>(options.in_memory_connection_count, graph.neuron_count() / 4) + 1);
  return AssignClusters(graph, clustering, partition_count, options.imbalance, sample_size);
}

// Cuts every layer into `slice_count` slices. A layer's communities show only in the connections to
// other layers, so those are cut too, even if only one layer's slices are used.
StatusOr<Assignment> CutCommunities(const NeuronGraph& graph, uint32_t slice_count,
                                    const PartitionOptions& options) {
  ASSIGN_OR_RETURN(Assignment slices, ComputeInitialAssignment(graph, slice_count, options));
  options.report_phase("reducing crossing connections");
  RETURN_IF_ERROR(RefineCrossings(graph, options.imbalance, slices));
  options.report_phase("reducing remote pairs");
  RETURN_IF_ERROR(RefinePairs(graph, options.imbalance, slices));
  return slices;
}

}  // namespace

StatusOr<Assignment> PartitionNetwork(const model::Network& network,
                                      const model::LayerAssignment& layers,
                                      const PartitionOptions& options, ThreadPool& threads) {
  const model::ModelSettings& settings = network.settings();
  RETURN_IF_ERROR(
      model::CheckRange("the partition count", layers.partition_count, 1, kMaxPartitionCount));
  RETURN_IF_ERROR(model::CheckRange("the imbalance", options.imbalance, 0.001, 1));
  RETURN_IF_ERROR(layers.Validate(settings.layers.size()));
  Assignment assignment{layers.partition_count};
  assignment.partitions.reserve(settings.neuron_count());
  std::set<uint32_t> slice_counts;
  for (size_t index = 0; index < settings.layers.size(); ++index) {
    const std::vector<PartitionId>& partitions = layers.layer_partitions[index];
    assignment.partitions.resize(settings.layers[index].end, partitions.front().value());
    if (partitions.size() > 1) slice_counts.insert(partitions.size());
  }
  if (slice_counts.empty()) return assignment;

  options.report_phase("indexing connections");
  ASSIGN_OR_RETURN(auto weights, ComputeSourceWeights(network, options.activity, threads));
  ASSIGN_OR_RETURN(
      const NeuronGraph graph,
      NeuronGraph::Build(network, std::move(weights), options.temporary_directory, threads));
  for (const uint32_t slice_count : slice_counts) {
    options.report_phase(fmt::format("cutting the layers that have {} partitions", slice_count));
    ASSIGN_OR_RETURN(const Assignment slices, CutCommunities(graph, slice_count, options));
    for (size_t index = 0; index < settings.layers.size(); ++index) {
      const std::vector<PartitionId>& partitions = layers.layer_partitions[index];
      if (partitions.size() != slice_count) continue;
      const model::LayerSettings& layer = settings.layers[index];
      for (model::NeuronId id = layer.begin; id < layer.end; ++id) {
        assignment.partitions[id] = partitions[slices.partitions[id]].value();
      }
    }
  }
  return assignment;
}

}  // namespace neurocut::plan
