#include "tools/tables/csv_reader.h"

#include <algorithm>
#include <deque>

#include "api/http/json_text.h"
#include "base/bytes.h"
#include "tools/tables/column_map.h"
#include "tools/tables/csv_header.h"
#include "tools/tables/csv_records.h"

namespace neurocut::tools {
namespace {

// True for a number such as 1.234 or -12.500.
bool MayHaveThousandsPoint(std::string_view text) {
  if (text.starts_with('-')) text.remove_prefix(1);
  const size_t point = text.find('.');
  return point <= 3 && text.size() == point + 4 && text.front() != '0' && api::IsJsonNumber(text);
}

uint64_t HashCells(const std::vector<std::string>& cells, uint64_t hash) {
  for (const std::string& cell : cells) hash = HashBytes(cell, hash);
  return hash;
}

class CsvReader final : public TableReader {
 public:
  CsvReader(LineReader lines, ColumnMap columns, CsvStart start)
      : lines_(std::move(lines)),
        columns_(std::move(columns)),
        start_(std::move(start)),
        parser_(start_.delimiter),
        is_point_ambiguous_(start_.delimiter == ';' && !columns_.options().has_decimal_point) {}

  Status ReadHeader() {
    CsvRecord record;
    ASSIGN_OR_RETURN(const bool has_record, ReadRecord(record));
    NEUROCUT_CHECK(has_record);
    header_ = std::move(record.cells);
    header_hash_ = HashCells(header_, 0);
    header_line_number_ = record.line_number;
    header_cell_count_ = header_.size();
    while (header_.back().empty()) header_.pop_back();
    const Status status = MapColumns();
    return status.ok() ? status : lines_.AddLocation(status, header_line_number_);
  }

  StatusOr<bool> ReadRow(TableRow& row) override {
    for (CsvRecord& record = record_;;) {
      ASSIGN_OR_RETURN(const bool has_record, ReadRecord(record));
      if (!has_record) return false;
      if (record.cells.empty()) {
        // With one column, a blank line is how most programs write an empty cell.
        if (header_.size() > 1) continue;
        record.cells.emplace_back();
      }
      if (!columns_.options().label_column.empty() &&
          std::ranges::all_of(record.cells, &std::string::empty)) {
        ++empty_row_count_;
        continue;
      }
      const Status status = ConvertRecord(record, row);
      if (!status.ok()) return lines_.AddLocation(status, record.line_number);
      return true;
    }
  }

  Status ReportSummary(const NoteHandler& on_note) const override {
    if (start_.has_preamble) {
      on_note(fmt::format("Leaving out the text above the header on line {}", header_line_number_));
    }
    if (empty_row_count_ > 0) {
      on_note(fmt::format("Leaving out {} rows whose cells are all empty", empty_row_count_));
    }
    return columns_.ReportSummary(on_note);
  }

 private:
  Status MakeQuoteError(std::string_view cause) const {
    return lines_.AddLocation(MakeError(StatusCode::kInvalidArgument, "{}", cause),
                              parser_.open_line_number());
  }

  Status ParseLine(std::string_view line, uint64_t line_number) {
    if (parser_.ParseLine(line, line_number)) return OkStatus();
    return MakeQuoteError("a cell that contains a quote must be quoted, with the quote doubled");
  }

  // Returns false at the end of the input.
  StatusOr<bool> ReadRecord(CsvRecord& record) {
    for (; parser_.records().empty() && !start_.lines.empty(); start_.lines.pop_front()) {
      ASSIGN_OR_RETURN(const NumberedLine line, std::move(start_.lines.front()));
      RETURN_IF_ERROR(ParseLine(line.text, line.line_number));
    }
    while (parser_.records().empty()) {
      ASSIGN_OR_RETURN(const bool has_line, lines_.ReadLine());
      if (!has_line && parser_.open_line_number() == 0) return false;
      if (!has_line) return MakeQuoteError("a quoted cell has no closing quote");
      RETURN_IF_ERROR(ParseLine(lines_.line(), lines_.line_number()));
    }
    record = std::move(parser_.records().front());
    parser_.records().pop_front();
    return true;
  }

  Status MapColumns() {
    columns_.StartColumns(header_line_number_);
    for (const std::string& column : header_) {
      ASSIGN_OR_RETURN(uses_.emplace_back(), columns_.AddColumn(column));
      used_slot_count_ += uses_.back().slot ? 1 : 0;
    }
    return columns_.FinishColumns();
  }

  // The header of a concatenated file may have another column order or letter case.
  bool IsHeader(const std::vector<std::string>& cells) const {
    if (std::equal(header_.begin(), header_.end(), cells.begin())) return true;
    if (used_slot_count_ < 2) return false;
    size_t other_cell_count = 0;
    return std::ranges::all_of(cells, [&](const std::string& cell) {
      return columns_.FindSlot(cell) || ++other_cell_count + used_slot_count_ <= cells.size();
    });
  }

