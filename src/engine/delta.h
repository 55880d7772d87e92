// A delta holds one shard's changes in a step, as a sorted list (sorted_list.h) of differences:
//
//   fields = column(zigzag(difference))[3]
//
// Column n has the records whose index is n modulo 3. That separates the fields of neurons, whose
// differences have different magnitudes.
#pragma once

#include <bit>
#include <cstdint>
#include <span>
#include <string>

#include "engine/sorted_list.h"

namespace neurocut::engine {

struct CellDifference {
  static CellDifference Compute(ParameterIndex index, float old_value, float new_value) {
    return {index, std::bit_cast<uint32_t>(new_value) - std::bit_cast<uint32_t>(old_value)};
  }
  float ComputeNewValue(float old_value) const {
    return std::bit_cast<float>(std::bit_cast<uint32_t>(old_value) + difference);
  }

  static void AppendFields(std::string& output, std::span<const CellDifference> block);
  static bool ReadFields(ByteReader& reader, std::span<CellDifference> block);

  ParameterIndex index;
  uint32_t difference;  // Between the bit patterns of the two floats, modulo 2^32.
};

}  // namespace neurocut::engine
