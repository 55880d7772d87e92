// One partition's neurons with their whole rows of outgoing connections, at the initial version.
#pragma once

#include <vector>

#include "base/thread_pool.h"
#include "engine/huge_page_array.h"
#include "model/slices.h"

namespace neurocut {

// A target is numbered within its partition's part of its layer.
inline constexpr int kTargetBits = 24;
inline constexpr uint32_t kTargetMask = (1U << kTargetBits) - 1;
// A connection goes to the next layer (distance 0) or skips one (distance 1).
inline constexpr uint32_t kDistanceCount = 2;
// Bounds on magnitudes, so that a term and its target fit 64 bits.
inline constexpr float kMaxSourceValue = 8;
inline constexpr float kMaxTerm = 127;

struct OutgoingCell {
  uint32_t key;  // (partition * kDistanceCount + distance) << kTargetBits | target
  float weight;
};

// The row holds the local connections of each distance, and then the crossing ones. It ends at the
// first_cell of the next neuron.
struct SourceNeuron {
  uint32_t first_cell;
  std::array<uint16_t, kDistanceCount> local_counts;
  float bias;
  float output_weight;
};

struct SourceLayer {
  NeuronRange ids;
  float max_bias = -kMaxParameter;
  HugePageArray<SourceNeuron> neurons;  // Ends with a sentinel.
  HugePageArray<OutgoingCell> cells;
};

struct SourcePartition {
  const ModelSettings& settings;
  uint32_t partition_count;
  std::vector<SourceLayer> layers;
};

// `network` must be a generated network without dense neurons, and outlive the result.
SourcePartition LoadSourcePartition(const Network& network, uint32_t partition,
                                    uint32_t partition_count);

}  // namespace neurocut
