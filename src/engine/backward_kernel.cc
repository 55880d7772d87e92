#include "engine/backward_kernel.h"

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 20;
constexpr int64_t kGradientWork = 18;

// Few enough to stay in the first-level cache.
constexpr int64_t kGradientsPerFlush = 400;
// Other passes have run since the traces were written, so those are no longer cached.
constexpr size_t kTracePrefetchBytes = 2048;
constexpr size_t kErrorsPerBlock = 128;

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

  int64_t gradient_count() const { return std::ssize(gradients_); }
  void FlushGradients(GradientTable& table) {
    table.AddGradients(gradients_);
    gradients_.clear();
  }

 private:
  // Also sets neuron_errors_.
  void AppendNeuronGradients(std::span<const ActiveNeuron> neurons, float output_error,
                             bool is_hidden) {
    const ParameterIndex first_cell = pass_.partition.store().GetNeuronCell(0);
    const float cap = pass_.settings.activation_cap;
    neuron_errors_.resize(neurons.size());
    float* error = neuron_errors_.data();
    Appender gradients(gradients_, 2 * neurons.size());
    for (const ActiveNeuron& neuron : neurons) {
      PrefetchAhead(&neuron, kTracePrefetchBytes);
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
    Appender gradients(gradients_, connections.size());
    for (const auto& [index, weight, target_position, source] : connections) {
      PrefetchAhead(&source, kTracePrefetchBytes);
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
  ScratchArray<Gradient> gradients_;
  ScratchArray<float> neuron_errors_;  // Meaningful only for hidden neurons in the linear range.
  ScratchArray<SourceError> source_errors_;
};

// One step of a binary search, with no branch: the half of the non-empty, ascending `items` that
// has the last one whose key is at most `key`.
template <typename T>
std::span<T> SelectHalf(std::span<T> items, uint32_t key, auto key_member) {
  const size_t half = items.size() / 2;
  return {items.data() + (half & -size_t{items[half].*key_member <= key}), items.size() - half};
}

template <typename T>
size_t FindLastAtMost(std::span<T> items, uint32_t key, auto key_member) {
  std::span<T> remaining = items;
  while (remaining.size() > 1) remaining = SelectHalf(remaining, key, key_member);
  return remaining.data() - items.data();
}

Status MakeInactiveNeuronError(const PassState& pass, const ErrorRecord& record) {
  return MakeError(StatusCode::kDataLoss,
                   "an error names neuron {}, which is not active in row {} of partition {}",
                   record.neuron, record.row, pass.partition.id().value());
}

// The searches for the records' neurons advance together, so that their cache misses overlap.
Status AddErrorBlock(const PassState& pass, RowRange& range, std::span<const ErrorRecord> records) {
  std::array<std::span<ActiveNeuron>, kErrorsPerBlock> searches;
  size_t max_size = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const auto [row, neuron, sum] = records[index];
    const size_t layer_index =
        FindLastAtMost(std::span(pass.settings.layers), neuron, &LayerSettings::begin);
    const auto neurons = range.traces[layer_index].neurons.GetRow(row - range.row_begin);
    if (neurons.empty()) return MakeInactiveNeuronError(pass, records[index]);
    PrefetchLine(&neurons[neurons.size() / 2]);
    searches[index] = neurons;
    max_size = std::max(max_size, neurons.size());
  }
  for (; max_size > 1; max_size -= max_size / 2) {
    for (size_t index = 0; index < records.size(); ++index) {
      searches[index] = SelectHalf(searches[index], records[index].neuron, &ActiveNeuron::id);
      PrefetchLine(&searches[index][searches[index].size() / 2]);
    }
  }
  for (size_t index = 0; index < records.size(); ++index) {
    ActiveNeuron& neuron = searches[index].front();
    if (neuron.id != records[index].neuron) return MakeInactiveNeuronError(pass, records[index]);
    neuron.error_sum = AddFixed(neuron.error_sum, records[index].sum);
  }
  return OkStatus();
}

}  // namespace

void ComputeBackwardSlice(const PassState& pass, RowRange& range, GradientTable& table) {
  BackwardKernel kernel(pass, range);
  for (int64_t work = 0; work < kSliceWork && !pass.IsStageComplete(range); work += kRowWork) {
    if (pass.is_stopped[range.next_row] == 0) {
      kernel.ComputeRow(pass.layer_begin + range.finished_layer_count, range.next_row);
    }
    if (++range.next_row == range.row_end) range.FinishLayer();
    if (kernel.gradient_count() < kGradientsPerFlush) continue;
    work += kernel.gradient_count() * kGradientWork;
    kernel.FlushGradients(table);
  }
  kernel.FlushGradients(table);
}

std::vector<std::string> TakeErrors(PassState& pass) {
  std::vector<std::string> payloads(pass.partition.partition_count());
  for (RowRange& range : pass.ranges) {
    for (size_t owner = 0; owner < range.errors.size(); ++owner) {
      if (owner == pass.partition.id().value()) continue;
      AppendErrors(payloads[owner], range.errors[owner]);
      range.errors[owner].clear();
    }
  }
  return payloads;
}

Status AddErrors(PassState& pass, std::span<const StageInput> inputs, ThreadPool& threads) {
  ScratchArray<ErrorRecord> records;
  for (const StageInput& input : inputs) {
    RETURN_IF_ERROR(DecodeErrors(input.payload, pass.rows.row_count(), pass.settings.input_count(),
                                 pass.settings.layers[pass.layer_begin].begin, records));
  }
  const uint32_t self = pass.partition.id().value();
  for (const ErrorRecord* first = records.begin(); first != records.end();) {
    RowRange& range =
        pass.ranges[FindLastAtMost(std::span(pass.ranges), first->row, &RowRange::row_begin)];
    const auto* const last =
        std::ranges::find_if(first, records.end(), [&](const ErrorRecord& record) {
          return record.row < range.row_begin || record.row >= range.row_end;
        });
    for (Appender errors(range.errors[self], last - first); first != last; ++first)
      errors.Append(*first);
  }
  return RunFallibleTasks(threads, pass.ranges.size(), [&](size_t index, size_t) {
    const ScratchArray<ErrorRecord>& errors = pass.ranges[index].errors[self];
    for (size_t first = 0; first < errors.size(); first += kErrorsPerBlock) {
      RETURN_IF_ERROR(
          AddErrorBlock(pass, pass.ranges[index],
                        {errors.data() + first, std::min(kErrorsPerBlock, errors.size() - first)}));
    }
    pass.ranges[index].errors[self].clear();
    return OkStatus();
  });
}

}  // namespace neurocut::engine
