// The values of `neurocut train --assume`.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string>

#include "base/status.h"

namespace neurocut::tools {

// What the user states where the cluster lacks evidence. No statement overrides evidence.
struct Statements {
  // `now` is in Unix seconds. Fails for an unknown text, and for statements that contradict.
  static StatusOr<Statements> Parse(std::span<const std::string> texts, int64_t now);

  // Whether one says which of the unproven rows are new. At most one does.
  bool DeclaresNewRows() const { return are_rows_new || DeclaresLearnedRows(); }
  // Such a statement replaces earlier ones, which it may correct.
  bool DeclaresLearnedRows() const { return learned_row_count || learned_until; }

  bool are_rows_new = false;
  std::optional<uint64_t> learned_row_count;  // From the file's first row on.
  std::optional<int64_t> learned_until;       // The last second, as a Unix time.
  bool skips_changed_rows = false;
  bool skips_relabelled_rows = false;  // Implies skips_changed_rows.
  bool are_ids_exact = false;          // Although they look rounded.
  bool are_rows_complete = false;      // Although their labels look like those of a backlog.
  bool are_files_disjoint = false;     // Although they have equal rows.
};

}  // namespace neurocut::tools
