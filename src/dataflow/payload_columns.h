// The arrays that the payloads of a pass consist of. base/integer_column.h defines a column, and
// bit_columns.h defines bits and rice. Each reader returns false if its input is malformed or
// truncated.
#pragma once

#include <cstdint>
#include <span>
#include <string>

#include "base/bytes.h"
#include "dataflow/bit_columns.h"
#include "engine/scratch_array.h"
#include "model/arithmetic.h"

namespace neurocut::dataflow {

// optional column = uint8(0) if every value is 0, and otherwise uint8(1) column
void AppendOptionalColumn(std::string& output, std::span<const uint64_t> values);
[[nodiscard]] bool ReadOptionalColumn(ByteReader& reader, std::span<uint64_t> values);

// positions = varint(count) rice(position - previous position - 1). They ascend strictly.
void AppendPositions(std::string& output, std::span<const uint32_t> positions);
// Replaces `positions`, each of which must be below `end`.
[[nodiscard]] bool ReadPositions(ByteReader& reader, uint32_t end,
                                 engine::ScratchArray<uint32_t>& positions);

// The elements of an array of error sums that are not 0.
//
//   errors = positions column(zigzag(sum))
struct SparseErrors {
  engine::ScratchArray<uint32_t> positions;
  engine::ScratchArray<model::Fixed> sums;
};

void AppendSparseErrors(std::string& output, std::span<const model::Fixed> sums);
// Replaces `errors`. The array had `size` elements.
[[nodiscard]] bool ReadSparseErrors(ByteReader& reader, uint32_t size, SparseErrors& errors);

}  // namespace neurocut::dataflow
