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
#include "engine/scratch_array.h"

namespace neurocut::engine {

// One step from `previous_version` to `version`, or the part of it that has been written. Const
// methods are thread-safe.
class ChangeSet {
 public:
  ChangeSet(Version previous_version, Version version, std::vector<std::string> deltas)
      : previous_version_(previous_version), version_(version), deltas_(std::move(deltas)) {
    bucket_offsets_[0] = 0;
  }

  // Positive, and unique in this process. A restore can give a version number other values.
  uint64_t id() const { return id_; }
  Version previous_version() const { return previous_version_; }
  Version version() const { return version_; }
  void set_version(Version version) { version_ = version; }
  const std::vector<std::string>& deltas() const { return deltas_; }
  // By ascending index. AppendChanges does not move them.
  std::span<const Change> old_values() const { return old_values_; }
  uint64_t GetMemoryBytes() const;

  // Allocates for `change_count` changes to a store of `cell_count` cells. Call it once.
  void Reserve(size_t change_count, size_t cell_count);
  // Appends `count` old values, of which the last has `last_index`, and returns them. Set them all,
  // and pass them to IndexOldValues, before any other call. Indices must ascend over all calls.
  std::span<Change> AppendOldValues(size_t count, ParameterIndex last_index);
  // `old_values` is a non-empty part of old_values(). `previous_index` is that of the element
  // before it, if there is one. Calls for different parts may run concurrently.
  void IndexOldValues(std::span<const Change> old_values, ParameterIndex previous_index);
  // Writes the old values back. No later step may have been written.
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
    // The limits keep a corrupt offset within the array.
    const size_t end_offset =
        std::min<size_t>(GetOffset(GetBucket(end - 1) + 1), old_values_.size());
    const Change* first =
        old_values_.data() + std::min<size_t>(GetOffset(GetBucket(begin)), end_offset);
    const Change* last = old_values_.data() + end_offset;
    first = std::ranges::lower_bound(first, last, begin, {}, &Change::index);
    return {first, std::ranges::lower_bound(first, last, end, {}, &Change::index)};
  }
  // Whether `old_values`, a result of FindOldValues(begin, end), is intact and complete.
  bool VerifyOldValues(std::span<const Change> old_values, ParameterIndex begin,
                       ParameterIndex end) const;

 private:
  static uint64_t AllocateId();
  bool IsIntact(size_t position) const;
  size_t GetBucket(ParameterIndex index) const { return uint64_t{index} >> bucket_shift_; }
  // The position in old_values_ where `bucket` starts.
  const uint32_t& GetOffset(size_t bucket) const {
    return bucket_offsets_[std::min(bucket, bucket_offsets_.size() - 1)];
  }

  uint64_t id_ = AllocateId();
  Version previous_version_;
  Version version_;
  std::vector<std::string> deltas_;
  size_t bucket_shift_ = 0;
  ScratchArray<Change> old_values_;
  ScratchArray<WordChecksum> checksums_;      // One for each old value.
  ScratchArray<uint32_t> bucket_offsets_{1};  // Up to the end of the last non-empty bucket.
};

// Reads the cells at one version. It is valid until the partition changes, and is thread-safe.
class ParameterReader {
 public:
  // `later_steps` lead from that version to the one in `store`, oldest first.
  ParameterReader(const CellStore& store, std::span<const std::unique_ptr<ChangeSet>> later_steps)
      : store_(store), later_steps_(later_steps) {}

  const CellStore& store() const { return store_; }
  size_t later_step_count() const { return later_steps_.size(); }
  // Identifies the values of this version. Requires a later step.
  uint64_t next_step_id() const { return later_steps_.front()->id(); }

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

  // Whether the old values in the non-empty range [begin, end) match their checksums.
  [[nodiscard]] bool VerifyOldValues(ParameterIndex begin, ParameterIndex end) const;

  // `line` is a copy of the line `index` as it was after the later steps. Writes the values of this
  // version into it. Returns false if an old value is corrupt.
  [[nodiscard]] bool RestoreLine(LineIndex index, CellLine& line) const;

  // Fills `cells` with consecutive cells, from the index `begin` on.
  void ReadCells(ParameterIndex begin, std::span<Cell> cells) const {
    if (cells.empty()) return;
    for (ParameterIndex index = begin; Cell & cell : cells) cell = store_.GetCell(index++);
    VisitOldValues(begin, begin + cells.size(),
                   [&](Change change) { cells[change.index - begin].value = change.value; });
  }

  float ReadValue(ParameterIndex index) const {
    float value = store_.GetValue(index);
    for (size_t step = later_steps_.size(); step-- > 0;) {
      value = later_steps_[step]->FindOldValue(index, value);
    }
    return value;
  }

 private:
  const CellStore& store_;
  std::span<const std::unique_ptr<ChangeSet>> later_steps_;
};

}  // namespace neurocut::engine
