#pragma once

#include <cstdint>
#include <vector>

#include "engine/cell_store.h"
#include "engine/change_set.h"
#include "model/settings.h"

namespace neurocut::engine {

// Lets a pass skip the biases that cannot matter. The bounds only widen, so they hold for every
// version that the partition has had. Const methods are thread-safe.
class BiasBounds {
 public:
  BiasBounds(const model::ModelSettings& settings, const CellStore& store);

  // `changes` ascend by index.
  void RecordChanges(std::span<const Change> changes, const CellStore& store);

  float GetMaxBias(uint32_t layer_index) const { return layers_[layer_index].max_bias; }

  // The neurons of a hidden layer that are active with a sum of 0.
  std::vector<LocalIndex> FindBiasActivatedNeurons(const ParameterReader& reader,
                                                   uint32_t layer_index, float threshold) const;

 private:
  struct Layer {
    float max_bias = -model::kMaxParameter;
    float min_threshold = 0;             // Regulation never sets a lower threshold.
    std::vector<LocalIndex> candidates;  // Those whose bias has ever exceeded min_threshold.
  };

  void RecordBias(uint32_t layer_index, LocalIndex neuron, float bias);

  std::vector<Layer> layers_;
  std::vector<bool> is_candidate_;  // By LocalIndex.
};

}  // namespace neurocut::engine
