#include "training/trainer_count_policy.h"

#include <gtest/gtest.h>

namespace neurocut::training {
namespace {

// A trainer reaches the target duration at 20,000 rows a second. Returns the number of changes.
int RunAttempts(TrainerCountPolicy& policy, int attempt_count, double rows_per_second) {
  int change_count = 0;
  for (int index = 0; index < attempt_count; ++index) {
    const uint32_t count = policy.count();
    const double utilization = rows_per_second / (20'000.0 * count);
    policy.ObserveAttempt(rows_per_second, utilization * utilization);
    change_count += policy.count() != count ? 1 : 0;
  }
  return change_count;
}

TEST(TrainerCountPolicyTest, FollowsTheLoadWithoutFlapping) {
  TrainerCountPolicy policy({.groups = {96, 10}});
  EXPECT_EQ(RunAttempts(policy, 100, 20'000), 1);
  EXPECT_EQ(policy.count(), 4);
  // Five trainers look lightly loaded at this rate, and four are too few.
  RunAttempts(policy, 100, 78'000);
  EXPECT_EQ(RunAttempts(policy, 300, 78'000), 0);
  EXPECT_EQ(policy.count(), 5);
}

TEST(TrainerCountPolicyTest, EveryServerOfASmallGroupTrains) {
  TrainerCountPolicy policy({.groups = {8, 3}});
  EXPECT_EQ(RunAttempts(policy, 100, 100), 0);
  EXPECT_EQ(policy.count(), 3);
}

}  // namespace
}  // namespace neurocut::training
