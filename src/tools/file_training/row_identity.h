// The keys of a row that has an id. Clusters store them, so after any change to these hashes an id
// that was learned before is learned again, or is refused as changed.
#pragma once

#include <absl/container/inlined_vector.h>

#include <array>
#include <optional>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "model/categories.h"
#include "runtime/row_key.h"
#include "tools/file_training/event_time.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

// Of a row's label, weight, fields and time.
struct ValueHashes {
  // One for each reading of the row's numbers. For most rows they are equal.
  std::array<uint32_t, 2> readings{};
  uint32_t opposite_label = 0;  // The first reading, if the row had the other label.
};

struct RowIdentity {
  std::string normalized_id;
  runtime::RowKey key;
  // For subsets of the added fields that have a value. The first has none, and the last all. A row
  // is learned with the last, so one that was learned before a value existed has another one.
  absl::InlinedVector<ValueHashes, 1> value_hashes;
};

// Gives a row a common key in CSV and in JSON Lines. Not thread-safe.
class RowKeyHasher {
 public:
  // `options` are those of the rows' reader. `added_names` are all added fields of the model, also
  // one that the reader ignores, because a row's hash has the index of each.
  RowKeyHasher(const TableOptions& options, std::span<const std::string> added_names);

  // Fails for an empty `id`, and for one that is a rounded number.
  StatusOr<RowIdentity> HashRow(std::string_view id, const TableRow& row,
                                const std::optional<EventTime>& time);
  // Hashes the label, weight, time and the fields that were not added, once for each reading of the
  // row's numbers.
  std::array<uint64_t, 2> HashValues(const TableRow& row, const std::optional<EventTime>& time);

 private:
  void AppendValues(const TableRow& row, const std::optional<EventTime>& time);
  ValueHashes HashReadings();
  // Extends readings_ by each nonempty subset of `added_indices`, or without `allows_gaps` by each
  // prefix. The whole set comes last.
  void AppendSubsetHashes(const TableRow& row, std::span<const size_t> added_indices,
                          bool allows_gaps, RowIdentity& identity);
  void AppendText(std::string_view text);
  void AppendNumber(std::string_view text);
  // A category such as NULL is no value.
  bool HasValue(size_t slot, const std::string& text);
  void AppendField(size_t slot, const std::string& text);

  size_t categorical_count_;
  size_t first_timestamp_slot_;
  bool has_array_values_;
  std::vector<size_t> original_slots_;
  std::vector<std::optional<size_t>> added_slots_;  // Oldest first. Absent if ignored.
  // By slot. Absent for a field that is read verbatim.
  std::vector<std::optional<model::CategoryRules>> category_rules_;
  std::array<std::string, 2> readings_;  // The bytes that each reading of the values hashes.
  std::string buffer_;
};

}  // namespace neurocut::tools
