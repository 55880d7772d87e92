#include "engine/delta.h"

namespace neurocut::engine {

void CellDifference::AppendFields(std::string& output, std::span<const CellDifference> block) {
  const size_t mask_offset = output.size();
  output.push_back(0);
  uint32_t column_mask = 0;
  BlockColumn codes;
  for (uint32_t column = 0; column < kNeuronFieldCount; ++column) {
    uint64_t all_bits = 0;
#pragma GCC unroll 4
    for (size_t position = 0; position < block.size(); ++position) {
      codes[position] = EncodeZigzag(static_cast<int32_t>(block[position].differences[column]));
      all_bits |= codes[position];
    }
    if (all_bits == 0) continue;
    column_mask |= 1U << column;
    AppendColumn(output, std::span(codes).first(block.size()));
  }
  output[mask_offset] = static_cast<char>(column_mask);
}

bool CellDifference::ReadFields(ByteReader& reader, std::span<CellDifference> block) {
  const uint32_t column_mask = reader.ReadValue<uint8_t>();
  if (!reader.ok() || column_mask >> kNeuronFieldCount != 0) return false;
#pragma GCC unroll 4
  for (CellDifference& record : block) record.differences = {};
  BlockColumn codes;
  for (uint32_t column = 0; column < kNeuronFieldCount; ++column) {
    if ((column_mask >> column & 1) == 0) continue;
    if (!ReadColumn(reader, std::span(codes).first(block.size()))) return false;
#pragma GCC unroll 4
    for (size_t position = 0; position < block.size(); ++position) {
      block[position].differences[column] = static_cast<uint32_t>(DecodeZigzag(codes[position]));
    }
  }
  return true;
}

}  // namespace neurocut::engine
