// A delta holds one shard's changes in a step, as a sorted list (sorted_list.h) with one record for
// each changed connection or neuron:
//
//   fields = uint8(column mask) column(zigzag(difference))*
//
// Bit n of the mask is set, and column n is present, if a record of the block has a non-zero
// differences[n].
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdint>
#include <span>
#include <string>

#include "engine/sorted_list.h"
#include "model/update_rules.h"

namespace neurocut::engine {

// The difference between two bit patterns, modulo 2^32.
inline uint32_t SubtractBits(float value, float base) {
  return std::bit_cast<uint32_t>(value) - std::bit_cast<uint32_t>(base);
}
inline float AddBits(float base, uint32_t difference) {
  return std::bit_cast<float>(std::bit_cast<uint32_t>(base) + difference);
}

// Solves model::UpdateOutputWeight for the new square sum. The result has about as many correct
// bits as the weight's difference has, so a delta need not repeat them. Any arguments are allowed.
inline float PredictSquareSum(model::AdagradParameter old_parameter, float new_weight,
                              const model::LayerSettings& layer) {
  old_parameter = model::DecaySquareSum(old_parameter, layer.square_sum_decay);
  const float step = (new_weight - old_parameter.value) / layer.output_rate;
  const float ratio = step * step;
  if (!(ratio < 1)) return old_parameter.square_sum;
  return old_parameter.square_sum + (old_parameter.square_sum + 1) * ratio / (1 - ratio);
}

struct CellDifference {
  static void AppendFields(std::string& output, std::span<const CellDifference> block);
  static bool ReadFields(ByteReader& reader, std::span<CellDifference> block);

  // The record covers the cells [GetFirstCell(store), GetLastCell(store)].
  ParameterIndex GetFirstCell(const CellStore& store) const {
    return store.IsConnection(index) ? index : store.GetNeuronCell(index - store.connection_count);
  }
  ParameterIndex GetLastCell(const CellStore& store) const {
    return GetFirstCell(store) + (store.IsConnection(index) ? 0 : kNeuronFieldCount - 1);
  }

  // A connection's cell index, or CellStore::connection_count plus a neuron's LocalIndex.
  ParameterIndex index;
  // SubtractBits(new value, old value), by NeuronField. A connection has only the first. For a
  // square sum, PredictSquareSum replaces the old value.
  std::array<uint32_t, kNeuronFieldCount> differences;
};

// The number of cells that the ascending `records` cover.
inline size_t CountCells(std::span<const CellDifference> records, const CellStore& store) {
  const size_t connection_count = store.CountConnections(records);
  return connection_count + (records.size() - connection_count) * kNeuronFieldCount;
}

}  // namespace neurocut::engine
