#include "engine/pass_evaluator.h"

#include <algorithm>
#include <utility>

#include "engine/activation_codec.h"
#include "engine/backward_kernel.h"
#include "engine/forward_kernel.h"
#include "engine/pass_codec.h"
#include "engine/pass_state.h"
#include "model/slices.h"

namespace neurocut::engine {
namespace {

void SelectNextForwardStage(PassState& pass) {
  pass.layer_begin = pass.layer_end++;
  while (pass.layer_end < pass.settings.layers.size() &&
         !IsBroadcastLayer(pass.settings, pass.layer_end - 1)) {
    ++pass.layer_end;
  }
}

// The backward stages are the forward stages in reverse order.
void SelectNextBackwardStage(PassState& pass) {
  pass.layer_end = pass.layer_begin--;
  while (pass.layer_begin > 0 && !IsBroadcastLayer(pass.settings, pass.layer_begin - 1)) {
    --pass.layer_begin;
  }
}

StageOutputKind GetOutputKind(const PassState& pass) {
  if (pass.is_backward) {
    return pass.layer_begin > 0 ? StageOutputKind::kScatter : StageOutputKind::kResult;
  }
  if (pass.layer_end < pass.settings.layers.size()) return StageOutputKind::kBroadcast;
  return pass.is_training() ? StageOutputKind::kSum : StageOutputKind::kResult;
}

bool IsStageComplete(const PassState& pass) {
  return pass.is_stage_started && std::ranges::all_of(pass.ranges, [&](const RowRange& range) {
           return pass.IsStageComplete(range);
         });
}

void SplitRows(PassState& pass, size_t thread_count) {
  // Fewer rows take less time than waking a thread.
  constexpr uint32_t kMinRowsPerRange = 4;
  const uint64_t row_count = pass.rows.row_count();
  const size_t layer_count = pass.settings.layers.size();
  pass.ranges.resize(std::min(thread_count, (row_count + kMinRowsPerRange - 1) / kMinRowsPerRange));
  for (size_t index = 0; index < pass.ranges.size(); ++index) {
    RowRange& range = pass.ranges[index];
    range.row_begin = row_count * index / pass.ranges.size();
    range.row_end = row_count * (index + 1) / pass.ranges.size();
    range.later_skip_ranges.resize(layer_count);
    range.traces.resize(pass.GetTraceIndex(layer_count - 1) + 1);
    if (pass.is_training()) range.active_counts.resize(layer_count);
  }
}

void StartStage(PassState& pass, size_t thread_count) {
  if (pass.ranges.empty()) SplitRows(pass, thread_count);
  for (RowRange& range : pass.ranges) {
    range.finished_layer_count = 0;
    range.next_row = range.row_begin;
  }
  pass.is_stage_started = true;
  if (pass.is_backward) return;
  const ParameterReader reader = pass.partition.OpenVersion(pass.version);
  pass.bias_activated_neurons.resize(pass.layer_end - pass.layer_begin);
  for (uint32_t index = std::max(pass.layer_begin, 1U); index < pass.layer_end; ++index) {
    pass.bias_activated_neurons[index - pass.layer_begin] =
        pass.partition.bias_bounds().FindBiasActivatedNeurons(reader, index,
                                                              pass.parameters.thresholds[index]);
  }
}

// Extrapolates the sizes of the present layer's arrays from its first rows, so that they are not
// copied each time they double.
void ReserveRestOfLayer(const PassState& pass, RowRange& range) {
  constexpr size_t kMinSampleRowCount = 8;
  const size_t row_count = range.next_row - range.row_begin;
  if (row_count < kMinSampleRowCount) return;
  const auto reserve = [&](auto& items) {
    const size_t expected_size = items.size() * (range.row_end - range.row_begin) / row_count;
    if (expected_size > items.capacity()) items.reserve(expected_size * 5 / 4);
  };
  const uint32_t layer_index = pass.layer_begin + range.finished_layer_count;
  LayerTrace& trace = range.traces[pass.GetTraceIndex(layer_index)];
  reserve(trace.neurons.items);
  reserve(trace.connections.items);
  if (layer_index + 1 < pass.settings.layers.size())
    reserve(range.later_skip_ranges[layer_index + 1]);
}

std::string EncodeBroadcast(const PassState& pass, std::vector<uint64_t>& destinations) {
  const CellStore& store = pass.partition.store();
  if (pass.partition.partition_count() == 1) return {};  // See CopyOwnActivations.
  const uint32_t layer_index = pass.layer_end - 1;
  ScratchArray<ActivationRecord> records;
  for (const RowRange& range : pass.ranges) {
    const LayerTrace& trace = range.traces[pass.GetTraceIndex(layer_index)];
    if (store.destinations.size() != 0) {
      destinations.reserve(destinations.size() + trace.neurons.items.size());
      for (const PassNeuron& neuron : trace.neurons.items) {
        PrefetchLine(&store.destinations[neuron.index - store.layer_offsets[1]]);
      }
    }
    Appender appender(records, trace.neurons.items.size());
    for (uint32_t row = range.row_begin; row < range.row_end; ++row) {
      if (pass.is_stopped[row] != 0) continue;
      for (const PassNeuron& neuron : trace.neurons.GetRow(row - range.row_begin)) {
        appender.Append(row, neuron.id, neuron.activation);
        if (store.destinations.size() == 0) continue;
        destinations.push_back(store.destinations[neuron.index - store.layer_offsets[1]]);
      }
    }
  }
  return EncodeActivations(records, pass.settings.activation_cap);
}

std::string EncodeResult(const PassState& pass) {
  if (!pass.is_backward) return EncodeRowTotals(pass.totals, pass.partition.partition_count());
  uint64_t visit_count = 0;
  for (uint32_t row = 0; row < pass.rows.row_count(); ++row) {
    if (pass.is_stopped[row] == 0) visit_count += pass.totals[row].visit_count;
  }
  std::vector<uint64_t> active_counts(pass.settings.layers.size());
  for (const RowRange& range : pass.ranges) {
    std::ranges::transform(active_counts, range.active_counts, active_counts.begin(), std::plus());
  }
  return EncodeTrainingResult(visit_count, active_counts, pass.summed_totals);
}

// The only partition of a network has all activations already, so its broadcasts are empty.
void CopyOwnActivations(PassState& pass) {
  pass.sources.Clear();
  for (const RowRange& range : pass.ranges) {
    const LayerTrace& trace = range.traces[pass.GetTraceIndex(pass.layer_end - 1)];
    for (uint32_t row = range.row_begin; row < range.row_end; ++row) {
      if (pass.is_stopped[row] == 0) {
        const std::span<const PassNeuron> neurons = trace.neurons.GetRow(row - range.row_begin);
        Appender sources(pass.sources.items, neurons.size());
        for (const PassNeuron& neuron : neurons) {
          sources.Append(neuron.id, neuron.activation, PartitionId(0), row);
        }
      }
      pass.sources.FinishRow();
    }
  }
}

Status AcceptActivations(PassState& pass, std::span<const StageInput> inputs, ThreadPool& threads) {
  for (const StageInput& input : inputs) {
    if (input.origin.value() >= pass.partition.partition_count()) {
      return MakeError(StatusCode::kDataLoss, "activations came from partition {} of {}",
                       input.origin.value(), pass.partition.partition_count());
    }
  }
  RETURN_IF_ERROR(DecodeActivations(inputs, pass.settings.layers[pass.layer_end - 1],
                                    pass.settings.activation_cap, pass.rows.row_count(),
                                    pass.sources, threads));
  if (pass.partition.partition_count() == 1) CopyOwnActivations(pass);
  SelectNextForwardStage(pass);
  return OkStatus();
}

Status AcceptTotals(PassState& pass, std::span<const StageInput> inputs) {
  if (inputs.size() > 1) {
    return MakeError(StatusCode::kDataLoss, "a sum has {} payloads; expected 1", inputs.size());
  }
  const std::string_view sum = inputs.empty() ? std::string_view() : inputs.front().payload;
  ASSIGN_OR_RETURN(const std::vector<RowResult> results,
                   DecodeRowTotals(pass.settings, pass.parameters.output_bias.value,
                                   pass.rows.row_count(), sum));
  pass.output_errors.resize(results.size());
  for (size_t batch = 0; batch + 1 < pass.batch_offsets.size(); ++batch) {
    const uint32_t begin = pass.batch_offsets[batch];
    const uint32_t end = pass.batch_offsets[batch + 1];
    const bool is_rejected = std::ranges::any_of(results.begin() + begin, results.begin() + end,
                                                 &RowResult::is_over_work_limit);
    for (uint32_t row = begin; row < end; ++row) {
      if (pass.is_stopped[row] != 0 && !is_rejected) {
        return MakeError(StatusCode::kDataLoss,
                         "the summed totals of batch {} omit those of this partition", batch);
      }
      pass.is_stopped[row] = is_rejected ? 1 : 0;
      pass.output_errors[row] =
          model::ComputeOutputError(results[row].logit, pass.training.labels[row] != 0);
    }
  }
  if (pass.partition.id() == PartitionId(0)) pass.summed_totals = sum;
  pass.is_backward = true;
  return OkStatus();
}

Status AcceptErrors(PassState& pass, std::span<const StageInput> inputs, ThreadPool& threads) {
  RETURN_IF_ERROR(AddErrors(pass, inputs, threads));
  SelectNextBackwardStage(pass);
  return OkStatus();
}

}  // namespace
}  // namespace neurocut::engine

