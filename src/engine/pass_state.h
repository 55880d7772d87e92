// The state of a pass, shared by PassEvaluator and its kernels.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>
#include <string>
#include <utility>
#include <vector>

#include "engine/gradient_accumulator.h"
#include "engine/layer_kernel.h"
#include "engine/partition.h"
#include "engine/pass_codec.h"
#include "engine/pass_evaluator.h"
#include "engine/tile_summer.h"

namespace neurocut::engine {

// Adjacent connections from a source that skip at least one layer.
struct SkipRange {
  ParameterIndex begin;
  uint32_t size;
  Source source;
};

// An input or an active hidden neuron of this partition.
struct PassNeuron {
  model::NeuronId id;
  LocalIndex index;
  float activation;
  float output_weight;
  model::Fixed error_sum;  // The error terms received from later layers.
};

struct LayerTrace {
  RowLists<PassNeuron> neurons;  // In training, by ascending id.
  RowLists<TileConnection> connections;
};

// A contiguous range of a pass's rows, which one thread at a time evaluates layer by layer.
// Its RowLists are indexed by row - row_begin.
struct alignas(64) RowRange {
  void FinishLayer() {
    ++finished_layer_count;
    next_row = row_begin;
  }

  uint32_t row_begin = 0;
  uint32_t row_end = 0;

  // Progress within the stage.
  uint32_t finished_layer_count = 0;
  uint32_t next_row = 0;

  std::vector<ScratchArray<SkipRange>> later_skip_ranges;  // By the layer of their first target.
  RowLists<SkipRange> skip_ranges;                         // Of the present layer.
  std::vector<LayerTrace> traces;

  // Results of the backward pass.
  std::vector<ScratchArray<ErrorRecord>> errors;  // By the partition that owns the neuron.
  std::vector<uint64_t> active_counts;
};

// During a slice, a thread writes only its RowRange and the elements of `totals` and `is_stopped`
// for that range's rows.
struct PassState {
  bool is_training() const { return gradients != nullptr; }
  // A scoring pass keeps only its present layer.
  size_t GetTraceIndex(uint32_t layer_index) const { return is_training() ? layer_index : 0; }
  bool IsStageComplete(const RowRange& range) const {
    return range.finished_layer_count == layer_end - layer_begin;
  }

  const Partition& partition;
  const model::ModelSettings& settings;
  Version version;
  model::GlobalParameters parameters;
  model::RowBatch rows;
  TrainingInput training;
  GradientAccumulator* gradients = nullptr;

  // The stage covers the layers [layer_begin, layer_end). Of its hidden layers only the last can
  // have outgoing connections, so none depends on another.
  uint32_t layer_begin = 0;
  uint32_t layer_end = 0;
  bool is_backward = false;
  bool is_stage_started = false;
  std::vector<RowRange> ranges;

  // Forward pass.
  RowLists<Source> sources;  // The active neurons of layer layer_begin - 1.
  std::vector<std::vector<LocalIndex>> bias_activated_neurons;  // For each layer of the stage.
  std::vector<RowTotals> totals;
  // Whether the row, or in training a row of its batch, is known to be over the work limit.
  std::vector<uint8_t> is_stopped;
  std::vector<uint32_t> batch_offsets;  // Batch b has the rows [offsets[b], offsets[b + 1]).

  // Backward pass.
  std::string summed_totals;
  std::vector<float> output_errors;
};

}  // namespace neurocut::engine
