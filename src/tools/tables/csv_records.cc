#include "tools/tables/csv_records.h"

#include <utility>

#include "api/http/json_text.h"
#include "base/status.h"

namespace neurocut::tools {

CsvRecordParser::CsvRecordParser(char delimiter) {
  NEUROCUT_CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
  csv_set_delim(&parser_, delimiter);
  // libcsv grows its buffer by a fixed step.
  csv_set_blk_size(&parser_, 64 << 10);
}

bool CsvRecordParser::ParseLine(std::string_view line, uint64_t line_number) {
  line_number_ = line_number;
  const size_t ending_offset = line.find_last_not_of('\r') + 1;
  may_have_line_break_ = record_.line_number != 0 || line.substr(0, ending_offset).contains('\r');
  if (record_.line_number == 0) record_.line_number = line_number;
  if (!ParseBytes(line.substr(0, ending_offset))) return false;
  // libcsv ends a record at each CR and each LF, but one line ending completes one record.
  const size_t max_record_count = records_.size() + 1;
  if (!ParseBytes(line.substr(ending_offset)) || !ParseBytes("\n")) return false;
  if (records_.size() > max_record_count) records_.resize(max_record_count);
  return true;
}

bool CsvRecordParser::ParseBytes(std::string_view bytes) {
  return csv_parse(&parser_, bytes.data(), bytes.size(), AddCell, AddRecord, this) == bytes.size();
}

void CsvRecordParser::AddCell(void* text, size_t size, void* self) {
  static_cast<CsvRecordParser*>(self)->record_.cells.emplace_back(
      std::string_view(static_cast<const char*>(text), size));
}

void CsvRecordParser::AddRecord(int terminator, void* self) {
  CsvRecordParser& parser = *static_cast<CsvRecordParser*>(self);
  const size_t cell_count = parser.record_.cells.size();
  parser.record_.may_have_line_break = parser.may_have_line_break_;
  parser.records_.push_back(std::move(parser.record_));
  parser.record_ = {.line_number = terminator == '\n' ? 0 : parser.line_number_};
  parser.record_.cells.reserve(cell_count);
}

bool MayBeSeveralRows(const CsvRecord& record, char delimiter, size_t cell_count) {
  if (!record.may_have_line_break) return false;
  size_t row_count = 0;
  size_t line_cell_count = 0;
  for (const std::string& cell : record.cells) {
    ++line_cell_count;
    if (!cell.contains('\n') && !cell.contains('\r')) continue;
    bool is_blank = false;
    for (const char byte : cell) {
      if (byte != '\n' && byte != '\r') {
        is_blank &= byte == ' ';
        line_cell_count += byte == delimiter ? 1 : 0;
      } else if (!std::exchange(is_blank, true)) {
        if (std::exchange(line_cell_count, 1) < cell_count) return false;
        ++row_count;
      }
    }
  }
  return row_count > 0 && line_cell_count >= cell_count;
}

void AppendCsvCell(std::string_view text, std::string& output) {
  if (text.find_first_of(",;\" \t\r\n") == std::string_view::npos) {
    output += text;
    return;
  }
  std::string quoted(2 * text.size() + 2, '\0');
  output.append(quoted, 0, csv_write(quoted.data(), quoted.size(), text.data(), text.size()));
}

bool IsSpreadsheetFormula(std::string_view text) {
  return text.find_first_of("=+-@\t\r") == 0 && !api::ParseFiniteNumber(text);
}

}  // namespace neurocut::tools
