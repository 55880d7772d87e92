// The hash table of a GradientTable.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "engine/sorted_list.h"

namespace neurocut::engine {

struct Gradient;

// Its slots fill up in order. A gradient whose bucket is full goes to the next one.
struct alignas(kCacheLineBytes) GradientBucket {
  static constexpr size_t kSlotCount = 4;

  std::array<ParameterIndex, kSlotCount> indices = {kNoParameterIndex, kNoParameterIndex,
                                                    kNoParameterIndex, kNoParameterIndex};
  std::array<model::NeuronId, kSlotCount> sources{};
  std::array<model::Fixed, kSlotCount> sums{};
};

inline constexpr size_t kMaxGradientsPerInsertion = 256;

// Adds each of at most kMaxGradientsPerInsertion gradients to its slot, and returns the number of
// slots that were empty before. There must be an empty slot for each gradient.
size_t InsertGradients(std::span<const Gradient> gradients, std::span<GradientBucket> buckets);

}  // namespace neurocut::engine
