#pragma once

#include <cstdint>
#include <cstdio>
#include <memory>
#include <set>
#include <span>
#include <string>
#include <vector>

#include "tools/file_training/id_columns.h"
#include "tools/tables/request_rows.h"
#include "tools/tables/row_identity.h"

namespace neurocut::tools {

// The row indices [begin, end).
struct RowInterval {
  uint64_t size() const { return end - begin; }

  uint64_t begin = 0;
  uint64_t end = 0;
};

// A validated copy of all rows of an input, in unnamed temporary files. It lets a pipe be
// validated and hashed before any row is sent, and it cannot change between the two passes.
// Not thread-safe.
class RowSpool {
 public:
  // Stands for the rows from the first to some row.
  struct Prefix {
    uint64_t byte_count = 0;  // In row_file_.
    RowHashes hashes;
    OtherColumnHashes other_columns;
  };

  struct RowKeys {
    uint64_t fields = 0;
    uint64_t columns = 0;  // All but the label. Equals `fields` if no other column has a value.
    uint64_t top_level_columns = 0;  // `columns` without the values in JSON objects and arrays.
    uint64_t timestamps = 0;         // In milliseconds, whereas the other keys have seconds.
    uint64_t id_columns = 0;         // The fields and the columns of IdColumnFinder.
    uint64_t texts = 0;              // HashRowTexts.
    int64_t millisecond_sum = 0;     // Of the timestamps, as Unix times.
  };

  // Reads `reader` to its end, or its first `max_row_count` rows.
  static StatusOr<RowSpool> Create(RequestRowReader& reader, uint64_t max_row_count = UINT64_MAX);

  const TableOptions& options() const { return options_; }
  uint64_t row_count() const { return row_hashes_.size(); }
  uint64_t positive_count() const { return positive_count_; }
  // The size of the longest RequestRow::json.
  size_t max_json_size() const { return max_json_size_; }
  // That of the last TableRow.
  bool may_be_truncated() const { return may_be_truncated_; }
  // The union of those of each TableRow.
  const std::set<size_t>& case_folded_slots() const { return case_folded_slots_; }
  // HashRowAsFloat16 of each row.
  std::span<const uint64_t> row_hashes() const { return row_hashes_; }
  std::span<const RowKeys> row_keys() const { return row_keys_; }
  // Whether over half of the rows have distinct timestamps, or distinct values in those and the
  // columns that are not fields. The latter must also distinguish 99% of the distinct rows, which a
  // customer's phone number does not.
  bool has_row_ids() const { return has_row_ids_; }
  // The same without the values in JSON objects and arrays.
  bool has_top_level_ids() const { return has_top_level_ids_; }
  bool has_distinct_timestamps() const { return has_distinct_timestamps_; }
  // For a file with ids: whether this row has one, and not just empty cells in those columns.
  bool HasIdValue(uint64_t row_index) const;
  // Like has_row_ids, but later repeats of the first `prefix_row_count` rows do not count against
  // it.
  bool PrefixHasRowIds(uint64_t prefix_row_count) const;
  // By all rows.
  const RankedColumns& ranked_columns() const { return ranked_columns_; }
  RankedColumns RankColumns(uint64_t prefix_row_count) const;
  // Returns RowKeys::id_columns as if the first `column_count` of `columns` were the id columns.
  uint64_t ComputeIdKey(uint64_t row_index, const RankedColumns& columns,
                        size_t column_count) const;

  StatusOr<Prefix> ReadPrefix(uint64_t row_count);
  // Sets all but the ids and the other cells. Fastest for consecutive indices.
  Status ReadRow(uint64_t row_index, TableRow& row);
  // Returns a text such as "lines 2 to 40, 77", of the union of `intervals`, which has a row.
  StatusOr<std::string> FormatLines(std::vector<RowInterval> intervals);

 private:
  struct FileCloser {
    void operator()(std::FILE* file) const { std::fclose(file); }
  };

  RowSpool() = default;
  Status SeekToRow(uint64_t row_index);

  TableOptions options_;
  std::unique_ptr<std::FILE, FileCloser> row_file_;
  std::unique_ptr<std::FILE, FileCloser> prefix_file_;  // The Prefix that ends with each row.
  uint64_t next_row_index_ = 0;                         // At the position of row_file_.
  std::string buffer_;
  std::vector<uint64_t> row_hashes_;
  std::vector<RowKeys> row_keys_;
  std::set<size_t> case_folded_slots_;
  IdColumnFinder id_column_finder_;
  RankedColumns ranked_columns_;
  bool has_composite_ids_ = false;  // A row needs no value in an id column to have an id.
  // The two criteria of has_row_ids, for the distinct rows.
  bool has_distinct_timestamps_ = false;
  bool has_distinct_other_values_ = false;
  bool has_row_ids_ = false;
  bool has_top_level_ids_ = false;
  uint64_t positive_count_ = 0;
  size_t max_json_size_ = 0;
  bool may_be_truncated_ = false;
};

// Sorts `intervals`, joins those that overlap or are adjacent, and drops empty ones.
std::vector<RowInterval> MergeIntervals(std::vector<RowInterval> intervals);
// Returns the merged rows of `intervals` that are in none of `removed_intervals`.
std::vector<RowInterval> SubtractIntervals(std::vector<RowInterval> intervals,
                                           std::vector<RowInterval> removed_intervals);
// `intervals` must not overlap.
uint64_t CountRows(std::span<const RowInterval> intervals);

}  // namespace neurocut::tools
