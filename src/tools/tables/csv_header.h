// Finding a CSV file's header below a title, comments or a report's filter lines.
#pragma once

#include <cstdint>
#include <deque>
#include <string>

#include "tools/tables/column_map.h"
#include "tools/tables/line_reader.h"

namespace neurocut::tools {

struct NumberedLine {
  std::string text;
  uint64_t line_number = 0;
};

struct CsvStart {
  char delimiter = ',';
  bool has_preamble = false;  // Lines that are not blank precede the header.
  // The header, and the lines after it that the search has read. Only the last may be an error.
  std::deque<StatusOr<NumberedLine>> lines;
};

// Of the first lines, the header is the one that names the most slots of `columns`, and then has
// the most cells. The choice is thus the same whether `columns` has the fields or only the label.
// Fails if a line above it may be a row. `lines` must be at the first line that is not blank.
StatusOr<CsvStart> FindCsvHeader(LineReader& lines, const ColumnMap& columns);

}  // namespace neurocut::tools
