// The changes of each retained version, and reads at an earlier version through them.
#pragma once

#include <algorithm>
#include <cstdint>
#include <memory>
#include <mutex>
#include <span>
#include <vector>

#include "base/ids.h"
#include "engine/cell_store.h"

namespace neurocut {

// One step from `previous_version` to `version`. Const methods are thread-safe.
class ChangeSet {
 public:
  // `changes` and `old_values` name the same indices, each once and below `cell_count`.
  ChangeSet(Version previous_version, Version version, std::vector<Change> changes,
            std::vector<Change> old_values, uint32_t cell_count, float max_weight_change);

  Version previous_version() const { return previous_version_; }
  Version version() const { return version_; }
  const std::vector<Change>& changes() const { return changes_; }
  float max_weight_change() const { return max_weight_change_; }
  uint64_t GetMemoryBytes() const;

  // Must precede the two methods below. Only the first call does any work, so a version that is
  // never read through costs no sort.
  void BuildIndex() const;

  void PrefetchOldValues(ParameterIndex begin) const {
    PrefetchLine(&bucket_offsets_[begin >> bucket_shift_]);
  }

  // The values before this step of the changed cells in the non-empty range [begin, end).
  std::span<const Change> FindOldValues(ParameterIndex begin, ParameterIndex end) const {
    const Change* first = old_values_.data() + bucket_offsets_[begin >> bucket_shift_];
    const Change* limit = old_values_.data() + bucket_offsets_[((end - 1) >> bucket_shift_) + 1];
    first = std::ranges::lower_bound(first, limit, begin, {}, &Change::index);
    const Change* last = first;
    while (last != limit && last->index < end) ++last;
    return {first, last};
  }

 private:
  Version previous_version_;
  Version version_;
  float max_weight_change_;
  std::vector<Change> changes_;
  uint32_t bucket_shift_;
  uint32_t bucket_count_;

  // BuildIndex sorts old_values_ by index. Those with index >> bucket_shift_ == b then start at
  // bucket_offsets_[b].
  mutable std::once_flag index_flag_;
  mutable std::vector<Change> old_values_;
  mutable std::vector<uint32_t> bucket_offsets_;
};

// Reads the cells at one version. It is valid until the partition changes, and is thread-safe.
class ParameterReader {
 public:
  // `later_steps` lead from that version to the one in `store`, oldest first.
  ParameterReader(const CellStore& store,
                  std::span<const std::unique_ptr<const ChangeSet>> later_steps);

  const CellStore& store() const { return store_; }
  size_t later_step_count() const { return later_steps_.size(); }

  bool is_current() const { return later_steps_.empty(); }
  // No connection's weight at this version differs from its cell by more.
  float GetMaxWeightChange() const;

  void PrefetchOldValues(std::span<const ParameterIndex> indices) const {
    for (const auto& step : later_steps_) for (auto i : indices) step->PrefetchOldValues(i);
  }

  // Calls visit(change) for the old values in the non-empty range [begin, end). The last call for
  // an index gives its value at this version.
  template <typename Visitor>
  void VisitOldValues(ParameterIndex begin, ParameterIndex end, Visitor visit) const {
    for (size_t index = later_steps_.size(); index-- > 0;) {
      for (const Change& change : later_steps_[index]->FindOldValues(begin, end)) visit(change);
    }
  }

  float ReadValue(ParameterIndex index) const {
    float value = store_.cells[index].value;
    VisitOldValues(index, index + 1, [&](Change change) { value = change.value; });
    return value;
  }

 private:
  const CellStore& store_;
  std::span<const std::unique_ptr<const ChangeSet>> later_steps_;
};

}  // namespace neurocut
