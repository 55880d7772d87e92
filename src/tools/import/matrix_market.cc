#include "tools/import/matrix_market.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>

#include <string>
#include <vector>

#include "api/http/json_text.h"

namespace neurocut::tools {
namespace {

auto SplitAtBlanks(std::string_view line) {
  return absl::StrSplit(absl::string_view(line.data(), line.size()), absl::ByAnyChar(" \t\r"),
                        absl::SkipEmpty());
}

}  // namespace

bool ResemblesMatrixBanner(std::string_view line) {
  std::string letters = absl::AsciiStrToLower(std::string(line));
  std::erase_if(letters, [](char character) { return !absl::ascii_isalpha(character); });
  return letters.starts_with("matrixmarket") || letters.contains("matrixcoordinate");
}

StatusOr<MatrixField> ParseMatrixBanner(std::string_view line) {
  const std::vector<std::string> words = SplitAtBlanks(line);
  if (words.empty() || (words[0] != "%%MatrixMarket" && words[0] != "%MatrixMarket")) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a Matrix Market file must start with the word %%MatrixMarket, not with {}",
                     api::QuoteExcerpt(line));
  }
  const std::string type =
      absl::AsciiStrToLower(absl::StrJoin(words.begin() + 1, words.end(), " "));
  if (type == "matrix coordinate real general") return MatrixField::kReal;
  if (type == "matrix coordinate integer general") return MatrixField::kInteger;
  if (type == "matrix coordinate pattern general") return MatrixField::kPattern;
  return MakeError(StatusCode::kInvalidArgument,
                   "unsupported Matrix Market header; a file may hold one \"matrix coordinate\" "
                   "of real, integer or pattern values with \"general\" symmetry");
}

Status CheckMatrixLine(std::string_view line, MatrixField field) {
  size_t cell_index = 0;
  for (const absl::string_view word : SplitAtBlanks(line)) {
    const std::string_view cell(word.data(), word.size());
    const bool is_index = cell_index++ < 2;
    const bool is_real = !is_index && field == MatrixField::kReal;
    if (cell.starts_with('+') || (is_index && cell.starts_with('-')) ||
        cell.find_first_not_of(is_real ? "0123456789.-+eE" : "0123456789-") !=
            std::string_view::npos) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} is not a Matrix Market {}; a line has plain numbers, separated by "
                       "blanks, and comments start with % and precede the size line",
                       api::QuoteExcerpt(cell), is_real ? "real number" : "integer");
    }
  }
  return OkStatus();
}

}  // namespace neurocut::tools
