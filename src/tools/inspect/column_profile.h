// Statistics of the columns of a labelled file, from one pass in bounded memory.
#pragma once

#include <cstdint>
#include <limits>
#include <optional>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/feed_limit.h"
#include "model/label_run.h"
#include "tools/inspect/integer_statistics.h"
#include "tools/inspect/time_zone_draft.h"
#include "tools/inspect/version_numbers.h"
#include "tools/tables/table_reader.h"

namespace neurocut::tools {

inline constexpr uint32_t kAbsentKey = UINT32_MAX;

// A cell under each encoding.
struct CellKeys {
  uint32_t exact = kAbsentKey;
  uint32_t bucketed = kAbsentKey;
  // Of a timestamp, as it is written. A date has no hour.
  std::optional<uint8_t> weekday;
  std::optional<uint8_t> hour;
  uint32_t marker_index = kAbsentKey;  // In ColumnProfile::markers. The other keys are then absent.
  double number = 0;                   // Valid unless `bucketed` is absent.
};

// A text such as NA or NULL. It is absent as a number or a time, but may be a category.
struct AbsenceMarker {
  // Whether a categorical field has a value for it.
  bool IsCategory(bool is_verbatim) const;

  std::string text;
  uint32_t key = 0;  // Like CellKeys::exact.
  uint64_t row_count = 0;
};

// How the cells of a column behave under one encoding, in a uniform sample of the rows.
struct KeyStatistics {
  uint64_t present_count = 0;
  uint64_t distinct_count = 0;
  // Of predicting each half of the sample from the other half's label rate for each key. Absent if
  // either label is too rare.
  std::optional<double> auc;
};

// Of a column's categories in all rows. See ValueSample for the errors.
struct ValueStatistics {
  uint64_t present_count = 0;
  uint64_t distinct_count = 0;
  double rows_per_value = 1;
  // The value of more than half of the present cells, or else an arbitrary one.
  std::string majority_text;
  uint32_t majority_key = kAbsentKey;  // Its CellKeys::exact.
};

// Evidence on whether a column holds points in time.
struct TimeStatistics {
  // Of the first value and those of the sample, and how many of those IsDateText accepts.
  uint64_t checked_count = 0;
  uint64_t date_count = 0;
  // The line of the first cell that a timestamp field refuses, or 0.
  uint64_t first_invalid_line_number = 0;
  uint64_t placeholder_count = 0;  // Of 0 and -1, which exports write for a missing value.
  // The remaining fields cover the numbers for which FindUnixSeconds has a result.
  uint64_t unix_count = 0;
  bool has_only_multiples_of_60 = true;
  double min_seconds = std::numeric_limits<double>::infinity();
  double max_seconds = 0;
  // Of the differences between consecutive ones.
  uint64_t rise_count = 0;
  uint64_t fall_count = 0;
  double distance_sum = 0;
  TimeZoneCounter zones;  // Of the sample.
};

// Cells that are empty or mark absence, such as NA, are counted only in `markers`.
struct ColumnProfile {
  std::string name;
  bool has_ambiguous_name = false;  // A row has it twice, ignoring letter case.
  uint64_t number_count = 0;
  uint64_t text_count = 0;
  uint64_t decimal_comma_count = 0;     // Texts that --decimal-comma would make numbers.
  uint64_t formatted_number_count = 0;  // Texts such as $5, 12% or 1.234,50.
  uint64_t first_text_line_number = 0;
  bool has_fraction = false;       // A number such as 1.1, also if the options expect a comma.
  bool has_dotted_code = false;    // A text such as 1.2.3 or V57.1.
  uint64_t long_number_count = 0;  // Of 10 or more digits, whatever their sign.
  bool has_nested_value = false;   // A JSON object or array.
  std::optional<std::string> spelling_collision;  // SpellingCounter::DescribeCollision.
  VersionNumberDetector versions;
  std::vector<AbsenceMarker> markers;
  TimeStatistics times;
  bool has_only_integers = true;  // In any spelling, such as 1002.0.
  bool has_leading_zero = false;  // Such as 01234.
  bool has_rise = false;          // A number is above the one before it.
  bool has_fall = false;
  double min_number = std::numeric_limits<double>::infinity();
  double max_number = -std::numeric_limits<double>::infinity();
  ValueStatistics values;
  IntegerStatistics integers;    // Of the sample, if has_only_integers.
  KeyStatistics exact;           // As a categorical field.
  KeyStatistics bucketed;        // As a numeric field.
  std::vector<CellKeys> sample;  // One cell for each of TableProfile::sample_labels.
};

struct TableProfile {
  uint64_t row_count = 0;
  uint64_t positive_count = 0;
  model::LabelRunLimits run_limits{};
  model::FeedLimit feed_limit;
  std::vector<ColumnProfile> columns;  // Without the label, in the order of first appearance.
  std::vector<uint8_t> sample_labels;  // Of a uniform sample of the rows.
  std::vector<std::string> notes;      // From TableReader::ReportSummary.
};

// `options` must name the label and no features. The result depends on the rows alone. Fails as
// TableReader does, and for more columns than a model has fields.
StatusOr<TableProfile> ProfileTable(const std::string& path, TableOptions options);

}  // namespace neurocut::tools
