// Reads whole cache lines of cells at one version.
#pragma once

#include <span>

#include "engine/change_set.h"
#include "engine/old_lines.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

struct FetchedLines {
  ScratchArray<const CellLine*> addresses;
  ScratchArray<CellLine> copies;  // Storage for lines that had to be reconstructed.
};

inline void PrefetchLines(std::span<const CellLine* const> lines) {
#pragma GCC unroll 4
  for (const CellLine* line : lines) PrefetchLine(line);
}

// It and the addresses that it returns are valid until the partition changes. Thread-safe.
class CellLineReader {
 public:
  // `old_lines` belong to the last steps, oldest first, and `values` has only the steps before
  // them.
  CellLineReader(ParameterReader values, std::span<const OldLines> old_lines)
      : values_(values), old_lines_(old_lines) {}

  const CellStore& store() const { return values_.store(); }
  // Whether the cells of store() have the values of this version.
  bool is_direct() const { return old_lines_.empty() && searched_step_count() == 0; }
  // The number of steps that FindLines searches for each line.
  size_t searched_step_count() const { return values_.later_step_count(); }

  // Replaces `lines` with one address for each of `indices`. It does not prefetch them.
  void FindLines(std::span<const LineIndex> indices, FetchedLines& lines) const;

 private:
  void ReconstructLines(std::span<const LineIndex> indices, FetchedLines& lines) const;

  ParameterReader values_;
  std::span<const OldLines> old_lines_;
};

}  // namespace neurocut::engine
