#pragma once

#include <algorithm>
#include <span>
#include <vector>

#include "engine/run_merger.h"
#include "engine/sorted_list.h"

namespace neurocut::engine {

// Decodes one range of indices of several sorted lists, a block at a time, and merges it by index.
// Not thread-safe.
template <ListRecord Record>
class ListMerger {
 public:
  // Covers the indices [begin, end). The blocks of `lists` must outlive this object.
  ListMerger(const ParsedLists& lists, ParameterIndex begin, ParameterIndex end)
      : begin_(begin), end_(end), pending_records_(lists.lists.size()) {
    for (const std::vector<ListBlock>& blocks : lists.lists) {
      inputs_.push_back({{std::ranges::lower_bound(blocks, begin, {}, &ListBlock::last_index),
                          std::ranges::lower_bound(blocks, end, {}, &ListBlock::first_index)}});
      for (const ListBlock& block : inputs_.back().blocks) max_record_count_ += block.record_count;
    }
  }

  size_t max_record_count() const { return max_record_count_; }
  bool is_complete() const { return is_complete_; }

  // Returns the next records: at most a block of each list, and possibly none. Records with equal
  // indices come in one result, which is valid until the next call.
  StatusOr<std::span<Record>> MergeNext() {
    ParameterIndex last_index = kNoParameterIndex;
    for (size_t list = 0; list < inputs_.size(); ++list) {
      auto& [blocks, records] = inputs_[list];
      if (pending_records_[list].empty() && !blocks.empty()) {
        records.resize(blocks.front().record_count);
        RETURN_IF_ERROR(DecodeBlock<Record>(blocks.front(), records));
        blocks = blocks.subspan(1);
        pending_records_[list] = {std::ranges::lower_bound(records, begin_, {}, &Record::index),
                                  std::ranges::lower_bound(records, end_, {}, &Record::index)};
      }
      if (!blocks.empty()) last_index = std::min(last_index, blocks.front().first_index - 1);
    }
    is_complete_ = last_index == kNoParameterIndex;
    return merger_.MergePrefixes(pending_records_, last_index);
  }

 private:
  struct Input {
    std::span<const ListBlock> blocks;  // Those that are not yet decoded.
    ScratchArray<Record> records;       // Of the last decoded block.
  };

  ParameterIndex begin_;
  ParameterIndex end_;
  size_t max_record_count_ = 0;
  bool is_complete_ = false;
  std::vector<Input> inputs_;
  std::vector<std::span<Record>> pending_records_;  // By list: decoded, but not yet merged.
  RunMerger<Record> merger_;
};

}  // namespace neurocut::engine
