// The meaning of a table's columns and cells, whatever the file format.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "client/table_reader.h"

namespace neurocut {

// Lower case, without surrounding white space.
std::string NormalizeText(std::string_view text);

// Returns nullopt for an empty cell, or for a marker of absence such as NA.
StatusOr<std::optional<double>> ParseNumericCell(std::string_view text, bool has_decimal_comma);

// Maps column names to slots: one for each field, in the order of TableRow::values, and then one
// for the label. Not thread-safe.
class ColumnMap {
 public:
  explicit ColumnMap(TableOptions options);

  const TableOptions& options() const { return options_; }
  size_t field_count() const { return field_count_; }
  size_t slot_count() const { return names_.size(); }
  const std::string& GetName(size_t slot) const { return names_[slot]; }
  bool IsNumeric(size_t slot) const {
    return slot >= options_.features.categorical.size() && slot < field_count_;
  }

  // Prefers an exact match to one that ignores letter case and surrounding white space.
  std::optional<size_t> FindSlot(std::string_view column) const;

  // Starts a CSV header or a JSON object, which lists each slot's column at most once.
  void StartColumns();
  // Returns nullopt for a column that is ignored.
  StatusOr<std::optional<size_t>> AddColumn(std::string_view column);
  Status FinishColumns() const;

  // Converts one cell and stores it in `row`, whose values must have been sized.
  Status SetCell(size_t slot, std::string_view text, TableRow& row) const;

  std::vector<std::string> ListIgnoredColumns() const { return ignored_columns_; }
  std::vector<std::string> ListMissingFields() const;

 private:
  Status ParseNumber(std::string_view text, std::string& spelling) const;
  Status ParseLabel(std::string_view text, bool& label) const;

  TableOptions options_;
  size_t field_count_;
  std::vector<std::string> names_;
  absl::flat_hash_map<std::string, size_t> exact_slots_;
  // Nullopt if several names have this normalized form.
  absl::flat_hash_map<std::string, std::optional<size_t>> normalized_slots_;
  // For each slot, the last StartColumns call that listed it, counted from 1.
  std::vector<uint64_t> slot_serials_;
  uint64_t serial_ = 0;
  std::vector<std::string> ignored_columns_;
};

}  // namespace neurocut
