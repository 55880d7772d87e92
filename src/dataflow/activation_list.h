// The activations of one layer in many rows, as they are sent. Frequent inputs give many rows the
// same activations, so a list has each distinct pair of a neuron and a value once, followed by the
// rows in which it occurs. journal/pass-payloads.md has the measurements.
//
//   list   = varint(activation count) varint(occurrence count) bits(occurrences)
//            rice(neuron - previous neuron) values
//   values = uint8(0) reals, or uint8(1) positions(of the values other than the usual one) reals
//   reals  = [unless there are none: uint32(highest bits) rice(highest bits - value bits)]
//
// The usual value is 1 for an input, and activation_cap for a hidden neuron.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"
#include "engine/scratch_array.h"
#include "model/settings.h"

namespace neurocut::dataflow {

// The most occurrences of one list, which can then be coded within a slice.
inline constexpr size_t kMaxListSize = 16'384;

struct ActivationRecord {
  model::NeuronId neuron;
  uint32_t value_bits;  // Of a float.
  uint32_t row;
  uint32_t tag;  // Identifies the record to the caller.
};

// Of a row's hidden neurons, max_active keeps those with the highest keys.
inline uint64_t GetLimitKey(model::NeuronId neuron, uint32_t value_bits) {
  return uint64_t{value_bits} << 32 | ~neuron;  // Positive floats have the order of their bits.
}

// Sorts by neuron, and makes nearly all of a neuron's records with equal values adjacent.
void SortRecords(engine::ScratchArray<ActivationRecord>& records);

struct ActivationList {
  // Occurrence i is records[i]. There are 1 to kMaxListSize records, by ascending neuron.
  static ActivationList FromRecords(std::span<const ActivationRecord> records);

  // The neurons of `other` should not be below those of this list.
  void AppendList(const ActivationList& other);

  // Calls visit(row, activation index) for each occurrence.
  template <typename Visitor>
  void VisitOccurrences(Visitor visit) const {
    size_t index = 0;
#pragma GCC unroll 4
    for (const size_t occurrence : occurrences) {
      visit(static_cast<uint32_t>(occurrence >> 1), index);
      index += occurrence & 1;
    }
  }

  // It must not be empty.
  void AppendTo(std::string& output, const model::ModelSettings& settings, uint32_t layer_index,
                uint32_t row_count) const;
  // Returns false unless the list is well formed, and its rows, neurons and values are in range.
  [[nodiscard]] bool ReadFrom(ByteReader& reader, const model::ModelSettings& settings,
                              uint32_t layer_index, uint32_t row_count);

  // One element for each activation. The neurons do not decrease.
  engine::ScratchArray<model::NeuronId> neurons;
  engine::ScratchArray<uint32_t> value_bits;
  // Twice the row, plus 1 in the last occurrence of each activation.
  engine::ScratchArray<uint32_t> occurrences;
};

}  // namespace neurocut::dataflow
