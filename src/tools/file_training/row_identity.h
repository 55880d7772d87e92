// The keys of a row that has an id. Clusters store them, so after any change to these hashes an id
// that was learned before is learned again, or is refused as changed.
#pragma once

#include <array>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "model/categories.h"
#include "runtime/row_key.h"
#include "tools/file_training/event_time.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

struct RowIdentity {
  std::string normalized_id;
  runtime::RowKey key;
  // Of the other reading of the row's numbers. For most rows it equals that of `key`.
  uint32_t second_value_hash = 0;
};

// Gives a row a common key in CSV and in JSON Lines. Not thread-safe.
class RowKeyHasher {
 public:
  // `options` are those of the rows' reader.
  explicit RowKeyHasher(const TableOptions& options);

  // Fails for an empty `id`, and for one that is a rounded number.
  StatusOr<RowIdentity> HashRow(std::string_view id, const TableRow& row,
                                const std::optional<EventTime>& time);
  // Hashes the label, weight, fields and time, once for each reading of the row's numbers.
  std::array<uint64_t, 2> HashValues(const TableRow& row, const std::optional<EventTime>& time);

 private:
  void AppendText(std::string_view text);
  void AppendNumber(std::string_view text);
  void AppendField(size_t slot, const std::string& text);

  size_t categorical_count_;
  size_t first_timestamp_slot_;
  bool has_array_values_;
  // Without added fields, so that an addition changes no learned row's key.
  std::vector<size_t> hashed_slots_;
  // By slot. Absent for a field that is read verbatim.
  std::vector<std::optional<model::CategoryRules>> category_rules_;
  std::array<std::string, 2> readings_;  // The bytes that each reading of the values hashes.
  std::string buffer_;
};

}  // namespace neurocut::tools
