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

struct NumberTableOptions {
  // The names of one or two ids, and then of the value.
  std::vector<std::string_view> columns;
  // Otherwise a last line without a line feed counts as truncated.
  bool allows_missing_line_feed = false;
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
