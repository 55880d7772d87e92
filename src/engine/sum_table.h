#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "engine/cell_store.h"

namespace neurocut::engine {

// The pre-activation sums of one row in one layer, in a hash table that is sized for each row so
// that it stays in cache. Not thread-safe.
class SumTable {
 public:
  static constexpr uint32_t kNone = std::numeric_limits<uint32_t>::max();

  struct Slot {
    Fixed sum = 0;
    LocalIndex neuron = kNone;
    uint32_t tag = kNone;  // For the caller, who must reset it to kNone before the next row.
  };

  // Prepares for at most `max_term_count` terms, whose neurons lie in a contiguous range of
  // `neuron_count`. The table must be empty.
  void StartRow(size_t max_term_count, size_t neuron_count) {
    const size_t hashed_capacity = std::bit_ceil(2 * max_term_count + 2);
    const size_t direct_capacity = std::bit_ceil(neuron_count + 2);
    const size_t capacity = std::min(hashed_capacity, direct_capacity);
    mask_ = capacity - 1;
    shift_ = 64 - std::countr_zero(capacity);
    // If the whole range fits, the hash is the neuron modulo the capacity, and nothing collides.
    multiplier_ = capacity == direct_capacity ? uint64_t{1} << shift_ : kGoldenRatio64;
    if (slots_.size() < capacity) {
      slots_.resize(capacity);
      used_slots_.resize(capacity);
    }
  }

  // Adds ComputeTerm(cell.value, activation) to the sum of neuron cell.key for each cell, and calls
  // on_term(slot index) after each.
  template <typename Callback>
  void AddTerms(std::span<const Cell> cells, float activation, Callback on_term) {
    // Local copies, which the stores in the loop cannot alias.
    Slot* const slots = slots_.data();
    uint32_t* used_end = used_slots_.data() + used_count_;
    const uint64_t multiplier = multiplier_;
    const uint64_t mask = mask_;
    const int shift = shift_;
    for (const Cell cell : cells) {
      uint64_t index = cell.key * multiplier >> shift;
      // One test for "neither this neuron nor empty": which of the two it is cannot be predicted.
      while (std::min(slots[index].neuron ^ cell.key, ~slots[index].neuron) != 0) [[unlikely]] {
        index = (index + 1) & mask;
      }
      Slot& slot = slots[index];
      *used_end = index;
      used_end += slot.neuron == kNone ? 1 : 0;
      slot.neuron = cell.key;
      slot.sum = AddFixed(slot.sum, ComputeTerm(cell.value, activation));
      on_term(index);
    }
    used_count_ = used_end - used_slots_.data();
  }

  // Calls visit(neuron, sum, slot index) for each sum above `bound`, and empties the table.
  template <typename Visitor>
  void DrainSumsAbove(Fixed bound, Visitor visit) {
    Slot* const slots = slots_.data();
    for (const uint32_t index : std::span(used_slots_).first(used_count_)) {
      Slot& slot = slots[index];
      if (slot.sum > bound) [[unlikely]]
        visit(slot.neuron, slot.sum, index);
      slot = {};
    }
    used_count_ = 0;
  }

  uint32_t& GetTag(uint32_t slot_index) { return slots_[slot_index].tag; }

 private:
  std::vector<Slot> slots_;
  std::vector<uint32_t> used_slots_;
  size_t used_count_ = 0;
  uint64_t multiplier_ = 0;
  uint64_t mask_ = 0;
  int shift_ = 0;
};

}  // namespace neurocut::engine
