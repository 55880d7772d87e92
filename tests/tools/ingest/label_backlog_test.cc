#include "tools/ingest/label_backlog.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace neurocut::tools::ingest {
namespace {

constexpr int64_t kHour = 3600;
constexpr int64_t kDay = 24 * kHour;

// A feed that stamps its messages with the present time, and a reader that keeps up with it.
class Feed {
 public:
  void Wait(int64_t seconds) { backlog_.ObserveEnd(now_ += seconds); }
  void SendHeartbeat() {
    backlog_.AddHeartbeat({now_, now_}, latest_time_);
    latest_time_ = now_;
  }
  void SendLabel() {
    backlog_.AddLabel({now_, now_}, latest_time_, now_);
    latest_time_ = now_;
  }
  void SendLabels(int64_t duration_seconds, int64_t gap_seconds) {
    for (int64_t count = duration_seconds / gap_seconds; count > 0; --count) {
      Wait(gap_seconds);
      SendLabel();
    }
  }
  // How far the complete time is behind the clock.
  int64_t GetLagSeconds() const {
    return now_ - (backlog_.is_pending() ? backlog_.time_before_pause() : latest_time_);
  }

 private:
  int64_t now_ = 1'700'000'000;
  int64_t latest_time_ = 0;
  LabelBacklog backlog_{7 * kDay};
};

Feed StartBusyFeed() {
  Feed feed;
  feed.SendLabels(8 * kDay, 60);
  EXPECT_EQ(feed.GetLagSeconds(), 0);
  return feed;
}

TEST(LabelBacklogTest, LastsWhileLabelsArriveFasterThanBefore) {
  Feed feed = StartBusyFeed();
  feed.Wait(10 * kDay);
  feed.SendLabels(5 * kDay, 20);
  EXPECT_EQ(feed.GetLagSeconds(), 15 * kDay);
  feed.SendLabels(3 * kHour, 70);
  EXPECT_EQ(feed.GetLagSeconds(), 0);
}

TEST(LabelBacklogTest, EndsAtItsDeadlineIfTheRateHasRisenForGood) {
  Feed feed = StartBusyFeed();
  feed.Wait(2 * kHour);
  feed.SendLabels(8 * kHour, 20);
  EXPECT_EQ(feed.GetLagSeconds(), 10 * kHour);
  feed.SendLabels(kHour, 20);
  EXPECT_EQ(feed.GetLagSeconds(), 0);
}

TEST(LabelBacklogTest, SecondStallOfAFeedWithHeartbeatsDoesNotEndIt) {
  Feed feed = StartBusyFeed();
  feed.SendHeartbeat();
  feed.SendHeartbeat();
  for (const int64_t pause_seconds : {10 * kDay, kDay}) {
    feed.Wait(pause_seconds);
    feed.SendLabels(kHour, 1);
  }
  feed.Wait(kDay);
  EXPECT_EQ(feed.GetLagSeconds(), 12 * kDay + 2 * kHour);
  feed.SendHeartbeat();
  EXPECT_EQ(feed.GetLagSeconds(), 0);
}

TEST(LabelBacklogTest, SecondStallDoesNotEndItWhileMostOfTheOutagesLabelsAreMissing) {
  Feed feed = StartBusyFeed();
  feed.Wait(10 * kDay);
  feed.SendLabels(2 * kHour, 1);  // The labels of 5 days.
  feed.Wait(kDay);
  EXPECT_EQ(feed.GetLagSeconds(), 11 * kDay + 2 * kHour);
  feed.SendLabels(2 * kHour + 1800, 1);
  feed.Wait(kHour + 1);
  EXPECT_EQ(feed.GetLagSeconds(), kHour + 1);
}

TEST(LabelBacklogTest, NightsAndWeekendsAreNoOutagesOnceTheFeedHasHadOne) {
  Feed feed;
  for (int day = 0; day < 28; ++day) {
    const bool is_workday = day % 7 < 5;
    feed.SendLabels(is_workday ? 8 * kHour : 0, 60);
    feed.Wait(2 * kHour);
    if (is_workday && day >= 14) {
      EXPECT_EQ(feed.GetLagSeconds(), 2 * kHour) << day;
    }
    feed.Wait((is_workday ? 14 : 22) * kHour);
  }
}

TEST(LabelBacklogTest, DailyExportWithoutHeartbeatsEndsAfterAnHour) {
  Feed feed;
  for (int day = 0; day < 5; ++day) {
    feed.SendLabels(600, 1);
    feed.Wait(kHour + 1);
    EXPECT_EQ(feed.GetLagSeconds(), kHour + 1);
    feed.Wait(22 * kHour);
  }
}

RC_GTEST_PROP(LabelBacklogTest, NoPeriodicFeedStallsForEver, ()) {
  const auto pick = [](int64_t min, int64_t max) {
    return *rc::gen::resize(100, rc::gen::inRange(min, max));
  };
  const int64_t pause_seconds = pick(0, kDay);
  const int64_t gap_seconds = pick(60, 2 * kHour);
  const int64_t burst_seconds = gap_seconds * pick(1, 12);
  Feed feed;
  for (int64_t count = pick(0, 3); count > 0; --count) feed.SendHeartbeat();
  for (int64_t time = 0; time < 40 * kDay; time += pause_seconds + burst_seconds) {
    feed.Wait(pause_seconds);
    feed.SendLabels(burst_seconds, gap_seconds);
    // The first label waits for the delay at most, and a later one for four pauses.
    RC_ASSERT(time < 10 * kDay || feed.GetLagSeconds() < 8 * kDay);
  }
}

}  // namespace
}  // namespace neurocut::tools::ingest
