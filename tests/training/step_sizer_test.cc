#include "training/step_sizer.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "model/rows.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

class StepSizerTest : public testing::Test {
 protected:
  // Runs steps from an unlimited backlog, and returns the duration of the last.
  Duration RunSteps(int step_count, Duration fixed_cost, Duration row_cost) {
    Duration duration{};
    for (int index = 0; index < step_count; ++index) {
      duration = fixed_cost + row_cost * static_cast<int64_t>(sizer_.GetNextStepSize());
      sizer_.ObserveAttempt(sizer_.GetNextStepSize(), duration);
    }
    return duration;
  }

  FakeEnvironment environment_{{}, NodeId(1)};
  const Duration target_ = environment_.tuning().steps.target_step_duration;
  StepSizer sizer_{environment_};
};

TEST_F(StepSizerTest, StepsFollowTheTargetDurationWhenTheCostOfARowChanges) {
  for (const Duration row_cost : {10us, 100us, 20us}) {
    EXPECT_NEAR(ToSeconds(RunSteps(8, 30ms, row_cost)) / ToSeconds(target_), 1, 0.05);
  }
}

TEST_F(StepSizerTest, StepsOfALargeClusterTakeTwiceTheTarget) {
  const FakeEnvironment environment({.groups = {40, 10}}, NodeId(1));
  StepSizer sizer(environment);
  Duration duration{};
  for (int index = 0; index < 30; ++index) {
    duration = 250ms + 3us * static_cast<int64_t>(sizer.GetNextStepSize());
    sizer.ObserveAttempt(sizer.GetNextStepSize(), duration);
  }
  EXPECT_NEAR(ToSeconds(duration) / ToSeconds(target_), 2, 0.05);
}

TEST_F(StepSizerTest, StepWithOneMoreBatchStaysWithinTheRowLimitOfTheArithmetic) {
  RunSteps(40, 0ms, 0us);
  EXPECT_EQ(sizer_.GetNextStepSize() + model::kMaxRowsPerRequest, model::kMaxRowsPerStep);
}

