// Decides which rows of two files are the same. Producer ids, their metadata, anchors and row keys
// depend on this, so after any change a file that was applied before it is applied again.
#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <string_view>
#include <vector>

#include "tools/tables/table_reader.h"

namespace neurocut::tools {

// Rounds to 10 decimal digits, and maps a float32 to the value of its shortest text.
double CanonicalizeNumber(double value);

// For a text that model::ParseTimeOfWeek accepts. A time without a UTC offset is read in UTC.
std::optional<int64_t> ParseUnixMilliseconds(std::string_view text);

// Of a row's fields and label. At least one of the two is the same for the spellings that CSV and
// JSON Lines writers give to one value. They differ only for a number with over 10 decimal digits
// that is the shortest text of a float32, because its rounding depends on the writer's type.
struct RowHashes {
  uint64_t as_float32 = 0;
  uint64_t as_float64 = 0;
};

// `options` are those of the row's reader.
RowHashes HashRow(const TableRow& row, const TableOptions& options);

// Like HashRowAsFloat16, but the same for both labels.
uint64_t HashFields(const TableRow& row, const TableOptions& options);

// Like RowHashes::as_float32, but the same for both spellings of a float16 value: pandas writes
// 300.25 as 300.2 to CSV. Those may be different amounts, so a match must not skip a row.
uint64_t HashRowAsFloat16(const TableRow& row, const TableOptions& options);

// Returns 0 for an empty `text`.
uint64_t HashCellText(std::string_view column, std::string_view text);

// Of the unconverted cells of all columns but the label, whichever of them are fields. Returns 0
// for raw inputs.
uint64_t HashRowTexts(const TableRow& row, const TableOptions& options);

// Of the columns that are neither fields nor the label, such as transaction ids.
struct OtherColumnHashes {
  uint32_t has_values = 0;
  uint32_t unnamed_values = 0;  // Of the columns without a name; 0 if they have no value.
  uint64_t values = 0;          // The hash of each value with its column's name.
};

struct CellHash {
  uint64_t name = 0;
  uint64_t value = 0;  // Also depends on the name.
};

uint64_t HashCellValue(uint64_t name_hash, std::string_view canonical_text);

// The result is independent of the order of the columns. Not thread-safe.
class OtherColumnHasher {
 public:
  // Each is 0 if the row has no such value.
  struct ValueHashes {
    uint64_t all = 0;
    uint64_t top_level = 0;  // Without the values within JSON objects and arrays.
  };

  // Returns the hashes of the values of `row` alone.
  ValueHashes AddRow(const TableRow& row, const TableOptions& options);
  // Of all rows so far.
  OtherColumnHashes hashes() const { return hashes_; }
  // Of the last row.
  std::span<const CellHash> cells() const { return cells_; }

 private:
  OtherColumnHashes hashes_;
  uint64_t unnamed_hash_ = 0;
  std::vector<CellHash> cells_;
};

}  // namespace neurocut::tools
