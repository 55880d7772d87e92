#include "reference/row_evaluator.h"

#include <algorithm>
#include <bit>

namespace neurocut {
namespace {

// Unless it is inlined, g++ infers that the function has no effect and removes its calls.
[[gnu::always_inline]] inline void PrefetchConnections(std::span<const Connection> connections) {
  constexpr size_t kConnectionsPerCacheLine = 64 / sizeof(Connection);
  // The hardware prefetcher takes over in longer lists.
  const size_t count = std::min<size_t>(connections.size(), 128);
  for (size_t index = 0; index < count; index += kConnectionsPerCacheLine) {
    __builtin_prefetch(&connections[index]);
  }
}

}  // namespace

ReferenceRowResult RowEvaluator::RunForward(std::span<const Input> row) {
  const ModelSettings& settings = state_.settings;
  result_ = {};
  active_neurons_.clear();
  for (const Input& input : row) {
    state_.store.PrefetchNeuron(input.neuron);
    active_neurons_.push_back({.id = input.neuron, .activation = input.value});
  }
  Fixed logit_sum = 0;
  size_t layer_begin = 0;
  for (uint32_t layer_index = 0; layer_index < settings.layers.size(); ++layer_index) {
    if (layer_index > 0) ActivateLayer(layer_index);
    for (ActiveNeuron& neuron : std::span(active_neurons_).subspan(layer_begin)) {
      const float output_weight = state_.store.GetNeuron(neuron.id).output_weight.value;
      logit_sum = AddFixed(logit_sum, ComputeTerm(output_weight, neuron.activation));
      neuron.connections = state_.store.GetConnections(neuron.id);
      neuron.layer_connections = neuron.connections.first(0);
      PrefetchConnections(neuron.connections);
      result_.visit_count += neuron.connections.size();
    }
    result_.is_over_work_limit =
        IsOverWorkLimit(result_.visit_count, active_neurons_.size() - row.size(),
                        settings.max_visits_per_row, settings.activation_cap);
    if (result_.is_over_work_limit) return result_;
    layer_begin = active_neurons_.size();
  }
  result_.logit = ComputeLogit(logit_sum, state_.global_parameters.output_bias.value);
  return result_;
}

void RowEvaluator::ActivateLayer(uint32_t layer_index) {
  const BiasSummary& biases = state_.bias_summaries[layer_index];
  const float threshold = state_.global_parameters.thresholds[layer_index];
  const Fixed largest_inactive_sum = ToFixed(threshold) - ToFixed(biases.upper_bound);
  sums_.erase(sums_.begin(), sums_.end());  // Unlike clear(), this keeps the capacity.
  for (const NeuronId neuron : biases.spontaneous_neurons) sums_[neuron] = 0;
  SumConnections(state_.settings.layers[layer_index], largest_inactive_sum);

  candidates_.clear();
  for (const auto& [neuron, sum] : sums_) {
    if (sum <= largest_inactive_sum) continue;
    state_.store.PrefetchNeuron(neuron);
    candidates_.emplace_back(neuron, sum);
  }
  const float activation_cap = state_.settings.activation_cap;
  for (const auto& [neuron, sum] : candidates_) {
    const float bias = state_.store.GetNeuron(neuron).bias;
    const float activation = ComputeActivation(sum, bias, threshold, activation_cap);
    if (activation > 0) active_neurons_.push_back({neuron, layer_index, activation});
  }
}

// Few targets become active, so a first loop adds the positive terms into buckets that several
// targets share. A bucket is an upper bound of its targets' sums, and the second loop skips those
// that it proves inactive.
void RowEvaluator::SumConnections(const LayerSettings& layer, Fixed largest_inactive_sum) {
  size_t term_count = 0;
  for (ActiveNeuron& source : active_neurons_) {
    const auto begin = source.layer_connections.end();
    const auto end = std::ranges::lower_bound(begin, source.connections.end(), layer.end, {},
                                              &Connection::target);
    source.layer_connections = {begin, end};
    term_count += source.layer_connections.size();
  }
  bounds_.assign(std::bit_ceil(std::min<size_t>(2 * term_count, layer.size())), 0);
  const size_t mask = bounds_.size() - 1;
  for (const ActiveNeuron& source : active_neurons_) {
    for (const auto [target, weight] : source.layer_connections) {
      bounds_[target & mask] += std::max<Fixed>(ComputeTerm(weight, source.activation), 0);
    }
  }
  for (const ActiveNeuron& source : active_neurons_) {
    for (const auto [target, weight] : source.layer_connections) {
      if (bounds_[target & mask] <= largest_inactive_sum) continue;
      sums_[target] += ComputeTerm(weight, source.activation);
    }
  }
}

void RowEvaluator::RunBackward(bool label, std::span<GradientShard> shards,
                               ReferenceTotals& totals) {
  const float output_error = ComputeOutputError(result_.logit, label);
  ++totals.row_count;
  totals.output_bias_gradient += ToFixed(output_error);
  totals.visit_count += result_.visit_count;

  errors_.clear();
  error_filter_.reset();
  for (auto neuron = active_neurons_.rbegin(); neuron != active_neurons_.rend(); ++neuron) {
    ++totals.active_counts[neuron->layer_index];
    GradientShard& shard = shards[ScaleToRange(MixBits(neuron->id), shards.size())];
    Fixed error_sum =
        ComputeErrorTerm(output_error, state_.store.GetNeuron(neuron->id).output_weight.value);
    const std::span<const Connection> connections = neuron->connections;
    for (uint32_t index = 0; index < connections.size(); ++index) {
      const auto [target, weight] = connections[index];
      if (!error_filter_[target % error_filter_.size()]) continue;
      const auto target_error = errors_.find(target);
      if (target_error == errors_.end()) continue;
      error_sum += ComputeErrorTerm(target_error->second, weight);
      shard.connections.push_back(
          {neuron->id, index, ComputeGradientTerm(target_error->second, neuron->activation)});
      ++totals.gradient_connection_count;
    }
    NeuronGradient gradient{.neuron = neuron->id,
                            .output_weight = ComputeGradientTerm(output_error, neuron->activation)};
    if (neuron->layer_index > 0 &&
        IsInLinearRange(neuron->activation, state_.settings.activation_cap)) {
      const float error = ComputeNeuronError(error_sum);
      errors_.emplace(neuron->id, error);
      error_filter_[neuron->id % error_filter_.size()] = true;
      gradient.bias = ToFixed(error);
    }
    shard.neurons.push_back(gradient);
  }
}

}  // namespace neurocut
