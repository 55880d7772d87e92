// A neuron and its targets form a net. The neuron's activation is sent to every partition that has
// a member of the net, except its own.
#include <algorithm>

#include "plan/partitioner/affinity_table.h"
#include "plan/partitioner/layer_loads.h"
#include "plan/partitioner/refinement.h"

namespace neurocut::plan {
namespace {

constexpr int kMaxRoundCount = 6;
constexpr double kMinGainShare = 0.002;
// Only the partitions with the most connections to a neuron are considered.
constexpr size_t kCandidateCount = 4;

// For each net and partition, the number of members: 0, 1, 2, or 3 for "at least 3 when last
// counted". Thread-safe.
class MemberCounts {
 public:
  MemberCounts(uint32_t net_count, uint32_t partition_count)
      : bytes_per_net_((partition_count + 3) / 4), bytes_(net_count * bytes_per_net_) {}

  uint32_t GetCount(model::NeuronId net, uint32_t partition) const {
    return LoadRelaxed(bytes_[GetOffset(net, partition)]) >> GetShift(partition) & kSaturated;
  }
  void Prefetch(model::NeuronId net, uint32_t partition) const {
    __builtin_prefetch(&bytes_[GetOffset(net, partition)]);
  }

  void ChangeCount(model::NeuronId net, uint32_t partition, int change) {
    const std::atomic_ref byte(bytes_[GetOffset(net, partition)]);
    const int shift = GetShift(partition);
    uint8_t value = byte.load(std::memory_order_relaxed);
    while ((value >> shift & kSaturated) != kSaturated &&
           !byte.compare_exchange_weak(value, value + change * (1 << shift),
                                       std::memory_order_relaxed)) {
    }
  }

  // Requires that no other thread uses `net`. Returns the number of remote partitions.
  uint32_t Recount(const Neighborhood& net, uint32_t own_partition,
                   std::span<const uint32_t> partitions) {
    std::fill_n(&bytes_[GetOffset(net.neuron, 0)], bytes_per_net_, 0);
    bytes_[GetOffset(net.neuron, own_partition)] = 1 << GetShift(own_partition);
    uint32_t remote_count = 0;
    for (const uint32_t partition : partitions) {
      const uint32_t count = GetCount(net.neuron, partition);
      remote_count += count == 0 ? 1 : 0;
      bytes_[GetOffset(net.neuron, partition)] += (count != kSaturated ? 1 : 0)
                                                  << GetShift(partition);
    }
    return remote_count;
  }

 private:
  static constexpr uint32_t kSaturated = 3;

  static int GetShift(uint32_t partition) { return partition % 4 * 2; }
  size_t GetOffset(model::NeuronId net, uint32_t partition) const {
    return net * bytes_per_net_ + partition / 4;
  }

  size_t bytes_per_net_;
  std::vector<uint8_t> bytes_;
};

class PairRefiner {
 public:
  PairRefiner(const NeuronGraph& graph, double imbalance, Assignment& assignment)
      : graph_(graph),
        assignment_(assignment),
        loads_(graph, assignment, imbalance),
        members_(graph.neuron_count(), assignment.partition_count) {}

  // Returns the gain, as a share of the pairs.
  StatusOr<double> RunRound() {
    std::vector<Worker> workers(graph_.thread_count());
    RETURN_IF_ERROR(graph_.VisitNeurons(
        [&](const Neighborhood& net) { CountMembers(net, workers[net.thread_index]); }));
    double pair_weight = 0;
    double crossing_weight = 0;
    for (const Worker& worker : workers) {
      pair_weight += worker.pair_weight;
      crossing_weight += worker.crossing_weight;
    }
    if (pair_weight == 0) return 0;
    RETURN_IF_ERROR(graph_.VisitNeurons([&](const Neighborhood& neighborhood) {
      MoveNeuron(neighborhood, pair_weight / crossing_weight, workers[neighborhood.thread_index]);
    }));
    double gain = 0;
    for (const Worker& worker : workers) gain += worker.gain;
    return gain / pair_weight;
  }

