// Streaming input of transactions from CSV and JSON Lines files.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string>
#include <string_view>
#include <utility>
#include <vector>

#include "base/status.h"
#include "model/settings.h"

namespace neurocut {

struct TableOptions {
  FeatureSettings features;
  // If empty, no label is read.
  std::string label_column;
  // The label value that means 1. If absent, labels must be 0, 1, false or true.
  std::optional<std::string> positive_value;
  // The decimal separator of numbers. If neither is set it is a point, except that a number like
  // 1.234 is an error in a file with semicolons, where the point may separate thousands.
  bool has_decimal_comma = false;
  bool has_decimal_point = false;
  // Each numeric field holds a JSON array of numbers. Requires JSON Lines.
  bool has_array_values = false;
  // Fill TableRow::other_cells.
  bool keeps_other_cells = false;
};

struct TableRow {
  // One for each field: the categorical fields, then the numeric fields. Empty for an absent
  // value. A number is spelled as the shortest JSON text of its float64 value.
  std::vector<std::string> values;
  bool label = false;
  uint64_t line_number = 0;
  // The name and text of each scalar cell whose column is neither a field nor the label.
  std::vector<std::pair<std::string, std::string>> other_cells;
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
  virtual StatusOr<bool> ReadRow(TableRow& row) = 0;

  // Columns seen so far that are neither a field nor the label.
  virtual std::vector<std::string> ListIgnoredColumns() const = 0;
  // Fields for which no column has been seen so far.
  virtual std::vector<std::string> ListMissingFields() const = 0;
  // CSV rows that were skipped so far because all their cells are empty.
  virtual uint64_t GetEmptyRowCount() const { return 0; }
};

// Writes rows as elements of a request's "transactions" array. Immutable, and so thread-safe.
class TransactionWriter {
 public:
  explicit TransactionWriter(const FeatureSettings& features);

  void AppendTransaction(const TableRow& row, std::string& output) const;

 private:
  std::vector<std::string> keys_;  // Quoted, with the colon.
  size_t categorical_count_;
};

}  // namespace neurocut
