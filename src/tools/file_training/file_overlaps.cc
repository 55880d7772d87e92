#include "tools/file_training/file_overlaps.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <span>

namespace neurocut::tools {
namespace {

// Returns the most rows at the start of `file` that are all of `file`, or all of an earlier one.
uint64_t CountSharedPrefixRows(const RowSpool& spool, const SpooledFile& file,
                               std::span<const SpooledFile> earlier_files) {
  uint64_t max_row_count = 0;
  for (const SpooledFile& earlier : earlier_files) {
    const uint64_t row_count = std::min(file.row_count(), earlier.row_count());
    if (spool.GetPrefixHash(file, row_count) == spool.GetPrefixHash(earlier, row_count)) {
      max_row_count = std::max(max_row_count, row_count);
    }
  }
  return max_row_count;
}

}  // namespace

std::vector<uint64_t> FindOverlappingRows(const RowSpool& spool,
                                          const std::vector<bool>& new_rows) {
  NEUROCUT_CHECK(spool.id_column().empty());
  const std::span<const SpooledFile> files = spool.files();
  std::vector<uint64_t> rows;
  absl::flat_hash_set<uint64_t> earlier_hashes;
  const auto is_known = [&](uint64_t hash) { return earlier_hashes.contains(hash); };
  for (size_t index = 1; index < files.size(); ++index) {
    for (const uint64_t row : files[index - 1].row_indices()) {
      for (const uint64_t hash : spool.ListValueHashes(row)) earlier_hashes.insert(hash);
    }
    const SpooledFile& file = files[index];
    const uint64_t prefix_end = file.begin + CountSharedPrefixRows(spool, file, files.first(index));
    for (const uint64_t row : file.row_indices()) {
      if (!new_rows[row]) continue;
      if (row < prefix_end || std::ranges::any_of(spool.ListValueHashes(row), is_known)) {
        rows.push_back(row);
      }
    }
  }
  return rows;
}

}  // namespace neurocut::tools
