#include "tools/tables/column_map.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <ranges>

#include "api/http/json_text.h"
#include "model/categories.h"
#include "model/feature_settings.h"
#include "model/sample_weights.h"
#include "model/timestamps.h"
#include "tools/tables/cell_text.h"

namespace neurocut::tools {
namespace {

constexpr size_t kMaxListedColumns = 100;
// Bounds the memory for objects whose keys are data.
constexpr size_t kMaxIgnoredColumns = 100'000;
// Two unrelated optional keys with this many rows each are disjoint in 1 of 92,378 orders.
constexpr uint64_t kMinRenamedRowCount = 10;

std::string JoinNames(const auto& names) {
  return fmt::to_string(fmt::join(names | std::views::transform(api::QuoteExcerpt), ", "));
}

Status MakeDuplicateError(std::string_view name) {
  return MakeError(StatusCode::kInvalidArgument, "two columns match the name {}",
                   api::QuoteExcerpt(name));
}

}  // namespace

bool ColumnMap::Occurrences::AddLine(uint64_t line_number) {
  if (last_line_number == line_number) return false;
  if (count++ == 0) {
    first_line_number = line_number;
  } else if (line_number - last_line_number > gap_line_numbers.second - gap_line_numbers.first) {
    gap_line_numbers = {last_line_number, line_number};
  }
  last_line_number = line_number;
  return true;
}

ColumnMap::ColumnMap(TableOptions options)
    : options_(std::move(options)),
      field_count_(options_.features.categorical.size() + options_.features.numeric.size()),
      names_(options_.features.categorical),
      labels_(options_.positive_value, options_.negative_values, options_.inferred_negative_value),
      id_occurrences_(options_.id_columns.size()) {
  for (const std::string& name : names_) {
    category_rules_.push_back(model::GetCategoryRules(options_.features, name));
  }
  names_.insert(names_.end(), options_.features.numeric.begin(), options_.features.numeric.end());
  if (!options_.label_column.empty()) names_.push_back(options_.label_column);
  if (!options_.weight_column.empty()) names_.push_back(options_.weight_column);
  for (const std::string& column : options_.id_columns) {
    normalized_id_columns_.push_back(NormalizeText(column));
  }
  slot_occurrences_.resize(names_.size());
  next_slots_.resize(names_.size() + 1);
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

void ColumnMap::StartColumns(uint64_t line_number) {
  ++line_count_;
  line_number_ = line_number;
  last_slot_ = slot_count();
  has_field_ = false;
  first_ignored_column_.reset();
}

StatusOr<ColumnUse> ColumnMap::AddColumn(std::string_view column) {
  std::optional<size_t>& next_slot = next_slots_[last_slot_];
  ColumnUse use{.slot = next_slot && names_[*next_slot] == column ? next_slot : FindSlot(column)};
  if (use.slot) {
    next_slot = last_slot_ = *use.slot;
    if (!slot_occurrences_[*use.slot].AddLine(line_number_)) {
      return MakeDuplicateError(names_[*use.slot]);
    }
    has_field_ |= *use.slot < field_count_;
  }
  const std::string normalized_column = id_occurrences_.empty() ? "" : NormalizeText(column);
  for (size_t index = 0; index < id_occurrences_.size() && !use.id_index; ++index) {
    if (normalized_column != normalized_id_columns_[index]) continue;
    if (!id_occurrences_[index].AddLine(line_number_)) return MakeDuplicateError(column);
    use.id_index = index;
  }
  if (!use.slot && !use.id_index && AreOtherColumnsIgnored()) AddIgnoredColumn(column);
  return use;
}

void ColumnMap::AddIgnoredColumn(std::string_view column) {
  if (!has_field_ && !first_ignored_column_) first_ignored_column_ = column;
  auto entry = ignored_column_indices_.find(absl::string_view(column.data(), column.size()));
  if (entry == ignored_column_indices_.end()) {
    if (ignored_columns_.size() == kMaxIgnoredColumns) return;
    entry = ignored_column_indices_.emplace(std::string(column), ignored_columns_.size()).first;
    ignored_columns_.emplace_back(column, Occurrences());
  }
  ignored_columns_[entry->second].second.AddLine(line_number_);
}

Status ColumnMap::FinishColumns() const {
  for (size_t slot = field_count_; slot < slot_count(); ++slot) {
    if (slot_occurrences_[slot].last_line_number == line_number_) continue;
    const size_t used_slot = FindSlot(names_[slot]).value_or(0);
    return MakeError(StatusCode::kInvalidArgument, "the {} column {} {}",
                     IsWeight(slot) ? "weight" : "label", api::QuoteExcerpt(names_[slot]),
                     used_slot == slot          ? "is missing"
                     : used_slot < field_count_ ? "is also a field of the model"
                                                : "is also the label column");
  }
  for (size_t index = 0; index < id_occurrences_.size(); ++index) {
    if (id_occurrences_[index].last_line_number == line_number_) continue;
    return MakeError(StatusCode::kInvalidArgument, "the {} column {} is missing",
                     options_.id_columns[index] == options_.time_column ? "time" : "id",
                     api::QuoteExcerpt(options_.id_columns[index]));
  }
  if (has_field_ || !first_ignored_column_) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "the line has the column {}, but none of the model's fields: {}",
                   api::QuoteExcerpt(*first_ignored_column_),
                   JoinNames(names_ | std::views::take(field_count_)));
}

Status ColumnMap::CheckRenamedFields() const {
  for (size_t slot = 0; slot < field_count_; ++slot) {
    const Occurrences& field = slot_occurrences_[slot];
    for (const auto& [name, other] : ignored_columns_) {
      // The key fills most of the field's longest gap, and the field most of the other lines.
      const auto [before_gap, after_gap] = field.gap_line_numbers;
      if (before_gap < other.first_line_number && other.last_line_number < after_gap &&
          other.count >= kMinRenamedRowCount && 2 * other.count > after_gap - before_gap &&
          2 * field.count + other.count > line_count_) {
        return MakeError(
            StatusCode::kInvalidArgument,
            "the field {} is absent from lines {} to {}, and the unknown key {} is only "
            "there; rename the key, or write the field as null where it is absent",
            api::QuoteExcerpt(names_[slot]), before_gap + 1, after_gap - 1,
            api::QuoteExcerpt(name));
      }
      const bool is_disjoint = field.last_line_number < other.first_line_number ||
                               other.last_line_number < field.first_line_number;
      if (field.count == 0 || !is_disjoint) continue;
      if (field.count + other.count < line_count_ &&
          std::min(field.count, other.count) < kMinRenamedRowCount) {
        continue;
      }
      return MakeError(
          StatusCode::kInvalidArgument,
          "the field {} is only on lines {} to {}, and the unknown key {} only on "
          "lines {} to {}; rename the key, or write the field as null where it is absent",
          api::QuoteExcerpt(names_[slot]), field.first_line_number, field.last_line_number,
          api::QuoteExcerpt(name), other.first_line_number, other.last_line_number);
    }
  }
  return OkStatus();
}

void ColumnMap::StartRow(uint64_t line_number, TableRow& row) const {
  row.values.resize(field_count_);
  for (std::string& value : row.values) value.clear();
  row.ids.assign(id_occurrences_.size(), "");
  row.other_cells.clear();
  row.nested_keys.clear();
  row.line_number = line_number;
}

Status ColumnMap::SetCell(size_t slot, std::string_view text, TableRow& row) {
  const Status status = ConvertCell(slot, text, row);
  return status.ok() ? OkStatus() : AddContext(status, "column " + api::QuoteExcerpt(names_[slot]));
}

Status ColumnMap::ConvertCell(size_t slot, std::string_view text, TableRow& row) {
  std::optional<std::string> number_text;
  if (options_.has_decimal_comma && slot < options_.features.categorical.size() &&
      options_.features.IsCanonical(names_[slot])) {
    number_text = ReplaceDecimalComma(text);
  }
  if (number_text) text = *number_text;
  if (IsWeight(slot)) {
    ASSIGN_OR_RETURN(const std::optional<double> value,
                     ParseNumericCell(text, options_.has_decimal_comma));
    ASSIGN_OR_RETURN(row.weight, model::ConvertSampleWeight(value.value_or(NAN)));
  } else if (slot == field_count_) {
    ASSIGN_OR_RETURN(row.label, labels_.ParseLabel(text, row.line_number));
  } else if (IsNumeric(slot)) {
    ASSIGN_OR_RETURN(const std::optional<double> value,
                     ParseNumericCell(text, options_.has_decimal_comma));
    row.values[slot] = value ? fmt::to_string(*value) : "";
  } else if (IsTimestamp(slot)) {
    if (IsAbsentCell(text)) return OkStatus();
    std::string buffer;
    ASSIGN_OR_RETURN(row.values[slot], model::CanonicalizeTimestamp(text, buffer));
    RETURN_IF_ERROR(model::ParseTimeOfWeek(row.values[slot]).status());
    if (const Status status = model::CheckTimeDigits(text);
        !status.ok() && !options_.has_exact_times) {
      return MakeError(status.code(), "{}, or pass --exact-times if only zeros are omitted",
                       GetMessage(status));
    }
  } else {
    // A gateway would reject the category too, but only after earlier rows were applied.
    if (!model::IsTriviallyCanonical(text) && options_.features.IsCanonical(names_[slot])) {
      std::string buffer;
      RETURN_IF_ERROR(model::CanonicalizeCategory(text, buffer, category_rules_[slot]).status());
    }
    row.values[slot] = text;
  }
  return OkStatus();
}

std::vector<std::string> ColumnMap::ListMissingFields() const {
  std::vector<std::string> missing_fields;
  for (size_t slot = 0; slot < field_count_; ++slot) {
    if (slot_occurrences_[slot].count == 0) missing_fields.push_back(names_[slot]);
  }
  return missing_fields;
}

Status ColumnMap::ReportSummary(const NoteHandler& on_note) const {
  if (!ignored_columns_.empty()) {
    on_note("Leaving out columns that are not fields of the model: " +
            JoinNames(ignored_columns_ | std::views::keys | std::views::take(kMaxListedColumns)) +
            (ignored_columns_.size() > kMaxListedColumns ? ", and more" : ""));
  }
  if (const std::vector<std::string> fields = ListMissingFields(); !fields.empty()) {
    if (fields.size() == field_count_) {
      return MakeError(StatusCode::kInvalidArgument, "the file has none of the model's fields: {}",
                       JoinNames(fields));
    }
    on_note("Warning: the file has no column for these fields of the model: " + JoinNames(fields));
  }
  if (!options_.label_column.empty()) on_note("Labels: " + labels_.FormatCounts());
  return OkStatus();
}

}  // namespace neurocut::tools
