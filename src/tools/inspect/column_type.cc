#include "tools/inspect/column_type.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <regex>

#include "model/feature_settings.h"

namespace neurocut::tools {
namespace {

constexpr uint64_t kMaxCodeDistinctCount = 32;
constexpr uint64_t kMaxNamedVersionCount = 1000;
constexpr double kMinRepeatedRowsPerValue = 1.25;
// A smaller share of text cells is damage to a numeric column, and does not make it categorical.
constexpr double kMaxStrayTextShare = 0.01;
// Limits for IntegerStatistics.
constexpr double kContinuityTolerance = 0.3;
constexpr double kMinQuantityCountCorrelation = 0.5;
constexpr double kMinQuantityRoundShare = 0.4;
constexpr double kMaxQuantityInterquartileShare = 0.35;
// Serial ids leave fewer unused integers between those of a sample.
constexpr double kMaxIdRangePerRow = 10'000;
// The years 2005 and 2040.
constexpr double kMinUnixSeconds = 1'104'537'600;
constexpr double kMaxUnixSeconds = 2'208'988'800;
// Of Unix times that do not follow the order of the rows: 10 years.
constexpr double kMaxUnorderedSpanSeconds = 315'576'000;
// In random order, half of the differences between consecutive values are positive, and their mean
// magnitude is a third of the range.
constexpr double kMinOrderedDirectionShare = 0.65;
constexpr double kMaxOrderedDistanceShare = 0.01;
constexpr uint64_t kMinOrderedChangeCount = 100;

bool HasRepeatedValues(const ColumnProfile& column) {
  return column.values.rows_per_value >= kMinRepeatedRowsPerValue;
}

// The seconds of a busy system repeat in a large file, but rarely in a sample of its rows.
bool HasRepeatsInSample(const ColumnProfile& column) {
  return column.exact.present_count >= kMinRepeatedRowsPerValue * column.exact.distinct_count;
}

bool HasFrequentValues(const ColumnProfile& column) {
  return column.exact.present_count >= 4 * column.exact.distinct_count;
}

// In a name such as version_age or ver_score, the later word may make it a quantity.
bool EndsWithVersionWord(const std::string& name) {
  static const std::regex kSuffix("ver(sion)?[^a-z]*(number|num|no|name|code|id|string)?[^a-z]*$",
                                  std::regex::icase);
  return model::IsVersionName(name) && std::regex_search(name, kSuffix);
}

bool IsContinuous(const ColumnProfile& column) {
  return std::abs(column.integers.label_continuity.value_or(0) - 1) < kContinuityTolerance;
}

// Card, account and telephone numbers, and hashes. Missing ones may be written as 0 or -1.
bool HasMostlyLongNumbers(const ColumnProfile& column) {
  return column.long_number_count >
         (1 - kMaxStrayTextShare) * (column.number_count - column.times.placeholder_count);
}

bool HasDates(const ColumnProfile& column) {
  const bool has_only_iso_dates =
      column.times.first_invalid_line_number == 0 && column.text_count > 0;
  // Ids of 8 digits can look like 20240331, so only text may have many other values.
  const double min_share = column.text_count > column.number_count ? 0.5 : 1 - kMaxStrayTextShare;
  return has_only_iso_dates || column.times.date_count > min_share * column.times.checked_count;
}

bool HasUnixTimeRange(const ColumnProfile& column) {
  const uint64_t cell_count =
      column.number_count + column.text_count - column.times.placeholder_count;
  return column.times.unix_count > (1 - kMaxStrayTextShare) * cell_count;
}

// Also if the rows are slightly out of order, or in order within each group of rows.
bool FollowsRowOrder(const TimeStatistics& times) {
  const uint64_t change_count = times.rise_count + times.fall_count;
  return change_count >= kMinOrderedChangeCount &&
         (std::max(times.rise_count, times.fall_count) >=
              kMinOrderedDirectionShare * change_count ||
          times.distance_sum <=
              kMaxOrderedDistanceShare * change_count * (times.max_seconds - times.min_seconds));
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

bool IsVersionColumn(const ColumnProfile& column) {
  const uint64_t max_count =
      HasFrequentValues(column) ? kMaxNamedVersionCount : kMaxCodeDistinctCount;
  if (column.has_fraction && !column.has_only_integers &&
      column.exact.distinct_count <= max_count && EndsWithVersionWord(column.name)) {
    return true;
  }
  return column.text_count == 0 && HasFrequentValues(column) &&
         column.versions.HasVersionNumbers(column.name);
}

ColumnType ChooseColumnType(const ColumnProfile& column) {
  if (column.number_count == 0 || column.text_count > kMaxStrayTextShare * column.number_count) {
    // Amounts such as $5.20 or (5.20) rarely repeat, unlike codes such as 250.01 and V57.
    return {.is_numeric = HasMostlyNumbers(column) && !HasFrequentValues(column) &&
                          (!column.has_only_integers || column.formatted_number_count > 0)};
  }
  if (!column.has_only_integers) return {.is_numeric = !IsVersionColumn(column)};
  if (column.has_leading_zero || IsPredictiveId(column)) return {.is_numeric = false};
  if (HasMostlyLongNumbers(column)) {
    // Large amounts are often 0 too.
    return {
        .is_numeric = false,
        .is_uncertain = column.times.placeholder_count > kMaxStrayTextShare * column.number_count};
  }
  const IntegerStatistics& integers = column.integers;
  // Quantiles keep few values apart, so ordering them loses nothing if they are codes after all.
  if (IsSmallCodeSet(column))
    return {.is_numeric = integers.label_continuity.has_value() && column.text_count == 0};
  // Within a factor of 2, such as ids from 100000, only the labels can show a quantity.
  if (column.max_number < 2 * column.min_number && !IsContinuous(column)) {
    return {.is_numeric = false, .is_uncertain = true};
  }
  if (IsContinuous(column)) return {.is_numeric = true};
  const bool has_quantity_shape = integers.round_share >= kMinQuantityRoundShare ||
                                  integers.interquartile_share <= kMaxQuantityInterquartileShare ||
                                  integers.count_correlation >= kMinQuantityCountCorrelation;
  if (HasRepeatedValues(column)) return {.is_numeric = has_quantity_shape, .is_uncertain = true};
  // Ids rarely repeat too, if the file is a small part of the traffic.
  if (has_quantity_shape ||
      column.max_number - column.min_number > kMaxIdRangePerRow * column.number_count) {
    return {.is_numeric = true};
  }
  return {.is_numeric = integers.has_label_trend ||
                        kMinRowIdDistinctShare * column.values.rows_per_value <= 1,
          .is_uncertain = true};
}

bool MayBeQuantity(const ColumnProfile& column) {
  const ColumnType type = ChooseColumnType(column);
  return !type.is_numeric && type.is_uncertain && !HasMostlyLongNumbers(column);
}

bool IsTimestampColumn(const ColumnProfile& column) {
  if (HasDates(column)) return true;
  if (!AreUnixTimesOrIds(column)) return HasUnixTimeRange(column);
  if (column.integers.label_continuity.value_or(1) < kContinuityTolerance) return false;
  const TimeStatistics& times = column.times;
  return FollowsRowOrder(times) ||
         (!HasRepeatsInSample(column) &&
          times.max_seconds - times.min_seconds <= kMaxUnorderedSpanSeconds);
}

bool AreUnixTimesOrIds(const ColumnProfile& column) {
  return HasUnixTimeRange(column) && column.has_only_integers &&
         !column.times.has_only_multiples_of_60;
}

std::optional<double> FindUnixSeconds(double number) {
  for (const double ticks_per_second : {1.0, 1e3, 1e6, 1e9}) {
    const double seconds = number / ticks_per_second;
    if (seconds < kMinUnixSeconds) break;
    if (seconds < kMaxUnixSeconds) return seconds;
  }
  return std::nullopt;
}

bool IsDateText(std::string_view text) {
  static const std::regex kDatePrefix(fmt::format(
      R"(((19|20)\d\d([-/.])[01]?\d\3[0-3]?\d)"
      R"(|(19|20)\d\d{month}{day}([0-2]\d[0-5]\d[0-5]\d)?(\.0)?)"
      R"(|[0-3]?\d[-/.][0-3]?\d[-/.](19|20)\d\d|[0-3]?\d/[0-3]?\d/\d\d)"
      R"(|{day}[-.]{month}[-.]\d\d|{month}-{day}-\d\d)"
      R"(|[0-3]?\d[- ][JFMASOND][A-Za-z]{{2,8}}[- ](19|20)?\d\d)"
      R"(|[JFMASOND][a-z]{{2,8}} [0-3]?\d, (19|20)\d\d)"
      R"(|\[?[0-3]?\d/{name}/(19|20)?\d\d)"           // Apache's logs.
      R"(|{weekday}?{name}  ?[0-3]?\d [0-2]\d(?=:))"  // ctime and syslog, up to the hour.
      R"(|{weekday}?([0-3]?\d ?{name} ?(19|20)?|{name} [0-3]?\d,? (19|20))\d\d)($|[ T:]\d))",
      fmt::arg("day", R"((0[1-9]|[12]\d|3[01]))"), fmt::arg("month", "(0[1-9]|1[0-2])"),
      fmt::arg("weekday", "([MTWFS][a-z]{2,8},? )"),
      fmt::arg("name",
               "(JAN|FEB|MAR|APR|MAY|JUN|JUL|AUG|SEP|OCT|NOV|DEC|(Jan|Feb|Mar|Apr|May|Jun|Jul|Aug|"
               "Sep|Oct|Nov|Dec)[a-z]*)")));
  return std::regex_search(text.begin(), text.end(), kDatePrefix,
                           std::regex_constants::match_continuous);
}

}  // namespace neurocut::tools
