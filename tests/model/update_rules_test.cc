#include "model/update_rules.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neurocut::model {
namespace {

double DrawGradient(Random& random) { return 6 * random.DrawFraction() - 3; }

// The size of the update that a gradient of 1 would cause.
double MeasureStepSize(float weight, float decay) {
  return weight - ApplyPackedAdagrad(weight, ToFixed(1), 100, decay);
}

TEST(PackedAdagradTest, StepSizeFollowsTheExactSquareSum) {
  constexpr int kSeedCount = 50;
  double ratio_sum = 0;
  for (uint64_t seed = 0; seed < kSeedCount; ++seed) {
    Random random(seed);
    float weight = 0;
    double square_sum = kMinPackedSquareSum;
    for (int step = 0; step < 5000; ++step) {
      const double gradient = DrawGradient(random);
      square_sum += gradient * gradient;
      weight = ApplyPackedAdagrad(weight, ToFixed(gradient), 0.1F, 0);
    }
    const double ratio = MeasureStepSize(weight, 0) / (100 / std::sqrt(square_sum + 1));
    EXPECT_NEAR(ratio, 1, 0.5) << seed;
    ratio_sum += ratio;
  }
  EXPECT_NEAR(ratio_sum / kSeedCount, 1, 0.06);
}

TEST(PackedAdagradTest, KeepsEveryWeightInRange) {
  for (const float weight : {-kMaxParameter, -0.0F, 1e-44F, 127.999F, kMaxParameter}) {
    EXPECT_EQ(ApplyPackedAdagrad(weight, 0, 1, 0.5F), weight);
    EXPECT_EQ(ApplyPackedAdagrad(weight, ToFixed(1), 0, 0.5F), weight);
    for (const Fixed gradient : {INT64_MIN, Fixed{-1}, Fixed{1}, INT64_MAX}) {
      for (const float decay : {0.0F, 1.0F}) {
        EXPECT_LE(std::abs(ApplyPackedAdagrad(weight, gradient, 1000, decay)), kMaxParameter);
      }
    }
  }
}

TEST(SquareSumDecayTest, StepSizesStopFalling) {
  const LayerSettings layer = {.connection_rate = 0.1F,
                               .output_rate = 0.1F,
                               .square_sum_decay = 0.001F,
                               .has_packed_adagrad = true};
  Random random(1);
  float weight = 0;
  AdagradParameter output_weight;
  for (int step = 0; step < 1'000'000; ++step) {
    const Fixed gradient = ToFixed(DrawGradient(random));
    weight = UpdateConnectionWeight(weight, gradient, layer);
    output_weight = UpdateOutputWeight(output_weight, gradient, layer);
  }
  // A gradient's mean square is 3, so without decay the sums would be 3,000,000.
  EXPECT_NEAR(output_weight.square_sum, 3000, 300);
  EXPECT_NEAR(MeasureStepSize(weight, layer.square_sum_decay), 100 / std::sqrt(3000), 1);
  EXPECT_EQ(UpdateOutputWeight(output_weight, 0, layer), output_weight);
}

class BaseRateBiasTest : public testing::Test {
 protected:
  void ApplyStep(int64_t row_count, int64_t positive_count) {
    const OutputErrorRule rule(settings_, bias_);
    // The logits have no effect on the bias.
    const Fixed gradient =
        positive_count * rule.ComputeErrors(3, true).output_bias_gradient +
        (row_count - positive_count) * rule.ComputeErrors(-7, false).output_bias_gradient;
    bias_ = UpdateOutputBias(settings_, bias_, gradient, row_count);
  }
  float ComputeError() const {
    return OutputErrorRule(settings_, bias_).ComputeErrors(0, false).output_error;
  }

  ModelSettings settings_{.has_base_rate_bias = true};
  AdagradParameter bias_;
};

TEST_F(BaseRateBiasTest, TheFirstStepSetsItAndEndsTheWarmUp) {
  EXPECT_EQ(ComputeError(), 0x1p-13F);
  ApplyStep(40'000, 40);
  EXPECT_NEAR(ComputeScore(bias_.value), 40.5 / 40'001, 1e-8);
  EXPECT_EQ(ComputeError(), 0.5F);
}

TEST_F(BaseRateBiasTest, DoesNotDependOnTheStepSize) {
  for (int row = 0; row < 40'000; ++row) ApplyStep(1, row % 1000 == 0 ? 1 : 0);
  EXPECT_NEAR(ComputeScore(bias_.value), 40.5 / 40'001, 1e-6);
}

TEST_F(BaseRateBiasTest, FollowsAChangeAfterManyRows) {
  for (const int first_positive_count : {0, 400, 40'000}) {
    bias_ = {};
    for (int step = 0; step < 20'000; ++step) ApplyStep(40'000, first_positive_count);
    for (int step = 0; step < 100; ++step) ApplyStep(40'000, 2000);
    EXPECT_NEAR(ComputeScore(bias_.value), 0.05, 0.001) << first_positive_count;
  }
}

TEST_F(BaseRateBiasTest, ARateOfZeroFreezesOnlyTheBias) {
  settings_.output_bias_rate = 0;
  ApplyStep(100, 1);
  EXPECT_EQ(bias_, AdagradParameter());
  EXPECT_EQ(ComputeError(), 0.5F);
}

}  // namespace
}  // namespace neurocut::model
