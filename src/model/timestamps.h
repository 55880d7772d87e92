// The parts of a timestamp that a model learns from.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::model {

struct TimeOfWeek {
  uint32_t weekday = 0;          // 0 is Monday.
  std::optional<uint32_t> hour;  // Absent for a date without a time.

  bool operator==(const TimeOfWeek&) const = default;
};

// Like CanonicalizeCategory, but a Unix time in float notation becomes an integer, unless it has
// only the 6 digits of %g or a spreadsheet, as in 1.71194e+09, which do not determine the hour.
StatusOr<std::string_view> CanonicalizeTimestamp(std::string_view text, std::string& buffer);

enum class TimePrecision {
  kFull,
  // A Unix time with an exponent and at most 6 digits, such as 1.71194E9 or 1.71194e+18. Java and
  // pandas write one exact second in 10,000 like that, so a single value proves nothing.
  kLikelyRounded,
  kUnknown,  // Such a time at a whole quarter of an hour, as exact dates and hours often are.
};

// For a valid timestamp, before it is canonicalized.
TimePrecision ClassifyTimePrecision(std::string_view text);

// Accepts an ISO 8601 date or date-time, which is read as written, whatever its UTC offset. Also
// accepts a Unix time from 1985 to 2128 in seconds, milliseconds, microseconds or nanoseconds,
// which is read in UTC. Fails with kInvalidArgument for any other text.
StatusOr<TimeOfWeek> ParseTimeOfWeek(std::string_view text);

}  // namespace neurocut::model
