#include "client/column_map.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "http/json_text.h"

namespace neurocut {
namespace {

constexpr size_t kMaxListedColumns = 100;
// How R, spreadsheets and databases write an absent number, in lower case.
constexpr auto kAbsentMarkers =
    std::to_array<std::string_view>({"", "na", "n/a", "#n/a", "null", "\\n"});

}  // namespace

std::string NormalizeText(std::string_view text) {
  return absl::AsciiStrToLower(absl::StripAsciiWhitespace({text.data(), text.size()}));
}

StatusOr<std::optional<double>> ParseNumericCell(std::string_view text, bool has_decimal_comma) {
  if (!has_decimal_comma) {
    // Most cells need no normalization.
    if (const std::optional<double> value = ParseFiniteNumber(text)) return *value + 0.0;
  }
  std::string spelling = NormalizeText(text);
  if (std::ranges::find(kAbsentMarkers, spelling) != kAbsentMarkers.end()) return std::nullopt;
  if (has_decimal_comma) {
    if (spelling.contains('.')) {
      return MakeError(StatusCode::kInvalidArgument,
                       "{} has a point, but --decimal-comma is set; remove thousands separators",
                       QuoteExcerpt(text));
    }
    std::ranges::replace(spelling, ',', '.');
  }
  const std::optional<double> value = ParseFiniteNumber(spelling);
  if (!value) {
    return MakeError(StatusCode::kInvalidArgument, "{} is not a finite number{}",
                     QuoteExcerpt(text),
                     spelling.contains(',') ? "; use --decimal-comma if the comma separates "
                                              "decimals, or remove thousands separators"
                                            : "");
  }
  return *value + 0.0;
}

ColumnMap::ColumnMap(TableOptions options)
    : options_(std::move(options)),
      field_count_(options_.features.categorical.size() + options_.features.numeric.size()),
      names_(options_.features.categorical) {
  names_.insert(names_.end(), options_.features.numeric.begin(), options_.features.numeric.end());
  if (!options_.label_column.empty()) names_.push_back(options_.label_column);
  slot_serials_.resize(names_.size());
  for (size_t slot = 0; slot < names_.size(); ++slot) {
    exact_slots_.emplace(names_[slot], slot);
    const auto [entry, is_new] = normalized_slots_.emplace(NormalizeText(names_[slot]), slot);
    if (!is_new) entry->second.reset();
  }
}

std::optional<size_t> ColumnMap::FindSlot(std::string_view column) const {
  const auto exact = exact_slots_.find(absl::string_view(column.data(), column.size()));
  if (exact != exact_slots_.end()) return exact->second;
  const auto normalized = normalized_slots_.find(NormalizeText(column));
  return normalized == normalized_slots_.end() ? std::nullopt : normalized->second;
}

void ColumnMap::StartColumns() { ++serial_; }

StatusOr<std::optional<size_t>> ColumnMap::AddColumn(std::string_view column) {
  const std::optional<size_t> slot = FindSlot(column);
  if (!slot) {
    if (ignored_columns_.size() < kMaxListedColumns &&
        std::ranges::find(ignored_columns_, column) == ignored_columns_.end()) {
      ignored_columns_.emplace_back(column);
    }
  } else if (std::exchange(slot_serials_[*slot], serial_) == serial_) {
    return MakeError(StatusCode::kInvalidArgument, "two columns match the name {}",
                     QuoteExcerpt(names_[*slot]));
  }
  return slot;
}

Status ColumnMap::FinishColumns() const {
  if (options_.label_column.empty() || slot_serials_.back() == serial_) return OkStatus();
  const bool is_field = FindSlot(options_.label_column) != field_count_;
  return MakeError(StatusCode::kInvalidArgument, "the label column {} {}",
                   QuoteExcerpt(options_.label_column),
                   is_field ? "is also a field of the model" : "is missing");
}

Status ColumnMap::SetCell(size_t slot, std::string_view text, TableRow& row) const {
  if (slot < options_.features.categorical.size()) {
    row.values[slot] = text;
    return OkStatus();
  }
  const Status status =
      IsNumeric(slot) ? ParseNumber(text, row.values[slot]) : ParseLabel(text, row.label);
  return status.ok() ? status : AddContext(status, "column " + QuoteExcerpt(names_[slot]));
}

Status ColumnMap::ParseNumber(std::string_view text, std::string& spelling) const {
  ASSIGN_OR_RETURN(const std::optional<double> value,
                   ParseNumericCell(text, options_.has_decimal_comma));
  spelling = value ? fmt::to_string(*value) : "";
  return OkStatus();
}

Status ColumnMap::ParseLabel(std::string_view text, bool& label) const {
  const auto parse_value = [](const std::string& normalized) -> std::optional<double> {
    if (normalized == "true" || normalized == "false") return normalized == "true" ? 1 : 0;
    return ParseFiniteNumber(normalized);
  };
  const std::string normalized = NormalizeText(text);
  if (std::ranges::find(kAbsentMarkers, normalized) != kAbsentMarkers.end()) {
    return MakeError(StatusCode::kInvalidArgument, "the label is absent; remove unlabelled rows");
  }
  const std::optional<double> value = parse_value(normalized);
  if (options_.positive_value) {
    const std::string positive = NormalizeText(*options_.positive_value);
    label = normalized == positive || (value && value == parse_value(positive));
    return OkStatus();
  }
  label = value == 1;
  if (label || value == 0) return OkStatus();
  return MakeError(
      StatusCode::kInvalidArgument,
      "the label {} is not 0, 1, false or true; name the positive value with --positive",
      QuoteExcerpt(text));
}

std::vector<std::string> ColumnMap::ListMissingFields() const {
  std::vector<std::string> missing_fields;
  for (size_t slot = 0; slot < field_count_; ++slot) {
    if (slot_serials_[slot] == 0) missing_fields.push_back(names_[slot]);
  }
  return missing_fields;
}

}  // namespace neurocut
