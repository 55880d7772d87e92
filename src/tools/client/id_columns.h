#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "tools/client/row_identity.h"

namespace neurocut::tools {

inline size_t CountDistinctHashes(std::vector<uint64_t> hashes) {
  std::ranges::sort(hashes);
  return hashes.size() - std::ranges::unique(hashes).size();
}

inline bool DistinguishesRows(uint64_t distinct_value_count, uint64_t distinct_row_count) {
  return 100 * distinct_value_count >= 99 * distinct_row_count;
}

// Finds the id columns of a file: those, other than fields and the label, that each distinguish 99%
// of its distinct rows. It keeps 8 bytes for each row of each candidate column. Not thread-safe.
class IdColumnFinder {
 public:
  void AddRow(std::span<const CellHash> cells);
  // Must follow the last AddRow.
  void FinishInput();

  // Returns the hash of each row's values in the id columns of the first `prefix_row_count` rows,
  // of which `distinct_row_count` differ. It is 0 for a row without such a value.
  std::vector<uint64_t> ComputeIdHashes(uint64_t prefix_row_count,
                                        uint64_t distinct_row_count) const;

 private:
  // A candidate has distinct values in over half of sample_rows_.
  void SelectCandidateColumns();
  void AppendCandidateCells(std::span<const CellHash> cells);

  std::vector<std::vector<CellHash>> sample_rows_;  // The first, until candidates are selected.
  uint64_t row_count_ = 0;                          // Without sample_rows_.
  // By CellHash::name, each row's CellHash::value, or 0 if the cell is absent.
  absl::flat_hash_map<uint64_t, std::vector<uint64_t>> candidate_columns_;
};

}  // namespace neurocut::tools
