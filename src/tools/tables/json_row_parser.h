// Conversion of one JSON object, such as a line of a file or a Kafka message, to a row.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "api/http/json_reader.h"
#include "tools/tables/column_map.h"

namespace neurocut::tools {

// It can be used again after an error. Not thread-safe.
class JsonRowParser {
 public:
  explicit JsonRowParser(TableOptions options) : columns_(std::move(options)) {}

  // `line_number` must be positive, and increase with each call. Only the capacity of `text`
  // changes, and `row` may refer to it.
  Status ParseRow(std::string& text, uint64_t line_number, TableRow& row);
  const ColumnMap& columns() const { return columns_; }

 private:
  Status ReadMember(api::JsonMember& member, TableRow& row);
  Status KeepOtherCell(api::JsonValue& value, std::string_view key, TableRow& row) const;

  ColumnMap columns_;
  simdjson::ondemand::parser parser_;
};

}  // namespace neurocut::tools
