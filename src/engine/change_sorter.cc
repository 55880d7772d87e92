#include "engine/change_sorter.h"

#include <hwy/contrib/sort/vqsort.h>

#include <algorithm>
#include <bit>
#include <limits>

namespace neurocut {
namespace {

constexpr size_t kRunSize = 1 << 15;

void AppendKeys(std::span<const Change> changes, std::vector<uint64_t>& keys) {
  keys.resize(keys.size() + changes.size());
  std::ranges::transform(changes, keys.end() - std::ssize(changes), [](Change change) {
    return uint64_t{change.index} << 32 | std::bit_cast<uint32_t>(change.value);
  });
}

}  // namespace

std::span<const Change> ChangeSorter::GetNextRun() const {
  return std::span(changes_).subspan(sorted_count_,
                                     std::min(kRunSize, changes_.size() - sorted_count_));
}

void ChangeSorter::SortRun() {
  const std::span<const Change> run = runs_.emplace_back(GetNextRun());
  AppendKeys(run, keys_);
  SortKeys(changes_.data() + sorted_count_);
  sorted_count_ += run.size();
}

void ChangeSorter::MergeNext(size_t max_count, std::vector<Change>& output) {
  ParameterIndex last_index = std::numeric_limits<ParameterIndex>::max();
  for (const std::span<const Change> run : runs_) {
    const size_t share = max_count / runs_.size();
    if (share < run.size()) last_index = std::min(last_index, run[share].index);
  }
  for (std::span<const Change>& run : runs_) {
    const auto end = std::ranges::upper_bound(run, last_index, {}, &Change::index);
    AppendKeys({run.begin(), end}, keys_);
    run = {end, run.end()};
  }
  std::erase_if(runs_, std::ranges::empty);
  output.resize(keys_.size());
  SortKeys(output.data());
}

void ChangeSorter::SortKeys(Change* output) {
  hwy::Sorter()(keys_.data(), keys_.size(), hwy::SortAscending());
  std::ranges::transform(keys_, output, [](uint64_t key) {
    return Change{static_cast<ParameterIndex>(key >> 32),
                  std::bit_cast<float>(static_cast<uint32_t>(key))};
  });
  keys_.clear();
}

}  // namespace neurocut
