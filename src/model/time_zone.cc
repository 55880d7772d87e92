#include "model/time_zone.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace neurocut::model {
namespace {

namespace chrono = std::chrono;

// By DaylightSaving.
constexpr auto kRuleSuffixes = std::to_array<std::string_view>({"", " EU", " US", " AU"});

bool IsDaylightSavingTime(DaylightSaving rule, chrono::sys_seconds time,
                          chrono::minutes standard_offset) {
  using chrono::Sunday;
  const chrono::year year = chrono::year_month_day(chrono::floor<chrono::days>(time)).year();
  const auto has_passed = [&](auto day, int hour, chrono::minutes offset) {
    return time + offset >= chrono::sys_days(year / day) + chrono::hours(hour);
  };
  switch (rule) {
    case DaylightSaving::kNone:
      return false;
    case DaylightSaving::kEurope:
      return has_passed(chrono::March / Sunday[chrono::last], 1, {}) &&
             !has_passed(chrono::October / Sunday[chrono::last], 1, {});
    case DaylightSaving::kNorthAmerica:
      return has_passed(chrono::March / Sunday[2], 2, standard_offset) &&
             !has_passed(chrono::November / Sunday[1], 1, standard_offset);
    case DaylightSaving::kAustralia:
      return has_passed(chrono::October / Sunday[1], 2, standard_offset) ||
             !has_passed(chrono::April / Sunday[1], 2, standard_offset);
  }
  std::unreachable();
}

std::optional<int> ParseTwoDigits(std::string_view text, int maximum) {
  if (text.size() != 2 || !std::ranges::all_of(text, absl::ascii_isdigit)) return std::nullopt;
  const int value = 10 * (text[0] - '0') + (text[1] - '0');
  return value <= maximum ? std::optional(value) : std::nullopt;
}

}  // namespace

chrono::minutes TimeZone::ComputeOffset(chrono::sys_seconds time) const {
  const chrono::minutes offset = standard_offset.value_or(chrono::minutes(0));
  return IsDaylightSavingTime(daylight_saving, time, offset) ? offset + kDaylightSavingShift
                                                             : offset;
}

std::optional<chrono::minutes> ParseUtcOffset(std::string_view text) {
  if (text.size() < 3 || (text[0] != '+' && text[0] != '-')) return std::nullopt;
  const std::optional<int> hour = ParseTwoDigits(text.substr(1, 2), 23);
  const std::optional<int> minute =
      text.size() == 3 ? 0 : ParseTwoDigits(text.substr(text[3] == ':' ? 4 : 3), 59);
  if (!hour || !minute) return std::nullopt;
  return chrono::minutes((text[0] == '-' ? -1 : 1) * (60 * *hour + *minute));
}

std::optional<TimeZone> ParseTimeZone(std::string_view text) {
  if (text == "UTC") return TimeZone();
  const size_t offset_size = std::min(text.find(' '), text.size());
  const std::optional<chrono::minutes> offset = ParseUtcOffset(text.substr(0, offset_size));
  const auto* const suffix = std::ranges::find(kRuleSuffixes, text.substr(offset_size));
  if (!offset || suffix == kRuleSuffixes.end()) return std::nullopt;
  return TimeZone{offset, kDaylightSavingRules[suffix - kRuleSuffixes.begin()]};
}

std::string FormatTimeZone(const TimeZone& zone) {
  if (!zone.standard_offset) return "UTC";
  const int64_t minute_count = zone.standard_offset->count();
  return fmt::format("{}{:02}:{:02}{}", minute_count < 0 ? '-' : '+', std::abs(minute_count) / 60,
                     std::abs(minute_count) % 60,
                     kRuleSuffixes[std::to_underlying(zone.daylight_saving)]);
}

}  // namespace neurocut::model
