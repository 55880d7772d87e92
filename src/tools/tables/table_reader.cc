#include "tools/tables/table_reader.h"

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "base/text_lines.h"
#include "tools/tables/csv_reader.h"
#include "tools/tables/json_row_parser.h"
#include "tools/tables/line_reader.h"
#include "tools/tables/row_order.h"

namespace neurocut::tools {
namespace {

class JsonLinesReader final : public TableReader {
 public:
  // `lines` is at the first row, or at the end of an empty input.
  JsonLinesReader(LineReader lines, TableOptions options)
      : lines_(std::move(lines)), parser_(std::move(options)) {}

  StatusOr<bool> ReadRow(TableRow& row) override {
    if (!std::exchange(is_at_first_row_, false)) {
      ASSIGN_OR_RETURN(const bool has_line, lines_.ReadNonBlankLine());
      if (!has_line) {
        RETURN_IF_ERROR(AddContext(parser_.columns().CheckRenamedFields(), lines_.name()));
        return false;
      }
    }
    // A writer may append the line ending later.
    const std::string_view line = lines_.line();
    row.text_hash = HashBytes(line.substr(0, line.find_last_not_of(" \t\r") + 1));
    const Status status = parser_.ParseRow(lines_.line(), lines_.line_number(), row);
    if (status.ok()) return true;
    // CR is valid JSON white space, so it is reported only for a line that fails.
    const Status ending_status = CheckLineEnding(lines_.line());
    return lines_.AddLocation(ending_status.ok() ? status : ending_status, row.line_number);
  }

  Status ReportSummary(const NoteHandler& on_note) const override {
    return parser_.columns().ReportSummary(on_note);
  }

 private:
  LineReader lines_;
  JsonRowParser parser_;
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
