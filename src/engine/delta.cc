#include "engine/delta.h"

namespace neurocut::engine {
namespace {

// The positions in a block of each column's records.
class ColumnPositions {
 public:
  // NOLINTNEXTLINE(cppcoreguidelines-pro-type-member-init): only the written positions are read.
  explicit ColumnPositions(std::span<const CellDifference> block) {
    for (size_t position = 0; position < block.size(); ++position) {
      const uint32_t column = block[position].index % kNeuronFieldCount;
      positions_[column][GetCount(column)] = static_cast<uint16_t>(position);
      counts_ += uint64_t{1} << 16 * column;
    }
  }

  std::span<const uint16_t> GetPositions(uint32_t column) const {
    return {positions_[column], GetCount(column)};
  }

 private:
  uint16_t GetCount(uint32_t column) const { return static_cast<uint16_t>(counts_ >> 16 * column); }

  uint64_t counts_ = 0;  // 16 bits for each column, so that all stay in one register.
  uint16_t positions_[kNeuronFieldCount][kMaxRecordsPerBlock];
};

}  // namespace

void CellDifference::AppendFields(std::string& output, std::span<const CellDifference> block) {
  const ColumnPositions columns(block);
  BlockColumn codes;
  for (uint32_t column = 0; column < kNeuronFieldCount; ++column) {
    size_t count = 0;
    for (const uint16_t position : columns.GetPositions(column)) {
      codes[count++] = EncodeZigzag(static_cast<int32_t>(block[position].difference));
    }
    AppendColumn(output, std::span(codes).first(count));
  }
}

bool CellDifference::ReadFields(ByteReader& reader, std::span<CellDifference> block) {
  const ColumnPositions columns(block);
  BlockColumn codes;
  for (uint32_t column = 0; column < kNeuronFieldCount; ++column) {
    const std::span<const uint16_t> positions = columns.GetPositions(column);
    if (!ReadColumn(reader, std::span(codes).first(positions.size()))) return false;
    for (size_t index = 0; index < positions.size(); ++index) {
      block[positions[index]].difference = static_cast<uint32_t>(DecodeZigzag(codes[index]));
    }
  }
  return true;
}

}  // namespace neurocut::engine
