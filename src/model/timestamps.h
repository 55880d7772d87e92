// The parts of a timestamp that a model learns from.
#pragma once

#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "base/status.h"
#include "model/time_zone.h"

namespace neurocut::model {

struct TimeOfWeek {
  uint32_t weekday = 0;          // 0 is Monday.
  std::optional<uint32_t> hour;  // Absent for a date without a time.

  bool operator==(const TimeOfWeek&) const = default;
};

// A timestamp as its text gives it. One that is neither in UTC nor has an offset is a local time.
struct WrittenTime {
  // Converts it to `zone`, if there is one. FieldEncoding describes the arguments.
  TimeOfWeek ComputeTimeOfWeek(const std::optional<TimeZone>& zone = std::nullopt,
                               bool has_local_offsets = false) const;

  std::chrono::sys_seconds clock_time;  // The date, hour and minute, as if they were in UTC.
  bool has_hour = true;
  bool is_utc = false;  // A Unix time, or one that ends in Z or UTC.
  std::optional<std::chrono::minutes> offset;
  bool has_malformed_offset = false;  // Such a time cannot be converted to a zone.
};

// Like CanonicalizeCategory, but a Unix time in float notation becomes an integer.
StatusOr<std::string_view> CanonicalizeTimestamp(std::string_view text, std::string& buffer);

// Fails with kInvalidArgument for a Unix time with an exponent whose digits do not reach seconds.
// 1.711944e+09 is exact from one program, and rounded to 1,000 seconds from another.
Status CheckTimeDigits(std::string_view text);

// For a `text` that is known to be exact: returns a spelling that passes CheckTimeDigits. The
// result may refer to either argument.
std::string_view ExpandExactTime(std::string_view text, std::string& buffer);

// Like ExpandExactTime for a JSON number, if it has the notation of a JSON library, which prints
// the shortest digits that preserve a float64. Any other is returned unchanged.
std::string_view ExpandJsonTime(std::string_view number, std::string& buffer);

// Accepts an ISO 8601 date or date-time, and a Unix time from 1985 to 2128 in seconds,
// milliseconds, microseconds or nanoseconds. Fails with kInvalidArgument for any other text.
StatusOr<WrittenTime> ParseWrittenTime(std::string_view text);

// Like ParseWrittenTime. An ISO time is read as written, and a Unix time in UTC.
StatusOr<TimeOfWeek> ParseTimeOfWeek(std::string_view text);

}  // namespace neurocut::model
