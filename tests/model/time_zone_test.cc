#include "model/time_zone.h"

#include <gtest/gtest.h>

#include "model/timestamps.h"

namespace neurocut::model {
namespace {

TimeOfWeek ConvertTime(std::string_view text, std::string_view zone,
                       bool has_local_offsets = false) {
  return ParseWrittenTime(text).value().ComputeTimeOfWeek(ParseTimeZone(zone), has_local_offsets);
}

TEST(TimeZoneTest, SpellingsOfOneInstantGiveOneHourAndWeekday) {
  for (const char* text :
       {"2024-04-01T02:30:00+09:00", "2024-04-01 02:30", "2024-03-31T17:30:00Z",
        "2024-03-31 17:30:00.5 UTC", "2024-03-31T17:30:00+00:00", "2024-03-31 12:30:00 -0500",
        "2024-03-31T23:00+05:30", "2024-03-31 19:30:00+02", "1711906200", "1711906200000"}) {
    EXPECT_EQ(ConvertTime(text, "+09:00"), (TimeOfWeek{0, 2})) << text;
  }
  EXPECT_EQ(ConvertTime("2024-04-01T00:30:00+01:00", "UTC"), (TimeOfWeek{6, 23}));
  EXPECT_EQ(ConvertTime("2024-04-01", "-05:00"), (TimeOfWeek{0, std::nullopt}));
}

TEST(TimeZoneTest, UnusualSpellingsOfAnOffsetAreApplied) {
  for (const char* text :
       {"2024-03-31T23:00:00+5:30", "2024-03-31T23:00:00 05:30", "2024-03-31T23:00:00.25 0530",
        "2024-03-31T12:30:00-5:00", "2024-03-31T12:30-5", "2024-03-31T12:30:00-05:00:00",
        "2024-03-31T23:00:00+05:30Z", "2024-03-31T17:30:00+00:00Z", "2024-03-31 17:30:00 +0000 UTC",
        "2024-03-31 17:30:00 Z", "2024-03-31 14:30:00 -0300 -03",
        "2024-03-31 18:30:00 +0100 +0100"}) {
    EXPECT_EQ(ConvertTime(text, "+09:00"), (TimeOfWeek{0, 2})) << text;
  }
}

TEST(TimeZoneTest, DaylightSavingChangesAtTheDocumentedMinute) {
  for (const auto& [zone, before, after, hour_before, hour_after] : {
           std::tuple("+01:00 EU", "2024-03-31T00:59Z", "2024-03-31T01:00Z", 1U, 3U),
           std::tuple("+01:00 EU", "2024-10-27T00:59Z", "2024-10-27T01:00Z", 2U, 2U),
           std::tuple("-05:00 US", "2024-03-10T06:59Z", "2024-03-10T07:00Z", 1U, 3U),
           std::tuple("-05:00 US", "2024-11-03T05:59Z", "2024-11-03T06:00Z", 1U, 1U),
           std::tuple("+10:00 AU", "2024-04-06T15:59Z", "2024-04-06T16:00Z", 2U, 2U),
           std::tuple("+10:00 AU", "2024-10-05T15:59Z", "2024-10-05T16:00Z", 1U, 3U),
       }) {
    EXPECT_EQ(ConvertTime(before, zone).hour, hour_before) << before;
    EXPECT_EQ(ConvertTime(after, zone).hour, hour_after) << after;
  }
}

TEST(TimeZoneTest, LocalTimesKeepTheirHour) {
  // The model's file was from the other season.
  EXPECT_EQ(ConvertTime("2024-07-01T03:30+02:00", "+01:00").hour, 3);
  EXPECT_EQ(ConvertTime("2024-01-01T03:30-05:00", "-04:00").hour, 3);
  EXPECT_EQ(ConvertTime("2024-07-01T03:30-07:00", "+09:00", /*has_local_offsets=*/true).hour, 3);
  EXPECT_EQ(ConvertTime("2024-07-01T03:30Z", "+09:00", /*has_local_offsets=*/true).hour, 12);
}

TEST(TimeZoneTest, OnlyDocumentedNamesAreParsed) {
  for (const char* text : {"UTC", "+00:00", "-03:30 US", "+09:30 AU", "+00:00 EU"}) {
    EXPECT_EQ(FormatTimeZone(ParseTimeZone(text).value()), text);
  }
  for (const char* text :
       {"", "+9", "+09:", "+24:00", "+01:60", "UTC EU", "+01:00 ", "Asia/Tokyo"}) {
    EXPECT_FALSE(ParseTimeZone(text)) << text;
  }
}

}  // namespace
}  // namespace neurocut::model
