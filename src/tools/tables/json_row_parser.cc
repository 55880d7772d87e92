#include "tools/tables/json_row_parser.h"

#include "model/timestamps.h"

namespace neurocut::tools {
namespace {

Status ReadNumberArray(api::JsonValue& value, std::string_view name, std::string& spelling) {
  spelling = "[";
  RETURN_IF_ERROR(api::ReadArray(value, name, [&](api::JsonValue& element) {
    const std::string_view token = api::GetToken(element);
    if (!api::IsJsonNumber(token))
      return MakeError(StatusCode::kInvalidArgument, "expected a number");
    spelling.append(spelling.size() > 1 ? "," : "").append(token);
    return OkStatus();
  }));
  spelling += ']';
  return OkStatus();
}

// Python's json module writes a missing float as NaN.
Status ReadCellText(api::JsonValue& value, std::string_view key, std::string_view& text) {
  text = {};
  const Status status =
      api::GetToken(value) == "NaN" ? OkStatus() : api::ReadScalarText(value, text);
  return status.ok() ? status : AddContext(status, "column " + api::QuoteExcerpt(key));
}

}  // namespace

Status JsonRowParser::ParseRow(std::string& text, uint64_t line_number, TableRow& row) {
  columns_.StartRow(line_number, row);
  columns_.StartColumns(line_number);
  RETURN_IF_ERROR(api::ReadDocument(
      parser_, text, [&](api::JsonMember& member) { return ReadMember(member, row); }));
  return columns_.FinishColumns();
}

Status JsonRowParser::ReadMember(api::JsonMember& member, TableRow& row) {
  std::string_view key;
  RETURN_IF_ERROR(api::ReadKey(member, key));
  ASSIGN_OR_RETURN(const ColumnUse use, columns_.AddColumn(key));
  std::string_view text;
  if (!use.slot && !use.id_index) {
    return columns_.options().keeps_other_cells ? KeepOtherCell(member.value(), key, row)
                                                : OkStatus();
  }
  if (columns_.options().has_array_values && use.slot && columns_.IsNumeric(*use.slot)) {
    return ReadNumberArray(member.value(), key, row.values[*use.slot]);
  }
  const bool is_unquoted = !api::GetToken(member.value()).starts_with('"');
  RETURN_IF_ERROR(ReadCellText(member.value(), key, text));
  if (use.id_index) {
    row.ids[*use.id_index] = text;
    const TableOptions& options = columns_.options();
    if (options.id_columns[*use.id_index] == options.time_column) row.has_json_time = is_unquoted;
  }
  std::string buffer;
  if (is_unquoted && use.slot && columns_.IsTimestamp(*use.slot))
    text = model::ExpandJsonTime(text, buffer);
  return use.slot ? columns_.SetCell(*use.slot, text, row) : OkStatus();
}

Status JsonRowParser::KeepOtherCell(api::JsonValue& value, std::string_view key,
                                    TableRow& row) const {
  const std::string_view token = api::GetToken(value);
  if (token == "{" || token == "[") {
    row.nested_keys.push_back(key);
    return OkStatus();
  }
  std::string_view text;
  const Status status = ReadCellText(value, key, text);
  row.other_cells.emplace_back(key, status.ok() ? text : token);
  return columns_.AreOtherColumnsIgnored() ? OkStatus() : status;
}

}  // namespace neurocut::tools
