#include "tools/file_training/file_overlaps.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>

namespace neurocut::tools {

std::vector<uint64_t> FindOverlappingRows(const RowSpool& spool,
                                          const std::vector<bool>& new_rows) {
  NEUROCUT_CHECK(spool.id_column().empty());
  std::vector<uint64_t> rows;
  absl::flat_hash_set<uint64_t> earlier_hashes;
  const auto is_known = [&](uint64_t hash) { return earlier_hashes.contains(hash); };
  for (size_t index = 1; index < spool.files().size(); ++index) {
    for (const uint64_t row : spool.files()[index - 1].row_indices()) {
      for (const uint64_t hash : spool.ListValueHashes(row)) earlier_hashes.insert(hash);
    }
    for (const uint64_t row : spool.files()[index].row_indices()) {
      if (new_rows[row] && std::ranges::any_of(spool.ListValueHashes(row), is_known)) {
        rows.push_back(row);
      }
    }
  }
  return rows;
}

}  // namespace neurocut::tools
