// The meaning of a table's columns and cells, whatever the file format.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <cstddef>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/categories.h"
#include "tools/tables/label_parser.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

// What a column's cells are used for. A field's column may be an id column too.
struct ColumnUse {
  std::optional<size_t> slot;
  std::optional<size_t> id_index;  // In TableRow::ids.
};

// Maps column names to slots: one for each field, in the order of TableRow::values, and then one
// each for the label and the weight. Not thread-safe.
class ColumnMap {
 public:
  explicit ColumnMap(TableOptions options);

  const TableOptions& options() const { return options_; }
  const LabelParser& labels() const { return labels_; }
  size_t field_count() const { return field_count_; }
  size_t slot_count() const { return names_.size(); }
  const std::string& GetName(size_t slot) const { return names_[slot]; }
  bool IsTimestamp(size_t slot) const {
    const size_t end = options_.features.categorical.size();
    return slot < end && slot + options_.features.timestamp_count >= end;
  }
  bool IsNumeric(size_t slot) const {
    return slot >= options_.features.categorical.size() && slot < field_count_;
  }
  bool HasNumbers(size_t slot) const { return IsNumeric(slot) || IsWeight(slot); }
  // False if the caller chooses its fields from TableRow::other_cells.
  bool AreOtherColumnsIgnored() const { return field_count_ > 0 || !options_.keeps_other_cells; }

  // Prefers an exact match to one that ignores letter case and surrounding white space.
  std::optional<size_t> FindSlot(std::string_view column) const;

  // Starts a CSV header or a JSON object, which lists each slot's column at most once.
  void StartColumns(uint64_t line_number);
  StatusOr<ColumnUse> AddColumn(std::string_view column);
  // Fails if the label, weight or an id column is missing, or if it has only ignored columns.
  Status FinishColumns() const;
  // Call it after the last JSON object. Fails if an ignored key replaces a field in one part of the
  // file.
  Status CheckRenamedFields() const;

  void StartRow(uint64_t line_number, TableRow& row) const;
  // Converts one cell and stores it in `row`, after StartRow.
  Status SetCell(size_t slot, std::string_view text, TableRow& row);

  std::vector<std::string> ListMissingFields() const;
  // See TableReader::ReportSummary.
  Status ReportSummary(const NoteHandler& on_note) const;

 private:
  // The headers or objects that list one column.
  struct Occurrences {
    uint64_t count = 0;
    uint64_t first_line_number = 0;
    uint64_t last_line_number = 0;
    // The two consecutive ones that are furthest apart.
    std::pair<uint64_t, uint64_t> gap_line_numbers;

    // Returns false if the line has listed the column already.
    bool AddLine(uint64_t line_number);
  };

  void AddIgnoredColumn(std::string_view column);
  bool IsWeight(size_t slot) const {
    return !options_.weight_column.empty() && slot + 1 == slot_count();
  }
  Status ConvertCell(size_t slot, std::string_view text, TableRow& row);

  TableOptions options_;
  size_t field_count_;
  std::vector<std::string> names_;
  std::vector<model::CategoryRules> category_rules_;  // By slot, for the categorical fields.
  std::vector<std::string> normalized_id_columns_;
  absl::flat_hash_map<std::string, size_t> exact_slots_;
  // Nullopt if several names have this normalized form.
  absl::flat_hash_map<std::string, std::optional<size_t>> normalized_slots_;
  // For each value of last_slot_, the slot that last followed it. Objects that keep one order of
  // keys thus need no lookup.
  std::vector<std::optional<size_t>> next_slots_;
  LabelParser labels_;
  std::vector<Occurrences> slot_occurrences_;
  std::vector<Occurrences> id_occurrences_;
  std::vector<std::pair<std::string, Occurrences>> ignored_columns_;
  absl::flat_hash_map<std::string, size_t> ignored_column_indices_;
  uint64_t line_count_ = 0;  // Calls of StartColumns.
  // Of the current header or object.
  uint64_t line_number_ = 0;
  size_t last_slot_ = 0;  // slot_count() before the first.
  bool has_field_ = false;
  std::optional<std::string> first_ignored_column_;
};

}  // namespace neurocut::tools
