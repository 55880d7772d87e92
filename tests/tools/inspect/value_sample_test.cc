#include "tools/inspect/value_sample.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neurocut::tools {
namespace {

TEST(ValueSampleTest, EstimatesTheValuesAndTheirRows) {
  for (uint64_t seed = 0; seed < 20; ++seed) {
    Random random(seed);
    const uint64_t value_count = 1 + random.DrawBelow(uint64_t{1} << seed);
    const uint64_t rows_per_value = 1 + seed % 3;
    ValueSample sample;
    for (uint64_t row = 0; row < value_count * rows_per_value; ++row) {
      sample.AddValue(MixBits(seed << 32 | row % value_count), "");
    }
    EXPECT_NEAR(sample.EstimateDistinctCount(), value_count,
                value_count < 1790 ? 0 : 0.1 * value_count)
        << seed;
    EXPECT_EQ(sample.EstimateRowsPerValue(), rows_per_value) << seed;
  }
}

TEST(ValueSampleTest, FindsAMajorityThatStartsLate) {
  ValueSample sample;
  for (uint64_t value = 1; value < 5000; ++value) sample.AddValue(MixBits(value), "rare");
  for (int row = 0; row < 5000; ++row) sample.AddValue(MixBits(5000), "common");
  EXPECT_EQ(sample.majority_text(), "common");
}

}  // namespace
}  // namespace neurocut::tools
