// Reads whole cache lines of cells at one version.
#pragma once

#include <span>

#include "engine/change_set.h"
#include "engine/old_lines.h"
#include "engine/restored_line_cache.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

struct FetchedLines {
  ScratchArray<const CellLine*> addresses;
  ScratchArray<uint32_t> write_counts;   // For each address, the one that its checksum must match.
  AlignedScratchArray<CellLine> copies;  // Storage for lines that had to be reconstructed.
};

// Whether each of `lines` is intact, and has the same element of `indices` and of `write_counts`.
[[nodiscard]] bool VerifyLines(std::span<const LineIndex> indices, const CellLine* const* lines,
                               const uint32_t* write_counts);

// It and the addresses that it returns are valid until the partition changes. Thread-safe.
class CellLineReader {
 public:
  // `old_lines` belong to the last steps, oldest first, and `values` has only the steps before
  // them.
  CellLineReader(ParameterReader values, std::span<const OldLines> old_lines)
      : values_(values), old_lines_(old_lines) {}

  const CellStore& store() const { return values_.store(); }
  std::span<const OldLines> old_lines() const { return old_lines_; }
  // The number of steps that FindLines searches for each line.
  size_t searched_step_count() const { return values_.later_step_count(); }

  // Replaces `lines` with one address for each of `indices`. The caller must verify each line that
  // it uses. If it returns false, store().is_corrupt() is true and the addresses must not be used.
  // `cache` may be null.
  [[nodiscard]] bool FindLines(std::span<const LineIndex> indices, FetchedLines& lines,
                               RestoredLineCache* cache = nullptr) const;
  // FindLines, which also verifies the lines.
  [[nodiscard]] bool ReadLines(std::span<const LineIndex> indices, FetchedLines& lines,
                               RestoredLineCache* cache = nullptr) const;

 private:
  bool ReconstructLines(std::span<const LineIndex> indices, FetchedLines& lines,
                        RestoredLineCache* cache) const;

  ParameterReader values_;
  std::span<const OldLines> old_lines_;
};

}  // namespace neurocut::engine
