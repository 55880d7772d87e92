// The forward pass over one partition's part of one layer.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "base/ids.h"
#include "engine/partition.h"
#include "engine/row_lists.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

struct LayerScratch;

// The duration of one slice on one thread, in nanoseconds that are estimated by counting.
inline constexpr int64_t kSliceWork = 300'000;

// An input or an active hidden neuron of any partition. Only an input's value may be negative.
struct Activation {
  model::NeuronId neuron;
  float value;
};

// An input or an active hidden neuron of this partition.
struct ActiveNeuron {
  model::NeuronId id;
  LocalIndex index;
  float activation;
  float output_weight;
};

// A visited connection whose target is in the linear range, and so has a gradient.
struct TracedConnection {
  ParameterIndex index;
  float weight;
  Activation source;
  uint32_t source_position;  // In LayerInput::sources.
  uint32_t target_position;  // In LayerOutput::neurons.items.
};

struct RowProgress {
  uint64_t visit_count = 0;
  bool is_stopped = false;  // A stopped row gets no active neurons and no further visits.
};

// Consecutive rows. Row i has the sources at the positions [source_offsets[i], source_offsets[i +
// 1]). They are in any order and of any earlier layers, and need not have a connection into this
// layer or partition. The sources of the input layer are the row's inputs.
struct LayerInput {
  const Activation* sources;
  const size_t* source_offsets;
  std::span<RowProgress> rows;
  uint64_t max_visits_per_row;
};

struct LayerOutput {
  RowLists<ActiveNeuron> neurons;              // In any order within a row.
  ScratchArray<TracedConnection> connections;  // In any order. Empty unless it is training.
  uint64_t visit_count = 0;                    // Without those that stopped a row.
};

// Const methods are thread-safe. `partition` must outlive it, and `version` must stay readable. The
// partition may gain newer versions between calls.
class LayerKernel {
 public:
  LayerKernel(const Partition& partition, Version version, uint32_t layer_index, float threshold,
              bool is_training);

  // Evaluates the first rows of `input`, until it has spent about `time_budget` (see kSliceWork),
  // and returns the time spent. Appends at least one row to output.neurons.
  //
  // Adds each row's connections into this layer to its visit_count. If the sum exceeds
  // max_visits_per_row, it stops the row instead of visiting them.
  //
  // It verifies what it reads of the partition. If that is corrupt afterward, `output` is
  // unspecified.
  int64_t ComputeRows(const LayerInput& input, int64_t time_budget, LayerScratch& scratch,
                      LayerOutput& output) const;

 private:
  const Partition* partition_;
  Version version_;
  uint32_t layer_index_;
  float threshold_;
  float max_bias_;
  bool is_training_;
  std::vector<LocalIndex> bias_activated_neurons_;
};

}  // namespace neurocut::engine
