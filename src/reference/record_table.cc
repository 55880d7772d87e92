#include "reference/record_table.h"

#include <ranges>
#include <utility>

namespace neurocut::reference {
namespace {

constexpr size_t kInitialSlotCount = 16;
// Shares of the slots that are in use.
constexpr double kLoadAfterRehash = 0.35;
constexpr double kMaxLoadWithoutRehash = 0.6;
constexpr double kMaxLoad = 0.8;

}  // namespace

RecordTable::RecordTable() { AppendArray(kInitialSlotCount); }

void RecordTable::ReserveDistinctSlots(size_t slot_count) {
  NEUROCUT_CHECK(record_count_ == 0);
  memory_.clear();
  array_count_ = 0;
  AppendArray(slot_count);
  remaining_count_ = slot_count;
  has_distinct_slots_ = true;
}

void RecordTable::AppendArray(size_t slot_count) {
  arrays_.at(array_count_) = memory_.emplace_back(slot_count).GetElements();
  remaining_count_ = static_cast<size_t>(kMaxLoad * slot_count);
  ++array_count_;
}

NeuronRecord& RecordTable::Insert(model::NeuronId neuron, Hash hash,
                                  model::NeuronParameters parameters) {
  if (remaining_count_ == 0) AppendArray(2 * memory_.back().size());
  --remaining_count_;
  ++record_count_;
  NeuronRecord& record = *Probe(memory_.back().GetElements(), neuron, hash).slot;
  record.parameters = parameters;
  std::atomic_ref(record.key).store(neuron + 1, std::memory_order_release);
  return record;
}

bool RecordTable::NeedsRehash() const {
  return !has_distinct_slots_ && record_count_ > kMaxLoadWithoutRehash * arrays_[0].size();
}

void RecordTable::Rehash(HashFunction get_hash) {
  std::vector<MappedArray<NeuronRecord>> old_arrays = std::exchange(memory_, {});
  array_count_ = 0;
  AppendArray(kInitialSlotCount + static_cast<size_t>(record_count_ / kLoadAfterRehash));
  remaining_count_ -= record_count_;
  for (MappedArray<NeuronRecord>& array : old_arrays) {
    for (const NeuronRecord& record : array.GetElements()) {
      if (record.key == 0) continue;
      *Probe(arrays_[0], record.key - 1, get_hash(record.key - 1)).slot = record;
    }
  }
}

}  // namespace neurocut::reference
