#include "client/csv_reader.h"

#include <csv.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <deque>

#include "client/column_map.h"
#include "http/json_text.h"

namespace neurocut {
namespace {

constexpr std::string_view kDelimiters = ",;\t|";
// A title or comments may take this many lines before the header.
constexpr uint64_t kMaxPreambleLines = 20;

struct Record {
  std::vector<std::string> cells;
  uint64_t line_number = 0;  // Of its first line.
};

// Splits lines into records with libcsv.
class RecordParser {
 public:
  explicit RecordParser(char delimiter) {
    NEUROCUT_CHECK(csv_init(&parser_, CSV_STRICT | CSV_STRICT_FINI | CSV_REPALL_NL) == 0);
    csv_set_delim(&parser_, delimiter);
    // libcsv grows its buffer by a fixed step.
    csv_set_blk_size(&parser_, 64 << 10);
  }
  RecordParser(const RecordParser&) = delete;
  RecordParser& operator=(const RecordParser&) = delete;
  ~RecordParser() { csv_free(&parser_); }

  // Returns false for misplaced quotes.
  bool ParseLine(std::string_view line, uint64_t line_number) {
    line_number_ = line_number;
    if (record_.line_number == 0) record_.line_number = line_number;
    return csv_parse(&parser_, line.data(), line.size(), AddCell, AddRecord, this) == line.size() &&
           csv_parse(&parser_, "\n", 1, AddCell, AddRecord, this) == 1;
  }

  // The first line of a record that a quoted cell keeps open, or 0.
  uint64_t open_line_number() const { return record_.line_number; }
  std::deque<Record>& records() { return records_; }

 private:
  static void AddCell(void* text, size_t size, void* self) {
    static_cast<RecordParser*>(self)->record_.cells.emplace_back(
        std::string_view(static_cast<const char*>(text), size));
  }

  static void AddRecord(int terminator, void* self) {
    RecordParser& parser = *static_cast<RecordParser*>(self);
    const size_t cell_count = parser.record_.cells.size();
    if (cell_count > 0) parser.records_.push_back(std::move(parser.record_));
    parser.record_ = {.line_number = terminator == '\n' ? 0 : parser.line_number_};
    parser.record_.cells.reserve(cell_count);
  }

  csv_parser parser_{};
  uint64_t line_number_ = 0;
  Record record_;
  std::deque<Record> records_;
};

// Returns the delimiter with which `line` names the most columns of `columns`, if it names any.
std::optional<char> FindDelimiter(std::string_view line, const ColumnMap& columns) {
  std::optional<char> best_delimiter;
  ptrdiff_t best_count = 0;
  for (const char delimiter : kDelimiters) {
    RecordParser parser(delimiter);
    parser.ParseLine(line, 1);
    if (parser.records().empty()) continue;
    const ptrdiff_t count = std::ranges::count_if(
        parser.records().front().cells,
        [&](const std::string& cell) { return columns.FindSlot(cell).has_value(); });
    if (count > best_count) std::tie(best_count, best_delimiter) = std::pair(count, delimiter);
  }
  return best_delimiter;
}

// True for a number such as 1.234 or -12.500.
bool MayHaveThousandsPoint(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  const size_t point = text.find('.');
  return point <= 3 && text.size() == point + 4 && text.front() != '0' && IsJsonNumber(text);
}

class CsvReader final : public TableReader {
 public:
  CsvReader(LineReader lines, ColumnMap columns, char delimiter)
      : lines_(std::move(lines)),
        columns_(std::move(columns)),
        parser_(delimiter),
        is_point_ambiguous_(delimiter == ';' && !columns_.options().has_decimal_point) {}

  // lines_ is at the header, whose record FindDelimiter has seen.
  Status ReadHeader() {
    RETURN_IF_ERROR(ParseLine());
    header_ = std::move(parser_.records().front().cells);
    parser_.records().pop_front();
    while (header_.back().empty()) header_.pop_back();
    const Status status = MapColumns();
    return status.ok() ? status : lines_.AddLocation(status, lines_.line_number());
  }

