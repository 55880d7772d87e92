#include "tools/inspect/time_zone_draft.h"

#include <algorithm>

namespace neurocut::tools {
namespace {

// With a larger share of other offsets, the file has the local times of several regions.
constexpr double kMaxOtherOffsetShare = 0.001;
constexpr std::chrono::hours kMaxAmericanOffset{-3};

}  // namespace

void TimeZoneCounter::AddTime(const model::WrittenTime& time) {
  utc_count_ += time.is_utc;
  if (!time.offset) return;
  ++offset_count_;
  for (const model::DaylightSaving rule : model::kDaylightSavingRules) {
    for (const auto standard_offset : {*time.offset, *time.offset - model::kDaylightSavingShift}) {
      const model::TimeZone zone{standard_offset, rule};
      // A file often fits the dates of both rules, so the longitude decides.
      const bool is_american = standard_offset <= kMaxAmericanOffset;
      if (rule ==
          (is_american ? model::DaylightSaving::kEurope : model::DaylightSaving::kNorthAmerica)) {
        continue;
      }
      if (zone.ComputeOffset(time.clock_time - *time.offset) != *time.offset) continue;
      ++zone_counts_[{rule, standard_offset}];
    }
  }
}

void TimeZoneCounter::DraftTimeZone(model::FieldEncoding& encoding) const {
  if (offset_count_ == 0) {
    if (utc_count_ > 0) encoding.time_zone.emplace();
    return;
  }
  // The first maximum has no daylight saving, unless the file shows a change of the offset.
  const auto& [key, count] =
      *std::ranges::max_element(zone_counts_, {}, [](const auto& entry) { return entry.second; });
  encoding.time_zone = {key.second, key.first};
  encoding.has_local_offsets = offset_count_ - count > kMaxOtherOffsetShare * offset_count_;
}

}  // namespace neurocut::tools
