// Reads whole cache lines of cells at one version.
#pragma once

#include <span>

#include "engine/change_set.h"
#include "engine/old_lines.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

inline constexpr size_t kPrefetchDistance = 96;

struct FetchedLines {
  ScratchArray<const CellLine*> addresses;
  ScratchArray<CellLine> copies;  // Storage for lines that had to be reconstructed.
  ScratchArray<LineIndex> page_lines;
};

// It and the addresses that it returns are valid until the partition changes. Thread-safe.
class CellLineReader {
 public:
  // `old_lines` belong to the last steps, oldest first, and `values` has only the steps before
  // them.
  CellLineReader(ParameterReader values, std::span<const OldLines> old_lines)
      : values_(values), old_lines_(old_lines) {}

  const CellStore& store() const { return values_.store(); }
  // Whether every line is that of the store.
  bool is_newest() const { return old_lines_.empty() && searched_step_count() == 0; }
  // The number of steps that FetchLines searches for each line.
  size_t searched_step_count() const { return values_.later_step_count(); }

  // Replaces `lines` with one address for each of `indices`, and prefetches them.
  void FetchLines(std::span<const LineIndex> indices, FetchedLines& lines) const;
  // The same for a caller that prefetches kPrefetchDistance lines ahead while it reads; that many
  // more addresses follow the last. Where pages hold long runs of the lines, it prefetches only one
  // in each. That fills the TLB, without which the caller's prefetches would stall its loop.
  void OpenRuns(std::span<const LineIndex> indices, FetchedLines& lines) const;

 private:
  void FindAddresses(std::span<const LineIndex> indices, FetchedLines& lines) const;
  void ReconstructLines(std::span<const LineIndex> indices, FetchedLines& lines) const;

  ParameterReader values_;
  std::span<const OldLines> old_lines_;
};

}  // namespace neurocut::engine