  // Rows may end in empty cells that the header lacks, but only all alike: an unquoted delimiter in
  // a row whose last cell is empty gives such a cell too.
  Status CheckCellCount(const CsvRecord& record) {
    const std::vector<std::string>& cells = record.cells;
    const auto is_empty_from = [&cells](size_t index) {
      return std::all_of(cells.begin() + index, cells.end(), std::mem_fn(&std::string::empty));
    };
    constexpr std::string_view kAdvice =
        "; quote a cell that contains the delimiter, such as a decimal comma";
    if (cells.size() < header_.size() || !is_empty_from(header_.size())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the row has {} cells, but the header has {}{}", cells.size(),
                       header_.size(), cells.size() > header_.size() ? kAdvice : "");
    }
    const size_t cell_count = std::max(cells.size(), header_cell_count_);
    if (cell_count == row_cell_count_ || is_empty_from(0)) return OkStatus();
    if (row_cell_count_ != 0) {
      return MakeError(StatusCode::kInvalidArgument, "the row has {} cells, but line {} has {}{}",
                       cells.size(), first_row_line_number_, row_cell_count_, kAdvice);
    }
    row_cell_count_ = cell_count;
    first_row_line_number_ = record.line_number;
    return OkStatus();
  }

  Status ConvertRecord(const CsvRecord& record, TableRow& row) {
    const std::vector<std::string>& cells = record.cells;
    RETURN_IF_ERROR(CheckCellCount(record));
    if (!columns_.options().has_quoted_line_breaks &&
        MayBeSeveralRows(record, start_.delimiter, header_.size())) {
      return MakeError(StatusCode::kInvalidArgument,
                       "a quoted cell spans lines that could each be a row, so its quotes may be "
                       "text; export the file with quoting, or pass --quoted-line-breaks if the "
                       "lines are one cell");
    }
    if (IsHeader(cells)) {
      return MakeError(StatusCode::kInvalidArgument, "the row repeats the header");
    }
    columns_.StartRow(record.line_number, row);
    // Only training, which has labels, uses the hash.
    if (!columns_.options().label_column.empty()) row.text_hash = HashCells(cells, header_hash_);
    const bool is_terminated = std::string_view("\n\r\"").contains(lines_.last_byte());
    row.may_be_truncated = !is_terminated && parser_.records().empty() && start_.lines.empty() &&
                           (uses_.back().slot != columns_.field_count() ||
                            columns_.labels().IsPrefixOfOppositeLabel(cells[uses_.size() - 1]));
    if (row.may_be_truncated) row.compressor_name = lines_.GetCompressorName();
    for (size_t index = 0; index < uses_.size(); ++index) {
      const ColumnUse& use = uses_[index];
      if (use.id_index) row.ids[*use.id_index] = cells[index];
      if (!use.slot) {
        if (columns_.options().keeps_other_cells) {
          row.other_cells.emplace_back(header_[index], cells[index]);
        }
        continue;
      }
      const size_t slot = *use.slot;
      RETURN_IF_ERROR(columns_.SetCell(slot, cells[index], row));
      if (is_point_ambiguous_ && columns_.HasNumbers(slot) && MayHaveThousandsPoint(cells[index])) {
        return MakeError(StatusCode::kInvalidArgument,
                         "column {}: {} is ambiguous in a file with semicolons; use "
                         "--decimal-point, or remove thousands separators",
                         api::QuoteExcerpt(columns_.GetName(slot)), cells[index]);
      }
    }
    return OkStatus();
  }

  LineReader lines_;
  ColumnMap columns_;
  CsvStart start_;
  CsvRecordParser parser_;
  CsvRecord record_;  // Of the last row.
  const bool is_point_ambiguous_;
  std::vector<std::string> header_;  // Without trailing empty cells.
  size_t header_cell_count_ = 0;     // With them.
  uint64_t header_line_number_ = 0;
  uint64_t header_hash_ = 0;
  // Of the first row that has a value.
  size_t row_cell_count_ = 0;
  uint64_t first_row_line_number_ = 0;
  std::vector<ColumnUse> uses_;  // One for each column.
  size_t used_slot_count_ = 0;
  uint64_t empty_row_count_ = 0;
};

}  // namespace

StatusOr<std::unique_ptr<TableReader>> OpenCsvReader(LineReader lines, TableOptions options) {
  ColumnMap columns(std::move(options));
  ASSIGN_OR_RETURN(CsvStart start, FindCsvHeader(lines, columns));
  auto reader = std::make_unique<CsvReader>(std::move(lines), std::move(columns), std::move(start));
  RETURN_IF_ERROR(reader->ReadHeader());
  return reader;
}

}  // namespace neurocut::tools
