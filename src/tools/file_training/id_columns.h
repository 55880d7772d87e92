#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <cstdint>
#include <span>
#include <vector>

#include "tools/tables/row_identity.h"

namespace neurocut::tools {

inline size_t CountDistinctHashes(std::vector<uint64_t> hashes) {
  std::ranges::sort(hashes);
  return hashes.size() - std::ranges::unique(hashes).size();
}

inline bool DistinguishesRows(uint64_t distinct_value_count, uint64_t distinct_row_count) {
  return 100 * distinct_value_count >= 99 * distinct_row_count;
}

// The candidates of an IdColumnFinder, into which it points. The most distinct come first.
struct RankedColumns {
  struct Column {
    std::span<const uint64_t> values;
    size_t distinct_count = 0;
    size_t file_order = 0;
    bool is_row_number = false;  // It counts the rows from 0 or 1.
  };

  // These two are for the first `column_count` columns. The hash is 0 if the row has no value in
  // them.
  uint64_t HashValues(uint64_t row_index, size_t column_count) const;
  bool AreRowNumbers(size_t column_count) const;

  std::vector<Column> columns;
  size_t id_column_count = 0;
};

// Finds the id columns of a file: those, other than fields and the label, that each distinguish 99%
// of its distinct rows. It keeps 8 bytes for each row of each candidate column. Not thread-safe.
class IdColumnFinder {
 public:
  void AddRow(std::span<const CellHash> cells);
  // Must follow the last AddRow.
  void FinishInput();

  // By the first `prefix_row_count` rows, of which `distinct_row_count` differ.
  RankedColumns RankColumns(uint64_t prefix_row_count, uint64_t distinct_row_count) const;

 private:
  struct Candidate {
    size_t file_order = 0;
    std::vector<uint64_t> values;  // Each row's CellHash::value, or 0 if the cell is absent.
  };

  // A candidate has distinct values in a quarter of sample_rows_.
  void SelectCandidateColumns();
  void AppendCandidateCells(std::span<const CellHash> cells);

  std::vector<std::vector<CellHash>> sample_rows_;  // The first, until candidates are selected.
  uint64_t row_count_ = 0;                          // Without sample_rows_.
  absl::flat_hash_map<uint64_t, Candidate> candidate_columns_;  // By CellHash::name.
};

}  // namespace neurocut::tools
