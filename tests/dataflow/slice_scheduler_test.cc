#include "dataflow/slice_scheduler.h"

#include <gtest/gtest.h>

#include <string>

namespace neurocut::dataflow {
namespace {

// Returns one character for each slice: 's' for live scoring, 't' for training, 'b' for bulk.
std::string RecordSlices(Duration version_age, Duration bulk_delay,
                         std::string_view classes_with_work = "st", size_t slice_count = 10,
                         Duration slice_duration = 300us, Duration live_slice_duration = 300us) {
  const TimePoint now{1000s};
  SliceScheduler scheduler;
  scheduler.ObserveCommit(now - version_age);
  std::string slices;
  const auto compute_slice = [&](wire::PassClass pass_class) {
    if (!classes_with_work.contains("stb"[pass_class])) return false;
    slices += "stb"[pass_class];
    return true;
  };
  while (slices.size() < slice_count) {
    EXPECT_TRUE(scheduler.ComputeSlice(scheduler.FindOverdueWork(now, bulk_delay), compute_slice));
    scheduler.ObserveSliceDuration(slices.ends_with('s') ? live_slice_duration : slice_duration);
  }
  return slices;
}

TEST(SliceSchedulerTest, TrainingHasPriorityOnlyWhileFreshnessIsAtRisk) {
  EXPECT_EQ(RecordSlices(800ms, 10ms), "sssstsssst");
  EXPECT_EQ(RecordSlices(1s, 10ms), "tttsttttst");
  EXPECT_EQ(RecordSlices(999ms, 300ms), "sssstsssst");
  EXPECT_EQ(RecordSlices(300ms, 1s, "stb", 12), "sssstbsssstb");
  EXPECT_EQ(RecordSlices(5s, 0s, "s"), "ssssssssss");
}

TEST(SliceSchedulerTest, LongTrainingSliceCountsAsSeveral) {
  EXPECT_EQ(std::ranges::count(RecordSlices(0s, 0s, "st", 410, 10ms), 't'), 10);
}

TEST(SliceSchedulerTest, LongLiveSliceIsNotCharged) {
  EXPECT_EQ(RecordSlices(0s, 0s, "st", 410, 300us, 10ms), RecordSlices(0s, 0s, "st", 410));
}

TEST(SliceSchedulerTest, LongTrainingSlicesGetAtMostAFifthOfTheTimeBesideLongLiveSlices) {
  for (const Duration live_duration : {1ms, 2ms, 5ms, 10ms}) {
    SCOPED_TRACE(live_duration / 1ms);
    // Runs ten periods of one training slice and live slices of four times its duration.
    const auto count_training_slices = [&](Duration duration) {
      const size_t slice_count = 10 * (1 + 4 * duration / live_duration);
      return std::ranges::count(RecordSlices(0s, 0s, "st", slice_count, duration, live_duration),
                                't');
    };
    EXPECT_EQ(count_training_slices(10ms), 10);
    // The cap on the preemption credit can leave longer slices a smaller share.
    EXPECT_LE(count_training_slices(40ms), 10);
  }
}

TEST(SliceSchedulerTest, PreemptionOfAllSlicesLeavesTrainingItsShare) {
  EXPECT_EQ(std::ranges::count(RecordSlices(0s, 0s, "st", 410, 10ms, 10ms), 't'), 82);
  EXPECT_LT(std::ranges::count(RecordSlices(0s, 0s, "st", 410, 40ms, 1ms), 't'), 5);
}

TEST(SliceSchedulerTest, BulkScoringGetsTheSmallestShare) {
  const std::string slices = RecordSlices(0s, 0s, "stb", 210);
  EXPECT_EQ(std::ranges::count(slices, 's'), 160);
  EXPECT_EQ(std::ranges::count(slices, 'b'), 10);
  EXPECT_EQ(RecordSlices(0s, 0s, "b"), "bbbbbbbbbb");
}

TEST(SliceSchedulerTest, OverdueBulkRequestGetsTheShareOfTraining) {
  const std::string slices = RecordSlices(0s, 100ms, "stb", 240);
  EXPECT_EQ(std::ranges::count(slices, 's'), 160);
  EXPECT_EQ(std::ranges::count(slices, 'b'), 40);
  EXPECT_EQ(RecordSlices(0s, 99ms, "stb", 210), RecordSlices(0s, 0s, "stb", 210));
}

}  // namespace
}  // namespace neurocut::dataflow
