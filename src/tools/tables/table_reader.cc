#include "tools/tables/table_reader.h"

#include "api/http/json_reader.h"
#include "base/bytes.h"
#include "base/text_lines.h"
#include "model/timestamps.h"
#include "tools/tables/column_map.h"
#include "tools/tables/csv_reader.h"
#include "tools/tables/line_reader.h"
#include "tools/tables/row_order.h"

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

class JsonLinesReader final : public TableReader {
 public:
  // `lines` is at the first row, or at the end of an empty input.
  JsonLinesReader(LineReader lines, TableOptions options)
      : lines_(std::move(lines)), columns_(std::move(options)) {}

  StatusOr<bool> ReadRow(TableRow& row) override {
    if (!std::exchange(is_at_first_row_, false)) {
      ASSIGN_OR_RETURN(const bool has_line, lines_.ReadNonBlankLine());
      if (!has_line) {
        RETURN_IF_ERROR(AddContext(columns_.CheckRenamedFields(), lines_.name()));
        return false;
      }
    }
    columns_.StartRow(lines_.line_number(), row);
    columns_.StartColumns(row.line_number);
    // A writer may append the line ending later.
    const std::string_view line = lines_.line();
    row.text_hash = HashBytes(line.substr(0, line.find_last_not_of(" \t\r") + 1));
    Status status = api::ReadDocument(
        parser_, lines_.line(), [&](api::JsonMember& member) { return ReadMember(member, row); });
    if (status.ok()) status = columns_.FinishColumns();
    if (status.ok()) return true;
    // CR is valid JSON white space, so it is reported only for a line that fails.
    const Status ending_status = CheckLineEnding(lines_.line());
    return lines_.AddLocation(ending_status.ok() ? status : ending_status, row.line_number);
  }

  Status ReportSummary(const NoteHandler& on_note) const override {
    return columns_.ReportSummary(on_note);
  }

 private:
  Status ReadMember(api::JsonMember& member, TableRow& row) {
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
    const bool is_unquoted_time = use.slot && columns_.IsTimestamp(*use.slot) &&
                                  !api::GetToken(member.value()).starts_with('"');
    RETURN_IF_ERROR(ReadCellText(member.value(), key, text));
    if (use.id_index) row.ids[*use.id_index] = text;
    std::string buffer;
    if (is_unquoted_time) text = model::ExpandJsonTime(text, buffer);
    return use.slot ? columns_.SetCell(*use.slot, text, row) : OkStatus();
  }

  Status KeepOtherCell(api::JsonValue& value, std::string_view key, TableRow& row) const {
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

  LineReader lines_;
  ColumnMap columns_;
  simdjson::ondemand::parser parser_;
  bool is_at_first_row_ = !lines_.line().empty();
};

StatusOr<std::unique_ptr<TableReader>> OpenInFileOrder(const std::string& path,
                                                       TableOptions options) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::Open(path, options.on_slow_input));
  ASSIGN_OR_RETURN(const bool has_line, lines.ReadNonBlankLine());
  if (!has_line && options.accepts_empty_input) {
    return std::make_unique<JsonLinesReader>(std::move(lines), std::move(options));
  }
  if (!has_line) return MakeError(StatusCode::kInvalidArgument, "{} is empty", lines.name());
  const std::string_view start =
      std::string_view(lines.line()).substr(lines.line().find_first_not_of(" \t\r"), 2);
  if (start == "[" || start == "[\r" || start == "[{") {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is a JSON array; write JSON Lines, with one object on each line",
                     lines.name());
  }
  if (start.starts_with('{')) {
    return std::make_unique<JsonLinesReader>(std::move(lines), std::move(options));
  }
  if (options.has_array_values) {
    return MakeError(StatusCode::kInvalidArgument,
                     R"(the model has no [features], so each line of {} must be a JSON object )"
                     R"(with "indices" and "values")",
                     lines.name());
  }
  return OpenCsvReader(std::move(lines), std::move(options));
}

}  // namespace

StatusOr<std::unique_ptr<TableReader>> TableReader::Open(const std::string& path,
                                                         TableOptions options) {
  RETURN_IF_ERROR(LabelParser(options.positive_value, options.negative_values).CheckLabelsDiffer());
  const RowOrder order = options.row_order;
  ASSIGN_OR_RETURN(auto table, OpenInFileOrder(path, std::move(options)));
  return ApplyRowOrder(std::move(table), order);
}

TransactionWriter::TransactionWriter(const model::FeatureSettings& features)
    : categorical_count_(features.categorical.size()) {
  for (const auto* names : {&features.categorical, &features.numeric}) {
    for (const std::string& name : *names) {
      api::AppendJsonString(name, keys_.emplace_back());
      keys_.back() += ':';
    }
  }
}

void TransactionWriter::AppendTransaction(const TableRow& row, std::string& output) const {
  output += '{';
  for (size_t index = 0; index < keys_.size(); ++index) {
    if (row.values[index].empty()) continue;
    if (output.back() != '{') output += ',';
    output += keys_[index];
    if (index < categorical_count_) {
      api::AppendJsonString(row.values[index], output);
    } else {
      output += row.values[index];
    }
  }
  output += '}';
}

}  // namespace neurocut::tools
