// The weights that cluster version 4 gives to steps.
#include "model/feed_discount.h"

#include <gmock/gmock.h>

#include "base/random.h"

namespace neurocut::model {
namespace {

// As drafted from a file with 1% positives.
constexpr FeedLimit kLimit = {.label = true, .burst_rows = 8, .interval_rows = 400};

// A model with one parameter, which gives every row the same score.
class FeedWeightTest : public testing::Test {
 protected:
  FeedWeightTest() { SendEvents(100'000, 0.01, 200); }

  // Returns the weighted error of the positive rows.
  double ApplyStep(uint64_t negative_count, uint64_t positive_count) {
    const double negative_error = GetScore() * static_cast<double>(negative_count);
    const double positive_error = (1 - GetScore()) * static_cast<double>(positive_count);
    const StepLabels step{
        {static_cast<double>(negative_count), static_cast<double>(positive_count)},
        {ToFixed(negative_error), ToFixed(positive_error)}};
    const LabelWeights weights = usage_.ChooseWeights(kLimit, step);
    EXPECT_TRUE(std::ranges::min(weights) >= 0 && std::ranges::max(weights) == 1);
    usage_.AddStep(kLimit, step, weights);
    logit_ += 0.01 * (weights[1] * positive_error - weights[0] * negative_error);
    return weights[1] * positive_error;
  }

  // Returns the highest score after any step.
  double SendEvents(uint64_t row_count, double positive_share, uint64_t step_rows) {
    double max_score = 0;
    for (uint64_t row = 0; row < row_count; row += step_rows) {
      uint64_t positive_count = 0;
      for (uint64_t index = 0; index < step_rows; ++index) {
        positive_count += random_.DrawBool(positive_share);
      }
      ApplyStep(step_rows - positive_count, positive_count);
      max_score = std::max(max_score, GetScore());
    }
    return max_score;
  }

  double GetScore() const { return ComputeScore(static_cast<float>(logit_)); }

  Random random_{1};
  double logit_ = -4.6;
  FeedUsage usage_;
};

TEST_F(FeedWeightTest, StationaryStreamKeepsNearlyAllOfItsWeight) {
  for (const uint64_t step_rows : {1, 10, 1000, 10'000}) {
    usage_.discounted_rows = 0;
    SendEvents(500'000, 0.01, step_rows);
    EXPECT_LT(usage_.discounted_rows, 50) << "of about 5,000, with step_rows " << step_rows;
  }
}

TEST_F(FeedWeightTest, BacklogCannotDoubleTheScoreInStepsOfAnySize) {
  for (const double positive_share : {0.1, 0.5, 0.9, 1.0}) {
    for (const uint64_t step_rows : {1, 7, 100, 1000}) {
      const auto row_count = static_cast<uint64_t>(1000 / positive_share);
      EXPECT_LT(SendEvents(row_count, positive_share, step_rows), 0.02)
          << "positive_share " << positive_share << ", step_rows " << step_rows;
      SendEvents(200'000, 0.01, 200);
    }
  }
}

TEST_F(FeedWeightTest, ScoresFollowALastingRise) {
  SendEvents(200'000, 0.1, 200);
  EXPECT_NEAR(GetScore(), 0.1, 0.02);
}

TEST_F(FeedWeightTest, MissingPositiveRowsCannotHalveTheScoreInStepsOfAnySize) {
  for (const uint64_t step_rows : {1, 100, 50'000}) {
    SendEvents(50'000, 0, step_rows);
    EXPECT_GT(GetScore(), 0.005) << "step_rows " << step_rows;
    SendEvents(200'000, 0.01, 200);
  }
}

TEST(FeedUsageTest, RunOfTheOtherLabelIsAsShortForAModelWithSmallErrors) {
  for (const double error_per_positive : {1.0, 0.3, 0.01}) {
    const FeedUsage usage{.history_error = 1000 * error_per_positive, .history_rows = 100'000};
    EXPECT_NEAR(usage.ChooseWeights(kLimit, {.row_counts = {10'000, 0}})[0], 0.16, 1e-3);
  }
}

TEST(FeedUsageTest, BurstHasTheErrorsOfUsualRows) {
  for (const auto& [history_error, expected_rows] : {std::pair(1000., 8), {500., 4}, {10., 3}}) {
    const FeedUsage usage{.history_error = history_error, .history_rows = 100'000};
    const StepLabels step{.row_counts = {0, 100}, .errors = {0, ToFixed(100)}};
    EXPECT_NEAR(100 * usage.ChooseWeights(kLimit, step)[1], expected_rows, 1e-3);
  }
}

TEST_F(FeedWeightTest, ModelWhoseErrorsVanishKeepsAllWeight) {
  const StepLabels step{.row_counts = {990, 10}};
  for (int index = 0; index < 100; ++index) {
    ASSERT_EQ(usage_.ChooseWeights(kLimit, step), kFullLabelWeights);
    usage_.AddStep(kLimit, step, kFullLabelWeights);
  }
}

TEST_F(FeedWeightTest, ScoresFollowALastingFall) {
  SendEvents(5'000'000, 0.001, 1000);
  EXPECT_NEAR(GetScore(), 0.001, 0.0003);
}

TEST_F(FeedWeightTest, LateBatchRestoresTheScoresThatItsNegativeRowsLowered) {
  for (int index = 0; index < 15; ++index) ApplyStep(100, 0);
  EXPECT_GT(ApplyStep(0, 15), 14);
  EXPECT_LT(ApplyStep(0, 50), 1.5 * kLimit.burst_rows);
}

TEST_F(FeedWeightTest, CreditIsBoundedAndDoesNotLast) {
  logit_ = 0;  // Like an empty model.
  ApplyStep(1000, 0);
  EXPECT_EQ(-usage_.excess_error, 150);
  SendEvents(100'000, 0.01, 200);
  EXPECT_LT(-usage_.excess_error, kLimit.burst_rows);
}

}  // namespace
}  // namespace neurocut::model
