// Finding the columns of a number table by their names.
#pragma once

#include <array>
#include <cstddef>
#include <span>
#include <string_view>

#include "base/status.h"

namespace neurocut::tools {

struct TableHeader {
  std::array<size_t, 3> cell_indices = {0, 1, 2};  // By column.
  size_t cell_count = 0;                           // Of each row.
  size_t named_column_count = 0;
};

// A cell names one of the at most three `columns` if its first word is that name or a usual
// synonym. Columns without a name take the remaining cells in order. Further cells are accepted
// only if every column is named. Fails if two cells name one column.
StatusOr<TableHeader> ParseTableHeader(std::string_view line,
                                       std::span<const std::string_view> columns);

// Whether the comment `line` lists the columns, even if ParseTableHeader refuses their names.
bool ResemblesHeader(std::string_view line, std::span<const std::string_view> columns);

}  // namespace neurocut::tools
