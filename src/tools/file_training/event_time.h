// The values of a file's time column.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut::tools {

// The whole seconds, as Unix times, that a text may stand for. A date stands for all of its day.
// Fractions are dropped, because exports keep different numbers of their digits.
struct EventTime {
  // Allows for clock skew, and for any time zone if it has none.
  bool IsInFuture(int64_t now) const;

  int64_t first = 0;
  int64_t last = 0;
  bool has_time_zone = false;  // Otherwise it is read in UTC.
};

// Accepts the texts that model::ParseTimeOfWeek does.
StatusOr<EventTime> ParseEventTime(std::string_view text);

// Also fails for a time after `now`, which would keep later files from being provably new.
StatusOr<EventTime> ParsePastEventTime(std::string_view text, int64_t now);

// Parses the value of the option `option_name`, such as 90s, 15m, 12h or 7d.
StatusOr<int64_t> ParseDurationSeconds(std::string_view option_name, std::string_view text);

// In the largest unit that divides `seconds`, as ParseDurationSeconds accepts it.
std::string FormatDurationSeconds(int64_t seconds);

// In UTC, in a form that ParseEventTime accepts.
std::string FormatEventTime(int64_t time);

}  // namespace neurocut::tools
