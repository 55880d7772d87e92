// The pre-activation sums of one layer for one row.
#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <vector>

#include "model/arithmetic.h"

namespace neurocut {

// A hash table with linear probing. Not thread-safe.
class SumTable {
 public:
  // Makes room for `neuron_count` distinct neurons. The table must be empty.
  void Reserve(size_t neuron_count) {
    const size_t capacity = std::bit_ceil(4 * neuron_count + 1);
    mask_ = capacity - 1;
    if (capacity <= neurons_.size()) return;
    neurons_.resize(capacity, kNoNeuron);
    sums_.resize(capacity);
    used_slots_.resize(capacity);
  }

  void Add(NeuronId neuron, Fixed term) {
    size_t slot = (neuron * kGoldenRatio64 >> 30) & mask_;
    while (neurons_[slot] != kNoNeuron && neurons_[slot] != neuron) slot = (slot + 1) & mask_;
    used_slots_[used_slot_count_] = slot;
    used_slot_count_ += neurons_[slot] == kNoNeuron ? 1 : 0;
    neurons_[slot] = neuron;
    sums_[slot] = AddFixed(sums_[slot], term);
  }

  // Calls visit(neuron, sum) for each neuron, and empties the table.
  void Drain(auto visit) {
    for (size_t index = 0; index < used_slot_count_; ++index) {
      const size_t slot = used_slots_[index];
      visit(neurons_[slot], sums_[slot]);
      neurons_[slot] = kNoNeuron;
      sums_[slot] = 0;
    }
    used_slot_count_ = 0;
  }

 private:
  static constexpr NeuronId kNoNeuron = UINT32_MAX;

  std::vector<NeuronId> neurons_;
  std::vector<Fixed> sums_;
  std::vector<size_t> used_slots_;
  size_t used_slot_count_ = 0;
  size_t mask_ = 0;
};

}  // namespace neurocut
