#include "model/timestamps.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <charconv>
#include <chrono>

#include "model/categories.h"

namespace neurocut::model {
namespace {

// The ranges of the units do not overlap, and exclude dates such as 20240331 or 202403311015.
constexpr double kMinUnixSeconds = 5e8;
constexpr double kMaxUnixSeconds = 5e9;

// A 0 in `pattern` matches any digit, and a T also matches a space.
bool StartsWithPattern(std::string_view text, std::string_view pattern) {
  return std::ranges::equal(text.substr(0, pattern.size()), pattern, [](char byte, char expected) {
    return byte == expected || (expected == '0' && absl::ascii_isdigit(byte)) ||
           (expected == 'T' && byte == ' ');
  });
}

// Accepts the spellings of ParseUtcOffset, and those that programs write by hand.
std::optional<std::chrono::minutes> ParseOffsetSuffix(std::string_view suffix) {
  std::string text(suffix.substr(suffix.find_first_not_of(' ')));
  // Go repeats an offset that has no abbreviation, as in "-0300 -03".
  text.resize(std::min({text.find(" +"), text.find(" -"), text.size()}));
  // URL decoding turns a plus sign into a space.
  if (StartsWithPattern(text, "00:00") || StartsWithPattern(text, "0000")) text.insert(0, "+");
  if (text.size() == 2 || text.find(':') == 2) text.insert(1, "0");
  if (text.size() == std::size("+00:00:00") - 1 && text.ends_with(":00")) text.resize(6);
  return ParseUtcOffset(text);
}

std::optional<WrittenTime> ParseIsoTime(std::string_view text) {
  constexpr std::string_view kDatePattern = "0000-00-00";
  constexpr std::string_view kTimePattern = "0000-00-00T00:00";
  const bool has_time = text.size() > kDatePattern.size();
  if (!StartsWithPattern(text, has_time ? kTimePattern : kDatePattern)) return std::nullopt;
  const bool has_utc_suffix = text.ends_with(" UTC");
  if (has_utc_suffix) text.remove_suffix(4);
  // Seconds and an offset may follow, but not a suffix such as PM, which would change the hour.
  if (text.find_first_not_of("0123456789:.,+- Z", kTimePattern.size()) != std::string_view::npos) {
    return std::nullopt;
  }
  const auto read_digits = [&](size_t offset, size_t count) {
    uint32_t value = 0;
    for (const char digit : text.substr(offset, count)) value = 10 * value + (digit - '0');
    return value;
  };
  const std::chrono::year_month_day date(std::chrono::year(static_cast<int>(read_digits(0, 4))),
                                         std::chrono::month(read_digits(5, 2)),
                                         std::chrono::day(read_digits(8, 2)));
  if (!date.ok()) return std::nullopt;
  WrittenTime time{.clock_time = std::chrono::sys_days(date), .has_hour = has_time};
  if (!has_time) return time;
  const uint32_t hour = read_digits(11, 2);
  const uint32_t minute = read_digits(14, 2);
  if (hour > 23 || minute > 59) return std::nullopt;
  time.clock_time += std::chrono::minutes(60 * hour + minute);
  time.is_utc = has_utc_suffix || text.ends_with('Z');
  text = text.substr(0, text.find_last_not_of(" Z") + 1);
  const size_t suffix_offset = text.find_first_of("+- Z", kTimePattern.size());
  if (suffix_offset == std::string_view::npos) return time;
  const std::optional<std::chrono::minutes> offset = ParseOffsetSuffix(text.substr(suffix_offset));
  time.has_malformed_offset = !offset;
  // Some programs append a Z to a time that has an offset.
  if (offset && offset->count() != 0) time.is_utc = false;
  if (!time.is_utc) time.offset = offset;
  return time;
}

std::optional<double> ParseUnixSeconds(std::string_view text) {
  double ticks = 0;
  if (std::from_chars(text.begin(), text.end(), ticks).ptr != text.end()) return std::nullopt;
  for (const double ticks_per_second : {1.0, 1e3, 1e6, 1e9}) {
    const double seconds = ticks / ticks_per_second;
    if (seconds >= kMinUnixSeconds && seconds < kMaxUnixSeconds) return seconds;
  }
  return std::nullopt;
}

std::optional<WrittenTime> ParseUnixTime(std::string_view text) {
  return ParseUnixSeconds(text).transform([](double seconds) {
    const std::chrono::seconds duration(static_cast<int64_t>(seconds));
    return WrittenTime{.clock_time = std::chrono::sys_seconds(duration), .is_utc = true};
  });
}

bool OmitsSeconds(std::string_view text) {
  const size_t exponent_offset = std::min(text.find('e'), text.find('E'));
  if (exponent_offset == std::string_view::npos) return false;
  const absl::string_view stripped = absl::StripAsciiWhitespace({text.data(), text.size()});
  const std::optional<double> seconds = ParseUnixSeconds({stripped.data(), stripped.size()});
  if (!seconds) return false;
  std::string_view significand = text.substr(0, exponent_offset);
  significand.remove_prefix(significand.find_first_of("123456789"));
  return std::ranges::count_if(significand, absl::ascii_isdigit) < (*seconds < 1e9 ? 9 : 10);
}

// A file from one season does not show daylight saving, so a zone without a rule may have it.
bool MayBeSeasonalOffset(const TimeZone& zone, std::chrono::minutes offset) {
  // Many libraries write UTC as +00:00.
  return zone.standard_offset && zone.daylight_saving == DaylightSaving::kNone &&
         offset.count() != 0 &&
         std::chrono::abs(offset - *zone.standard_offset) == kDaylightSavingShift;
}

}  // namespace

TimeOfWeek WrittenTime::ComputeTimeOfWeek(const std::optional<TimeZone>& zone,
                                          bool has_local_offsets) const {
  std::chrono::sys_seconds time = clock_time;
  if (zone && (is_utc || (offset && !has_local_offsets && !MayBeSeasonalOffset(*zone, *offset)))) {
    time -= offset.value_or(std::chrono::minutes(0));
    time += zone->ComputeOffset(time);
  }
  const auto day = std::chrono::floor<std::chrono::days>(time);
  const auto hour = static_cast<uint32_t>((time - day) / std::chrono::hours(1));
  return {std::chrono::weekday(day).iso_encoding() - 1,
          has_hour ? std::optional(hour) : std::nullopt};
}

StatusOr<std::string_view> CanonicalizeTimestamp(std::string_view text, std::string& buffer) {
  StatusOr<std::string_view> canonical = CanonicalizeCategory(text, buffer);
  if (canonical.ok() || !ParseUnixTime(text)) return canonical;
  double ticks = 0;
  std::from_chars(text.begin(), text.end(), ticks);
  buffer = std::to_string(static_cast<int64_t>(ticks));
  return buffer;
}

Status CheckTimeDigits(std::string_view text) {
  if (!OmitsSeconds(text)) return OkStatus();
  return MakeError(
      StatusCode::kInvalidArgument,
      "the digits of the Unix time \"{:.40}\" do not reach seconds, so it may be rounded "
      "to another hour; write it with all its digits",
      text);
}

std::string_view ExpandExactTime(std::string_view text, std::string& buffer) {
  return OmitsSeconds(text) ? CanonicalizeTimestamp(text, buffer).value_or(text) : text;
}

std::string_view ExpandJsonTime(std::string_view number, std::string& buffer) {
  // Java writes 1.711944E9, and other libraries a signed exponent from 1e+15 on at the earliest. A
  // smaller signed exponent comes from printf or an ostream, which round.
  double ticks = 0;
  if (number.contains('+')) std::from_chars(number.begin(), number.end(), ticks);
  return !number.contains('+') || ticks >= 1e15 ? ExpandExactTime(number, buffer) : number;
}

StatusOr<WrittenTime> ParseWrittenTime(std::string_view text) {
  if (const std::optional<WrittenTime> time = ParseIsoTime(text)) return *time;
  if (const std::optional<WrittenTime> time = ParseUnixTime(text)) return *time;
  return MakeError(StatusCode::kInvalidArgument,
                   "a timestamp must be a date such as 2024-03-31, a time such as "
                   "2024-03-31T10:15:00, or a Unix time from 1985 to 2128");
}

StatusOr<TimeOfWeek> ParseTimeOfWeek(std::string_view text) {
  ASSIGN_OR_RETURN(const WrittenTime time, ParseWrittenTime(text));
  return time.ComputeTimeOfWeek();
}

}  // namespace neurocut::model
