#pragma once

#include <cstdint>
#include <span>

#include "engine/cell_store.h"
#include "engine/huge_page_array.h"

namespace neurocut {

struct Gradient {
  ParameterIndex index = 0;
  LocalIndex neuron = 0;  // The parameter's neuron; for a connection, its target.
  NeuronId source = 0;    // Only for a connection.
  Fixed sum = 0;
};

// Sums gradients by parameter. Not thread-safe.
class GradientTable {
 public:
  void AddGradients(std::span<const Gradient> gradients);

  // One for each parameter, in the order of first addition, which keeps simulations repeatable.
  std::span<const Gradient> gradients() const { return gradients_.span(); }

 private:
  struct Slot {
    ParameterIndex index;
    uint32_t end_position;  // The position in gradients_ plus 1, or 0 in an empty slot.
  };

  size_t GetHomeSlot(ParameterIndex index) const { return index * kGoldenRatio64 >> hash_shift_; }
  // Returns the slot of `index`, or the empty slot where it belongs.
  Slot& FindSlot(ParameterIndex index);
  void Reserve(size_t gradient_count);

  HugePageArray<Gradient> gradients_;
  HugePageArray<Slot> slots_;  // Linear probing. The size is 2^(64 - hash_shift_).
  int hash_shift_ = 0;
};

}  // namespace neurocut
