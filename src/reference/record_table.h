// The records of the neurons that the reference has used. Most neurons of a large network have
// none.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <vector>

#include "base/random.h"
#include "model/network.h"
#include "reference/mapped_array.h"

namespace neurocut::reference {

struct ModifiedWeight {
  uint32_t connection_index = 0;
  float weight = 0;
};

struct NeuronRecord {
  uint32_t key;  // The neuron's id plus 1, or 0 in an empty slot.
  model::NeuronParameters parameters;
  union {
    model::Connection* connections;    // If is_cached.
    ModifiedWeight* modified_weights;  // Otherwise. Those that differ from the Network's.
  };
  uint32_t count;    // Of that array.
  bool is_cached;    // Stored with release order after `connections`.
  bool is_modified;  // Whether the cached weights may differ from the Network's.
};
static_assert(sizeof(NeuronRecord) == 32);

// A hash table with linear probing, in which only Rehash moves records: when its array is nearly
// full, Insert starts a larger one. Find may run concurrently with one Insert at a time.
class RecordTable {
 public:
  // Its high bits select the slot.
  using Hash = uint64_t;
  using HashFunction = absl::FunctionRef<Hash(model::NeuronId)>;

  RecordTable();

  // Replaces the empty table with `slot_count` slots, and never grows. No two ids may select the
  // same slot.
  void ReserveDistinctSlots(size_t slot_count);

  const NeuronRecord* GetFirstSlot(Hash hash) const {
    return &arrays_[0][ScaleToRange(hash, arrays_[0].size())];
  }
  NeuronRecord* Find(model::NeuronId neuron, Hash hash) const {
    size_t index = 0;
    do {
      if (const auto [slot, is_found] = Probe(arrays_[index], neuron, hash); is_found) return slot;
    } while (++index < array_count_.load(std::memory_order_acquire));
    return nullptr;
  }
  // `neuron` must have no record.
  NeuronRecord& Insert(model::NeuronId neuron, Hash hash, model::NeuronParameters parameters);

  // The remaining methods require exclusive access.

  bool NeedsRehash() const;
  // Moves all records into one array with room for more.
  void Rehash(HashFunction get_hash);
  // The slots, of which the empty ones are all zero.
  std::span<const std::span<NeuronRecord>> ListArrays() const {
    return std::span(arrays_).first(array_count_);
  }

 private:
  struct ProbeResult {
    NeuronRecord* slot;  // That of the neuron, or an empty one.
    bool is_found;
  };

  static ProbeResult Probe(std::span<NeuronRecord> slots, model::NeuronId neuron, Hash hash) {
    for (size_t index = ScaleToRange(hash, slots.size());;) {
      const uint32_t key = std::atomic_ref(slots[index].key).load(std::memory_order_acquire);
      if (key == neuron + 1) return {&slots[index], true};
      if (key == 0) return {&slots[index], false};
      if (++index == slots.size()) index = 0;
    }
  }
  void AppendArray(size_t slot_count);

  std::atomic<size_t> array_count_ = 0;
  // Each is twice as large as the previous one, so these hold every 32-bit id.
  std::array<std::span<NeuronRecord>, 32> arrays_;
  std::vector<MappedArray<NeuronRecord>> memory_;  // Of arrays_.
  bool has_distinct_slots_ = false;
  size_t record_count_ = 0;
  size_t remaining_count_ = 0;  // Of the records that the last array can still take.
};

}  // namespace neurocut::reference
