#include "tools/inspect/model_draft.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <map>

#include "api/http/json_text.h"
#include "model/feature_settings.h"
#include "model/guard_settings.h"
#include "model/toml_string.h"
#include "tools/inspect/column_type.h"
#include "tools/inspect/encoding_draft.h"
#include "tools/inspect/network_draft.h"

namespace neurocut::tools {
namespace {

constexpr double kMinLeakAuc = 0.99;
// In fewer rows, repeats and disorder can be absent by chance.
constexpr uint64_t kMinRowIdRowCount = 100;
// More numbers are quantities, even if 1.1 and 1.10 differ in their labels.
constexpr uint64_t kMaxVersionNumberCount = 100;

FieldKind ChooseFieldKind(const ColumnProfile& column) {
  if (column.exact.present_count > 0 && column.times.first_invalid_line_number == 0 &&
      IsTimestampColumn(column)) {
    return FieldKind::kTimestamp;
  }
  if (column.spelling_collision && column.exact.distinct_count <= kMaxVersionNumberCount) {
    return FieldKind::kCategorical;
  }
  return ChooseColumnType(column).is_numeric ? FieldKind::kNumeric : FieldKind::kCategorical;
}

// Returns an empty text for a usable column.
std::string FindReasonToOmit(const ColumnProfile& column, uint64_t row_count) {
  const KeyStatistics& exact = column.exact;
  if (column.name.empty()) return "it has no name";
  if (column.has_ambiguous_name) return "two columns have this name";
  if (column.has_nested_value)
    return "it holds JSON objects or arrays; give each value its own key";
  if (column.number_count + column.text_count == 0 && !column.spelling_collision)
    return "it has no values";
  if (column.values.distinct_count == 1 && column.number_count + column.text_count == row_count &&
      !column.spelling_collision) {
    return "it has one value only";
  }
  const double auc = std::max(exact.auc.value_or(0), column.bucketed.auc.value_or(0));
  if (auc >= kMinLeakAuc) {
    return fmt::format("it alone predicts the label (AUC {:.3f}), so it is probably a label leak",
                       auc);
  }
  if (ChooseFieldKind(column) == FieldKind::kTimestamp) return "";
  if (IsTimestampColumn(column)) {
    return fmt::format(
        "it holds timestamps, but the cell on line {} is not ISO 8601, a Unix time or empty",
        column.times.first_invalid_line_number);
  }
  if (exact.present_count < kMinRowIdRowCount) return "";
  const bool is_numeric = ChooseColumnType(column).is_numeric;
  const double distinct_share = 1 / column.values.rows_per_value;
  if (!is_numeric && distinct_share >= kMinRowIdDistinctShare) {
    return column.text_count > 0 && HasMostlyNumbers(column)
               ? "it is not numeric, and as text nearly every row has its own value"
               : "nearly every row has its own value, like a row id or a timestamp";
  }
  // A file may also be sorted by a code or an id that predicts the label.
  if (column.text_count == 0 && column.has_rise != column.has_fall && !column.has_leading_zero &&
      !IsSmallCodeSet(column) && !IsPredictiveId(column)) {
    return "it follows the order of the rows, like a row id or a timestamp";
  }
  // Shuffled row numbers. Quantities that fill their range this densely repeat. The sample
  // holds 32-bit hashes, of which a few collide.
  if (is_numeric && column.text_count == 0 && column.has_only_integers && distinct_share >= 0.999 &&
      column.max_number - column.min_number < 10.0 * column.number_count) {
    return "every row has its own integer, like a row id";
  }
  return "";
}

// Returns an empty text if a categorical field can use the canonical form.
std::string FindReasonForVerbatim(const ColumnProfile& column) {
  // Without markers of absence, such a column can only collide in 2.1 and 2.10.
  if (IsVersionColumn(column) && !column.has_dotted_code &&
      (!column.spelling_collision || column.markers.empty())) {
    return "";
  }
  if (column.spelling_collision) return *column.spelling_collision;
  return column.has_fraction && column.has_dotted_code
             ? "some values with a dot are codes and not numbers"
             : "";
}

// The rows in which `train` sends a value for the field.
uint64_t CountPresentRows(const DraftedField& field) {
  uint64_t row_count = field.column->values.present_count;
  for (const AbsenceMarker& marker : field.column->markers) {
    if (field.IsValue(marker)) row_count += marker.row_count;
  }
  return row_count;
}

void WarnAboutMarkers(const DraftedField& field, std::vector<std::string>& warnings) {
  std::vector<std::string> texts;
  for (const AbsenceMarker& marker : field.column->markers) {
    if (field.IsValue(marker)) texts.push_back(model::QuoteTomlString(marker.text));
  }
  if (texts.empty()) return;
  warnings.push_back(fmt::format(
      "in {}, {} is a category, which differs from null; if it marks a missing value, empty those "
      "cells and draft again",
      model::QuoteTomlString(field.column->name), fmt::join(texts, " or ")));
}

// A model refuses the category 1.10 unless the field is declared, since it may or may not be 1.1.
void DeclareSpellings(const DraftedField& field, model::FeatureSettings& features,
                      std::vector<std::string>& warnings) {
  const ColumnProfile& column = *field.column;
  if (field.is_verbatim) {
    features.verbatim.push_back(column.name);
    warnings.push_back(
        fmt::format("in {}, {}, so it is verbatim; clients must spell its values as the file does",
                    model::QuoteTomlString(column.name), FindReasonForVerbatim(column)));
  } else if (IsVersionColumn(column) ||
             (column.has_fraction && model::IsVersionName(column.name))) {
    features.versions.push_back(column.name);
    warnings.push_back(fmt::format(
        "in {}, the values look like version numbers, so 2.10 differs from 2.1; if they are "
        "quantities, make it numeric and remove it from features.versions",
        model::QuoteTomlString(column.name)));
  } else if (column.has_fraction) {
    features.decimal.push_back(column.name);
  }
}

Status CheckProfile(const TableProfile& profile) {
  if (profile.row_count == 0) return absl::InvalidArgumentError("the file has no rows");
  if (profile.positive_count == 0 || profile.positive_count == profile.row_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} of the {} rows are positive, and both labels must occur; check --label "
                     "and --positive",
                     profile.positive_count, profile.row_count);
  }
  for (const ColumnProfile& column : profile.columns) {
    if (column.text_count > 0 && column.text_count == column.decimal_comma_count) {
      return MakeError(StatusCode::kInvalidArgument,
                       "line {}: column {} has numbers with a comma; use --decimal-comma if it "
                       "separates decimals, or remove thousands separators",
                       column.first_text_line_number, api::QuoteExcerpt(column.name));
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<ModelDraft> DraftModel(const TableProfile& profile) {
  RETURN_IF_ERROR(CheckProfile(profile));
  ModelDraft draft;
  std::map<FieldKind, std::string> lines_by_kind;
  std::vector<DraftedField> fields;
  for (const ColumnProfile& column : profile.columns) {
    const auto [is_numeric, is_uncertain] = ChooseColumnType(column);
    const FieldKind kind = ChooseFieldKind(column);
    std::string& lines = lines_by_kind[kind];
    const std::string name = model::QuoteTomlString(column.name);
    if (column.text_count > 0 && HasMostlyNumbers(column) && !IsVersionColumn(column)) {
      draft.warnings.push_back(fmt::format(
          "{} looks numeric, but {} cells are not plain numbers, the first on line {}; {}", name,
          column.text_count, column.first_text_line_number,
          is_numeric ? "correct them and remove units and separators, or train refuses the file"
                     : "remove units and separators, or it stays categorical"));
    }
    if (const std::string reason = FindReasonToOmit(column, profile.row_count); !reason.empty()) {
      lines += fmt::format("  # {},  # Left out: {}.\n", name, reason);
      draft.warnings.push_back(fmt::format("leaving out {}: {}", name, reason));
      continue;
    }
    if (AreUnixTimesOrIds(column)) {
      const bool is_timestamp = kind == FieldKind::kTimestamp;
      draft.warnings.push_back(fmt::format(
          "{} has integers that look like {}; if they are {}", name,
          is_timestamp ? "Unix times" : "ids",
          is_timestamp ? "ids, make it categorical" : "Unix times, make it a timestamp"));
    } else if (is_uncertain && kind != FieldKind::kTimestamp) {
      draft.warnings.push_back(
          fmt::format("{} has integers that look like {}; if they are {}", name,
                      is_numeric ? "quantities" : "ids",
                      is_numeric ? "ids, make it categorical" : "quantities, make it numeric"));
    }
    fields.push_back(
        {&column, kind, kind == FieldKind::kCategorical && !FindReasonForVerbatim(column).empty()});
    lines += fmt::format("  {},  # {} values\n", name, column.values.distinct_count);
  }
  if (fields.empty()) {
    return MakeError(StatusCode::kInvalidArgument, "the file has no usable column{}{}",
                     draft.warnings.empty() ? "" : "; ", fmt::join(draft.warnings, "; "));
  }
  model::FeatureSettings encodings = DraftEncodings(fields, profile.sample_labels);
  model::GuardSettings guards{.run_limits = profile.run_limits, .feed_limit = profile.feed_limit};
  for (const DraftedField& field : fields) {
    if (field.kind == FieldKind::kCategorical) DeclareSpellings(field, encodings, draft.warnings);
    WarnAboutMarkers(field, draft.warnings);
    if (CountPresentRows(field) == profile.row_count)
      guards.required_fields.push_back(field.column->name);
  }
  const NetworkDraft network = DraftNetwork(
      fields, !encodings.crosses.empty(),
      static_cast<double>(profile.positive_count) / static_cast<double>(profile.row_count));
  encodings.linear_input_count = network.linear_input_count;
  for (size_t index = 0; index < fields.size(); ++index) {
    if (IsIdField(fields[index])) encodings.encodings[index].hash_count = network.id_hash_count;
  }
  if (!network.warning.empty()) draft.warnings.push_back(network.warning);
  draft.toml_text = fmt::format(
      "# Drafted from {} rows, {} of them positive. Keep only fields that are known when a\n"
      "# transaction is scored. To remove a field, delete each line that names it.\n\n"
      "[features]\ncategorical = [\n{}]\nnumeric = [\n{}]\ntimestamps = [\n{}]\n{}\n"
      "[network]\nneurons = {}\nlayer_shares = [1]  # No sparse hidden layers.\n"
      "dense_neurons = {}\nseed = 1\n{}",
      profile.row_count, profile.positive_count, lines_by_kind[FieldKind::kCategorical],
      lines_by_kind[FieldKind::kNumeric], lines_by_kind[FieldKind::kTimestamp],
      model::FormatEncodingKeys(encodings),
      network.connected_input_count + network.linear_input_count, network.dense_neuron_count,
      model::FormatGuardSettings(guards));
  return draft;
}

}  // namespace neurocut::tools
