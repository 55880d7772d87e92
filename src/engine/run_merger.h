#pragma once

#include <algorithm>
#include <array>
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

  std::vector<std::span<Record>> runs_;
  std::array<ScratchArray<Record>, 2> buffers_;
};

}  // namespace neurocut::engine
