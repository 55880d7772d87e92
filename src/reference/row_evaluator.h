// The reference's forward and backward pass over one row.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <bitset>
#include <cstdint>
#include <span>
#include <utility>
#include <vector>

#include "model/global_parameters.h"
#include "model/rows.h"
#include "reference/parameter_store.h"

namespace neurocut {

// What the forward pass needs to know about the biases of one layer without reading them all.
struct BiasSummary {
  // No bias of the layer is larger.
  float upper_bound = -kMaxParameter;
  // Includes every neuron whose bias is above the layer's threshold.
  absl::flat_hash_set<NeuronId> spontaneous_neurons;
};

struct ReferenceState {
  const ModelSettings& settings;
  ParameterStore store;
  GlobalParameters global_parameters;
  std::vector<BiasSummary> bias_summaries;  // One for each layer.
};

struct ReferenceRowResult {
  float logit = 0;  // 0 if the row is over the work limit.
  bool is_over_work_limit = false;
  uint64_t visit_count = 0;  // A lower bound if the row is over the work limit.

  bool operator==(const ReferenceRowResult&) const = default;
};

struct NeuronGradient {
  NeuronId neuron = 0;
  Fixed bias = 0;
  Fixed output_weight = 0;
};

struct ConnectionGradient {
  NeuronId source = 0;
  uint32_t connection_index = 0;
  Fixed weight = 0;
};

// Unsummed gradient terms. All terms of one neuron and its outgoing connections share a shard.
struct GradientShard {
  std::vector<NeuronGradient> neurons;
  std::vector<ConnectionGradient> connections;
};

// Sums over training rows.
struct ReferenceTotals : StepTotals {
  uint64_t visit_count = 0;
  // Visited connections whose target is in the linear range.
  uint64_t gradient_connection_count = 0;
};

// Holds one thread's scratch memory. `state` must outlive it, and not change during a call.
class RowEvaluator {
 public:
  explicit RowEvaluator(ReferenceState& state) : state_(state) {}

  ReferenceRowResult RunForward(std::span<const Input> row);

  // Backpropagates the row of the last RunForward, which must be within the work limit. Appends to
  // `shards` and adds to `totals`, whose active_counts must have one element for each layer.
  void RunBackward(bool label, std::span<GradientShard> shards, ReferenceTotals& totals);

 private:
  struct ActiveNeuron {
    NeuronId id = 0;
    uint32_t layer_index = 0;
    float activation = 0;
    std::span<const Connection> connections;
    std::span<const Connection> layer_connections;  // Those into the layer that was summed last.
  };

  // Appends the layer's active neurons to active_neurons_.
  void ActivateLayer(uint32_t layer_index);
  // Adds the layer's terms to sums_. It may leave out a neuron whose sum is at most
  // `largest_inactive_sum`.
  void SumConnections(const LayerSettings& layer, Fixed largest_inactive_sum);

  ReferenceState& state_;
  ReferenceRowResult result_;
  std::vector<ActiveNeuron> active_neurons_;  // By ascending layer, inputs included.
  std::vector<Fixed> bounds_;
  absl::flat_hash_map<NeuronId, Fixed> sums_;
  std::vector<std::pair<NeuronId, Fixed>> candidates_;  // Active, unless their bias is too low.
  // The errors of the neurons in the linear range, and a Bloom filter of their ids.
  absl::flat_hash_map<NeuronId, float> errors_;
  std::bitset<1 << 16> error_filter_;
};

}  // namespace neurocut
