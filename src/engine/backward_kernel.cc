#include "engine/backward_kernel.h"

namespace neurocut::engine {
namespace {

// Estimated costs; see kSliceWork.
constexpr int64_t kRowWork = 20;
constexpr int64_t kGradientWork = 18;

// A group ends at this many rows or gradients, which stay in the first-level cache.
constexpr size_t kMaxGroupSize = 400;
// Other passes have run since the traces were written, so those are no longer cached.
constexpr size_t kTracePrefetchBytes = 2048;
constexpr size_t kErrorsPerBlock = 128;

// The sum of one source's error terms.
struct SourceError {
  const Source* source;
  model::Fixed sum;
};

// Backpropagates one layer for a group of rows at a time. With many partitions a row has only a few
// neurons and connections, so each loop covers the whole group.
class BackwardKernel {
 public:
  BackwardKernel(const PassState& pass, RowRange& range) : pass_(pass), range_(range) {
    range.errors.resize(pass.partition.partition_count());
  }

  // Advances range.next_row by at least one row, and returns the estimated work.
  int64_t ComputeGroup(GradientTable& table) {
    const uint32_t layer_index = pass_.layer_begin + range_.finished_layer_count;
    const auto& [neurons, connections] = range_.traces[layer_index];
    const size_t begin = range_.next_row - range_.row_begin;
    size_t end = begin;
    while (range_.next_row < range_.row_end && end - begin < kMaxGroupSize &&
           2 * neurons.GetRows(begin, end).size() + connections.GetRows(begin, end).size() <
               kMaxGroupSize) {
      if (pass_.is_stopped[range_.next_row++] != 0) break;  // A stopped row is in no group.
      ++end;
    }
    range_.active_counts[layer_index] += neurons.GetRows(begin, end).size();
    group_begin_ = range_.row_begin + begin;
    neuron_offsets_ = std::span(neurons.offsets).subspan(begin, end - begin + 1);
    gradients_.clear();
    AppendNeuronGradients(neurons.GetRows(begin, end), layer_index > 0);
    if (const std::span traced = connections.GetRows(begin, end); !traced.empty()) {
      AppendConnectionGradients(traced);
      if (layer_index > 1) AppendSourceErrors(traced);
    }
    table.AddGradients(gradients_);
    return std::ssize(neuron_offsets_) * kRowWork + std::ssize(gradients_) * kGradientWork;
  }

 private:
  // Also sets neuron_errors_.
  [[gnu::noinline]] void AppendNeuronGradients(std::span<const PassNeuron> neurons,
                                               bool is_hidden) {
    row_increments_.resize(neurons.size() + 1);
    std::ranges::fill(row_increments_, 0);
    for (const size_t offset : neuron_offsets_.subspan(1))
      ++row_increments_[offset - neuron_offsets_.front()];
    const uint32_t* row_increment = row_increments_.data();
    const float* row_error = &pass_.output_errors[group_begin_];

    const ParameterIndex first_cell = pass_.partition.store().GetNeuronCell(0);
    const float cap = pass_.settings.activation_cap;
    neuron_errors_.resize(neurons.size());
    float* error = neuron_errors_.data();
    Appender gradients(gradients_, 2 * neurons.size());
    for (const PassNeuron& neuron : neurons) {
      PrefetchAhead(&neuron, kTracePrefetchBytes);
      row_error += *row_increment++;
      const float output_error = *row_error;
      const ParameterIndex cell = first_cell + neuron.index * kNeuronFieldCount;
      gradients.Append(cell + kOutputWeightField, model::NeuronId{0},
                       model::ComputeGradientTerm(output_error, neuron.activation));
      if (!is_hidden) continue;
      *error = model::ComputeNeuronError(model::AddFixed(
          neuron.error_sum, model::ComputeErrorTerm(output_error, neuron.output_weight)));
      gradients.AppendIf(neuron.activation < cap, cell + kBiasField, model::NeuronId{0},
                         model::ToFixed(*error++));
    }
  }

