#include "tools/file_training/event_time.h"

#include <gtest/gtest.h>

namespace neurocut::tools {
namespace {

constexpr int64_t kMidnight = 1'711'929'600;  // 2024-04-01T00:00:00Z.

std::pair<int64_t, int64_t> ParseOffsets(std::string_view text) {
  const EventTime time = ParseEventTime(text).value();
  return {time.first - kMidnight, time.last - kMidnight};
}

TEST(EventTimeTest, SpellingsOfOneSecondAreEqual) {
  for (const char* text :
       {"2024-04-01T00:00:07", "2024-04-01 00:00:07.999999", "2024-04-01T00:00:07Z",
        "2024-04-01 02:00:07+02", "2024-03-31T19:00:07.5-05:00", "2024-04-01 00:00:07 UTC",
        "2024-04-01 02:00:07 +0200", "1711929607", " 1711929607.9 ", "1711929607999",
        "1711929607999999999", "1.711929607e9"}) {
    EXPECT_EQ(ParseOffsets(text), std::pair(7L, 7L)) << text;
  }
  EXPECT_EQ(FormatEventTime(kMidnight + 7), "2024-04-01T00:00:07");
}

TEST(EventTimeTest, CoarseTimeStandsForAllItsSeconds) {
  EXPECT_EQ(ParseOffsets("2024-04-01"), std::pair(0L, 86'399L));
  EXPECT_EQ(ParseOffsets("2024-04-01 00:01"), std::pair(60L, 119L));
  EXPECT_EQ(ParseOffsets("1.7119296e+18"), std::pair(-50L, 50L));
}

TEST(EventTimeTest, OnlyALocalTimeMayBeHoursAhead) {
  EXPECT_TRUE(ParsePastEventTime("2024-04-01T13:00:00", kMidnight).ok());
  EXPECT_TRUE(ParsePastEventTime("2024-04-01T00:01:00Z", kMidnight).ok());
  for (const char* text : {"2024-04-01T01:00:00Z", "2024-04-02", "1711939600", "", "04/01/2024"}) {
    EXPECT_FALSE(ParsePastEventTime(text, kMidnight).ok()) << text;
  }
}

}  // namespace
}  // namespace neurocut::tools
