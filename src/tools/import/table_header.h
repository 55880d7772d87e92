// Finding the columns of a number table by their names.
#pragma once

#include <array>
#include <cstddef>
#include <optional>
#include <span>
#include <string_view>

#include "base/status.h"

namespace neurocut::tools {

struct TableHeader {
  std::array<size_t, 3> cell_indices = {0, 1, 2};  // By column.
  size_t cell_count = 0;                           // Of each row.
  std::array<bool, 3> is_named = {};               // By column.
};

// A cell names one of the at most three `columns` if its first word is that name or a usual
// synonym. Columns without a name take the remaining cells in order. Further cells are accepted
// only if every column is named. Fails if two cells name one column.
StatusOr<TableHeader> ParseTableHeader(std::string_view line,
                                       std::span<const std::string_view> columns);

// Returns nullopt if the comment `line` is prose. It is a header only if it names every id column.
// Fails if it is no such header, but suggests that the target precedes the source, or has words for
// the id columns in another order than `columns`.
StatusOr<std::optional<TableHeader>> ParseCommentHeader(std::string_view line,
                                                        std::span<const std::string_view> columns);

// Gets the successive comments that are no header. Not thread-safe.
class CommentOrderChecker {
 public:
  // Fails if the second of `columns` is named before the first, among all comments or among the
  // entries of a list, such as "1. dst".
  Status CheckComment(std::string_view line, std::span<const std::string_view> columns);

 private:
  std::string_view first_mentioned_column_;
  std::string_view first_listed_column_;
};

}  // namespace neurocut::tools