  // Also sets target_errors_.
  [[gnu::noinline]] void AppendConnectionGradients(std::span<const TileConnection> connections) {
    const float* const errors = neuron_errors_.data();
    const size_t* const offsets = neuron_offsets_.data();
    const size_t first_offset = offsets[0];
    const uint32_t first_row = group_begin_;
    target_errors_.resize(connections.size());
    float* target_error = target_errors_.data();
    Appender gradients(gradients_, connections.size());
    for (const auto& [index, weight, target_position, source] : connections) {
      PrefetchAhead(&source, kTracePrefetchBytes);
      const float error = errors[offsets[source.row - first_row] - first_offset + target_position];
      gradients.Append(index, source.neuron, model::ComputeGradientTerm(error, source.activation));
      *target_error++ = error;
    }
  }

  // Adjacent connections from one source in one row share a record. Their number cannot be
  // predicted, so nothing branches on it.
  [[gnu::noinline]] void AppendSourceErrors(std::span<const TileConnection> connections) {
    const float* target_error = target_errors_.data();
    source_errors_.resize(connections.size());
    SourceError* last = source_errors_.data();
    const auto get_key = [](const Source& source) {
      return uint64_t{source.row} << 32 | source.neuron;
    };
    uint64_t previous_key = get_key(connections.front().source);
    model::Fixed sum = 0;
    for (const auto& [index, weight, target_position, source] : connections) {
      const model::Fixed is_new =
          get_key(source) != std::exchange(previous_key, get_key(source)) ? 1 : 0;
      sum = model::AddFixed(sum & (is_new - 1), model::ComputeErrorTerm(*target_error++, weight));
      last += is_new;
      *last = {&source, sum};
    }
    const model::NeuronId input_count = pass_.settings.input_count();
    const float cap = pass_.settings.activation_cap;
    for (const auto [source, source_sum] : std::span(source_errors_.data(), last + 1)) {
      if (source->neuron < input_count) continue;
      Appender(range_.errors[source->owner.value()], 1)
          .AppendIf(source->activation < cap, source->row, source->neuron, source_sum);
    }
  }

  const PassState& pass_;
  RowRange& range_;

  // Of the present group.
  uint32_t group_begin_ = 0;
  std::span<const size_t> neuron_offsets_;  // In the trace: of each row, and of the group's end.
  ScratchArray<uint32_t> row_increments_;   // A neuron's row less that of the previous neuron.
  ScratchArray<float> neuron_errors_;  // Meaningful only for hidden neurons in the linear range.
  ScratchArray<float> target_errors_;  // One for each connection.
  ScratchArray<SourceError> source_errors_;
  ScratchArray<Gradient> gradients_;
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
  std::array<std::span<PassNeuron>, kErrorsPerBlock> searches;
  size_t max_size = 0;
  for (size_t index = 0; index < records.size(); ++index) {
    const auto [row, neuron, sum] = records[index];
    const size_t layer_index =
        FindLastAtMost(std::span(pass.settings.layers), neuron, &model::LayerSettings::begin);
    const auto neurons = range.traces[layer_index].neurons.GetRow(row - range.row_begin);
    if (neurons.empty()) return MakeInactiveNeuronError(pass, records[index]);
    PrefetchLine(&neurons[neurons.size() / 2]);
    searches[index] = neurons;
    max_size = std::max(max_size, neurons.size());
  }
  for (; max_size > 1; max_size -= max_size / 2) {
    for (size_t index = 0; index < records.size(); ++index) {
      searches[index] = SelectHalf(searches[index], records[index].neuron, &PassNeuron::id);
      PrefetchLine(&searches[index][searches[index].size() / 2]);
    }
  }
  for (size_t index = 0; index < records.size(); ++index) {
    PassNeuron& neuron = searches[index].front();
    if (neuron.id != records[index].neuron) return MakeInactiveNeuronError(pass, records[index]);
    neuron.error_sum = model::AddFixed(neuron.error_sum, records[index].sum);
  }
  return OkStatus();
}

}  // namespace

void ComputeBackwardSlice(const PassState& pass, RowRange& range, GradientTable& table) {
  BackwardKernel kernel(pass, range);
  for (int64_t work = 0; work < kSliceWork && !pass.IsStageComplete(range);) {
    work += kernel.ComputeGroup(table);
    if (range.next_row == range.row_end) range.FinishLayer();
  }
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
