#pragma once

#include <cstdint>
#include <vector>

#include "engine/cell_store.h"
#include "engine/line_reader.h"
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
  // The memory of the bounds that passes read.
  std::vector<std::string_view> ListArrays() const;

  // The neurons of a hidden layer that are active with a sum of 0. It also verifies the layer's
  // bounds. The result is unspecified if the store is corrupt afterward.
  std::vector<LocalIndex> FindBiasActivatedNeurons(const CellLineReader& reader,
                                                   uint32_t layer_index, float threshold) const;

 private:
  struct Layer {
    uint32_t HashBounds() const {
      return std::bit_cast<uint32_t>(max_bias) ^ std::bit_cast<uint32_t>(min_threshold);
    }

    float max_bias = -model::kMaxParameter;
    float min_threshold = 0;             // Regulation never sets a lower threshold.
    std::vector<LocalIndex> candidates;  // Those whose bias has ever exceeded min_threshold.
    // These two checksums are updated by differences.
    uint32_t bounds_hash = 0;
    uint64_t candidate_sum = 0;
  };

  void RecordBias(uint32_t layer_index, LocalIndex neuron, float bias, const CellStore& store);

  std::vector<Layer> layers_;
  std::vector<bool> is_candidate_;  // Two copies of a bit for each LocalIndex.
};

}  // namespace neurocut::engine
