// The time zone in which a timestamp field takes its hour and weekday. docs/features.md defines it.
#pragma once

#include <array>
#include <chrono>
#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

namespace neurocut::model {

// The rules are built in, because a score must not depend on a host's time zone database.
enum class DaylightSaving : uint8_t { kNone, kEurope, kNorthAmerica, kAustralia };

inline constexpr std::array kDaylightSavingRules = {DaylightSaving::kNone, DaylightSaving::kEurope,
                                                    DaylightSaving::kNorthAmerica,
                                                    DaylightSaving::kAustralia};
inline constexpr std::chrono::minutes kDaylightSavingShift{60};

struct TimeZone {
  std::chrono::minutes ComputeOffset(std::chrono::sys_seconds time) const;

  // Absent for UTC itself. A region at +00:00 differs from it, because it may change its offset.
  std::optional<std::chrono::minutes> standard_offset;
  DaylightSaving daylight_saving = DaylightSaving::kNone;

  bool operator==(const TimeZone&) const = default;
};

// Accepts +09:00, +0900 and +09.
std::optional<std::chrono::minutes> ParseUtcOffset(std::string_view text);

// Accepts UTC, or an offset that may be followed by a space and EU, US or AU.
std::optional<TimeZone> ParseTimeZone(std::string_view text);
std::string FormatTimeZone(const TimeZone& zone);

}  // namespace neurocut::model
