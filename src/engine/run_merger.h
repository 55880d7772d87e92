#pragma once

#include <algorithm>
#include <bit>
#include <span>
#include <vector>

#include "engine/cell_store.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// Merges runs of records that ascend by their member `index`. Not thread-safe.
template <typename Record>
class RunMerger {
 public:
  // Removes the records up to `last_index` from the front of each of `inputs`, and returns them in
  // order. The result is valid until the next call, and may be a part of an input.
  std::span<Record> MergePrefixes(std::span<std::span<Record>> inputs, ParameterIndex last_index) {
    runs_.clear();
    size_t count = 0;
    for (std::span<Record>& input : inputs) {
      const auto end = std::ranges::upper_bound(input, last_index, {}, &Record::index);
      if (end == input.begin()) continue;
      count += runs_.emplace_back(input.begin(), end).size();
      input = {end, input.end()};
    }
    // Each run is merged at most this many times, and each result has a part of buffer_ to itself.
    buffer_.clear();
    buffer_.resize(runs_.empty() ? 0 : count * std::bit_width(runs_.size() - 1));
    Record* output = buffer_.data();
    for (size_t next = 0; next + 1 < runs_.size(); next += 2) {
      output += runs_.emplace_back(MergeRuns(runs_[next], runs_[next + 1], output)).size();
    }
    return runs_.empty() ? std::span<Record>() : runs_.back();
  }

 private:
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
        const bool takes_right = right->index < left->index;
        *output++ = *SelectValue(takes_right, right, left);
        right += static_cast<size_t>(takes_right);
        left += static_cast<size_t>(!takes_right);
        const bool takes_left = right_end[-1].index < left_end[-1].index;
        *--output_end = SelectValue(takes_left, left_end, right_end)[-1];
        left_end -= static_cast<size_t>(takes_left);
        right_end -= static_cast<size_t>(!takes_left);
      }
    }
    std::ranges::merge(left, left_end, right, right_end, output, {}, &Record::index,
                       &Record::index);
    return result;
  }

  std::vector<std::span<Record>> runs_;
  ScratchArray<Record> buffer_;
};

}  // namespace neurocut::engine
