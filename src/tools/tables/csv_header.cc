#include "tools/tables/csv_header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "api/http/json_text.h"
#include "tools/tables/cell_text.h"
#include "tools/tables/csv_records.h"

namespace neurocut::tools {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr uint64_t kMaxHeaderLineNumber = 20;

// The record that starts on one line, split at one delimiter.
struct LineShape {
  std::vector<std::string> cells;
  size_t slot_count = 0;  // Distinct slots that its cells name.
  size_t cell_count = 0;  // Without trailing empty cells.
  size_t line_count = 1;
  bool has_number = false;

  std::pair<size_t, size_t> GetRank() const { return {slot_count, cell_count}; }
};

LineShape MeasureLine(const CsvStart& start, size_t line_index, char delimiter,
                      const ColumnMap& columns) {
  CsvRecordParser parser(delimiter);
  size_t end_index = line_index;
  for (; parser.records().empty() && end_index < start.lines.size(); ++end_index) {
    if (!parser.ParseLine(start.lines[end_index]->text, 1)) break;
  }
  if (parser.records().empty()) return {};
  LineShape shape{.cells = std::move(parser.records().front().cells),
                  .line_count = std::max<size_t>(end_index - line_index, 1)};
  std::set<size_t> slots;
  for (size_t index = 0; index < shape.cells.size(); ++index) {
    const std::string& cell = shape.cells[index];
    if (const std::optional<size_t> slot = columns.FindSlot(cell)) slots.insert(*slot);
    if (!cell.empty()) shape.cell_count = index + 1;
    const auto number = ParseNumericCell(cell, columns.options().has_decimal_comma);
    shape.has_number |= number.ok() && number->has_value();
  }
  shape.slot_count = slots.size();
  return shape;
}

// Whether `line` has as many cells and values as `row`, and a number or a value of `row`.
bool ResemblesRow(const LineShape& line, const LineShape& row) {
  if (row.cell_count < 2 || line.cells.size() != row.cells.size() ||
      line.cell_count < row.cell_count) {
    return false;
  }
  for (size_t index = 0; index < row.cell_count; ++index) {
    if (!row.cells[index].empty() && line.cells[index] == row.cells[index]) return true;
  }
  return line.has_number;
}

Status MakeNoHeaderError(const LineReader& lines, const ColumnMap& columns) {
  if (columns.field_count() == 0) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no header with the label column {}",
                     lines.name(), api::QuoteExcerpt(columns.options().label_column));
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "{} is neither JSON Lines nor CSV with a header that names a field of the model; "
      "the fields are {}",
      lines.name(), fmt::join(columns.ListMissingFields(), ", "));
}

// Sorting a file moves rows above its header, and concatenation puts a narrower table there.
Status RemovePreamble(size_t line_count, const LineShape& header, const LineReader& lines,
                      const ColumnMap& columns, CsvStart& start) {
  size_t row_cell_count = header.cell_count;
  std::vector<LineShape> rows;
  for (size_t index = line_count + header.line_count; index < start.lines.size();
       index += rows.back().line_count) {
    rows.push_back(MeasureLine(start, index, start.delimiter, columns));
  }
  for (; line_count > 0; --line_count, start.lines.pop_front()) {
    const NumberedLine& line = *start.lines.front();
    const LineShape shape = MeasureLine(start, 0, start.delimiter, columns);
    const bool may_be_row =
        (shape.has_number && shape.cell_count >= row_cell_count) ||
        std::ranges::any_of(rows, [&](const LineShape& row) { return ResemblesRow(shape, row); });
    if (may_be_row) {
      return lines.AddLocation(
          MakeError(StatusCode::kInvalidArgument,
                    "the line may be a row, but the header is on line {}; put the header first",
                    line.line_number + line_count),
          line.line_number);
    }
    if (shape.slot_count > 0 && (shape.slot_count > 1 || shape.cell_count > 2)) {
      row_cell_count = std::min(row_cell_count, shape.cell_count);
    }
    start.has_preamble = true;
  }
  return OkStatus();
}

}  // namespace

StatusOr<CsvStart> FindCsvHeader(LineReader& lines, const ColumnMap& columns) {
  CsvStart start;
  StatusOr<bool> has_line = true;
  while (has_line.value_or(false)) {
    start.lines.emplace_back(NumberedLine{std::move(lines.line()), lines.line_number()});
    if (lines.line_number() >= kMaxHeaderLineNumber) break;
    has_line = lines.ReadLine();
  }
  LineShape header;
  size_t header_index = 0;
  for (size_t index = 0; index < start.lines.size(); ++index) {
    for (const char delimiter : kDelimiters) {
      LineShape shape = MeasureLine(start, index, delimiter, columns);
      if (shape.GetRank() <= header.GetRank()) continue;
      header = std::move(shape);
      header_index = index;
      start.delimiter = delimiter;
    }
  }
  if (header.slot_count == 0) {
    return has_line.ok() ? MakeNoHeaderError(lines, columns) : has_line.status();
  }
  RETURN_IF_ERROR(RemovePreamble(header_index, header, lines, columns, start));
  if (!has_line.ok()) start.lines.emplace_back(has_line.status());
  return start;
}

}  // namespace neurocut::tools
