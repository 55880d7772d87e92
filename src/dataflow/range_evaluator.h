// One thread's share of a StageEvaluator's work.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <utility>

#include "dataflow/pass_payloads.h"
#include "engine/gradient_table.h"
#include "engine/layer_kernel.h"
#include "model/slices.h"
#include "plan/stage_graph.h"

namespace neurocut::dataflow {

// What the ranges of one request share. A range writes only the elements of its own rows.
struct StageData {
  // LayerRoute::source_layers, less those from which this partition is known to have no connection.
  std::span<const uint32_t> GetSourceLayers(uint32_t layer_index) const {
    const model::SourceLayers& own_layers = partition.store().source_layers;
    return own_layers.empty() || layer_index == 0 ? graph.GetRoute(layer_index).source_layers
                                                  : own_layers[layer_index];
  }

  const plan::StageGraph& graph;
  const engine::Partition& partition;
  const RequestHeader header;
  const plan::StageTask& task = graph.GetTask(header.stage_index, partition.id());

  size_t source_count = 0;                       // Of all received layers.
  engine::RowLists<engine::Activation> sources;  // Freed after the forward hop.
  ScratchVector<engine::LayerKernel> kernels;    // One for each layer of the task.
  ScratchVector<engine::RowProgress> progress =
      ScratchVector<engine::RowProgress>(header.row_count);
  RowTotals totals{header.row_count};  // Its visit counts are copied from `progress` at the end.

  ScratchVector<float> output_errors;             // By row.
  ScratchVector<model::Fixed> source_error_sums;  // One for each source, unless all are inputs.
};

// Evaluates consecutive rows, layer by layer. Layers are named by their position in the task.
class alignas(engine::kCacheLineBytes) RangeEvaluator {
 public:
  // `stage` must outlive it.
  RangeEvaluator(StageData& stage, uint32_t row_begin, uint32_t row_end);

  // Of the present hop.
  bool is_complete() const { return finished_layer_count_ == layers_.size(); }
  // See PassResult::work.
  uint64_t work() const { return work_; }
  std::string TakeReturnedLists() { return std::move(returned_lists_); }

  // `time_budget` is in the unit of engine::kSliceWork.
  void ComputeForwardSlice(int64_t time_budget, engine::LayerScratch& scratch);

  void StartBackward();
  // The occurrences of the layer in the returned lists.
  size_t CountReturned(size_t layer) const { return layers_[layer].returned_positions.size(); }
  void SetReturnedError(size_t layer, size_t occurrence, model::Fixed error_sum);
  void RemoveReturned(size_t layer, size_t occurrence);
  void ComputeBackwardSlice(int64_t time_budget, engine::GradientTable& table);
  // The layer's active neurons in the rows that are not stopped, before max_active.
  uint64_t CountActive(size_t layer) const;

 private:
  struct Layer {
    // A neuron that max_active removed stays, with an activation of 0. A connection's
    // source_position is an index into StageData::source_error_sums, followed by error_sums_.
    engine::LayerOutput output;
    size_t first_error_sum = 0;                         // Of its neurons, in error_sums_.
    engine::ScratchArray<uint32_t> returned_positions;  // In output.neurons, by occurrence.
  };

  // Each of these returns the estimated time that it took.
  int64_t ComputeRows(int64_t time_budget, engine::LayerScratch& scratch);
  int64_t GatherSources();
  int64_t ReturnList();
  int64_t BackpropagateNeurons(size_t layer);
  int64_t BackpropagateConnections(size_t layer);

  void StartForwardLayer();
  void FinishRow(uint32_t row);
  void FinishForwardLayer();

  StageData* stage_;
  uint32_t row_begin_;
  uint32_t row_end_;
  ScratchVector<Layer> layers_;
  uint64_t work_ = 0;
  std::string returned_lists_;

  // Progress within the hop. The backward hop starts with the last layer.
  size_t finished_layer_count_ = 0;
  uint32_t next_row_ = 0;
  size_t next_position_ = 0;  // Of the neuron to return, or the connection to backpropagate.

  // The present layer's sources. If it has local source layers, the sources of the rows
  // [gathered_row_end_ - gathered_.row_count(), gathered_row_end_) have been copied.
  ScratchVector<size_t> local_source_layers_;
  model::NeuronRange received_source_ids_;
  engine::RowLists<engine::Activation> gathered_;
  engine::ScratchArray<uint32_t> gathered_origins_;  // As source_position in Layer::output.
  uint32_t gathered_row_end_ = 0;

  size_t neuron_count_ = 0;                 // Of the finished layers.
  ScratchVector<model::Fixed> error_sums_;  // For each of those, the terms from later layers.
  engine::ScratchArray<float> errors_;      // Of the present layer's neurons.
  engine::ScratchArray<engine::Gradient> gradients_;
};

}  // namespace neurocut::dataflow
