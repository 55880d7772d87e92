#include "engine/layer_gradients.h"

#include <cmath>

namespace neurocut::engine {
namespace {

// Other passes have run since the traces were written, so those are no longer cached.
constexpr size_t kTracePrefetchBytes = 2048;

}  // namespace

void AppendNeuronGradients(const Partition& partition, uint32_t layer_index, float output_error,
                           std::span<const ActiveNeuron> neurons, const model::Fixed* error_sums,
                           float* errors, ScratchArray<Gradient>& gradients) {
  const CellStore& store = partition.store();
  const float cap = partition.settings().activation_cap;
  Appender appender(gradients, 2 * neurons.size());
  for (const ActiveNeuron& neuron : neurons) {
    PrefetchAhead(&neuron, kTracePrefetchBytes);
    const auto [id, index, activation, output_weight] = neuron;
    appender.AppendIf(std::islessgreater(activation, 0.0F),
                      store.GetNeuronCell(index, kOutputWeightField), model::NeuronId{0},
                      model::ComputeGradientTerm(output_error, activation));
    if (layer_index == 0) continue;
    const bool is_linear = model::IsInLinearRange(activation, cap);
    const model::Fixed sum =
        model::AddFixed(*error_sums++, model::ComputeErrorTerm(output_error, output_weight));
    const float error = model::ComputeNeuronError(SelectValue<model::Fixed>(is_linear, sum, 0));
    appender.AppendIf(is_linear, store.GetNeuronCell(index, kBiasField), model::NeuronId{0},
                      model::ToFixed(error));
    *errors++ = error;
  }
}

void AppendConnectionGradients(std::span<const TracedConnection> connections,
                               const float* target_errors, ScratchArray<Gradient>& gradients) {
  Appender appender(gradients, connections.size());
  for (const TracedConnection& connection : connections) {
    PrefetchAhead(&connection, kTracePrefetchBytes);
    const model::Fixed term = model::ComputeGradientTerm(target_errors[connection.target_position],
                                                         connection.source.value);
    appender.AppendIf(term != 0, connection.index, connection.source.neuron, term);
  }
}

}  // namespace neurocut::engine
