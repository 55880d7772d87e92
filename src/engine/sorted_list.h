// Encoded lists of records that ascend strictly by cell index, and their merging:
//
//   list  = block*
//   block = uint32(record count) uint32(size of the rest) column(gap) fields
//   gap   = index - previous index - 1
//
// The index before a block's first is -1. base/integer_column.h defines a column.
#pragma once

#include <algorithm>
#include <array>
#include <limits>
#include <optional>
#include <span>
#include <string>
#include <vector>

#include "base/bytes.h"
#include "base/integer_column.h"
#include "base/status.h"
#include "engine/cell_store.h"
#include "engine/scratch_array.h"

namespace neurocut {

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
};

// The indices of `records` must ascend, and exceed those that are in `list` already.
template <ListRecord Record>
void AppendRecords(std::string& list, std::span<const Record> records) {
  for (size_t first = 0; first < records.size(); first += kMaxRecordsPerBlock) {
    const auto block =
        records.subspan(first, std::min(kMaxRecordsPerBlock, records.size() - first));
    BlockColumn gaps;
    ParameterIndex next_index = 0;
    for (size_t position = 0; position < block.size(); ++position) {
      gaps[position] = block[position].index - next_index;
      next_index = block[position].index + 1;
    }
    AppendValue(list, ListBlockHeader{});
    const size_t begin = list.size();
    AppendColumn(list, std::span(gaps).first(block.size()));
    Record::AppendFields(list, block);
    const ListBlockHeader header = {static_cast<uint32_t>(block.size()),
                                    static_cast<uint32_t>(list.size() - begin)};
    std::memcpy(list.data() + begin - sizeof(header), &header, sizeof(header));
  }
}

// Decodes several lists a block at a time, and merges them by index. Not thread-safe.
template <ListRecord Record>
class ListMerger {
 public:
  // The bytes of `lists` must outlive this object.
  explicit ListMerger(std::span<const std::string> lists) {
    for (const std::string& list : lists) {
      inputs_.push_back({ByteReader(list)});
      ByteReader reader(list);
      while (const auto block = ReadBlock(reader)) record_count_ += block->record_count;
    }
  }

  // No more records than this are returned, even if a list is malformed.
  size_t record_count() const { return record_count_; }

  // Returns the next records, at most a block of each list, and none only at the end. Records with
  // equal indices come in one result, which is valid until the next call.
  StatusOr<std::span<Record>> MergeNext() {
    ParameterIndex last_index = kNoParameterIndex;
    for (Input& input : inputs_) {
      if (input.pending.empty() && !input.reader.empty() && !DecodeBlock(input)) {
        return MakeError(StatusCode::kDataLoss, "the records from parameter index {} are malformed",
                         input.next_index);
      }
      if (!input.reader.empty()) last_index = std::min(last_index, input.pending.back().index);
    }
    runs_.clear();
    size_t count = 0;
    for (Input& input : inputs_) {
      const auto end = std::ranges::upper_bound(input.pending, last_index, {}, &Record::index);
      if (end == input.pending.begin()) continue;
      count += runs_.emplace_back(input.pending.begin(), end).size();
      input.pending = {end, input.pending.end()};
    }
    for (size_t level = 0; runs_.size() > 1; ++level) {
      buffers_[level % 2].resize(count);
      Record* output = buffers_[level % 2].data();
      runs_.resize(runs_.size() + runs_.size() % 2);
      for (size_t pair = 0; pair < runs_.size() / 2; ++pair) {
        runs_[pair] = MergeRuns(runs_[2 * pair], runs_[2 * pair + 1], output);
        output += runs_[pair].size();
      }
      runs_.resize(runs_.size() / 2);
    }
    return runs_.empty() ? std::span<Record>() : runs_.front();
  }

 private:
  struct Block {
    size_t record_count;
    ByteReader reader;
  };
  struct Input {
    ByteReader reader;
    uint64_t next_index = 0;  // The lowest that the next block may have.
    ScratchArray<Record> block;
    std::span<Record> pending;  // The end of `block` that is not yet merged.
  };

  // Returns nullopt at the end of the list, and if the header is malformed.
  static std::optional<Block> ReadBlock(ByteReader& reader) {
    const auto [record_count, byte_count] = reader.ReadValue<ListBlockHeader>();
    const std::string_view bytes = reader.ReadBytes(byte_count);
    // A record takes at least one bit.
    if (record_count == 0 || record_count > std::min(kMaxRecordsPerBlock, 8 * bytes.size())) {
      return std::nullopt;
    }
    return Block{record_count, ByteReader(bytes)};
  }

  static bool DecodeBlock(Input& input) {
    std::optional<Block> block = ReadBlock(input.reader);
    BlockColumn gaps;
    if (!block || !ReadColumn(block->reader, std::span(gaps).first(block->record_count)) ||
        gaps[0] < input.next_index) {
      return false;
    }
    input.block.resize(block->record_count);
    const std::span<Record> records = input.block;
    uint64_t next_index = 0;
    uint64_t all_gap_bits = 0;
    for (size_t position = 0; position < records.size(); ++position) {
      all_gap_bits |= gaps[position];
      next_index += gaps[position] + 1;
      records[position].index = static_cast<ParameterIndex>(next_index - 1);
    }
    if ((all_gap_bits | next_index) > kNoParameterIndex ||
        !Record::ReadFields(block->reader, records) || !block->reader.empty()) {
      return false;
    }
    input.next_index = next_index;
    input.pending = records;
    return true;
  }

  // Merges from both ends at once, which gives two independent chains of comparisons, none of which
  // is a branch.
  static std::span<Record> MergeRuns(std::span<const Record> left_run,
                                     std::span<const Record> right_run, Record* output) {
    const std::span result(output, left_run.size() + right_run.size());
    const Record* left = left_run.data();
    const Record* right = right_run.data();
    const Record* left_end = left + left_run.size();
    const Record* right_end = right + right_run.size();
    Record* output_end = output + result.size();
    while (const ptrdiff_t count = std::min(left_end - left, right_end - right) / 2) {
      for (const Record* const stop = output + count; output != stop;) {
        const size_t takes_right = right->index < left->index ? 1 : 0;
        *output++ = *std::array{left, right}[takes_right];
        right += takes_right;
        left += 1 - takes_right;
        const size_t takes_left = right_end[-1].index < left_end[-1].index ? 1 : 0;
        *--output_end = std::array{right_end, left_end}[takes_left][-1];
        left_end -= takes_left;
        right_end -= 1 - takes_left;
      }
    }
    std::ranges::merge(left, left_end, right, right_end, output, {}, &Record::index,
                       &Record::index);
    return result;
  }

  std::vector<Input> inputs_;
  size_t record_count_ = 0;
  std::vector<std::span<Record>> runs_;
  std::array<ScratchArray<Record>, 2> buffers_;
};

}  // namespace neurocut
