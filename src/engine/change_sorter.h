#pragma once

#include <cstddef>
#include <cstdint>
#include <span>
#include <vector>

#include "engine/cell_store.h"

namespace neurocut {

// Sorts changes by index in slices of bounded work: it sorts runs of a fixed size, and then merges
// them one range of indices at a time. Not thread-safe.
class ChangeSorter {
 public:
  explicit ChangeSorter(std::vector<Change> changes) : changes_(std::move(changes)) {}

  // The changes that the next call of SortRun sorts. Empty once all runs are sorted.
  std::span<const Change> GetNextRun() const;
  void SortRun();

  // Requires that all runs are sorted. Replaces `output` with the next changes in ascending order:
  // about `max_count` at most, and none only at the end.
  void MergeNext(size_t max_count, std::vector<Change>& output);

 private:
  // Sorts keys_, and writes them as changes.
  void SortKeys(Change* output);

  std::vector<Change> changes_;
  size_t sorted_count_ = 0;
  std::vector<std::span<const Change>> runs_;  // What is not yet merged. None is empty.
  std::vector<uint64_t> keys_;
};

}  // namespace neurocut
