// What a column's values and their relation to the label say about its type. Its name only
// tells versions from tenths. See journal/model-draft.md.
#pragma once

#include <optional>
#include <string_view>

#include "tools/inspect/column_profile.h"

namespace neurocut::tools {

struct ColumnType {
  bool is_numeric = false;
  // The column has integers, and the evidence for its type is weak.
  bool is_uncertain = false;
};

// A categorical column in which a smaller share of the values repeat is like a row id.
inline constexpr double kMinRowIdDistinctShare = 0.95;

ColumnType ChooseColumnType(const ColumnProfile& column);

// Whether the column is categorical only because nothing shows that its integers are a quantity.
bool MayBeQuantity(const ColumnProfile& column);

// Whether most cells are numbers, also with a unit or separators.
bool HasMostlyNumbers(const ColumnProfile& column);

// Whether the label depends on the value, and adjacent values are unrelated.
bool IsPredictiveId(const ColumnProfile& column);

// Whether the values are versions such as 2.9, which 2.10 may follow.
bool IsVersionColumn(const ColumnProfile& column);

// Whether the column has few values, which all repeat often.
bool IsSmallCodeSet(const ColumnProfile& column);

// Whether the values, apart from a few others, are dates, date-times or Unix times.
bool IsTimestampColumn(const ColumnProfile& column);

// Whether the values are integers that may be Unix times as well as ids of 10, 13, 16 or 19 digits.
bool AreUnixTimesOrIds(const ColumnProfile& column);

// Converts a Unix time from 2005 to 2039, in seconds, milliseconds, microseconds or nanoseconds.
std::optional<double> FindUnixSeconds(double number);

// Accepts 2024-03-31, 20240331, 31.03.2024, 3/31/24, 31MAR2024, 31 Mar 2024 and Sun, Mar 31 2024,
// with or without a time.
bool IsDateText(std::string_view text);

}  // namespace neurocut::tools
