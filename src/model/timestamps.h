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

// Accepts an ISO 8601 date or date-time, which is read as written, whatever its UTC offset. Also
// accepts a Unix time from 1985 to 2128 in seconds, milliseconds, microseconds or nanoseconds,
// which is read in UTC. Fails with kInvalidArgument for any other text.
StatusOr<TimeOfWeek> ParseTimeOfWeek(std::string_view text);

}  // namespace neurocut::model
