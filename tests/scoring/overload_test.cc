// The policies that keep steps short while scoring saturates the servers.
#include <gtest/gtest.h>

#include <string>

#include "dataflow/slice_scheduler.h"
#include "training/step_pacer.h"

namespace neurocut::scoring {
namespace {

// Returns one character for each of 10 slices: 's' for scoring and 't' for training.
std::string RecordSlices(Duration version_age, Duration scoring_delay, bool has_training = true) {
  const TimePoint now{1000s};
  dataflow::SliceScheduler scheduler;
  scheduler.set_last_commit_time(now - version_age);
  std::string slices;
  const auto compute_slice = [&](char kind, bool has_work) {
    if (has_work) slices += kind;
    return has_work;
  };
  for (int index = 0; index < 10; ++index) {
    EXPECT_TRUE(scheduler.ComputeSlice(
        scheduler.IsStepOverdue(now, scoring_delay), [&] { return compute_slice('s', true); },
        [&] { return compute_slice('t', has_training); }));
  }
  return slices;
}

TEST(SliceSchedulerTest, TrainingHasPriorityOnlyWhileFreshnessIsAtRisk) {
  EXPECT_EQ(RecordSlices(800ms, 10ms), "sssstsssst");
  EXPECT_EQ(RecordSlices(1s, 10ms), "ttttstttts");
  EXPECT_EQ(RecordSlices(500ms, 300ms), "ttttstttts");
  EXPECT_EQ(RecordSlices(300ms, 1s), "sssstsssst");
  EXPECT_EQ(RecordSlices(5s, 0s, /*has_training=*/false), "ssssssssss");
}

TEST(StepPacerTest, ASlowAttemptLimitsOnlyTheNextStep) {
  const runtime::Topology topology;
  training::StepPacer pacer(topology);
  pacer.ObserveAttempt(200, 1400ms);
  EXPECT_EQ(pacer.GetNextStepRows(), 100);
  pacer.ObserveAttempt(100, 20ms);
  EXPECT_GE(pacer.GetNextStepRows(), 2000);
}

TEST(StepPacerTest, StepsAfterAFailureFitTheRemainingOwners) {
  const runtime::Topology topology{.groups = {40, 10}, .controller_count = 5};
  training::StepPacer pacer(topology);
  for (const Duration duration : {280ms, 280ms, 400ms, 400ms, 400ms, 400ms}) {
    pacer.ObserveAttempt(20'000, duration);
  }
  ASSERT_TRUE(pacer.ObserveFailure(20'000));
  pacer.set_owner_count(4);
  EXPECT_EQ(pacer.GetNextStepRows(), 2'500);
  pacer.ObserveAttempt(2'500, 130ms);
  // Four owners at 10,000 rows a second each, for the target of 700 ms.
  EXPECT_NEAR(pacer.GetNextStepRows(), 28'000, 10);
}

TEST(StepPacerTest, TheRetryAfterATimeoutDoesNotEnlargeTheNextStep) {
  const runtime::Topology topology;
  training::StepPacer pacer(topology);
  pacer.ObserveTimeout(2000, /*last_batch_row_count=*/100);
  const uint64_t row_count = pacer.GetNextStepRows();
  pacer.ObserveAttempt(row_count, 100ms);
  EXPECT_EQ(pacer.GetNextStepRows(), row_count);
}

}  // namespace
}  // namespace neurocut::scoring
