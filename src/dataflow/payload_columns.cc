#include "dataflow/payload_columns.h"

#include <algorithm>

#include "base/bit_string.h"
#include "base/integer_column.h"

namespace neurocut::dataflow {
namespace {

using engine::Appender;
using engine::ScratchArray;

// This many narrow values are coded as one word.
constexpr uint32_t kGroupSize = 4;
constexpr uint32_t kMaxNarrowWidth = bit_string::kMaxWordWidth / kGroupSize;

}  // namespace

void AppendBits(std::string& output, std::span<const uint32_t> values, uint32_t width) {
  const size_t offset = output.size();
  const size_t size = offset + (values.size() * width + 7) / 8;
  output.resize(size + sizeof(uint64_t));
  bit_string::BitWriter writer(output.data() + offset);
  for (; width <= kMaxNarrowWidth && values.size() >= kGroupSize;
       values = values.subspan(kGroupSize)) {
    const uint64_t high_pair = values[3] << width | values[2];
    writer.WriteBits(high_pair << 2 * width | values[1] << width | values[0], kGroupSize * width);
  }
  for (const uint32_t value : values) writer.WriteBits(value, width);
  output.resize(size);
}

bool ReadBits(ByteReader& reader, std::span<uint32_t> values, uint32_t width) {
  const std::string_view bytes = reader.remaining();
  reader.ReadBytes((values.size() * width + 7) / 8);
  if (!reader.ok()) return false;
  const uint64_t mask = bit_string::KeepLowBits(UINT64_MAX, width);
  size_t index = 0;
  for (; width <= kMaxNarrowWidth && index + kGroupSize <= values.size(); index += kGroupSize) {
    uint64_t word = bit_string::LoadBits(bytes, index * width, bit_string::kMaxWordWidth);
#pragma GCC unroll 4
    for (uint32_t offset = 0; offset < kGroupSize; ++offset, word >>= width) {
      values[index + offset] = word & mask;
    }
  }
  for (; index < values.size(); ++index) {
    values[index] = bit_string::LoadBits(bytes, index * width, width);
  }
  return true;
}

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
  ScratchArray<uint64_t> gaps(positions.size());
  for (size_t index = 0, next = 0; index < positions.size(); ++index) {
    gaps[index] = positions[index] - std::exchange(next, positions[index] + 1);
  }
  AppendColumn(output, gaps);
}

bool ReadPositions(ByteReader& reader, uint32_t end, ScratchArray<uint32_t>& positions) {
  const uint64_t count = reader.ReadVarint();
  if (count > end) return false;
  ScratchArray<uint64_t> gaps(count);
  if (!ReadColumn(reader, gaps)) return false;
  positions.resize(count);
  for (size_t index = 0, next = 0; index < count; ++index) {
    if (gaps[index] >= end - next) return false;
    next += gaps[index];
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