TEST_F(StepSizerTest, FixedCostAboveTheTargetLeavesStepsLarge) {
  RunSteps(40, 2 * target_, 1us);
  EXPECT_GT(sizer_.GetNextStepSize(), 50'000);
  EXPECT_GT(sizer_.GetAttemptTimeout(), 4 * target_);
}

TEST_F(StepSizerTest, FixedCostThatLooksLikeRowsShrinksNoStepBelowHalfAPass) {
  for (int index = 0; index < 40; ++index) sizer_.ObserveAttempt(100, 2 * target_);
  EXPECT_EQ(sizer_.GetNextStepSize(), environment_.tuning().steps.training_pass_size);
}

TEST_F(StepSizerTest, LongerStepsShortenTheBacklog) {
  RunSteps(40, 3 * target_ / 2, 10us);
  EXPECT_LE(sizer_.GetMaxWaitingSize(), 2 * sizer_.capacity());
  EXPECT_GE(sizer_.GetMaxWaitingSize(), sizer_.capacity());
}

TEST_F(StepSizerTest, OneSlowAttemptShrinksNoStep) {
  RunSteps(1, 20ms, 100us);
  const uint64_t size = sizer_.GetNextStepSize();
  const uint64_t max_waiting_size = sizer_.GetMaxWaitingSize();
  sizer_.ObserveAttempt(200, 1400ms);
  EXPECT_GE(sizer_.GetNextStepSize(), size);
  EXPECT_GT(sizer_.GetMaxWaitingSize(), max_waiting_size * 9 / 10);
}

TEST_F(StepSizerTest, OnlyRowsWithoutAStepLimitLengthenTheInterval) {
  const Duration min_interval = sizer_.GetStepInterval();
  sizer_.ObserveAttempt(1000, 1ms);
  const Duration interval = sizer_.GetStepInterval();
  EXPECT_GT(interval, min_interval);
  sizer_.ObserveAttempt(3000, 1ms, /*limited_size=*/2000);
  EXPECT_EQ(sizer_.GetStepInterval(), interval);
  sizer_.ObserveAttempt(3000, 1ms, /*limited_size=*/3000);
  EXPECT_EQ(sizer_.GetStepInterval(), min_interval);
}

TEST_F(StepSizerTest, OnlyABusyLargeClusterWaitsTheTargetDurationForAFullStep) {
  sizer_.ObserveAttempt(20'000, 250ms);
  EXPECT_EQ(sizer_.GetStepInterval(), 120ms);

  const FakeEnvironment environment({.groups = {40, 10}}, NodeId(1));
  StepSizer sizer(environment);
  sizer.ObserveAttempt(20'000, 250ms);
  EXPECT_EQ(sizer.GetStepInterval(), target_);
  EXPECT_EQ(sizer.GetStepInterval(/*waiting_row_count=*/sizer.GetNextStepSize()), 120ms);
  sizer.ObserveAttempt(1000, 100ms);
  EXPECT_EQ(sizer.GetStepInterval(), 120ms);
}

TEST_F(StepSizerTest, OnlyRepeatedFailuresShrinkAStepAndOnlyUntilOneSucceeds) {
  RunSteps(20, 30ms, 10us);
  const uint64_t size = sizer_.GetNextStepSize();
  for (const uint64_t divisor : {1, 2, 4}) {
    sizer_.ObserveFailure(sizer_.GetNextStepSize());
    EXPECT_EQ(sizer_.GetNextStepSize(), size / divisor);
  }
  RunSteps(1, 30ms, 10us);
  EXPECT_EQ(sizer_.GetNextStepSize(), size);
}

TEST_F(StepSizerTest, StepsGrowGraduallyAfterATimeout) {
  sizer_.ObserveTimeout(2000);
  const uint64_t size = sizer_.GetNextStepSize();
  EXPECT_LE(size, 500);
  sizer_.ObserveAttempt(size, 1ms);
  EXPECT_LE(sizer_.GetNextStepSize(), 2 * size);
}

TEST_F(StepSizerTest, NewCoordinatorStartsWithASmallStepAndThenUsesTheKnownCapacity) {
  sizer_.ResumeFrom(80'000);
  EXPECT_LE(sizer_.GetNextStepSize(), 20'000);
  RunSteps(1, target_ / 2, 0us);
  EXPECT_EQ(sizer_.GetNextStepSize(), 80'000);
}

// A saturated cluster with random costs. The parameter is the seed.
class StepSizerPropertyTest : public StepSizerTest, public testing::WithParamInterface<uint64_t> {
 protected:
  Duration DrawDuration(Duration minimum, Duration maximum) {
    return minimum +
           std::chrono::duration_cast<Duration>((maximum - minimum) * random_.DrawFraction());
  }

  Random random_{GetParam()};
  const Duration row_cost_ = DrawDuration(2us, 50us);
};

// Three stalled steps in a row take less than the window of StepCostHistory.
TEST_P(StepSizerPropertyTest, StallsOfThreeStepsInFourShrinkNoStep) {
  const Duration fixed_cost = DrawDuration(0s, target_ / 2);
  RunSteps(40, fixed_cost, row_cost_);
  const uint64_t size = sizer_.capacity();
  uint64_t total_size = 0;
  for (int index = 0; index < 200; ++index) {
    RunSteps(1, fixed_cost + (index % 4 == 0 ? 0s : DrawDuration(0s, target_ * 3 / 4)), row_cost_);
    ASSERT_GE(sizer_.capacity(), size * 19 / 20);
    // Frequent stalls may count as fixed time.
    ASSERT_LE(fixed_cost + row_cost_ * static_cast<int64_t>(sizer_.capacity()), target_ * 3 / 2);
    total_size += sizer_.GetNextStepSize();
  }
  EXPECT_GT(total_size / 200, size * 9 / 10);  // Some steps measure the fixed time.
}

TEST_P(StepSizerPropertyTest, RowsKeepAShareOfTheTargetAtAnyFixedCost) {
  const Duration fixed_cost = DrawDuration(0s, 2 * target_);
  RunSteps(60, fixed_cost, row_cost_);
  Duration total_row_time{};
  for (int index = 0; index < 200; ++index) {
    const Duration row_time = RunSteps(1, fixed_cost, row_cost_) - fixed_cost;
    ASSERT_LE(row_time, std::max(target_ - fixed_cost, target_ / 2) * 21 / 20);
    total_row_time += row_time;
  }
  EXPECT_GT(total_row_time / 200, target_ / 3);
}

TEST_P(StepSizerPropertyTest, CostlierRowsShrinkStepsWithinFiveSeconds) {
  const Duration fixed_cost = DrawDuration(0s, target_ / 4);
  RunSteps(40, fixed_cost, row_cost_);
  const Duration new_row_cost = DrawDuration(row_cost_, 5 * row_cost_ / 2);
  for (Duration time{}; time < 5s;) time += RunSteps(1, fixed_cost, new_row_cost);
  for (int index = 0; index < 50; ++index) {
    ASSERT_LT(RunSteps(1, fixed_cost, new_row_cost), target_ * 5 / 4);
  }
}

TEST_P(StepSizerPropertyTest, FixedCostThatTurnsIntoRowCostLeavesNoLongSteps) {
  RunSteps(40, DrawDuration(target_, 2 * target_), row_cost_);
  RunSteps(50, 0s, 3 * row_cost_);
  EXPECT_LT(RunSteps(1, 0s, 3 * row_cost_), target_ * 21 / 20);
}

INSTANTIATE_TEST_SUITE_P(Seeds, StepSizerPropertyTest, testing::Range<uint64_t>(1, 26));

}  // namespace
}  // namespace neurocut::training
