// The reference's forward and backward pass over one row.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <ranges>
#include <span>
#include <vector>

#include "model/global_parameters.h"
#include "model/rows.h"
#include "model/update_rules.h"
#include "reference/parameter_store.h"
#include "reference/sum_table.h"
#include "reference/term_filter.h"

namespace neurocut::reference {

// What the forward pass needs to know about the biases of one layer without reading them all.
struct BiasSummary {
  // No bias of the layer is larger.
  float upper_bound = -model::kMaxParameter;
  // Includes every neuron whose bias is above the layer's threshold.
  absl::flat_hash_set<model::NeuronId> spontaneous_neurons;
};

struct ReferenceState {
  const model::ModelSettings& settings;
  ParameterStore store;
  model::GlobalParameters global_parameters;
  std::vector<BiasSummary> bias_summaries;  // One for each layer.
  uint64_t max_visits_per_row = settings.max_visits_per_row;
};

struct ReferenceRowResult {
  float logit = 0;  // 0 if the row is over the work limit.
  bool is_over_work_limit = false;
  uint64_t visit_count = 0;  // A lower bound if the row is over the work limit.

  bool operator==(const ReferenceRowResult&) const = default;
};

struct NeuronGradient {
  model::NeuronId neuron = 0;
  model::Fixed bias = 0;
  model::Fixed output_weight = 0;
};

struct ConnectionGradient {
  model::NeuronId source = 0;
  uint32_t connection_index = 0;
  model::Fixed weight = 0;
};

// Unsummed gradient terms.
struct GradientTerms {
  std::vector<NeuronGradient> neurons;
  std::vector<ConnectionGradient> connections;
};

// Sums over training rows.
struct ReferenceTotals : model::StepTotals {
  uint64_t visit_count = 0;
  // Visited connections whose target is in the linear range.
  uint64_t gradient_connection_count = 0;
};

// Holds one thread's scratch memory. `state` must outlive it, and not change during a call.
class RowEvaluator {
 public:
  explicit RowEvaluator(ReferenceState& state)
      : state_(state), layers_(state.settings.layers.size()) {}

  ReferenceRowResult RunForward(std::span<const model::Input> row);

  // The active neurons of the last RunForward, inputs included.
  auto ListActiveNeurons() const {
    return active_neurons_ | std::views::transform(&ActiveNeuron::id);
  }

  // Backpropagates the row of the last RunForward, which must be within the work limit. Appends to
  // `terms` and adds to `totals`, whose active_counts must have one element for each layer.
  void RunBackward(const model::OutputErrorRule& error_rule, bool label, float sample_weight,
                   GradientTerms& terms, ReferenceTotals& totals);

 private:
  struct ActiveNeuron {
    model::NeuronId id = 0;
    float activation = 0;
    const model::Connection* first_connection = nullptr;
    model::Fixed error_sum = 0;  // Over its outgoing connections.
    float error = 0;             // 0 outside the linear range.
  };

  // A neuron that SelectTerms did not prove inactive.
  struct Candidate {
    model::Fixed sum = 0;
    uint32_t active_index = 0;  // Into active_neurons_. Valid only if the neuron is active.
    bool is_in_linear_range = false;
  };

  // What the backward pass needs from the forward pass over one layer.
  struct LayerTrace {
    size_t active_begin = 0;  // The layer's range in active_neurons_.
    size_t active_end = 0;
    size_t removed_count = 0;  // By max_active.
    std::vector<SelectedTerm>
        terms;  // Includes every connection into an active neuron of the layer.
    std::vector<const Candidate*> targets;  // One for each term.
    SumTable<Candidate> candidates;
  };

  // Appends the layer's active neurons to active_neurons_.
  void ActivateLayer(size_t layer_index);
  // Removes all but max_active of the layer's neurons, which start at `active_begin`.
  void LimitLayer(size_t layer_index, size_t active_begin);
  // Propagates the errors of the layer's neurons to their sources.
  void PropagateErrors(const LayerTrace& trace, GradientTerms& terms, ReferenceTotals& totals);

  ReferenceState& state_;
  ReferenceRowResult result_;
  std::vector<ActiveNeuron> active_neurons_;  // By ascending layer, inputs included.
  // For each of active_neurons_, the connections that later layers need.
  std::vector<TermSource> sources_;
  std::vector<LayerTrace> layers_;

  // Scratch memory of single calls.
  std::vector<model::Connection> load_buffer_;
  TermFilterBuffers filter_buffers_;
  std::vector<uint32_t> kept_indices_;
};

}  // namespace neurocut::reference
