#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>

#include "engine/scratch_array.h"
#include "model/arithmetic.h"

namespace neurocut::engine {

// Sums terms by key. The last term of each key is its representative, and receives the others. The
// hash table that finds it is written before it is read, so it is never cleared or probed. Not
// thread-safe.
class SumTable {
 public:
  // Writes the terms of one table in a loop. Its fields are copies, so that stores cannot alias
  // them.
  struct Writer {
    [[gnu::always_inline]] void SetTerm(size_t position, uint32_t key, model::Fixed value) const {
      keys[position] = key;
      sums[position] = value;
      const uint32_t slot_index = key * kMultiplier >> slot_shift;
      representatives[position] = slot_index;
      slots[slot_index] = position;
    }

    uint32_t* keys;
    model::Fixed* sums;
    uint32_t* slots;
    uint32_t* representatives;  // Each is a slot index until SumTerms.
    int slot_shift;
  };

  // Set all terms by ascending position, and then call SumTerms.
  Writer ResetTerms(size_t term_count) {
    keys_.resize(term_count);
    sums_.resize(term_count);
    representatives_.resize(term_count);
    slots_.clear();
    slots_.resize(std::bit_ceil(kSlotsPerTerm * term_count + 2));
    return GetWriter();
  }
  void SumTerms(model::Fixed sum_bound);

  // The positions of the representatives whose sum exceeds `sum_bound`.
  std::span<const uint32_t> sum_positions() const { return sum_positions_; }
  // These three have one element for each term. Only a representative's sum is meaningful.
  std::span<const uint32_t> keys() const { return keys_; }
  std::span<const model::Fixed> sums() const { return sums_; }
  std::span<const uint32_t> representatives() const { return representatives_; }

 private:
  static constexpr size_t kSlotsPerTerm = 6;
  // It is unrelated to that of FilterVisits, which selects keys that collide.
  static constexpr uint32_t kMultiplier = MixBits(1) >> 32 | 1;

  Writer GetWriter() {
    return {keys_.data(), sums_.data(), slots_.data(), representatives_.data(),
            32 - std::countr_zero(slots_.size())};
  }

  ScratchArray<uint32_t> keys_;
  ScratchArray<model::Fixed> sums_;
  ScratchArray<uint32_t> slots_;
  ScratchArray<uint32_t> representatives_;
  ScratchArray<uint32_t> sum_positions_;
  ScratchArray<uint32_t> collided_positions_;
};

}  // namespace neurocut::engine
