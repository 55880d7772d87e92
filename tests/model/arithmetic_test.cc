#include "model/arithmetic.h"

#include <gtest/gtest.h>

#include "model/global_parameters.h"

namespace neurocut::model {
namespace {

TEST(ArithmeticTest, FixedPointRoundsTiesToEven) {
  EXPECT_EQ(ToFixed(0.5 * 0x1p-32), 0);
  EXPECT_EQ(ToFixed(1.5 * 0x1p-32), 2);
  EXPECT_EQ(ToFixed(-2.5 * 0x1p-32), -2);
  EXPECT_EQ(ToFloat(ComputeTerm(1.5F, -0.25F)), -0.375F);
}

TEST(ArithmeticTest, BoundsKeepEverySumInRange) {
  EXPECT_LT(kMaxParameter * (kMaxInputMass + kMaxHiddenMass + 2), 0x1p31);
  EXPECT_LT(kMaxError * (kMaxVisitLimit + 1), 0x1p31);
  EXPECT_LT(kMaxGradientTerm * kMaxRowsPerStep, 0x1p31);
  EXPECT_EQ(ComputeErrorTerm(64, kMaxParameter), ToFixed(kMaxError));
  EXPECT_EQ(ComputeGradientTerm(-64, 1e6F), ToFixed(-kMaxGradientTerm));
}

TEST(ArithmeticTest, WorkLimitIsInclusive) {
  EXPECT_FALSE(IsOverWorkLimit(100, 8192, 100, 1024));
  EXPECT_TRUE(IsOverWorkLimit(101, 0, 100, 1));
  EXPECT_TRUE(IsOverWorkLimit(0, 8193, 100, 1024));
}

TEST(ArithmeticTest, ActivationIsClamped) {
  EXPECT_EQ(ComputeActivation(ToFixed(1), 0.25F, 0.5F, 1), 0.75F);
  EXPECT_EQ(ComputeActivation(ToFixed(1), 0, 2, 1), 0);
  EXPECT_EQ(ComputeActivation(ToFixed(9), 0, 2, 4), 4);
  EXPECT_FALSE(IsInLinearRange(0, 4));
  EXPECT_FALSE(IsInLinearRange(4, 4));
}

TEST(ArithmeticTest, ExponentialMatchesLibm) {
  for (int index = -5000; index <= 5000; ++index) {
    const double argument = index * 0.137;
    ASSERT_NEAR(ComputeExponential(argument) / std::exp(argument), 1, 1e-15) << argument;
  }
}

TEST(ArithmeticTest, ScoreSaturatesAtExtremeLogits) {
  EXPECT_EQ(ComputeScore(0), 0.5F);
  EXPECT_EQ(ComputeScore(2e9F), 1);
  EXPECT_EQ(ComputeScore(-2e9F), 0);
  EXPECT_EQ(ComputeOutputError(0, true), -0.5F);
}

TEST(ArithmeticTest, SgdClipsTheChangeAndClampsTheValue) {
  EXPECT_EQ(ApplyClippedSgd(1, ToFixed(0.5), 0.25F, 1), 0.875F);
  EXPECT_EQ(ApplyClippedSgd(1, ToFixed(1000), 0.25F, 0.5F), 0.5F);
  EXPECT_EQ(ApplyClippedSgd(kMaxParameter, ToFixed(-1), 1, 1), kMaxParameter);
  EXPECT_EQ(ApplyClippedSgd(-0.25F, ToFixed(-1), 1, 1, 0), 0);
}

TEST(ArithmeticTest, AdagradScalesByTheSquareSum) {
  EXPECT_EQ(ApplyAdagrad({1, 6}, ToFixed(3), 0.5F), (AdagradParameter{0.625F, 15}));
  EXPECT_EQ(ApplyAdagrad({1, 6}, 0, 0.5F), (AdagradParameter{1, 6}));
  EXPECT_EQ(ApplyAdagrad({0, kMaxSquareSum}, INT64_MAX, 1).square_sum, kMaxSquareSum);
}

TEST(GlobalParametersTest, StepChangesRegulatedLayersAndTheDigest) {
  const ModelSettings settings{
      .layers = {{.end = 1},
                 {.begin = 1, .end = 9, .initial_threshold = 1, .target_active = 2},
                 {.begin = 9, .end = 20, .initial_threshold = 3}}};
  const GlobalParameters initial = GetInitialGlobalParameters(settings);
  EXPECT_EQ(UpdateGlobalParameters(settings, initial, {}), initial);

  const GlobalParameters updated =
      UpdateGlobalParameters(settings, initial,
                             {.row_count = 2000,
                              .output_bias_gradient = ToFixed(1),
                              .active_counts = {0, 8000, 8000},
                              .row_weights = {ToFixed(2000), ToFixed(2000)}});
  EXPECT_EQ(updated.thresholds, (std::vector{0.0F, 1.1F, 3.0F}));
  EXPECT_LT(updated.output_bias.value, 0);
  EXPECT_NE(ComputeDigest(updated), ComputeDigest(initial));
}

}  // namespace
}  // namespace neurocut::model
