#include "dataflow/payload_columns.h"

#include <algorithm>

#include "base/integer_column.h"

namespace neurocut::dataflow {
namespace {

using engine::Appender;
using engine::ScratchArray;

}  // namespace

void AppendOptionalColumn(std::string& output, std::span<const uint64_t> values) {
  const bool is_present = std::ranges::any_of(values, [](uint64_t value) { return value != 0; });
  AppendValue<uint8_t>(output, is_present ? 1 : 0);
  if (is_present) AppendColumn(output, values);
}

bool ReadOptionalColumn(ByteReader& reader, std::span<uint64_t> values) {
  if (reader.ReadValue<uint8_t>() != 0) return ReadColumn(reader, values);
  std::ranges::fill(values, 0);
  return reader.ok();
}

void AppendPositions(std::string& output, std::span<const uint32_t> positions) {
  AppendVarint(output, positions.size());
  ScratchArray<uint32_t> gaps(positions.size());
  for (size_t index = 0, next = 0; index < positions.size(); ++index) {
    gaps[index] = positions[index] - std::exchange(next, positions[index] + 1);
  }
  AppendRiceColumn(output, gaps);
}

bool ReadPositions(ByteReader& reader, uint32_t end, ScratchArray<uint32_t>& positions) {
  const uint64_t count = reader.ReadVarint();
  if (count > end) return false;
  positions.resize(count);
  if (!ReadRiceColumn(reader, positions)) return false;
  for (size_t index = 0, next = 0; index < count; ++index) {
    if (positions[index] >= end - next) return false;
    next += positions[index];
    positions[index] = next++;
  }
  return true;
}

void AppendSparseErrors(std::string& output, std::span<const model::Fixed> sums) {
  ScratchArray<uint32_t> positions;
  {
    Appender appender(positions, sums.size());
    for (uint32_t position = 0; const model::Fixed sum : sums)
      appender.AppendIf(sum != 0, position++);
  }
  AppendPositions(output, positions);
  ScratchArray<uint64_t> codes(positions.size());
  std::ranges::transform(positions, codes.begin(),
                         [&](uint32_t position) { return EncodeZigzag(sums[position]); });
  AppendColumn(output, codes);
}

bool ReadSparseErrors(ByteReader& reader, uint32_t size, SparseErrors& errors) {
  if (!ReadPositions(reader, size, errors.positions)) return false;
  ScratchArray<uint64_t> codes(errors.positions.size());
  if (!ReadColumn(reader, codes)) return false;
  errors.sums.resize(codes.size());
  std::ranges::transform(codes, errors.sums.begin(), DecodeZigzag);
  return true;
}

}  // namespace neurocut::dataflow