namespace neurocut::engine {

PassEvaluator::PassEvaluator(const Partition& partition, Version version,
                             model::GlobalParameters parameters, model::RowBatch rows)
    : state_(new PassState{.partition = partition,
                           .settings = partition.settings(),
                           .version = version,
                           .parameters = std::move(parameters),
                           .rows = std::move(rows)}) {
  PassState& pass = *state_;
  NEUROCUT_CHECK(pass.parameters.thresholds.size() == pass.settings.layers.size());
  for (uint32_t row = 0; row < pass.rows.row_count(); ++row) {
    const std::span<const model::Input> inputs = pass.rows.GetRow(row);
    NEUROCUT_CHECK(inputs.empty() || inputs.back().neuron < pass.settings.input_count());
  }
  pass.totals.resize(pass.rows.row_count());
  pass.is_stopped.resize(pass.rows.row_count());
  SelectNextForwardStage(pass);
}

PassEvaluator::PassEvaluator(const Partition& partition, Version version,
                             model::GlobalParameters parameters, model::RowBatch rows,
                             TrainingInput training, GradientAccumulator& gradients)
    : PassEvaluator(partition, version, std::move(parameters), std::move(rows)) {
  PassState& pass = *state_;
  pass.training = std::move(training);
  pass.gradients = &gradients;
  pass.batch_offsets = {0};
  for (const uint32_t row_count : pass.training.batch_row_counts) {
    NEUROCUT_CHECK(row_count <= pass.rows.row_count() - pass.batch_offsets.back());
    pass.batch_offsets.push_back(pass.batch_offsets.back() + row_count);
  }
  NEUROCUT_CHECK(pass.batch_offsets.back() == pass.rows.row_count());
  NEUROCUT_CHECK(pass.training.labels.size() == pass.rows.row_count());
}

PassEvaluator::PassEvaluator(PassEvaluator&&) noexcept = default;
PassEvaluator& PassEvaluator::operator=(PassEvaluator&&) noexcept = default;
PassEvaluator::~PassEvaluator() = default;

bool PassEvaluator::ComputeSlice(Workspace& workspace) {
  PassState& pass = *state_;
  if (!pass.is_stage_started) StartStage(pass, workspace.threads().thread_count());
  if (pass.is_backward) {
    const std::span<GradientTable> tables = pass.gradients->AcquireTables(pass.ranges.size());
    workspace.threads().RunTasks(pass.ranges.size(), [&](size_t index, size_t) {
      ComputeBackwardSlice(pass, pass.ranges[index], tables[index]);
    });
  } else {
    const CellLineReader reader = pass.partition.OpenLines(pass.version);
    workspace.threads().RunTasks(pass.ranges.size(), [&](size_t index, size_t thread_index) {
      ComputeForwardSlice(pass, reader, pass.ranges[index], workspace.GetScratch(thread_index));
      ReserveRestOfLayer(pass, pass.ranges[index]);
    });
  }
  return IsStageComplete(pass);
}

StageOutput PassEvaluator::TakeOutput() {
  PassState& pass = *state_;
  NEUROCUT_CHECK(IsStageComplete(pass));
  StageOutput output{.kind = GetOutputKind(pass)};
  if (output.kind == StageOutputKind::kScatter) {
    output.payloads = TakeErrors(pass);
  } else {
    output.payloads.push_back(output.kind == StageOutputKind::kBroadcast
                                  ? EncodeBroadcast(pass, output.destinations)
                                  : EncodeResult(pass));
  }
  return output;
}

bool PassEvaluator::SplitBroadcast(std::string_view payload, std::span<const uint64_t> destinations,
                                   std::span<const uint64_t> filters,
                                   std::span<std::string> outputs) const {
  return SplitActivations(payload, state_->rows.row_count(), destinations, filters, outputs);
}

Status PassEvaluator::AcceptInputs(std::span<const StageInput> inputs, Workspace& workspace) {
  PassState& pass = *state_;
  const StageOutputKind kind = GetOutputKind(pass);
  NEUROCUT_CHECK(IsStageComplete(pass) && kind != StageOutputKind::kResult);
  pass.is_stage_started = false;
  if (kind == StageOutputKind::kBroadcast)
    return AcceptActivations(pass, inputs, workspace.threads());
  return kind == StageOutputKind::kSum ? AcceptTotals(pass, inputs)
                                       : AcceptErrors(pass, inputs, workspace.threads());
}

}  // namespace neurocut::engine
