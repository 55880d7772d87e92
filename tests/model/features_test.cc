#include "model/features.h"

#include <gtest/gtest.h>

#include "base/bytes.h"

namespace neurocut::model {
namespace {

constexpr uint32_t kInputCount = 1'000'003;

class FeatureEncoderTest : public testing::Test {
 protected:
  NeuronId EncodeAmount(double value) const {
    return encoder_.EncodeNumeric(*encoder_.FindField("amount"), value);
  }

  FeatureEncoder encoder_{{.categorical = {"customer", "terminal"}, .numeric = {"amount"}},
                          kInputCount};
};

TEST_F(FeatureEncoderTest, FindsFieldsByExactName) {
  EXPECT_EQ(encoder_.FindField("Amount"), nullptr);
  EXPECT_EQ(encoder_.FindField("amount")->index, 2U);
  EXPECT_TRUE(encoder_.FindField("amount")->is_numeric);
  EXPECT_FALSE(encoder_.FindField("terminal")->is_numeric);
}

TEST_F(FeatureEncoderTest, CategoricalHashIsSeededByTheFieldName) {
  for (const char* name : {"customer", "terminal"}) {
    EXPECT_EQ(encoder_.EncodeCategorical(*encoder_.FindField(name), "42"),
              HashBytes("42", HashBytes(name)) % kInputCount);
  }
}

TEST_F(FeatureEncoderTest, EachPowerOfTwoHasFourBuckets) {
  for (const double boundary : {16.0, 20.0, 24.0, 28.0}) {
    EXPECT_EQ(EncodeAmount(boundary), EncodeAmount(boundary + 3.99));
    EXPECT_NE(EncodeAmount(boundary), EncodeAmount(boundary - 0.01));
  }
  EXPECT_NE(EncodeAmount(16), EncodeAmount(-16));
  EXPECT_EQ(EncodeAmount(0.0), EncodeAmount(-0.0));
}

}  // namespace
}  // namespace neurocut::model