  StatusOr<bool> ReadRow(TableRow& row) override {
    while (true) {
      while (parser_.records().empty()) {
        ASSIGN_OR_RETURN(const bool has_line, lines_.ReadLine());
        if (!has_line && parser_.open_line_number() == 0) return false;
        if (!has_line) return MakeQuoteError("a quoted cell has no closing quote");
        RETURN_IF_ERROR(ParseLine());
      }
      const Record record = std::move(parser_.records().front());
      parser_.records().pop_front();
      if (std::ranges::all_of(record.cells, &std::string::empty)) {
        ++empty_row_count_;
        continue;
      }
      const Status status = ConvertRecord(record, row);
      if (!status.ok()) return lines_.AddLocation(status, record.line_number);
      return true;
    }
  }

  std::vector<std::string> ListIgnoredColumns() const override {
    return columns_.ListIgnoredColumns();
  }
  std::vector<std::string> ListMissingFields() const override {
    return columns_.ListMissingFields();
  }
  uint64_t GetEmptyRowCount() const override { return empty_row_count_; }

 private:
  Status MakeQuoteError(std::string_view cause) const {
    return lines_.AddLocation(MakeError(StatusCode::kInvalidArgument, "{}", cause),
                              parser_.open_line_number());
  }

  Status ParseLine() {
    if (parser_.ParseLine(lines_.line(), lines_.line_number())) return OkStatus();
    return MakeQuoteError("a cell that contains a quote must be quoted, with the quote doubled");
  }

  Status MapColumns() {
    columns_.StartColumns();
    for (const std::string& column : header_) {
      ASSIGN_OR_RETURN(slots_.emplace_back(), columns_.AddColumn(column));
    }
    return columns_.FinishColumns();
  }

  Status ConvertRecord(const Record& record, TableRow& row) const {
    const std::vector<std::string>& cells = record.cells;
    if (cells.size() < header_.size() || !std::all_of(cells.begin() + header_.size(), cells.end(),
                                                      std::mem_fn(&std::string::empty))) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the row has {} cells, but the header has {}{}", cells.size(),
                       header_.size(),
                       cells.size() > header_.size()
                           ? "; quote a cell that contains the delimiter, such as a decimal comma"
                           : "");
    }
    if (std::equal(header_.begin(), header_.end(), cells.begin())) {
      return MakeError(StatusCode::kInvalidArgument, "the row repeats the header");
    }
    row.values.assign(columns_.field_count(), "");
    row.other_cells.clear();
    row.line_number = record.line_number;
    for (size_t index = 0; index < slots_.size(); ++index) {
      if (!slots_[index]) {
        if (columns_.options().keeps_other_cells) {
          row.other_cells.emplace_back(header_[index], cells[index]);
        }
        continue;
      }
      const size_t slot = *slots_[index];
      RETURN_IF_ERROR(columns_.SetCell(slot, cells[index], row));
      if (is_point_ambiguous_ && columns_.IsNumeric(slot) && MayHaveThousandsPoint(cells[index])) {
        return MakeError(StatusCode::kInvalidArgument,
                         "column {}: {} is ambiguous in a file with semicolons; use "
                         "--decimal-point, or remove thousands separators",
                         QuoteExcerpt(columns_.GetName(slot)), cells[index]);
      }
    }
    return OkStatus();
  }

  LineReader lines_;
  ColumnMap columns_;
  RecordParser parser_;
  const bool is_point_ambiguous_;
  std::vector<std::string> header_;           // Without trailing empty cells.
  std::vector<std::optional<size_t>> slots_;  // One for each column.
  uint64_t empty_row_count_ = 0;
};

}  // namespace

StatusOr<std::unique_ptr<TableReader>> OpenCsvReader(LineReader lines, TableOptions options) {
  ColumnMap columns(std::move(options));
  for (bool has_line = true; has_line && lines.line_number() <= kMaxPreambleLines;) {
    if (const std::optional<char> delimiter = FindDelimiter(lines.line(), columns)) {
      auto reader = std::make_unique<CsvReader>(std::move(lines), std::move(columns), *delimiter);
      RETURN_IF_ERROR(reader->ReadHeader());
      return reader;
    }
    ASSIGN_OR_RETURN(has_line, lines.ReadNonBlankLine());
  }
  if (columns.field_count() == 0) {
    return MakeError(StatusCode::kInvalidArgument, "{} has no header with the label column {}",
                     lines.name(), QuoteExcerpt(columns.options().label_column));
  }
  return MakeError(
      StatusCode::kInvalidArgument,
      "{} is neither JSON Lines nor CSV with a header that names a field of the model; "
      "the fields are {}",
      lines.name(), fmt::join(columns.ListMissingFields(), ", "));
}

}  // namespace neurocut
