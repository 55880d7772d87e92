#include "plan/partitioner/clustering.h"

#include <algorithm>
#include <cmath>

#include "plan/partitioner/affinity_table.h"

namespace neurocut::plan {
namespace {

constexpr int kMaxRoundCount = 10;
constexpr double kMinMovedShare = 0.02;
constexpr double kHubLayerMeanFactor = 16;
constexpr double kHubPartitionShare = 0.25;
// The size of a neuron that has one partition's whole load in its layer.
constexpr double kPartitionSize = 0x1p36;

class Clusterer {
 public:
  Clusterer(const NeuronGraph& graph, uint32_t partition_count, double max_cluster_share)
      : graph_(graph),
        partition_count_(partition_count),
        max_size_(std::llround(max_cluster_share * kPartitionSize)),
        labels_(graph.neuron_count(), kNoLabel),
        sizes_(graph.neuron_count()),
        tables_(graph.thread_count()) {
    for (uint32_t layer_index = 0; layer_index < graph.layers().size(); ++layer_index) {
      const model::LayerSettings& layer = graph.layers()[layer_index];
      const double hub_load =
          graph.GetLayerLoad(layer_index) *
          std::min(kHubLayerMeanFactor / layer.size(), kHubPartitionShare / partition_count);
      for (model::NeuronId neuron = layer.begin; neuron < layer.end; ++neuron) {
        if (graph.IsIsolated(neuron) || graph.GetLoad(neuron) > hub_load) continue;
        labels_[neuron] = neuron;
        sizes_[neuron] = GetSize(neuron, layer_index);
      }
    }
  }

  size_t CountClusters() const { return sizes_.size() - std::ranges::count(sizes_, 0); }

  // Returns the number of neurons that moved.
  StatusOr<size_t> RunRound(uint64_t seed) {
    const std::vector<uint32_t> old_labels = labels_;
    RETURN_IF_ERROR(graph_.VisitNeurons(
        [&](const Neighborhood& neighborhood) { MoveNeuron(neighborhood, seed); }));
    size_t moved_count = 0;
    for (size_t index = 0; index < labels_.size(); ++index) {
      moved_count += labels_[index] != old_labels[index] ? 1 : 0;
    }
    return moved_count;
  }

  Clustering NumberClusters() && {
    std::vector<uint32_t> numbers(labels_.size(), kNoLabel);
    uint32_t cluster_count = 0;
    for (uint32_t& label : labels_) {
      if (label == kNoLabel) continue;
      if (numbers[label] == kNoLabel) numbers[label] = cluster_count++;
      label = numbers[label];
    }
    return {cluster_count, std::move(labels_)};
  }

 private:
  int64_t GetSize(model::NeuronId neuron, uint32_t layer_index) const {
    return 1 + std::llround(kPartitionSize * partition_count_ * graph_.GetLoad(neuron) /
                            graph_.GetLayerLoad(layer_index));
  }

  void MoveNeuron(const Neighborhood& neighborhood, uint64_t seed) {
    const model::NeuronId neuron = neighborhood.neuron;
    const uint32_t own_label = labels_[neuron];
    if (own_label == kNoLabel) return;
    const int64_t size = GetSize(neuron, neighborhood.layer_index);
    const uint64_t neuron_seed = CombineHashes(seed, neuron);
    // Ties go to the current cluster, and then to a random one.
    std::pair<int64_t, uint64_t> best_rank;
    uint32_t best_label = own_label;
    for (const auto [label, weight] : tables_[neighborhood.thread_index].SumByLabel(
             graph_, neighborhood, labels_, labels_.size())) {
      if (weight < best_rank.first) continue;
      const std::pair rank(weight, label == own_label ? UINT64_MAX : MixBits(neuron_seed + label));
      if (rank > best_rank &&
          (label == own_label || LoadRelaxed(sizes_[label]) + size <= max_size_)) {
        best_rank = rank;
        best_label = label;
      }
    }
    if (best_label != own_label &&
        TransferLoad(sizes_[own_label], sizes_[best_label], size, max_size_)) {
      StoreRelaxed(labels_[neuron], best_label);
    }
  }

  const NeuronGraph& graph_;
  uint32_t partition_count_;
  int64_t max_size_;
  std::vector<uint32_t> labels_;  // By neuron id. A cluster has the id of its first neuron.
  std::vector<int64_t> sizes_;    // By label.
  std::vector<AffinityTable> tables_;
};

}  // namespace

StatusOr<Clustering> ClusterNeurons(const NeuronGraph& graph, uint32_t partition_count,
                                    uint32_t target_cluster_count, double max_cluster_share) {
  Clusterer clusterer(graph, partition_count, max_cluster_share);
  for (int round = 0; round < kMaxRoundCount; ++round) {
    if (clusterer.CountClusters() <= target_cluster_count) break;
    ASSIGN_OR_RETURN(const size_t moved_count, clusterer.RunRound(round));
    if (moved_count < kMinMovedShare * graph.neuron_count()) break;
  }
  return std::move(clusterer).NumberClusters();
}

}  // namespace neurocut::plan
