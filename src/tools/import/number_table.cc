#include "tools/import/number_table.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <charconv>
#include <cmath>
#include <map>
#include <numeric>

#include "api/http/json_text.h"
#include "base/text_lines.h"
#include "model/arithmetic.h"
#include "tools/import/matrix_market.h"
#include "tools/import/table_header.h"
#include "tools/tables/csv_records.h"
#include "tools/tables/line_reader.h"

namespace neurocut::tools {
namespace {

constexpr StatusCode kInvalid = StatusCode::kInvalidArgument;

bool IsBlank(char character) { return character == ' ' || character == '\t' || character == '\r'; }
bool IsDelimiter(char character) { return character == ',' || character == ';'; }

// A run of blanks separates like one delimiter. Removes the quotes around a cell.
void SplitCells(std::string_view line, std::vector<std::string_view>& cells) {
  cells.clear();
  const char* position = std::find_if_not(line.begin(), line.end(), IsBlank);
  while (position != line.end()) {
    const char* end = std::find_if(position, line.end(), [](char character) {
      return IsBlank(character) || IsDelimiter(character);
    });
    std::string_view cell(position, end);
    if (cell.size() >= 2 && cell.front() == '"' && cell.back() == '"') {
      cell = cell.substr(1, cell.size() - 2);
    }
    cells.push_back(cell);
    position = std::find_if_not(end, line.end(), IsBlank);
    if (position != line.end() && IsDelimiter(*position)) {
      position = std::find_if_not(position + 1, line.end(), IsBlank);
    }
  }
}

// Splits only at `delimiter`, and not within quotes. If that is a space, it splits at runs of
// blanks.
StatusOr<std::vector<std::string>> SplitRecord(std::string line, char delimiter) {
  if (delimiter == ' ') std::ranges::replace(line, '\t', ' ');
  CsvRecordParser parser(delimiter);
  if (!parser.ParseLine(line, 1) || parser.records().empty()) {
    return MakeError(kInvalid,
                     "a quoted cell does not end at a delimiter or at the end of its line");
  }
  std::vector<std::string> cells = std::move(parser.records().front().cells);
  if (delimiter == ' ') std::erase(cells, "");
  return cells;
}

char FindDelimiter(std::string_view header) {
  const size_t index = header.find_first_of(",;\t");
  return index < header.find_last_not_of(",; \t\r") ? header[index] : ' ';
}

template <typename Number>
std::optional<Number> ParseCell(std::string_view cell) {
  if (cell.starts_with('+') && !cell.starts_with("+-")) cell.remove_prefix(1);
  Number number{};
  const auto [end, error] = std::from_chars(cell.begin(), cell.end(), number);
  return error == std::errc() && end == cell.end() ? std::optional(number) : std::nullopt;
}

// numpy.savetxt writes ids like 1.200000e+01.
std::optional<uint64_t> ParseId(std::string_view cell) {
  if (const auto id = ParseCell<uint64_t>(cell)) return id;
  const double number = ParseCell<double>(cell).value_or(-1);
  if (number >= 0 && number < 0x1p53 && number == std::floor(number)) return number;
  return std::nullopt;
}

// Scientific notation that ends before the units digit is exact from R, and rounded from "%g".
bool HasUnitsDigit(std::string_view cell) {
  const auto* marker =
      std::ranges::find_if(cell, [](char byte) { return byte == 'e' || byte == 'E'; });
  if (marker == cell.end()) return true;
  const auto* point = std::find(cell.begin(), marker, '.');
  const auto fraction_digit_count = point == marker ? 0 : marker - point - 1;
  return ParseCell<int>({marker + 1, cell.end()}).value_or(0) <= fraction_digit_count;
}

std::optional<float> ParseValue(std::string_view cell) {
  const std::optional<float> single = ParseCell<float>(cell);
  // A number too small for float32 becomes 0.
  const double value = single ? *single : ParseCell<double>(cell).value_or(NAN);
  return std::abs(value) <= model::kMaxParameter ? std::optional<float>(value) : std::nullopt;
}

bool IsComment(std::string_view first_cell) {
  return first_cell.starts_with('#') || first_cell.starts_with('%');
}

// A spreadsheet's error values, such as #N/A and #PUUTTUU!, start like a comment in every language.
// None has a space after the marker.
bool MayStartWithErrorValue(std::string_view comment, std::span<const std::string_view> cells,
                            size_t column_count) {
  if (comment.substr(comment.find_first_of("#%") + 1).starts_with(' ')) return false;
  const size_t value_count = std::ranges::count_if(cells.subspan(1), [](std::string_view cell) {
    return ParseCell<double>(cell) || (cell.size() > 1 && cell.front() == '#');
  });
  return value_count >= (cells.size() == column_count ? 1 : column_count - 1);
}

// If `delimiter` is a space, a tab separates cells too.
size_t CountNumericCells(std::string_view line, char delimiter) {
  std::string text(line);
  std::erase(text, '"');
  if (delimiter == ' ') std::ranges::replace(text, '\t', ' ');
  size_t count = 0;
  for (const absl::string_view cell : absl::StrSplit(text, delimiter)) {
    if (ParseCell<double>(std::string(absl::StripAsciiWhitespace(cell)))) ++count;
  }
  return count;
}

Status MakeAmbiguousCommentError() {
  return MakeError(kInvalid,
                   "the line may be a comment, or a row whose ignored first cell starts like "
                   "one; delete the line or the first column");
}

class TableParser {
 public:
  TableParser(const NumberTableOptions& options, bool is_matrix,
              absl::FunctionRef<Status(const NumberRow&)> visit_row)
      : columns_(options.columns),
        declarations_(options.declarations),
        visit_row_(visit_row),
        is_matrix_(is_matrix) {}

