#include "tools/client/csv_header.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <set>

#include "api/http/json_text.h"
#include "tools/client/cell_text.h"
#include "tools/client/csv_records.h"

namespace neurocut::tools {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
constexpr uint64_t kMaxHeaderLineNumber = 20;

// One line, split at one delimiter.
struct LineShape {
  size_t slot_count = 0;  // Distinct slots that its cells name.
  size_t cell_count = 0;  // Without trailing empty cells.
  bool has_number = false;

  std::pair<size_t, size_t> GetRank() const { return {slot_count, cell_count}; }
};

LineShape MeasureLine(std::string_view line, char delimiter, const ColumnMap& columns) {
  CsvRecordParser parser(delimiter);
  parser.ParseLine(line, 1);
  if (parser.records().empty()) return {};
  LineShape shape;
  std::set<size_t> slots;
  const std::vector<std::string>& cells = parser.records().front().cells;
  for (size_t index = 0; index < cells.size(); ++index) {
    if (const std::optional<size_t> slot = columns.FindSlot(cells[index])) slots.insert(*slot);
    if (!cells[index].empty()) shape.cell_count = index + 1;
    const auto number = ParseNumericCell(cells[index], columns.options().has_decimal_comma);
    shape.has_number |= number.ok() && number->has_value();
  }
  shape.slot_count = slots.size();
  return shape;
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
  for (; line_count > 0; --line_count, start.lines.pop_front()) {
    const NumberedLine& line = *start.lines.front();
    const LineShape shape = MeasureLine(line.text, start.delimiter, columns);
    if (shape.has_number && shape.cell_count >= row_cell_count && !line.text.starts_with('#')) {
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
  LineShape header;
  size_t header_index = 0;
  StatusOr<bool> has_line = true;
  while (has_line.value_or(false)) {
    for (const char delimiter : kDelimiters) {
      const LineShape shape = MeasureLine(lines.line(), delimiter, columns);
      if (shape.GetRank() <= header.GetRank()) continue;
      header = shape;
      header_index = start.lines.size();
      start.delimiter = delimiter;
    }
    start.lines.emplace_back(NumberedLine{std::move(lines.line()), lines.line_number()});
    if (lines.line_number() >= kMaxHeaderLineNumber) break;
    has_line = lines.ReadLine();
  }
  if (header.slot_count == 0) {
    return has_line.ok() ? MakeNoHeaderError(lines, columns) : has_line.status();
  }
  if (!has_line.ok()) start.lines.emplace_back(has_line.status());
  RETURN_IF_ERROR(RemovePreamble(header_index, header, lines, columns, start));
  return start;
}

}  // namespace neurocut::tools
