// Encoded lists of records that ascend strictly by cell index:
//
//   list  = block*
//   block = uint32(record count) uint32(size of the columns and fields)
//           uint32(first index) uint32(last index) column(gap) fields
//   gap   = index - previous index - 1
//
// A block's first gap is 0. base/integer_column.h defines a column.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/integer_column.h"
#include "base/status.h"
#include "engine/cell_store.h"

namespace neurocut::engine {

inline constexpr size_t kMaxRecordsPerBlock = 1024;
// No cell has this index.
inline constexpr ParameterIndex kNoParameterIndex = std::numeric_limits<ParameterIndex>::max();

using BlockColumn = std::array<uint64_t, kMaxRecordsPerBlock>;

// The two functions code all members but `index`. ReadFields returns false on malformed bytes.
template <typename Record>
concept ListRecord = requires(std::string& output, ByteReader& reader, std::span<Record> block) {
  ParameterIndex{block[0].index};
  Record::AppendFields(output, block);
  bool{Record::ReadFields(reader, block)};
};

struct ListBlockHeader {
  uint32_t record_count;
  uint32_t byte_count;
  ParameterIndex first_index;
  ParameterIndex last_index;
};

struct ListBlock : ListBlockHeader {
  std::string_view bytes;  // Those after the header.
};

// The blocks of several lists. They refer to the encoded lists.
struct ParsedLists {
  // Reads only the headers. Fails with kDataLoss if they are malformed or do not ascend.
  static StatusOr<ParsedLists> Parse(std::span<const std::string> encoded_lists);

  // Divides all indices into at most `range_count` ranges with similar numbers of records. Range r
  // is [result[r], result[r + 1]).
  std::vector<ParameterIndex> SplitIndices(size_t range_count) const;

  std::vector<std::vector<ListBlock>> lists;
  size_t record_count = 0;
};

Status MakeMalformedBlockError(ParameterIndex first_index);

// The indices of `records` must ascend, and exceed those that are in `list` already.
template <ListRecord Record>
void AppendRecords(std::string& list, std::span<const Record> records) {
  for (size_t first = 0; first < records.size(); first += kMaxRecordsPerBlock) {
    const auto block =
        records.subspan(first, std::min(kMaxRecordsPerBlock, records.size() - first));
    BlockColumn gaps;
    ParameterIndex next_index = block.front().index;
    for (size_t position = 0; position < block.size(); ++position) {
      gaps[position] = block[position].index - next_index;
      next_index = block[position].index + 1;
    }
    AppendValue(list, ListBlockHeader{});
    const size_t begin = list.size();
    AppendColumn(list, std::span(gaps).first(block.size()));
    Record::AppendFields(list, block);
    const ListBlockHeader header = {static_cast<uint32_t>(block.size()),
                                    static_cast<uint32_t>(list.size() - begin), block.front().index,
                                    block.back().index};
    std::memcpy(list.data() + begin - sizeof(header), &header, sizeof(header));
  }
}

// `records` must have block.record_count elements. Fails with kDataLoss if `block` is malformed.
template <ListRecord Record>
Status DecodeBlock(const ListBlock& block, std::span<Record> records) {
  ByteReader reader(block.bytes);
  BlockColumn gaps;
  if (!ReadColumn(reader, std::span(gaps).first(records.size()))) {
    return MakeMalformedBlockError(block.first_index);
  }
  uint64_t index = uint64_t{block.first_index} - 1;
  uint64_t all_gap_bits = 0;
  for (size_t position = 0; position < records.size(); ++position) {
    all_gap_bits |= gaps[position];
    index += gaps[position] + 1;
    records[position].index = static_cast<ParameterIndex>(index);
  }
  if (all_gap_bits > kNoParameterIndex || index != block.last_index ||
      !Record::ReadFields(reader, records) || !reader.empty()) {
    return MakeMalformedBlockError(block.first_index);
  }
  return OkStatus();
}

}  // namespace neurocut::engine
