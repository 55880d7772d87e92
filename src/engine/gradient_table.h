#pragma once

#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "engine/cell_store.h"
#include "engine/scratch_array.h"

namespace neurocut {

struct Gradient {
  ParameterIndex index;
  LocalIndex neuron;  // The parameter's neuron; for a connection, its target.
  NeuronId source;    // Only for a connection.
  Fixed sum;
};

// Sums gradients by parameter. Not thread-safe.
class GradientTable {
 public:
  void AddGradients(std::span<const Gradient> gradients);

  // One for each parameter, in the order of first addition, which keeps simulations repeatable.
  std::span<const Gradient> gradients() const { return gradients_; }

 private:
  static constexpr ParameterIndex kNoIndex = std::numeric_limits<ParameterIndex>::max();

  struct Slot {
    ParameterIndex index = kNoIndex;
    uint32_t position = 0;  // In gradients_.
  };

  size_t GetHomeSlot(ParameterIndex index) const { return index * kGoldenRatio64 >> hash_shift_; }
  // Returns the slot of `index`, or the empty slot where it belongs.
  Slot& FindSlot(ParameterIndex index);
  void Reserve(size_t gradient_count);

  // From the heap, which reuses the pages of earlier steps.
  ScratchArray<Gradient> gradients_;
  std::vector<Slot> slots_;  // Linear probing. The size is 2^(64 - hash_shift_).
  int hash_shift_ = 0;
};

}  // namespace neurocut
