// The terms that one partition sends to another for one layer, by ascending row.
//
//   block = varint(count) [uint8(target width) uint8(term width) rows terms, unless count is 0]
//   rows  = count + row_count bits, in which bit (i + row of record i) is set
//   terms = for each record, the bits of its target and of its signed fixed-point term
#pragma once

#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "bench/connection_storage/source_partition.h"
#include "engine/scratch_array.h"

namespace neurocut {

// term << kTargetBits | target
using PackedTerm = int64_t;

struct TermRecord {
  uint32_t row;
  uint32_t key;  // As in OutgoingCell.
  Fixed term;
};

// The terms of a run of rows, in one array.
struct TermLists {
  std::span<const PackedTerm> GetRow(uint32_t row) const {
    return {terms.data() + offsets[row], terms.data() + offsets[row + 1]};
  }
  void ResetRows(uint32_t row_count) {
    terms.clear();
    offsets.assign(row_count + 1, 0);
  }

  ScratchArray<PackedTerm> terms;
  std::vector<uint32_t> offsets;
};

// Decoded terms in order of arrival.
struct ReceivedTerms {
  void MoveToLists(uint32_t row_count, TermLists& lists);

  ScratchArray<uint32_t> rows;
  ScratchArray<PackedTerm> terms;
};

void AppendTermBlock(std::span<const TermRecord> records, uint32_t row_count, std::string& payload);
// The block must be well-formed, and 8 readable bytes must follow it.
void ReadTermBlock(ByteReader& reader, uint32_t row_count, ReceivedTerms& received);

}  // namespace neurocut