  const std::optional<MatrixShape>& shape() const { return shape_; }

  Status ParseLine(std::string_view line, bool has_line_feed) {
    const bool is_terminated = has_line_feed || declarations_.allows_missing_line_feed;
    RETURN_IF_ERROR(CheckLineEnding(line));
    if (++line_number_ == 1 && (is_matrix_ || ResemblesMatrixBanner(line))) {
      return ParseBanner(line);
    }
    SplitCells(line, cells_);
    if (cells_.empty()) return OkStatus();
    if (is_matrix_) {
      if (is_at_first_row_ && cells_[0].starts_with('%')) return OkStatus();
      RETURN_IF_ERROR(CheckMatrixLine(line, is_at_first_row_ ? MatrixField::kInteger : field_));
    }
    if (std::ranges::all_of(cells_, &std::string_view::empty)) return OkStatus();
    if ((is_at_first_row_ || IsComment(cells_[0])) && ResemblesMatrixBanner(line)) {
      return MakeError(kInvalid, "a Matrix Market header must be the file's first line");
    }
    if (IsComment(cells_[0]) && (is_terminated || !IgnoresFirstColumn())) return ParseComment(line);
    if (!is_terminated) {
      return MakeError(kInvalid,
                       "the last line has no line feed, so the file may be truncated; if it is "
                       "complete, pass --allow-missing-line-feed");
    }
    if (std::exchange(is_at_first_row_, false)) {
      if (is_matrix_) return ParseShape();
      if (MayBeIndexHeader()) {
        if (declarations_.index_row == IndexRow::kHeader) return OkStatus();
        return MakeError(kInvalid,
                         "the line may be a row, or a header of column indices as pandas writes "
                         "it; pass --index-row data or --index-row header");
      }
      if (std::ranges::none_of(cells_,
                               [](auto cell) { return ParseCell<double>(cell).has_value(); })) {
        ASSIGN_OR_RETURN(header_, ParseTableHeader(line, columns_));
        has_header_line_ = true;
        return HasIgnoredColumns() ? SelectDelimiter(line) : OkStatus();
      }
    }
    // Otherwise the digits after a decimal comma could fill an ignored, empty last column.
    if (line.contains(';') && line.contains(',')) {
      return MakeError(kInvalid,
                       "the row has semicolons and commas; use a point as the decimal mark");
    }
    if (row_count_ == 0) RETURN_IF_ERROR(ApplyComments());
    if (may_have_unnamed_index_ && !IsBlank(line.front())) {
      return MakeError(kInvalid,
                       "the header starts with a space and this row does not, so the first column "
                       "may be an unnamed index; name that column, or remove the space");
    }
    if (HasIgnoredColumns()) RETURN_IF_ERROR(SplitAtDelimiter(line));
    return ParseRow();
  }

  Status Finish() const {
    if (is_matrix_ && (!shape_ || row_count_ < entry_count_)) {
      return MakeError(kInvalid, "the file is truncated: it has {} of its {} entries", row_count_,
                       entry_count_);
    }
    return row_count_ > 0 || is_matrix_ ? OkStatus() : MakeError(kInvalid, "the file has no rows");
  }

