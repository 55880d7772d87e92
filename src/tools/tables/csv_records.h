// The syntax of CSV: lines to records, and cells to text.
#pragma once

#include <csv.h>

#include <cstdint>
#include <deque>
#include <string>
#include <string_view>
#include <vector>

namespace neurocut::tools {

struct CsvRecord {
  std::vector<std::string> cells;   // None for a blank line.
  uint64_t line_number = 0;         // Of its first line.
  bool may_have_line_break = true;  // False only if no cell has a CR or an LF.
};

// Splits lines into records with libcsv. Not thread-safe.
class CsvRecordParser {
 public:
  explicit CsvRecordParser(char delimiter);
  CsvRecordParser(const CsvRecordParser&) = delete;
  CsvRecordParser& operator=(const CsvRecordParser&) = delete;
  ~CsvRecordParser() { csv_free(&parser_); }

  // Appends the records that `line` completes. Returns false for misplaced quotes.
  bool ParseLine(std::string_view line, uint64_t line_number);

  // The first line of a record that a quoted cell keeps open, or 0.
  uint64_t open_line_number() const { return record_.line_number; }
  std::deque<CsvRecord>& records() { return records_; }

 private:
  bool ParseBytes(std::string_view bytes);
  static void AddCell(void* text, size_t size, void* self);
  static void AddRecord(int terminator, void* self);

  csv_parser parser_{};
  uint64_t line_number_ = 0;
  bool may_have_line_break_ = false;  // For the records that the current line completes.
  CsvRecord record_;
  std::deque<CsvRecord> records_;
};

// Whether `record` has several lines that are not blank, and each has at least `cell_count` cells
// if the quotes around the line breaks are ordinary text.
bool MayBeSeveralRows(const CsvRecord& record, char delimiter, size_t cell_count);

// Appends `text` as one cell of a comma-separated record, quoted if it needs to be.
void AppendCsvCell(std::string_view text, std::string& output);

// Whether a spreadsheet would evaluate a cell with `text`.
bool IsSpreadsheetFormula(std::string_view text);

}  // namespace neurocut::tools
