#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/random.h"
#include "plan/partitioner/neuron_graph.h"
#include "plan/partitioner/relaxed_atomics.h"

namespace neurocut::plan {

// A label is a cluster or a partition.
inline constexpr uint32_t kNoLabel = UINT32_MAX;

struct Affinity {
  uint32_t label = 0;
  int64_t weight = 0;
};

// Sums the weights of one neuron's connections by the label of the neighbor. Not thread-safe.
class alignas(64) AffinityTable {
 public:
  // The result is valid until the next call. Neighbors with kNoLabel are left out. Other threads
  // may change `labels`, of which at most `label_count` are distinct.
  std::span<Affinity> SumByLabel(const NeuronGraph& graph, const Neighborhood& neighborhood,
                                 std::span<const uint32_t> labels, size_t label_count) {
    // Loading all labels first lets their cache misses overlap.
    neighbors_.resize(neighborhood.sources.size() + neighborhood.targets.size());
    Affinity* neighbor = neighbors_.data();
    for (const model::NeuronId source : neighborhood.sources) {
      *neighbor++ = {LoadRelaxed(labels[source]), graph.GetSourceWeight(source)};
    }
    const uint32_t own_weight = graph.GetSourceWeight(neighborhood.neuron);
    for (const model::NeuronId target : neighborhood.targets) {
      *neighbor++ = {LoadRelaxed(labels[target]), own_weight};
    }

    const size_t slot_count = std::bit_ceil(4 * std::min(neighbors_.size(), label_count) + 2);
    const int shift = 64 - std::countr_zero(slot_count);
    slots_.assign(slot_count, kEmptySlot);
    uint32_t sum_count = 0;
    for (const auto [label, weight] : neighbors_) {
      if (label == kNoLabel) continue;
      size_t slot = (label * kGoldenRatio64) >> shift;
      while (slots_[slot] != kEmptySlot && neighbors_[slots_[slot]].label != label) {
        slot = (slot + 1) & (slot_count - 1);
      }
      if (slots_[slot] == kEmptySlot) {
        neighbors_[sum_count] = {label, weight};
        slots_[slot] = sum_count++;
      } else {
        neighbors_[slots_[slot]].weight += weight;
      }
    }
    return std::span(neighbors_).first(sum_count);
  }

 private:
  static constexpr uint32_t kEmptySlot = UINT32_MAX;

  std::vector<Affinity> neighbors_;  // The sums overwrite the entries that have been read.
  std::vector<uint32_t> slots_;      // Indices of sums, with linear probing.
};

}  // namespace neurocut::plan
