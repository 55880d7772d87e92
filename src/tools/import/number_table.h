// Streaming input of text files whose rows are some ids and then one value.
#pragma once

#include <absl/functional/function_ref.h>

#include <array>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace neurocut::tools {

struct NumberRow {
  std::array<uint64_t, 2> ids{};
  float value = 0;
};

// The meaning of a first line 0,1,2, which is also the header that pandas gives unnamed columns.
enum class IndexRow { kUndeclared, kHeader, kData };

// What the user declares about text that is otherwise refused as ambiguous.
struct TableDeclarations {
  // Otherwise a last line without a line feed counts as truncated.
  bool allows_missing_line_feed = false;
  // An id such as 1e+05 omits only zeros.
  bool has_exact_ids = false;
  IndexRow index_row = IndexRow::kUndeclared;
};

struct NumberTableOptions {
  // The names of one or two ids, and then of the value.
  std::vector<std::string_view> columns;
  TableDeclarations declarations;
};

struct MatrixShape {
  uint64_t row_count = 0;
  uint64_t column_count = 0;
};

// Reads a Matrix Market coordinate file, or rows separated by commas, semicolons, tabs or spaces.
// Skips blank lines, comments that start with '#' or '%', and a header, which may reorder the
// columns. Values must be finite and within kMaxParameter. Returns a Matrix Market file's shape.
// A `path` that ends in .mtx must be Matrix Market.
//
// Stops at the first error, its own or one of `visit_row`, and adds the file and line to it.
StatusOr<std::optional<MatrixShape>> ReadNumberTable(
    const std::string& path, const NumberTableOptions& options,
    absl::FunctionRef<Status(const NumberRow&)> visit_row);

}  // namespace neurocut::tools
