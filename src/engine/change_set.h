// The changes of each retained version, and reads at an earlier version through them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <vector>

#include "base/ids.h"
#include "engine/cell_store.h"

namespace neurocut {

// One step from `previous_version` to `version`, or the part of it that has been written. Const
// methods are thread-safe.
class ChangeSet {
 public:
  // Reserves memory for the changes of `deltas` to a store of `cell_count` cells.
  ChangeSet(Version previous_version, Version version, std::vector<std::string> deltas,
            uint32_t cell_count);

  Version previous_version() const { return previous_version_; }
  Version version() const { return version_; }
  const std::vector<std::string>& deltas() const { return deltas_; }
  // By ascending index. WriteCells does not move them.
  std::span<const Change> old_values() const { return old_values_; }
  float max_weight_change() const { return max_weight_change_; }
  uint64_t GetMemoryBytes() const;

  // Writes valid `changes`, and keeps the old values. Indices must ascend over all calls.
  void WriteCells(std::span<const Change> changes, CellStore& store, bool only_records);
  // Undoes every call of WriteCells. No later step may have been written.
  void RestoreCells(CellStore& store) const;

  void PrefetchOldValues(std::span<const ParameterIndex> indices) const;

  // The value before this step of the cell `index`, whose value after it is `value`.
  float FindOldValue(ParameterIndex index, float value) const {
    const size_t bucket = GetBucket(index);
    const Change* first = old_values_.data() + GetOffset(bucket);
    size_t count = GetOffset(bucket + 1) - GetOffset(bucket);
    if (count == 0) return value;
    // A binary search whose comparisons are conditional moves.
    for (; count > 1; count -= count / 2) first += first[count / 2].index <= index ? count / 2 : 0;
    return first->index == index ? first->value : value;
  }

  // The values before this step of the changed cells in the non-empty range [begin, end).
  std::span<const Change> FindOldValues(ParameterIndex begin, ParameterIndex end) const {
    const Change* first = old_values_.data() + GetOffset(GetBucket(begin));
    const Change* last = old_values_.data() + GetOffset(GetBucket(end - 1) + 1);
    first = std::ranges::lower_bound(first, last, begin, {}, &Change::index);
    return {first, std::ranges::lower_bound(first, last, end, {}, &Change::index)};
  }

 private:
  size_t GetBucket(ParameterIndex index) const { return uint64_t{index} >> bucket_shift_; }
  // The position in old_values_ where `bucket` starts.
  const uint32_t& GetOffset(size_t bucket) const {
    return bucket_offsets_[std::min(bucket, bucket_offsets_.size() - 1)];
  }

  Version previous_version_;
  Version version_;
  std::vector<std::string> deltas_;
  uint32_t bucket_shift_ = 0;
  float max_weight_change_ = 0;
  std::vector<Change> old_values_;
  std::vector<uint32_t> bucket_offsets_ = {0};  // Up to the end of the last non-empty bucket.
};

// Reads the cells at one version. It is valid until the partition changes, and is thread-safe.
class ParameterReader {
 public:
  // `later_steps` lead from that version to the one in `store`, oldest first.
  ParameterReader(const CellStore& store, std::span<const std::unique_ptr<ChangeSet>> later_steps)
      : store_(store), later_steps_(later_steps) {}

  const CellStore& store() const { return store_; }
  size_t later_step_count() const { return later_steps_.size(); }

  // Whether the cells hold this version.
  bool is_current() const { return later_steps_.empty(); }
  // No connection's weight at this version differs from its cell by more.
  float GetMaxWeightChange() const;

  void PrefetchOldValues(std::span<const ParameterIndex> indices) const {
    for (const auto& step : later_steps_) step->PrefetchOldValues(indices);
  }

  // Calls visit(change) for the old values in the non-empty range [begin, end). The last call for
  // an index gives its value at this version.
  template <typename Visitor>
  void VisitOldValues(ParameterIndex begin, ParameterIndex end, Visitor visit) const {
    for (size_t index = later_steps_.size(); index-- > 0;) {
      for (const Change& change : later_steps_[index]->FindOldValues(begin, end)) visit(change);
    }
  }

  Cell ReadCell(ParameterIndex index) const { return {store_.cells[index].key, ReadValue(index)}; }

  float ReadValue(ParameterIndex index) const {
    float value = store_.cells[index].value;
    for (size_t step = later_steps_.size(); step-- > 0;) {
      value = later_steps_[step]->FindOldValue(index, value);
    }
    return value;
  }

 private:
  const CellStore& store_;
  std::span<const std::unique_ptr<ChangeSet>> later_steps_;
};

}  // namespace neurocut
