#include "inspect/model_draft.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <array>

#include "http/json_text.h"
#include "model/toml_string.h"

namespace neurocut {
namespace {

constexpr double kMinLeakAuc = 0.99;
constexpr double kMinRowIdDistinctShare = 0.95;
// In fewer rows, repeats and disorder can be absent by chance.
constexpr uint64_t kMinRowIdRowCount = 100;
constexpr uint64_t kMaxCodeDistinctCount = 32;
constexpr uint64_t kMinDraftNeuronCount = 200'000;
constexpr uint64_t kMaxDraftNeuronCount = 1'000'000;
constexpr uint64_t kNeuronsPerValue = 5;
// An integer column whose name ends in one of these words holds codes, not quantities.
constexpr auto kIdentifierWords = std::to_array<std::string_view>(
    {"account", "bin",      "card",     "code", "customer", "device",   "id",
     "key",     "mcc",      "merchant", "no",   "number",   "postcode", "product",
     "store",   "terminal", "type",     "user", "zip",      "zipcode"});

// Takes customer_id, "Customer ID" and customerId.
bool HasIdentifierName(std::string_view name) {
  std::string words;
  for (size_t index = 0; index < name.size(); ++index) {
    if (index > 0 && absl::ascii_islower(name[index - 1]) && absl::ascii_isupper(name[index])) {
      words += ' ';
    }
    words += absl::ascii_isalpha(name[index]) ? absl::ascii_tolower(name[index]) : ' ';
  }
  const std::vector<std::string> parts = absl::StrSplit(words, ' ', absl::SkipEmpty());
  return !parts.empty() &&
         std::ranges::find(kIdentifierWords, parts.back()) != kIdentifierWords.end();
}

bool IsNumeric(const ColumnProfile& column) {
  if (column.text_count > 0 || column.number_count == 0) return false;
  return !column.has_only_integers ||
         !(column.has_leading_zero || HasIdentifierName(column.name) ||
           (column.exact.distinct_count <= kMaxCodeDistinctCount &&
            column.exact.present_count >= 4 * column.exact.distinct_count));
}

// Returns an empty text for a usable column.
std::string FindReasonToOmit(const ColumnProfile& column, uint64_t row_count) {
  const KeyStatistics& exact = column.exact;
  if (column.name.empty()) return "it has no name";
  if (column.has_ambiguous_name) return "two columns have this name";
  if (column.number_count + column.text_count == 0) return "it has no values";
  if (exact.distinct_count == 1 && column.number_count + column.text_count == row_count) {
    return "it has one value only";
  }
  const double auc = std::max(exact.auc.value_or(0), column.bucketed.auc.value_or(0));
  if (auc >= kMinLeakAuc) {
    return fmt::format("it alone predicts the label (AUC {:.3f}), so it is probably a label leak",
                       auc);
  }
  if (exact.present_count < kMinRowIdRowCount) return "";
  const bool is_numeric = IsNumeric(column);
  if (!is_numeric && exact.distinct_count >= kMinRowIdDistinctShare * exact.present_count) {
    return "nearly every row has its own value, like a row id or a timestamp";
  }
  if (is_numeric && column.has_rise != column.has_fall) {
    return "it follows the order of the rows, like a row id or a timestamp";
  }
  // Shuffled row numbers. Quantities that fill their range this densely repeat.
  if (is_numeric && column.has_only_integers && exact.distinct_count == exact.present_count &&
      column.max_number - column.min_number < 10.0 * column.number_count) {
    return "every row has its own integer, like a row id";
  }
  return "";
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
                       column.first_text_line_number, QuoteExcerpt(column.name));
    }
  }
  return OkStatus();
}

}  // namespace

StatusOr<ModelDraft> DraftModel(const TableProfile& profile) {
  RETURN_IF_ERROR(CheckProfile(profile));
  ModelDraft draft;
  std::string categorical_lines;
  std::string numeric_lines;
  uint64_t value_count = 0;
  for (const ColumnProfile& column : profile.columns) {
    const bool is_numeric = IsNumeric(column);
    std::string& lines = is_numeric ? numeric_lines : categorical_lines;
    const std::string name = QuoteTomlString(column.name);
    if (column.text_count > 0 && 2 * (column.number_count + column.formatted_number_count) >
                                     column.number_count + column.text_count) {
      draft.warnings.push_back(fmt::format(
          "{} looks numeric, but {} cells are not plain numbers, the first on line {}; remove "
          "units and separators, or it stays categorical",
          name, column.text_count, column.first_text_line_number));
    }
    if (const std::string reason = FindReasonToOmit(column, profile.row_count); !reason.empty()) {
      lines += fmt::format("  # {},  # Left out: {}.\n", name, reason);
      draft.warnings.push_back(fmt::format("leaving out {}: {}", name, reason));
      continue;
    }
    const uint64_t distinct_count = (is_numeric ? column.bucketed : column.exact).distinct_count;
    value_count += std::max<uint64_t>(1, distinct_count);
    lines +=
        fmt::format("  {},  # {} {}\n", name, distinct_count, is_numeric ? "buckets" : "values");
  }
  if (value_count == 0) {
    return MakeError(StatusCode::kInvalidArgument, "the file has no usable column{}{}",
                     draft.warnings.empty() ? "" : "; ", fmt::join(draft.warnings, "; "));
  }
  draft.toml_text = fmt::format(
      "# Drafted from {} rows, {} of them positive. Keep only fields that are known when a\n"
      "# transaction is scored.\n\n"
      "[features]\ncategorical = [\n{}]\nnumeric = [\n{}]\n\n"
      "[network]\nneurons = {}\nseed = 1\n",
      profile.row_count, profile.positive_count, categorical_lines, numeric_lines,
      std::clamp(kNeuronsPerValue * value_count / 100'000 * 100'000, kMinDraftNeuronCount,
                 kMaxDraftNeuronCount));
  return draft;
}

}  // namespace neurocut
