#include "tools/file_training/event_time.h"

#include <absl/time/time.h>

#include <algorithm>
#include <array>
#include <charconv>
#include <cmath>

#include "api/http/json_text.h"
#include "model/timestamps.h"

namespace neurocut::tools {
namespace {

constexpr int64_t kMaxClockSkewSeconds = 300;
// A local time can be this far ahead of UTC.
constexpr int64_t kMaxUtcOffsetSeconds = int64_t{14} * 3600;

constexpr auto kDurationUnits = std::to_array<std::pair<std::string_view, int64_t>>(
    {{"d", 86'400}, {"h", 3600}, {"m", 60}, {"s", 1}});

struct IsoFormat {
  const char* pattern;
  int64_t resolution_seconds;
  bool has_time_zone;
};

constexpr auto kIsoFormats = std::to_array<IsoFormat>({{"%Y-%m-%dT%H:%M:%E*S", 1, false},
                                                       {"%Y-%m-%dT%H:%M:%E*S %Ez", 1, true},
                                                       {"%Y-%m-%d", 86'400, false},
                                                       {"%Y-%m-%dT%H:%M", 60, false},
                                                       {"%Y-%m-%dT%H:%M %Ez", 60, true}});

StatusOr<EventTime> ParseIsoTime(std::string_view text) {
  constexpr size_t kDateSize = 10;
  std::string spelling(text);
  if (spelling.ends_with(" UTC")) spelling.replace(spelling.size() - 4, 4, "Z");
  if (spelling.size() > kDateSize) spelling[kDateSize] = 'T';
  std::ranges::replace(spelling, ',', '.');
  for (const IsoFormat& format : kIsoFormats) {
    if (absl::Time time; absl::ParseTime(format.pattern, spelling, &time, nullptr)) {
      const int64_t first = absl::ToUnixSeconds(time);
      return EventTime{first, first + format.resolution_seconds - 1, format.has_time_zone};
    }
  }
  return MakeError(StatusCode::kInvalidArgument, "{} is no valid time", api::QuoteExcerpt(text));
}

// `ticks` is the value of `text`, in seconds or a thousandth, millionth or billionth of one.
EventTime ConvertUnixTime(std::string_view text, double ticks) {
  constexpr double kEndSeconds = 5e9;
  int64_t ticks_per_second = 1;
  while (ticks >= kEndSeconds * static_cast<double>(ticks_per_second)) ticks_per_second *= 1000;
  const size_t exponent_offset = text.find_first_of("eE");
  if (exponent_offset == std::string_view::npos) {
    // A double would round a time in nanoseconds up to the next second.
    int64_t whole_ticks = 0;
    std::from_chars(text.begin(), text.end(), whole_ticks);
    return {whole_ticks / ticks_per_second, whole_ticks / ticks_per_second, true};
  }
  // 1.71194e+09 may be a rounded time.
  const auto seconds = static_cast<int64_t>(ticks) / ticks_per_second;
  const auto digit_count = static_cast<double>(
      std::ranges::count_if(text.substr(0, exponent_offset), [](char c) { return c != '.'; }));
  const auto error = static_cast<int64_t>(
      std::pow(10, std::floor(std::log10(static_cast<double>(seconds))) + 1 - digit_count) / 2);
  return {seconds - error, seconds + error, true};
}

}  // namespace

bool EventTime::IsInFuture(int64_t now) const {
  return first > now + kMaxClockSkewSeconds + (has_time_zone ? 0 : kMaxUtcOffsetSeconds);
}

Status EventTime::CheckPrecision() const {
  constexpr int64_t kSecondsPerDay = 86'400;
  if (last - first < kSecondsPerDay) return OkStatus();
  return absl::InvalidArgumentError(
      "the Unix time has so few digits that it may be rounded by half a day or more; write it "
      "with all its digits, or pass --exact-times if only zeros are omitted");
}

StatusOr<EventTime> ParseEventTime(std::string_view text) {
  text.remove_prefix(std::min(text.find_first_not_of(" \t"), text.size()));
  text = text.substr(0, text.find_last_not_of(" \t") + 1);
  RETURN_IF_ERROR(model::ParseTimeOfWeek(text).status());
  double ticks = 0;
  if (std::from_chars(text.begin(), text.end(), ticks).ptr != text.end()) return ParseIsoTime(text);
  return ConvertUnixTime(text, ticks);
}

std::string_view ExpandEventTime(std::string_view text, bool has_exact_times, bool is_json_number,
                                 std::string& buffer) {
  if (has_exact_times) return model::ExpandExactTime(text, buffer);
  return is_json_number ? model::ExpandJsonTime(text, buffer) : text;
}

StatusOr<EventTime> ParsePastEventTime(std::string_view text, int64_t now) {
  ASSIGN_OR_RETURN(const EventTime time, ParseEventTime(text));
  if (!time.IsInFuture(now)) return time;
  return MakeError(StatusCode::kInvalidArgument,
                   "the time {} is in the future, and would block every file until then",
                   api::QuoteExcerpt(text));
}

StatusOr<int64_t> ParseDurationSeconds(std::string_view option_name, std::string_view text) {
  uint32_t count = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), count);
  for (const auto& [unit, seconds] : kDurationUnits) {
    if (error == std::errc() && std::string_view(end, text.end()) == unit) return count * seconds;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "{} must be an integer with s, m, h or d, such as 7d, but is {}", option_name,
                   api::QuoteExcerpt(text));
}

std::string FormatDurationSeconds(int64_t seconds) {
  const auto [unit, unit_seconds] = *std::ranges::find_if(
      kDurationUnits, [&](const auto& candidate) { return seconds % candidate.second == 0; });
  return fmt::format("{}{}", seconds / unit_seconds, unit);
}

std::string FormatEventTime(int64_t time) {
  return absl::FormatTime("%Y-%m-%dT%H:%M:%S", absl::FromUnixSeconds(time), absl::UTCTimeZone());
}

}  // namespace neurocut::tools
