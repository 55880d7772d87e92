#include "model/regulation.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neurocut::model {
namespace {

RowWeights ComputeWeight(uint32_t input_count, float value, bool is_weighted = true,
                         uint32_t arithmetic_version = kArithmeticVersion) {
  std::vector<Input> inputs(input_count);
  for (NeuronId id = 0; id < input_count; ++id) inputs[id] = {id, value};
  RowBatch rows;
  EXPECT_TRUE(rows.AppendRow(inputs, input_count).ok());
  return ComputeRowWeights({.inputs_per_row = 48, .has_weighted_regulation = is_weighted},
                           arithmetic_version, rows, 0, 1);
}

RowWeights MakeWeights(double lower, double upper) { return {ToFixed(lower), ToFixed(upper)}; }

TEST(RegulationTest, WeightFollowsTheInputMagnitudes) {
  EXPECT_EQ(ComputeWeight(48, 1), MakeWeights(1, 1));
  EXPECT_EQ(ComputeWeight(24, -2), MakeWeights(1, 1));
  EXPECT_EQ(ComputeWeight(4000, 1000), MakeWeights(1, 1));
  EXPECT_EQ(ComputeWeight(24, 1), MakeWeights(0.5, 1));
  EXPECT_EQ(ComputeWeight(12, 1), MakeWeights(0, 0.5));
  EXPECT_EQ(ComputeWeight(48, 0.25), MakeWeights(0, 0.5));
  EXPECT_EQ(ComputeWeight(0, 1), MakeWeights(0, 0));
}

TEST(RegulationTest, OnlyEarlierArithmeticCountsEveryRowAsComplete) {
  EXPECT_EQ(ComputeWeight(12, 1, /*is_weighted=*/false), MakeWeights(0, 0.5));
  for (const uint32_t arithmetic_version : {1, 2}) {
    EXPECT_EQ(ComputeWeight(12, 1, /*is_weighted=*/false, arithmetic_version), MakeWeights(1, 1));
    EXPECT_EQ(ComputeWeight(12, 1, /*is_weighted=*/true, arithmetic_version), MakeWeights(0, 0.5));
  }
}

TEST(RegulationTest, ThresholdMovesOnlyOutsideTheRangeOfWeights) {
  const RowWeights weights = MakeWeights(1000, 2000);
  EXPECT_FLOAT_EQ(RegulateThreshold(2, 5000, 4000, weights, 10), 1.975F);
  EXPECT_EQ(RegulateThreshold(2, 15'000, 4000, weights, 10), 2);
  EXPECT_FLOAT_EQ(RegulateThreshold(2, 30'000, 4000, weights, 10), 2.05F);
  EXPECT_FLOAT_EQ(RegulateThreshold(2, 4'000'000, 4000, weights, 10), 2.1F);
  EXPECT_EQ(RegulateThreshold(0.01F, 0, 4000, weights, 10), 0);
  EXPECT_EQ(RegulateThreshold(2, 0, 4000, MakeWeights(0, 100), 10), 2);
  EXPECT_EQ(RegulateThreshold(2, 7, 4000, MakeWeights(0, 0), 10), 2);
}

TEST(RegulationTest, RelativeChangeIsAtMostAFifthOfTheThreshold) {
  const auto regulate = [](float threshold, uint64_t active_count) {
    return RegulateThreshold(threshold, active_count, 4000, MakeWeights(4000, 4000), 10,
                             /*is_relative=*/true);
  };
  EXPECT_FLOAT_EQ(regulate(2, 4'000'000), 2.1F);
  EXPECT_FLOAT_EQ(regulate(0.01F, 4'000'000), 0.012F);
  EXPECT_FLOAT_EQ(regulate(0.01F, 0), 0.008F);
  EXPECT_EQ(regulate(0, 4'000'000), 0x1p-16F);
  EXPECT_EQ(regulate(0, 0), 0);
}

// Stored logs replay with this formula.
TEST(RegulationTest, RowsOfWeightOneFollowTheMeanActivityBitForBit) {
  Random random(1);
  for (int iteration = 0; iteration < 100'000; ++iteration) {
    const uint32_t row_count = 1 + random.DrawBelow(kMaxRowsPerStep >> iteration % 20);
    const uint64_t active_count = random.DrawBelow(row_count * 40);
    const float threshold = static_cast<float>(random.DrawBelow(3000)) / 1000;
    const double excess = static_cast<double>(active_count) / row_count / 12.5F - 1;
    const double change = 0.1 * std::min(1.0, row_count / 2000.0) * std::clamp(excess, -1.0, 1.0);
    ASSERT_EQ(RegulateThreshold(threshold, active_count, row_count,
                                MakeWeights(row_count, row_count), 12.5F),
              static_cast<float>(std::max(threshold + change, 0.0)));
  }
}

}  // namespace
}  // namespace neurocut::model