 private:
  // numpy.savetxt writes its header as a comment. "source -> target" is no list of columns.
  Status ParseComment(std::string_view line) {
    if (IgnoresFirstColumn() && MayBeRow(line, delimiter_)) return MakeAmbiguousCommentError();
    if (MayStartWithErrorValue(line, cells_, columns_.size())) {
      return MakeError(kInvalid,
                       "the line may be a comment, or a row that starts with the error value {}; "
                       "correct the row, or put a space after the comment's first character",
                       api::QuoteExcerpt(cells_[0]));
    }
    for (const char delimiter : {',', ';', '\t', ' '}) {
      if (is_at_first_row_ && MayBeRow(line, delimiter)) {
        ambiguous_line_numbers_.try_emplace(delimiter, line_number_);
      }
    }
    if (row_count_ > 0 || is_matrix_ || HasNamedIdColumns()) return OkStatus();
    const std::string_view text = line.substr(line.find_first_of("#%") + 1);
    ASSIGN_OR_RETURN(const auto header, ParseCommentHeader(text, columns_));
    if (!header) {
      comment_status_.Update(comment_order_checker_.CheckComment(text, columns_));
      return OkStatus();
    }
    if (comment_header_ && header->cell_indices != comment_header_->cell_indices) {
      return MakeError(kInvalid, "two comments name the columns in different orders; delete one");
    }
    comment_header_ = header;
    return OkStatus();
  }

  // An ignored first cell may start like a comment. Neither the positions of the numbers nor the
  // quotes count, so that a malformed row is no comment either.
  bool MayBeRow(std::string_view comment, char delimiter) const {
    const size_t id_count = columns_.size() - 1;
    return CountNumericCells(comment, delimiter) >= id_count;
  }

  bool IgnoresFirstColumn() const {
    return std::ranges::count(std::span(header_.cell_indices).first(columns_.size()), 0) == 0;
  }

  bool HasNamedIdColumns() const { return header_.is_named[0] && header_.is_named[1]; }

  bool HasIgnoredColumns() const { return header_.cell_count > columns_.size(); }

  Status SelectDelimiter(std::string_view header_line) {
    delimiter_ = FindDelimiter(header_line);
    ASSIGN_OR_RETURN(record_, SplitRecord(std::string(header_line), delimiter_));
    max_cell_count_ = record_.size();
    may_have_unnamed_index_ = delimiter_ == ' ' && header_line.starts_with(' ');
    // A sort moves rows that start like comments above the header.
    if (!IgnoresFirstColumn() || !ambiguous_line_numbers_.contains(delimiter_)) return OkStatus();
    return AddContext(
        MakeAmbiguousCommentError(),
        fmt::format("in line {} above this header", ambiguous_line_numbers_.at(delimiter_)));
  }

  // An ignored cell may be empty or have any text, so SplitCells would shift the cells after it.
  Status SplitAtDelimiter(std::string_view line) {
    ASSIGN_OR_RETURN(record_, SplitRecord(std::string(line), delimiter_));
    cells_.assign(record_.begin(), record_.end());
    if (cells_.size() > max_cell_count_) {
      return MakeError(kInvalid,
                       "the row has {} values, but the header has {}; quote a cell that contains "
                       "the delimiter, and use a point as the decimal mark",
                       cells_.size(), max_cell_count_);
    }
    while (cells_.size() > header_.cell_count && cells_.back().empty()) cells_.pop_back();
    return OkStatus();
  }

  // Whether the present line is the first row, and equals the header of unnamed pandas columns.
  bool MayBeIndexHeader() const {
    constexpr auto kIndices = std::to_array<std::string_view>({"0", "1", "2"});
    return !comment_header_ && declarations_.index_row != IndexRow::kData &&
           std::ranges::equal(cells_, std::span(kIndices).first(columns_.size()));
  }

  // Precedes the first row. A header that names both id columns makes the comments irrelevant.
  Status ApplyComments() {
    if (HasNamedIdColumns()) return OkStatus();
    if (!comment_status_.ok()) return AddContext(comment_status_, "above this row");
    if (!comment_header_) return OkStatus();
    if (has_header_line_ && header_.cell_indices != comment_header_->cell_indices) {
      return MakeError(kInvalid,
                       "a comment names the columns in another order than the header has; name "
                       "them {} in the header",
                       fmt::join(columns_, ", "));
    }
    header_ = *comment_header_;
    return OkStatus();
  }

  Status ParseBanner(std::string_view line) {
    is_matrix_ = true;
    ASSIGN_OR_RETURN(field_, ParseMatrixBanner(line));
    if (columns_.size() == 3) return OkStatus();
    return MakeError(kInvalid, "expected rows of {}, not a matrix", fmt::join(columns_, " and "));
  }

