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
  // Fails for a rounded Unix time that is less precise than a date. A label delay counts from
  // `last`, so it would stop the learning of all later rows for days.
  Status CheckPrecision() const;

  int64_t first = 0;
  int64_t last = 0;
  bool has_time_zone = false;  // Otherwise it is read in UTC.
};

// Accepts the texts that model::ParseTimeOfWeek does.
StatusOr<EventTime> ParseEventTime(std::string_view text);

// Returns `text` with all its digits if it is known to omit only zeros: by `has_exact_times`, or by
// its notation if `is_json_number`. The result may refer to `text` or `buffer`.
std::string_view ExpandEventTime(std::string_view text, bool has_exact_times, bool is_json_number,
                                 std::string& buffer);

// Also fails for a time after `now`, which would keep later files from being provably new.
StatusOr<EventTime> ParsePastEventTime(std::string_view text, int64_t now);

// Parses the value of the option `option_name`, such as 90s, 15m, 12h or 7d.
StatusOr<int64_t> ParseDurationSeconds(std::string_view option_name, std::string_view text);

// In the largest unit that divides `seconds`, as ParseDurationSeconds accepts it.
std::string FormatDurationSeconds(int64_t seconds);

// In UTC, in a form that ParseEventTime accepts.
std::string FormatEventTime(int64_t time);

}  // namespace neurocut::tools
