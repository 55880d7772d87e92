#include "tools/inspect/column_type.h"

#include <algorithm>
#include <array>
#include <cmath>
#include <regex>

namespace neurocut::tools {
namespace {

constexpr uint64_t kMaxCodeDistinctCount = 32;
// A smaller share of text cells is damage to a numeric column, and does not make it categorical.
constexpr double kMaxStrayTextShare = 0.01;
// Limits for IntegerStatistics.
constexpr double kContinuityTolerance = 0.3;
constexpr double kMinQuantityCountCorrelation = 0.5;
constexpr double kMinQuantityRoundShare = 0.4;
constexpr double kMaxQuantityInterquartileShare = 0.35;
// Integers that are all this large are card, account or telephone numbers.
constexpr double kMinLongCode = 1e9;
// The years 2005 and 2040.
constexpr double kMinUnixSeconds = 1'104'537'600;
constexpr double kMaxUnixSeconds = 2'208'988'800;

bool HasRepeatedValues(const ColumnProfile& column) {
  return column.exact.present_count >= 1.25 * column.exact.distinct_count;
}

bool HasFrequentValues(const ColumnProfile& column) {
  return column.exact.present_count >= 4 * column.exact.distinct_count;
}

bool IsContinuous(const ColumnProfile& column) {
  return std::abs(column.integers.label_continuity.value_or(0) - 1) < kContinuityTolerance;
}

}  // namespace

bool HasMostlyNumbers(const ColumnProfile& column) {
  return 2 * (column.number_count + column.formatted_number_count) >
         column.number_count + column.text_count;
}

bool IsPredictiveId(const ColumnProfile& column) {
  return HasRepeatedValues(column) &&
         column.integers.label_continuity.value_or(1) < kContinuityTolerance;
}

bool IsSmallCodeSet(const ColumnProfile& column) {
  return column.has_only_integers && column.exact.distinct_count <= kMaxCodeDistinctCount &&
         HasFrequentValues(column);
}

ColumnType ChooseColumnType(const ColumnProfile& column) {
  if (column.number_count == 0 || column.text_count > kMaxStrayTextShare * column.number_count) {
    // Amounts such as $5.20 or (5.20) rarely repeat, unlike codes such as 250.01 and V57.
    return {.is_numeric = HasMostlyNumbers(column) && !HasFrequentValues(column) &&
                          (!column.has_only_integers || column.formatted_number_count > 0)};
  }
  if (!column.has_only_integers) return {.is_numeric = true};
  if (column.has_leading_zero || IsPredictiveId(column) || column.min_number >= kMinLongCode) {
    return {.is_numeric = false};
  }
  const IntegerStatistics& integers = column.integers;
  // Quantiles keep few values apart, so ordering them loses nothing if they are codes after all.
  if (IsSmallCodeSet(column))
    return {.is_numeric = integers.label_continuity.has_value() && column.text_count == 0};
  // Within a factor of 2, such as ids from 100000, only the labels can show a quantity.
  if (column.max_number < 2 * column.min_number && !IsContinuous(column)) {
    return {.is_numeric = false, .is_uncertain = true};
  }
  if (!HasRepeatedValues(column) || IsContinuous(column)) {
    return {.is_numeric = true};
  }
  return {.is_numeric = integers.round_share >= kMinQuantityRoundShare ||
                        integers.interquartile_share <= kMaxQuantityInterquartileShare ||
                        integers.count_correlation >= kMinQuantityCountCorrelation,
          .is_uncertain = true};
}

bool IsTimestampColumn(const ColumnProfile& column) {
  if (column.has_only_dates) return true;
  // Ids of 10, 13 or 16 digits can be in the same range, but a time repeats only if it is rounded.
  if (column.text_count > 0 || (HasRepeatedValues(column) && !column.has_only_multiples_of_60)) {
    return false;
  }
  return std::ranges::any_of(std::array{1.0, 1e3, 1e6, 1e9}, [&](double ticks_per_second) {
    return column.min_number >= kMinUnixSeconds * ticks_per_second &&
           column.max_number < kMaxUnixSeconds * ticks_per_second;
  });
}

bool IsDateText(std::string_view text) {
  static const std::regex kDatePrefix(
      R"(((19|20)\d\d([-/.])[01]?\d\3[0-3]?\d)"
      R"(|(19|20)\d\d(0[1-9]|1[0-2])(0[1-9]|[12]\d|3[01])([0-2]\d[0-5]\d[0-5]\d)?(\.0)?)"
      R"(|[0-3]?\d[-/.][0-3]?\d[-/.](19|20)\d\d|[0-3]?\d/[0-3]?\d/\d\d)"
      R"(|[0-3]?\d[- ][JFMASOND][A-Za-z]{2,8}[- ](19|20)?\d\d)"
      R"(|[JFMASOND][a-z]{2,8} [0-3]?\d, (19|20)\d\d)($|[ T]\d))");
  return std::regex_search(text.begin(), text.end(), kDatePrefix,
                           std::regex_constants::match_continuous);
}

}  // namespace neurocut::tools
