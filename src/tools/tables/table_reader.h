// Streaming input of transactions from CSV and JSON Lines files.
#pragma once

#include <cstdint>
#include <functional>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "model/settings.h"

namespace neurocut::tools {

// Gets remarks for the user, such as which columns are left out.
using NoteHandler = std::function<void(const std::string&)>;

enum class RowOrder {
  kFile,
  kFileUnlessGrouped,  // The last ReadRow fails if the rows are grouped by label.
  kShuffled,           // The same permutation in every run.
};

struct TableOptions {
  model::FeatureSettings features;
  // If empty, no label is read.
  std::string label_column;
  // The label value that means 1. If absent, labels must be 0, 1, false or true.
  std::optional<std::string> positive_value;
  // The label values that mean 0. If empty, the file may have one label beside positive_value.
  std::vector<std::string> negative_values;
  // Optional. Inputs that are read with the same string must agree on that one label.
  std::shared_ptr<std::string> inferred_negative_value;
  // The column with each row's sample weight. If empty, every weight is 1.
  std::string weight_column;
  // Columns that every row must have, for TableRow::ids.
  std::vector<std::string> id_columns;
  std::string time_column;  // The one of id_columns that errors call the time column, if any.
  // The decimal separator of numbers. If neither is set it is a point, except that a number like
  // 1.234 is an error in a file with semicolons, where the point may separate thousands.
  bool has_decimal_comma = false;
  bool has_decimal_point = false;
  // A Unix time such as 1.711944e+09 omits only zeros. Otherwise it is an error.
  bool has_exact_times = false;
  // Every line break in a quoted CSV cell is text. Otherwise a record whose lines could each be a
  // row is an error.
  bool has_quoted_line_breaks = false;
  // Each numeric field holds a JSON array of numbers. Requires JSON Lines.
  bool has_array_values = false;
  // An input without even a header has no rows. Otherwise it is an error.
  bool accepts_empty_input = false;
  // Fill TableRow::other_cells and nested_keys.
  bool keeps_other_cells = false;
  RowOrder row_order = RowOrder::kFile;
  // Optional. Called within ReadRow after each 20 ms of waiting for a pipe. An error fails ReadRow.
  std::function<Status()> on_slow_input;
};

struct TableRow {
  // One for each field: the categorical fields, then the numeric fields. Empty for an absent
  // value. A number is spelled as the shortest JSON text of its float64 value.
  std::vector<std::string> values;
  // Of the row's line in JSON Lines, and of its cells and the header's in CSV. `neurocut train`
  // stores it, so it must never change.
  uint64_t text_hash = 0;
  bool label = false;
  float weight = 1;
  uint64_t line_number = 0;
  // The input ends in this row, without a line feed, and a part of its last cell would be valid.
  bool may_be_truncated = false;
  std::string_view compressor_name;  // With may_be_truncated: LineReader::GetCompressorName.
  std::vector<std::string> ids;      // The unconverted text of each of TableOptions::id_columns.
  bool has_json_time = false;  // The cell of TableOptions::time_column is an unquoted JSON value.
  // The name and text of each scalar cell whose column is no field, label or weight.
  // Valid until the reader's next row.
  std::vector<std::pair<std::string_view, std::string_view>> other_cells;
  // Likewise, the key of each JSON object or array.
  std::vector<std::string_view> nested_keys;
};

// Reads UTF-8 text. A file whose first character is '{' is JSON Lines, and any other is CSV with a
// header and commas, semicolons or tabs. Columns match fields whatever their letter case and
// surrounding spaces. Errors name the file and the line. Not thread-safe.
class TableReader {
 public:
  // `path` "-" is standard input.
  static StatusOr<std::unique_ptr<TableReader>> Open(const std::string& path, TableOptions options);

  virtual ~TableReader() = default;

  // Returns false at the end of the input. After an error the reader must not be used again.
  // A CSV row of empty cells is a row with absent values. Only if a label is read, it is skipped.
  virtual StatusOr<bool> ReadRow(TableRow& row) = 0;

  // Reports what has been left out so far, and the count of each label. Fails if no field of the
  // model has had a column.
  virtual Status ReportSummary(const NoteHandler& on_note) const = 0;
};

// Writes rows as elements of a request's "transactions" array. Immutable, and so thread-safe.
class TransactionWriter {
 public:
  explicit TransactionWriter(const model::FeatureSettings& features);

  void AppendTransaction(const TableRow& row, std::string& output) const;

 private:
  std::vector<std::string> keys_;  // Quoted, with the colon.
  size_t categorical_count_;
};

}  // namespace neurocut::tools
