#include "reference/row_evaluator.h"

#include <algorithm>

#include "base/prefetch.h"
#include "model/update_rules.h"

namespace neurocut::reference {
namespace {

constexpr double kCandidateSlotsPerTerm = 3;

// Returns the indices below `count` that satisfy `predicate`, in `buffer`. Callers use it where a
// branch on the predicate would be unpredictable.
std::span<const uint32_t> FilterIndices(size_t count, std::vector<uint32_t>& buffer,
                                        auto predicate) {
  if (buffer.size() < count) buffer.resize(count);
  uint32_t* end = buffer.data();
  for (uint32_t index = 0; index < count; ++index) {
    *end = index;
    end += predicate(index) ? 1 : 0;
  }
  return {buffer.data(), end};
}

}  // namespace

ReferenceRowResult RowEvaluator::RunForward(std::span<const model::Input> row) {
  const model::ModelSettings& settings = state_.settings;
  result_ = {};
  active_neurons_.clear();
  sources_.clear();
  for (const model::Input& input : row) {
    state_.store.PrefetchNeuron(input.neuron);
    active_neurons_.emplace_back(input.neuron, input.value);
  }
  model::Fixed logit_sum = 0;
  size_t active_begin = 0;
  for (size_t layer_index = 0; layer_index < settings.layers.size(); ++layer_index) {
    if (layer_index > 0) {
      ActivateLayer(layer_index);
      LimitLayer(layer_index, active_begin);
    }
    for (ActiveNeuron& neuron : std::span(active_neurons_).subspan(active_begin)) {
      const float output_weight = state_.store.GetNeuron(neuron.id).output_weight.value;
      logit_sum = model::AddFixed(logit_sum, model::ComputeTerm(output_weight, neuron.activation));
      if (layer_index + 1 == settings.layers.size()) continue;
      const std::span connections = state_.store.GetConnections(neuron.id, load_buffer_);
      neuron.first_connection = connections.data();
      sources_.emplace_back(connections, neuron.activation);
      result_.visit_count += connections.size();
    }
    for (const TermSource& source : std::span(sources_).subspan(active_begin)) {
      PrefetchLine(source.connections.data());
    }
    result_.is_over_work_limit =
        model::IsOverWorkLimit(result_.visit_count, active_neurons_.size() - row.size(),
                               state_.max_visits_per_row, settings.activation_cap);
    if (result_.is_over_work_limit) return result_;
    layers_[layer_index].active_begin = active_begin;
    layers_[layer_index].active_end = active_begin = active_neurons_.size();
  }
  result_.logit = model::ComputeLogit(logit_sum, state_.global_parameters.output_bias.value);
  return result_;
}

void RowEvaluator::ActivateLayer(size_t layer_index) {
  const BiasSummary& biases = state_.bias_summaries[layer_index];
  const float threshold = state_.global_parameters.thresholds[layer_index];
  const model::Fixed largest_inactive_sum =
      model::ToFixed(threshold) - model::ToFixed(biases.upper_bound);
  LayerTrace& trace = layers_[layer_index];
  SelectTerms(sources_, state_.settings.layers[layer_index], largest_inactive_sum, filter_buffers_,
              trace.terms);

  trace.targets.resize(trace.terms.size());
  trace.candidates.Reset(trace.terms.size() + biases.spontaneous_neurons.size(),
                         kCandidateSlotsPerTerm);
  for (const model::NeuronId neuron : biases.spontaneous_neurons)
    trace.candidates.FindOrAdd(neuron);
  for (size_t index = 0; index < trace.terms.size(); ++index) {
    const auto [source_index, connection] = trace.terms[index];
    Candidate& candidate = trace.candidates.FindOrAdd(connection->target);
    candidate.sum += model::ComputeTerm(connection->weight, sources_[source_index].activation);
    trace.targets[index] = &candidate;
  }

  // A bias is read only if it can decide the outcome. Consecutive prefetches overlap their misses.
  const auto entries = trace.candidates.GetEntries();
  const auto undecided_indices = FilterIndices(entries.size(), kept_indices_, [&](size_t index) {
    return entries[index].value.sum > largest_inactive_sum;
  });
  for (const uint32_t index : undecided_indices) state_.store.PrefetchNeuron(entries[index].key);
  const float activation_cap = state_.settings.activation_cap;
  for (const uint32_t index : undecided_indices) {
    auto& [neuron, candidate] = entries[index];
    const float activation = model::ComputeActivation(
        candidate.sum, state_.store.GetNeuron(neuron).bias, threshold, activation_cap);
    if (activation <= 0) continue;
    candidate.active_index = active_neurons_.size();
    candidate.is_in_linear_range = model::IsInLinearRange(activation, activation_cap);
    active_neurons_.emplace_back(neuron, activation);
  }
}

void RowEvaluator::LimitLayer(size_t layer_index, size_t active_begin) {
  const size_t max_active = state_.settings.layers[layer_index].max_active;
  const std::span neurons = std::span(active_neurons_).subspan(active_begin);
  LayerTrace& trace = layers_[layer_index];
  trace.removed_count =
      max_active > 0 && neurons.size() > max_active ? neurons.size() - max_active : 0;
  if (trace.removed_count == 0) return;
  std::ranges::sort(neurons, {}, [](const ActiveNeuron& neuron) {
    return std::pair(-neuron.activation, neuron.id);
  });
  for (size_t rank = 0; rank < neurons.size(); ++rank) {
    Candidate& candidate = trace.candidates.FindOrAdd(neurons[rank].id);
    candidate.active_index = active_begin + rank;
    candidate.is_in_linear_range &= rank < max_active;
  }
  active_neurons_.resize(active_begin + max_active);
}

void RowEvaluator::RunBackward(const model::OutputErrorRule& error_rule, bool label,
                               float sample_weight, GradientTerms& terms, ReferenceTotals& totals) {
  const auto [output_error, output_bias_gradient, absolute_error, extra_weight] =
      error_rule.ComputeErrors(result_.logit, label, sample_weight);
  totals.extra_weights[label] += extra_weight;
  ++totals.row_count;
  totals.label_errors[label] += absolute_error;
  totals.output_bias_gradient += output_bias_gradient;
  totals.visit_count += result_.visit_count;

  for (size_t layer_index = layers_.size(); layer_index-- > 0;) {
    const LayerTrace& trace = layers_[layer_index];
    totals.active_counts[layer_index] +=
        trace.active_end - trace.active_begin + trace.removed_count;
    for (size_t index = trace.active_begin; index < trace.active_end; ++index) {
      ActiveNeuron& neuron = active_neurons_[index];
      if (layer_index > 0 &&
          model::IsInLinearRange(neuron.activation, state_.settings.activation_cap)) {
        const float output_weight = state_.store.GetNeuron(neuron.id).output_weight.value;
        neuron.error = model::ComputeNeuronError(
            neuron.error_sum + model::ComputeErrorTerm(output_error, output_weight));
      }
      terms.neurons.emplace_back(neuron.id, model::ToFixed(neuron.error),
                                 model::ComputeGradientTerm(output_error, neuron.activation));
    }
    PropagateErrors(trace, terms, totals);
  }
}

void RowEvaluator::PropagateErrors(const LayerTrace& trace, GradientTerms& terms,
                                   ReferenceTotals& totals) {
  const auto term_indices = FilterIndices(trace.terms.size(), kept_indices_, [&](size_t index) {
    return trace.targets[index]->is_in_linear_range;
  });
  totals.gradient_connection_count += term_indices.size();
  for (const uint32_t index : term_indices) {
    const float error = active_neurons_[trace.targets[index]->active_index].error;
    const auto [source_index, connection] = trace.terms[index];
    ActiveNeuron& source = active_neurons_[source_index];
    source.error_sum += model::ComputeErrorTerm(error, connection->weight);
    terms.connections.emplace_back(source.id, connection - source.first_connection,
                                   model::ComputeGradientTerm(error, source.activation));
  }
}

}  // namespace neurocut::reference
