// Copies of the cache lines of cells that the last step changed, as they were before it. A pass
// that is one version behind reads those in place of the cells, and needs no lookup for each value.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/cell_store.h"
#include "engine/huge_page_array.h"
#include "engine/rank_bitmap.h"
#include "engine/scratch_array.h"

namespace neurocut {

// Every step reuses the same memory. Const methods are thread-safe.
class OldLines {
 public:
  explicit OldLines(size_t cell_count);

  uint64_t GetMemoryBytes() const;

  void Clear();
  // Call before `changes` are written to `store`. Indices must ascend over all calls since Clear.
  void SaveLines(std::span<const Change> changes, const CellStore& store);

  // Writes `changes` to the copies, whose lines must be saved.
  void WriteCopies(std::span<const Change> changes);
  // Exchanges every copy with its line of `store`.
  void SwapLines(CellStore& store);

  // Sets addresses[i] to the copy of line indices[i], or else to that line of `store`.
  void FindLines(std::span<const LineIndex> indices, const CellStore& store,
                 const CellLine** addresses) const;

 private:
  RankBitmap is_saved_;  // The rank is the position in `lines_` and `indices_`.
  HugePageArray<CellLine> lines_;
  ScratchArray<LineIndex> indices_;
};

}  // namespace neurocut