  Status ParseShape() {
    if (cells_.size() != 3 ||
        !std::ranges::all_of(cells_, [](auto cell) { return ParseId(cell).has_value(); })) {
      return MakeError(kInvalid, "expected the numbers of rows, columns and entries");
    }
    shape_ = {*ParseId(cells_[0]), *ParseId(cells_[1])};
    entry_count_ = *ParseId(cells_[2]);
    return OkStatus();
  }

  Status ParseRow() {
    const bool is_pattern = field_ == MatrixField::kPattern;
    const size_t id_count = columns_.size() - 1;
    const size_t cell_count = is_pattern ? id_count : header_.cell_count;
    if (cells_.size() != cell_count) {
      return MakeError(
          kInvalid, "the row has {} values; expected {}, with {}, and a point as the decimal mark",
          cells_.size(), cell_count,
          fmt::join(columns_.begin(), columns_.end() - (is_pattern ? 1 : 0), ", "));
    }
    NumberRow row;
    for (size_t column = 0; column < id_count; ++column) {
      const std::string_view cell = cells_[header_.cell_indices[column]];
      const std::optional<uint64_t> id = ParseId(cell);
      if (!id) {
        return MakeError(kInvalid, "{} {} is not an integer from 0 to 2^64 - 1", columns_[column],
                         api::QuoteExcerpt(cell));
      }
      if (!declarations_.has_exact_ids && !HasUnitsDigit(cell)) {
        return MakeError(kInvalid,
                         "{} {} may be rounded, because it lacks its units digit; write the ids as "
                         "integers, or pass --exact-ids if only zeros are omitted",
                         columns_[column], api::QuoteExcerpt(cell));
      }
      row.ids[column] = *id;
    }
    const std::string_view cell = is_pattern ? "1" : cells_[header_.cell_indices[id_count]];
    const std::optional<float> value = ParseValue(cell);
    if (!value) {
      return MakeError(kInvalid, "{} {} is not a finite number from {} to {}", columns_.back(),
                       api::QuoteExcerpt(cell), -model::kMaxParameter, model::kMaxParameter);
    }
    row.value = *value;
    ++row_count_;
    if (is_matrix_) RETURN_IF_ERROR(CheckEntry(row));
    return visit_row_(row);
  }

  Status CheckEntry(const NumberRow& row) const {
    if (row_count_ > entry_count_) {
      return MakeError(kInvalid, "the file has more than its {} entries", entry_count_);
    }
    if (row.ids[0] - 1 < shape_->row_count && row.ids[1] - 1 < shape_->column_count) {
      return OkStatus();
    }
    return MakeError(kInvalid,
                     "entry ({}, {}) is outside the {} by {} matrix, whose indices start at 1",
                     row.ids[0], row.ids[1], shape_->row_count, shape_->column_count);
  }

  const std::vector<std::string_view>& columns_;
  const TableDeclarations declarations_;
  absl::FunctionRef<Status(const NumberRow&)> visit_row_;
  std::vector<std::string_view> cells_;
  TableHeader header_{.cell_count = columns_.size()};
  bool has_header_line_ = false;
  // These four are used only with ignored columns.
  char delimiter_ = ' ';
  bool may_have_unnamed_index_ = false;
  size_t max_cell_count_ = 0;        // Includes the header's trailing empty cells.
  std::vector<std::string> record_;  // Owns the text of cells_.
  // By delimiter, the first comment above the header for which MayBeRow holds.
  std::map<char, uint64_t> ambiguous_line_numbers_;
  std::optional<TableHeader> comment_header_;
  CommentOrderChecker comment_order_checker_;
  Status comment_status_;
  uint64_t line_number_ = 0;
  bool is_at_first_row_ = true;
  uint64_t row_count_ = 0;
  bool is_matrix_;
  MatrixField field_ = MatrixField::kReal;
  std::optional<MatrixShape> shape_;
  uint64_t entry_count_ = 0;
};

}  // namespace

StatusOr<std::optional<MatrixShape>> ReadNumberTable(
    const std::string& path, const NumberTableOptions& options,
    absl::FunctionRef<Status(const NumberRow&)> visit_row) {
  ASSIGN_OR_RETURN(LineReader lines, LineReader::Open(path));
  TableParser parser(options, /*is_matrix=*/absl::EndsWithIgnoreCase(path, ".mtx"), visit_row);
  for (bool has_line = true; has_line;) {
    ASSIGN_OR_RETURN(has_line, lines.ReadLine());
    const Status status =
        has_line ? parser.ParseLine(lines.line(), lines.has_line_feed()) : parser.Finish();
    if (!status.ok()) return lines.AddLocation(status, std::max<uint64_t>(lines.line_number(), 1));
  }
  return parser.shape();
}

}  // namespace neurocut::tools
