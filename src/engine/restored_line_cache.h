// The lines that one thread has reconstructed from the old values of many steps. The rows of a step
// read the same lines, and each reconstruction searches every later step.
#pragma once

#include <cstdint>
#include <span>

#include "engine/cell_line.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// A direct-mapped cache, which takes at most 2.5 MiB from its first use on. A line is identified by
// its index and by `step_id`, the ChangeSet::id() of the step after its version. Not thread-safe.
class RestoredLineCache {
 public:
  // The checksum of a cached line covers its identity, so a damaged entry fails the reader's check.
  static uint32_t GetWriteCount(uint64_t step_id) { return static_cast<uint32_t>(step_id); }

  // Call it before FindLine and InsertLine, with the line count of the partition.
  void Reserve(size_t line_count);
  void Clear() { entry_count_ = 0; }

  // Returns nullptr if the line is absent. The result is valid until the next change.
  const CellLine* FindLine(uint64_t step_id, LineIndex index) const {
    const size_t slot = GetSlot(index);
    return tags_[slot] == Tag{step_id, index} ? &lines_[slot] : nullptr;
  }
  // The checksum of `line` is for `write_count`. A memory error in it stays detectable.
  void InsertLine(uint64_t step_id, LineIndex index, const CellLine& line, uint32_t write_count) {
    const size_t slot = GetSlot(index);
    tags_[slot] = {step_id, index};
    lines_[slot] = line;
    lines_[slot].AddToSyndrome(write_count ^ GetWriteCount(step_id));
  }

  std::span<const CellLine> lines() const { return {lines_.data(), entry_count_}; }

 private:
  struct Tag {
    uint64_t step_id;  // 0 in an empty slot.
    LineIndex index;

    bool operator==(const Tag&) const = default;
  };

  size_t GetSlot(LineIndex index) const { return index & (entry_count_ - 1); }

  size_t entry_count_ = 0;  // A power of two, or 0.
  ScratchArray<Tag> tags_;
  AlignedScratchArray<CellLine> lines_;
};

}  // namespace neurocut::engine