 private:
  struct alignas(64) Worker {
    AffinityTable table;
    std::vector<uint32_t> partitions;
    int64_t pair_weight = 0;
    int64_t crossing_weight = 0;
    double gain = 0;
  };

  void CountMembers(const Neighborhood& net, Worker& worker) {
    std::vector<uint32_t>& partitions = worker.partitions;
    partitions.resize(net.targets.size());
    std::ranges::transform(net.targets, partitions.begin(),
                           [&](model::NeuronId target) { return assignment_.partitions[target]; });
    const uint32_t own_partition = assignment_.partitions[net.neuron];
    const int64_t weight = graph_.GetSourceWeight(net.neuron);
    worker.pair_weight += weight * members_.Recount(net, own_partition, partitions);
    worker.crossing_weight +=
        weight * (std::ssize(partitions) - std::ranges::count(partitions, own_partition));
  }

  // The weight of the neuron's nets that have exactly `count` members in `partition`.
  int64_t SumNets(const Neighborhood& neighborhood, uint32_t partition, uint32_t count) const {
    const auto get_weight = [&](model::NeuronId net) -> int64_t {
      return members_.GetCount(net, partition) == count ? graph_.GetSourceWeight(net) : 0;
    };
    for (const model::NeuronId source : neighborhood.sources) members_.Prefetch(source, partition);
    int64_t weight = get_weight(neighborhood.neuron);
    for (const model::NeuronId source : neighborhood.sources) weight += get_weight(source);
    return weight;
  }

  // `crossing_cost` is the cost of one crossing connection, in pairs.
  void MoveNeuron(const Neighborhood& neighborhood, double crossing_cost, Worker& worker) {
    const uint32_t own_partition = assignment_.partitions[neighborhood.neuron];
    const std::span<Affinity> affinities = worker.table.SumByLabel(
        graph_, neighborhood, assignment_.partitions, assignment_.partition_count);
    const auto own = std::ranges::find(affinities, own_partition, &Affinity::label);
    const int64_t own_weight = own == affinities.end() ? 0 : own->weight;
    const auto unusable = std::ranges::remove_if(affinities, [&](const Affinity& affinity) {
      return affinity.label == own_partition || !loads_.HasCapacity(neighborhood, affinity.label);
    });
    const std::span usable(affinities.begin(), unusable.begin());
    if (usable.empty()) return;
    const std::span candidates = usable.first(std::min(usable.size(), kCandidateCount));
    std::ranges::partial_sort(usable, candidates.end(), std::greater(), &Affinity::weight);

    const int64_t removed_pairs = SumNets(neighborhood, own_partition, 1);
    double best_gain = 0;
    uint32_t best_partition = kNoLabel;
    for (const auto [partition, weight] : candidates) {
      const double max_gain = removed_pairs + crossing_cost * (weight - own_weight);
      if (max_gain <= best_gain) break;
      const double gain = max_gain - SumNets(neighborhood, partition, 0);
      if (gain <= best_gain) continue;
      best_gain = gain;
      best_partition = partition;
    }
    if (best_partition == kNoLabel || !loads_.MoveNeuron(neighborhood, best_partition)) return;
    worker.gain += best_gain;
    const auto move_member = [&](model::NeuronId net) {
      members_.ChangeCount(net, own_partition, -1);
      members_.ChangeCount(net, best_partition, 1);
    };
    move_member(neighborhood.neuron);
    std::ranges::for_each(neighborhood.sources, move_member);
  }

  const NeuronGraph& graph_;
  const Assignment& assignment_;
  LayerLoads loads_;
  MemberCounts members_;
};

}  // namespace

Status RefinePairs(const NeuronGraph& graph, double imbalance, Assignment& assignment) {
  if (assignment.partition_count > kMaxPairRefinementPartitionCount) return OkStatus();
  PairRefiner refiner(graph, imbalance, assignment);
  for (int round = 0; round < kMaxRoundCount; ++round) {
    ASSIGN_OR_RETURN(const double gain_share, refiner.RunRound());
    if (gain_share < kMinGainShare) break;
  }
  return OkStatus();
}

}  // namespace neurocut::plan
