#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <limits>
#include <span>
#include <vector>

#include "engine/cell_store.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

inline constexpr uint32_t kNoPosition = std::numeric_limits<uint32_t>::max();

// The pre-activation sums of one tile, in a hash table that is sized for each tile so
// that it stays in cache. Not thread-safe.
class SumTable {
 public:
  struct Term {
    uint32_t key;
    Fixed value;
  };

  struct Slot {
    Fixed sum = 0;
    uint32_t key = kNoPosition;
    uint32_t tag = kNoPosition;  // For the caller.
  };

  // Replaces the contents with the sums of get_term(0) to get_term(term_count - 1), whose keys
  // lie in a contiguous range of `key_count`.
  template <typename Function>
  void SumTerms(size_t term_count, size_t key_count, Function get_term) {
    for (const uint32_t index : used_slots_) slots_[index] = {};
    used_slots_.clear();
    const size_t hashed_capacity = std::bit_ceil(3 * term_count + 2);
    const size_t direct_capacity = std::bit_ceil(key_count + 2);
    const size_t capacity = std::min(hashed_capacity, direct_capacity);
    const int shift = 64 - std::countr_zero(capacity);
    // If the whole range fits, the hash is the key modulo the capacity, and nothing collides.
    // The multiplier is unrelated to that of FilterVisits, which selects keys that collide.
    const uint64_t multiplier = capacity == direct_capacity ? uint64_t{1} << shift : MixBits(1);
    if (slots_.size() < capacity) slots_.resize(capacity);
    term_slots_.resize(term_count);

    Slot* const slots = slots_.data();
    uint32_t* const term_slots = term_slots_.data();
    Appender used_slots(used_slots_, term_count);
    for (size_t position = 0; position < term_count; ++position) {
      const Term term = get_term(position);
      uint64_t index = term.key * multiplier >> shift;
      // One test for "neither this key nor empty": which of the two it is cannot be predicted.
      while (std::min(slots[index].key ^ term.key, ~slots[index].key) != 0) [[unlikely]] {
        index = (index + 1) & (capacity - 1);
      }
      Slot& slot = slots[index];
      used_slots.AppendIf(slot.key == kNoPosition, static_cast<uint32_t>(index));
      slot.key = term.key;
      slot.sum = AddFixed(slot.sum, term.value);
      term_slots[position] = index;
    }
  }

  std::span<const uint32_t> used_slots() const { return used_slots_; }
  Slot& GetSlot(uint32_t slot_index) { return slots_[slot_index]; }
  const Slot& GetSlotOfTerm(size_t position) const { return slots_[term_slots_[position]]; }

 private:
  std::vector<Slot> slots_;
  ScratchArray<uint32_t> used_slots_;
  ScratchArray<uint32_t> term_slots_;
};

}  // namespace neurocut::engine
