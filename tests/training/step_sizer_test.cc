#include "training/step_sizer.h"

#include <gtest/gtest.h>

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

TEST_F(StepSizerTest, StepWithOneMoreBatchStaysWithinTheRowLimitOfTheArithmetic) {
  RunSteps(40, 0ms, 0us);
  EXPECT_EQ(sizer_.GetNextStepSize() + model::kMaxRowsPerRequest, model::kMaxRowsPerStep);
}

TEST_F(StepSizerTest, FixedCostShrinksNoStepBelowHalfAPass) {
  RunSteps(40, 2 * target_, 1us);
  EXPECT_EQ(sizer_.GetNextStepSize(), environment_.tuning().steps.training_pass_size);
  EXPECT_GT(sizer_.GetAttemptTimeout(), 4 * target_);
}

TEST_F(StepSizerTest, OneSlowAttemptHardlyLowersTheBacklogLimitAndStepsRecover) {
  const uint64_t size = sizer_.GetNextStepSize();
  const uint64_t max_waiting_size = sizer_.GetMaxWaitingSize();
  sizer_.ObserveAttempt(200, 1400ms);
  EXPECT_LT(sizer_.GetNextStepSize(), size);
  EXPECT_GT(sizer_.GetMaxWaitingSize(), max_waiting_size * 9 / 10);
  RunSteps(2, 20ms, 0us);
  EXPECT_GE(sizer_.GetNextStepSize(), size);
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

TEST_F(StepSizerTest, FailureShrinksOnlyTheNextStep) {
  RunSteps(10, 30ms, 10us);
  const uint64_t size = sizer_.GetNextStepSize();
  sizer_.ObserveFailure(size);
  EXPECT_LT(RunSteps(1, 30ms, 10us), target_ / 2);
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

}  // namespace
}  // namespace neurocut::training
