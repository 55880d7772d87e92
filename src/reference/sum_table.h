#pragma once

#include <algorithm>
#include <bit>
#include <cstdint>
#include <span>
#include <vector>

#include "base/random.h"

namespace neurocut::reference {

// A hash map for summing terms by key, whose entries are consecutive in order of insertion.
// Whether a key is new is unpredictable, so unlike a general map it does not branch on that.
template <typename Value>
class SumTable {
 public:
  struct Entry {
    uint64_t key = 0;
    Value value{};
  };

  // Removes all entries, and makes room for `max_key_count` keys. Requires slots_per_key >= 1.
  void Reset(size_t max_key_count, double slots_per_key) {
    slots_.resize(std::bit_ceil(static_cast<size_t>(slots_per_key * max_key_count) + 1));
    std::ranges::fill(slots_, 0);
    if (entries_.size() < max_key_count + 2) entries_.resize(max_key_count + 2);
    key_count_ = 0;
  }

  // A new key has the value Value{}. The reference is valid until the next Reset.
  Value& FindOrAdd(uint64_t key) {
    entries_[0].key = key;  // The sentinel ends the probing at an empty slot.
    size_t slot = ScaleToRange(key * kGoldenRatio64, slots_.size());
    while (entries_[slots_[slot]].key != key) slot = (slot + 1) & (slots_.size() - 1);
    entries_[key_count_ + 1] = {key};
    const uint32_t is_new = slots_[slot] == 0 ? 1 : 0;
    key_count_ += is_new;
    slots_[slot] += is_new * key_count_;
    return entries_[slots_[slot]].value;
  }

  std::span<Entry> GetEntries() { return std::span(entries_).subspan(1, key_count_); }

 private:
  std::vector<uint32_t> slots_;  // Indices into entries_, with linear probing; 0 means empty.
  std::vector<Entry> entries_;   // The sentinel, key_count_ entries, and at least one spare.
  size_t key_count_ = 0;
};

}  // namespace neurocut::reference
