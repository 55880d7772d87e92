#include "engine/backward_kernel.h"

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 20;
constexpr int64_t kGradientWork = 40;

// Meaningful only for a hidden neuron in the linear range.
float ComputeError(const ActiveNeuron& neuron, float output_error) {
  return ComputeNeuronError(
      AddFixed(neuron.error_sum, ComputeErrorTerm(output_error, neuron.output_weight)));
}

// The connections of one source are adjacent in a trace, so their terms share a record.
void AddErrorTerm(uint32_t row, const Source& source, Fixed term,
                  std::vector<OutgoingError>& errors) {
  if (errors.empty() || errors.back().record.row != row ||
      errors.back().record.neuron != source.neuron) {
    errors.push_back({source.owner, {row, source.neuron, 0}});
  }
  errors.back().record.sum = AddFixed(errors.back().record.sum, term);
}

void BackpropagateRow(const PassState& pass, uint32_t layer_index, uint32_t row, RowRange& range) {
  const CellStore& store = pass.partition.store();
  const float cap = pass.settings.activation_cap;
  const float output_error = pass.output_errors[row];
  const LayerTrace& trace = range.traces[layer_index];
  const std::span<const ActiveNeuron> neurons = trace.neurons.GetRow(row - range.row_begin);
  range.active_counts[layer_index] += neurons.size();

  const std::span<const TracedConnection> connections =
      trace.connections.GetRow(row - range.row_begin);
  Appender gradients(range.gradients, 2 * neurons.size() + connections.size());
  for (const ActiveNeuron& neuron : neurons) {
    gradients.Append(store.GetNeuronCell(neuron.index, kOutputWeightField), NeuronId{0},
                     ComputeGradientTerm(output_error, neuron.activation));
    if (layer_index == 0) continue;
    gradients.AppendIf(neuron.activation < cap, store.GetNeuronCell(neuron.index, kBiasField),
                       NeuronId{0}, ToFixed(ComputeError(neuron, output_error)));
  }
  for (const TracedConnection& connection : connections) {
    const ActiveNeuron& target = neurons[connection.target_position];
    const Source& source = connection.source;
    const float error = ComputeError(target, output_error);
    gradients.Append(connection.index, source.neuron,
                     ComputeGradientTerm(error, source.activation));
    if (source.neuron >= pass.settings.input_count() && IsInLinearRange(source.activation, cap)) {
      AddErrorTerm(row, source, ComputeErrorTerm(error, connection.weight), range.errors);
    }
  }
}

}  // namespace

void ComputeBackwardSlice(const PassState& pass, RowRange& range) {
  // One thread adds the gradients of all ranges to the accumulator.
  const int64_t gradient_work = kGradientWork * std::ssize(pass.ranges);
  for (int64_t row_count = 0;
       row_count * kRowWork + std::ssize(range.gradients) * gradient_work < kSliceWork &&
       !pass.IsStageComplete(range);
       ++row_count) {
    if (pass.is_stopped[range.next_row] == 0) {
      BackpropagateRow(pass, pass.layer_begin + range.finished_layer_count, range.next_row, range);
    }
    if (++range.next_row == range.row_end) range.FinishLayer();
  }
}

}  // namespace neurocut::engine
