#include "engine/backward_kernel.h"

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 20;
constexpr int64_t kGradientWork = 25;

// The sum of one source's error terms.
struct SourceError {
  const Source* source;
  Fixed sum;
};

// Backpropagates one row of one layer at a time.
class BackwardKernel {
 public:
  BackwardKernel(const PassState& pass, RowRange& range) : pass_(pass), range_(range) {
    range.errors.resize(pass.partition.partition_count());
  }

  void ComputeRow(uint32_t layer_index, uint32_t row) {
    const LayerTrace& trace = range_.traces[layer_index];
    const auto neurons = trace.neurons.GetRow(row - range_.row_begin);
    if (neurons.empty()) return;
    range_.active_counts[layer_index] += neurons.size();
    AppendNeuronGradients(neurons, pass_.output_errors[row], layer_index > 0);
    if (layer_index == 0) return;
    const auto connections = trace.connections.GetRow(row - range_.row_begin);
    AppendConnectionGradients(connections);
    if (layer_index > 1 && !connections.empty()) AppendSourceErrors(row, connections);
  }

 private:
  // Also sets neuron_errors_.
  void AppendNeuronGradients(std::span<const ActiveNeuron> neurons, float output_error,
                             bool is_hidden) {
    const ParameterIndex first_cell = pass_.partition.store().GetNeuronCell(0);
    const float cap = pass_.settings.activation_cap;
    neuron_errors_.resize(neurons.size());
    float* error = neuron_errors_.data();
    Appender gradients(range_.gradients, 2 * neurons.size());
    for (const ActiveNeuron& neuron : neurons) {
      const ParameterIndex cell = first_cell + neuron.index * kNeuronFieldCount;
      gradients.Append(cell + kOutputWeightField, NeuronId{0},
                       ComputeGradientTerm(output_error, neuron.activation));
      if (!is_hidden) continue;
      *error = ComputeNeuronError(
          AddFixed(neuron.error_sum, ComputeErrorTerm(output_error, neuron.output_weight)));
      gradients.AppendIf(neuron.activation < cap, cell + kBiasField, NeuronId{0},
                         ToFixed(*error++));
    }
  }

  void AppendConnectionGradients(std::span<const TracedConnection> connections) {
    const float* const errors = neuron_errors_.data();
    Appender gradients(range_.gradients, connections.size());
    for (const auto& [index, weight, target_position, source] : connections) {
      gradients.Append(index, source.neuron,
                       ComputeGradientTerm(errors[target_position], source.activation));
    }
  }

  // Adjacent connections from one source share a record. Their number cannot be predicted, so
  // nothing branches on it.
  void AppendSourceErrors(uint32_t row, std::span<const TracedConnection> connections) {
    const float* const errors = neuron_errors_.data();
    source_errors_.resize(connections.size());
    SourceError* last = source_errors_.data();
    NeuronId previous_neuron = connections.front().source.neuron;
    Fixed sum = 0;
    for (const auto& [index, weight, target_position, source] : connections) {
      const Fixed is_new = source.neuron != std::exchange(previous_neuron, source.neuron) ? 1 : 0;
      sum = AddFixed(sum & (is_new - 1), ComputeErrorTerm(errors[target_position], weight));
      last += is_new;
      *last = {&source, sum};
    }
    const NeuronId input_count = pass_.settings.input_count();
    const float cap = pass_.settings.activation_cap;
    for (const auto [source, source_sum] : std::span(source_errors_.data(), last + 1)) {
      if (source->neuron < input_count) continue;
      Appender(range_.errors[source->owner.value()], 1)
          .AppendIf(source->activation < cap, row, source->neuron, source_sum);
    }
  }

  const PassState& pass_;
  RowRange& range_;
  ScratchArray<float> neuron_errors_;  // Meaningful only for hidden neurons in the linear range.
  ScratchArray<SourceError> source_errors_;
};

// The last of the non-empty, ascending `items` whose key is at most `key`, or else the first. The
// comparisons are conditional moves.
template <typename T>
T* FindLastAtMost(std::span<T> items, uint32_t key, auto key_member) {
  T* first = items.data();
  for (size_t count = items.size(); count > 1; count -= count / 2) {
    first += count / 2 & -size_t{first[count / 2].*key_member <= key};
  }
  return first;
}

// Returns nullptr unless `neuron` belongs to this partition and is active in `row`.
ActiveNeuron* FindActiveNeuron(PassState& pass, uint32_t row, NeuronId neuron) {
  RowRange& range = *FindLastAtMost(std::span(pass.ranges), row, &RowRange::row_begin);
  const std::span layers = pass.settings.layers;
  const size_t layer_index = FindLastAtMost(layers, neuron, &LayerSettings::begin) - layers.data();
  const auto neurons = range.traces[layer_index].neurons.GetRow(row - range.row_begin);
  if (neurons.empty()) return nullptr;
  ActiveNeuron* const found = FindLastAtMost(neurons, neuron, &ActiveNeuron::id);
  return found->id == neuron ? found : nullptr;
}

}  // namespace

void ComputeBackwardSlice(const PassState& pass, RowRange& range) {
  // One thread adds the gradients of all ranges to the accumulator.
  const int64_t gradient_work = kGradientWork * std::ssize(pass.ranges);
  BackwardKernel kernel(pass, range);
  for (int64_t row_count = 0;
       row_count * kRowWork + std::ssize(range.gradients) * gradient_work < kSliceWork &&
       !pass.IsStageComplete(range);
       ++row_count) {
    if (pass.is_stopped[range.next_row] == 0) {
      kernel.ComputeRow(pass.layer_begin + range.finished_layer_count, range.next_row);
    }
    if (++range.next_row == range.row_end) range.FinishLayer();
  }
}

std::vector<std::string> TakeErrors(PassState& pass) {
  std::vector<std::string> payloads(pass.partition.partition_count());
  for (RowRange& range : pass.ranges) {
    for (size_t owner = 0; owner < range.errors.size(); ++owner) {
      AppendErrors(payloads[owner], range.errors[owner]);
      range.errors[owner].clear();
    }
  }
  return payloads;
}

Status AddErrors(PassState& pass, std::span<const StageInput> inputs) {
  ScratchArray<ErrorRecord> records;
  for (const StageInput& input : inputs) {
    RETURN_IF_ERROR(DecodeErrors(input.payload, pass.rows.row_count(), pass.settings.input_count(),
                                 pass.settings.layers[pass.layer_begin].begin, records));
  }
  for (const ErrorRecord& record : records) {
    ActiveNeuron* neuron = FindActiveNeuron(pass, record.row, record.neuron);
    if (neuron == nullptr) {
      return MakeError(StatusCode::kDataLoss,
                       "an error names neuron {}, which is not active in row {} of partition {}",
                       record.neuron, record.row, pass.partition.id().value());
    }
    neuron->error_sum = AddFixed(neuron->error_sum, record.sum);
  }
  return OkStatus();
}

}  // namespace neurocut::engine
