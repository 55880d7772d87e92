#include "plan/partitioner/initial_assignment.h"

#include <metis.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <numeric>
#include <queue>

#include "model/directory/sorted_parts.h"
#include "plan/partitioner/affinity_table.h"
#include "plan/partitioner/layer_loads.h"

namespace neurocut::plan {
namespace {

// Beyond these limits, consecutive layers share a constraint.
constexpr size_t kMaxConstraintCount = 128;
constexpr size_t kMaxVertexWeightCount = 1 << 25;
// With more constraints, recursive bisection is several times faster than k-way partitioning.
constexpr idx_t kMaxKwayConstraintCount = 8;
// METIS adds weights as 32-bit integers.
constexpr double kTotalWeight = 0x1p28;
constexpr uint32_t kMaxVertexCount = 1 << 24;
constexpr uint32_t kMinVerticesPerPartition = 4;

// In the form that METIS takes.
struct CoarseGraph {
  idx_t vertex_count = 0;
  idx_t constraint_count = 0;
  std::vector<idx_t> vertex_weights;   // By vertex, and then by constraint.
  std::vector<real_t> max_imbalances;  // By constraint.
  std::vector<idx_t> offsets;
  std::vector<idx_t> neighbors;
  std::vector<idx_t> edge_weights;
};

uint32_t GetVertex(uint32_t cluster) { return cluster % kMaxVertexCount; }

void AddVertexWeights(const NeuronGraph& graph, const Clustering& clustering, double imbalance,
                      CoarseGraph& coarse) {
  const size_t layer_count = graph.layers().size();
  const size_t constraint_count =
      std::min({layer_count, kMaxConstraintCount, kMaxVertexWeightCount / coarse.vertex_count});
  std::vector<double> shares(coarse.vertex_count * constraint_count);
  std::vector<double> clustered_shares(constraint_count);
  std::vector<double> layer_counts(constraint_count);
  for (size_t layer_index = 0; layer_index < layer_count; ++layer_index) {
    const size_t constraint = layer_index * constraint_count / layer_count;
    const model::LayerSettings& layer = graph.layers()[layer_index];
    ++layer_counts[constraint];
    for (model::NeuronId neuron = layer.begin; neuron < layer.end; ++neuron) {
      const uint32_t cluster = clustering.clusters[neuron];
      if (cluster == kNoLabel) continue;
      const double share =
          static_cast<double>(graph.GetLoad(neuron)) / graph.GetLayerLoad(layer_index);
      shares[GetVertex(cluster) * constraint_count + constraint] += share;
      clustered_shares[constraint] += share;
    }
  }
  coarse.constraint_count = constraint_count;
  for (size_t index = 0; index < shares.size(); ++index) {
    coarse.vertex_weights.push_back(
        std::lround(shares[index] / layer_counts[index % constraint_count] * kTotalWeight));
  }
  // The neurons without a cluster will fill the lighter partitions.
  for (size_t index = 0; index < constraint_count; ++index) {
    const double clustered_share = std::max(0.5, clustered_shares[index] / layer_counts[index]);
    const double tolerance =
        layer_counts[index] == 1 ? GetLayerImbalance(index, imbalance) : imbalance;
    coarse.max_imbalances.push_back(static_cast<real_t>((1 + tolerance) / clustered_share));
  }
}

// Returns each sampled connection between two vertices in both directions, sorted.
StatusOr<std::vector<model::Edge>> SampleEdges(const NeuronGraph& graph,
                                               const Clustering& clustering,
                                               uint64_t max_sample_size) {
  const uint64_t stride = graph.connection_count() / max_sample_size + 1;
  struct alignas(64) Sample {
    std::vector<model::Edge> edges;
  };
  std::vector<Sample> samples(graph.thread_count());
  RETURN_IF_ERROR(graph.VisitNeurons([&](const Neighborhood& neighborhood) {
    const uint32_t source_cluster = clustering.clusters[neighborhood.neuron];
    if (source_cluster == kNoLabel) return;
    const auto weight = static_cast<float>(graph.GetSourceWeight(neighborhood.neuron));
    for (size_t index = MixBits(neighborhood.neuron) % stride; index < neighborhood.targets.size();
         index += stride) {
      const uint32_t target_cluster = clustering.clusters[neighborhood.targets[index]];
      if (target_cluster == kNoLabel) continue;
      const model::Edge edge{GetVertex(source_cluster), GetVertex(target_cluster), weight};
      if (edge.source != edge.target) samples[neighborhood.thread_index].edges.push_back(edge);
    }
  }));
  std::vector<model::Edge> edges;
  for (Sample& sample : samples) {
    for (const model::Edge& edge : std::exchange(sample.edges, {})) {
      edges.push_back(edge);
      edges.push_back({edge.target, edge.source, edge.weight});
    }
  }
  model::SortEdges(edges);
  return edges;
}

void AddEdges(const std::vector<model::Edge>& edges, CoarseGraph& coarse) {
  double total_weight = 1;
  for (const model::Edge& edge : edges) total_weight += edge.weight;
  const double scale = std::min(1.0, kTotalWeight / total_weight);
  coarse.offsets.resize(coarse.vertex_count + 1);
  for (size_t index = 0; index < edges.size();) {
    const model::Edge& first = edges[index];
    double weight = 0;
    for (; index < edges.size() && edges[index].source == first.source &&
           edges[index].target == first.target;
         ++index) {
      weight += edges[index].weight;
    }
    ++coarse.offsets[first.source + 1];
    coarse.neighbors.push_back(first.target);
    coarse.edge_weights.push_back(static_cast<idx_t>(std::ceil(weight * scale)));
  }
  std::partial_sum(coarse.offsets.begin(), coarse.offsets.end(), coarse.offsets.begin());
}

StatusOr<std::vector<idx_t>> RunMetis(CoarseGraph& coarse, idx_t partition_count) {
  std::vector<idx_t> partitions(coarse.vertex_count);
  std::array<idx_t, METIS_NOPTIONS> options{};
  METIS_SetDefaultOptions(options.data());
  idx_t cut = 0;
  const auto partition_graph = coarse.constraint_count > kMaxKwayConstraintCount
                                   ? METIS_PartGraphRecursive
                                   : METIS_PartGraphKway;
  const int result =
      partition_graph(&coarse.vertex_count, &coarse.constraint_count, coarse.offsets.data(),
                      coarse.neighbors.data(), coarse.vertex_weights.data(), nullptr,
                      coarse.edge_weights.data(), &partition_count, nullptr,
                      coarse.max_imbalances.data(), options.data(), &cut, partitions.data());
  if (result == METIS_OK) return partitions;
  return MakeError(StatusCode::kInternal, "METIS failed with code {} on {} clusters", result,
                   coarse.vertex_count);
}

// The heaviest first. Ties between partitions go to the one with less load in all layers.
void AssignRemainingNeurons(const NeuronGraph& graph, Assignment& assignment) {
  std::vector<int64_t> total_loads(assignment.partition_count);
  for (const model::LayerSettings& layer : graph.layers()) {
    std::vector<int64_t> loads(assignment.partition_count);
    std::vector<model::NeuronId> remaining;
    for (model::NeuronId neuron = layer.begin; neuron < layer.end; ++neuron) {
      if (assignment.partitions[neuron] == kNoLabel) {
        remaining.push_back(neuron);
      } else {
        loads[assignment.partitions[neuron]] += graph.GetLoad(neuron);
      }
    }
    std::ranges::sort(remaining, std::greater(),
                      [&](model::NeuronId id) { return graph.GetLoad(id); });
    using Entry = std::tuple<int64_t, int64_t, uint32_t>;
    std::priority_queue<Entry, std::vector<Entry>, std::greater<>> lightest;
    for (uint32_t index = 0; index < loads.size(); ++index) {
      lightest.emplace(loads[index], total_loads[index], index);
    }
    for (const model::NeuronId neuron : remaining) {
      const uint32_t partition = std::get<2>(lightest.top());
      lightest.pop();
      assignment.partitions[neuron] = partition;
      loads[partition] += graph.GetLoad(neuron);
      lightest.emplace(loads[partition], total_loads[partition], partition);
    }
    std::ranges::transform(total_loads, loads, total_loads.begin(), std::plus());
  }
}

}  // namespace

StatusOr<Assignment> AssignClusters(const NeuronGraph& graph, const Clustering& clustering,
                                    uint32_t partition_count, double imbalance,
                                    uint64_t max_sample_size) {
  Assignment assignment{partition_count, std::vector(graph.neuron_count(), kNoLabel)};
  if (clustering.cluster_count >= kMinVerticesPerPartition * partition_count) {
    CoarseGraph coarse{.vertex_count =
                           static_cast<idx_t>(std::min(clustering.cluster_count, kMaxVertexCount))};
    AddVertexWeights(graph, clustering, imbalance, coarse);
    {
      ASSIGN_OR_RETURN(const auto edges, SampleEdges(graph, clustering, max_sample_size));
      AddEdges(edges, coarse);
    }
    ASSIGN_OR_RETURN(const std::vector<idx_t> partitions, RunMetis(coarse, partition_count));
    for (model::NeuronId neuron = 0; neuron < graph.neuron_count(); ++neuron) {
      const uint32_t cluster = clustering.clusters[neuron];
      if (cluster != kNoLabel) assignment.partitions[neuron] = partitions[GetVertex(cluster)];
    }
  }
  AssignRemainingNeurons(graph, assignment);
  return assignment;
}

}  // namespace neurocut::plan
