// Copies of the cache lines of cells that one step changed, as they were before it. A pass at an
// earlier version reads those in place of the cells, and needs no lookup for each value.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/cell_store.h"
#include "engine/delta.h"
#include "engine/huge_page_array.h"
#include "engine/rank_bitmap.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// Const methods are thread-safe.
class OldLines {
 public:
  // A partition has copies for this many of its last steps.
  static constexpr size_t kMaxStepCount = 4;

  explicit OldLines(size_t cell_count)
      : is_saved_(cell_count / kCellsPerLine + 1), mirrored_bits_(is_saved_.word_count()) {}

  size_t line_count() const { return indices_.size(); }
  uint64_t GetMemoryBytes() const {
    return is_saved_.size_bytes() + mirrored_bits_.size_bytes() + GetCopyBytes();
  }
  // It includes the capacity that earlier steps have left.
  uint64_t GetCopyBytes() const;

  // Faults in the pages for `line_count` copies. Call it before any other method.
  void TouchMemory(size_t line_count);
  // Keeps the memory, for another step.
  void Clear();
  // Does about 0.2 ms of the work that Clear leaves. AppendLines requires that it returned true.
  bool ComputeClearingSlice();
  // Lists the lines that `records` cover, without copying them. Indices must ascend over all
  // calls since Clear.
  void AppendLines(std::span<const CellDifference> records, const CellStore& store);
  // Copies the listed lines at the positions [begin, end), before they change, and verifies them.
  // Calls may run concurrently unless they share an aligned group of RankBitmap::kIdsPerWord lines.
  void CopyLines(size_t begin, size_t end, const CellStore& store);

  // The rank of a line in is_saved(), without RankBitmap::kParityBit, is its position in copies().
  const RankBitmap& is_saved() const { return is_saved_; }
  // The bits of each word of is_saved(), in other cache lines. A lost write keeps a word's parity.
  std::span<const uint32_t> mirrored_bits() const { return mirrored_bits_.span(); }
  const CellLine* copies() const { return lines_.data(); }
  // The checksums of all copies are for this write count, not for that of their originals.
  WriteCount write_count() const { return write_count_; }

 private:
  RankBitmap is_saved_;  // The rank is the position in `lines_` and `indices_`.
  HugePageArray<uint32_t> mirrored_bits_;
  HugePageArray<CellLine> lines_;
  ScratchArray<LineIndex> indices_;
  size_t stale_count_ = 0;  // The leading elements of `indices_` that Clear left in `is_saved_`.
  WriteCount write_count_ = 0;  // The number of steps that have used `lines_`.
};

}  // namespace neurocut::engine
