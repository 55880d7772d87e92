#include "model/rows.h"

#include <gmock/gmock.h>

#include "base/bytes.h"
#include "tests/support/random_network.h"

namespace neurocut {
namespace {

TEST(RowBatchTest, SortsMergesAndDropsZeros) {
  std::vector<Input> inputs = {{7, 1}, {2, 0.5F}, {7, 1}, {4, 3}, {4, -3}, {5, 0}};
  RowBatch rows;
  ASSERT_TRUE(rows.AppendRow(inputs, 8).ok());
  EXPECT_THAT(rows.GetRow(0), testing::ElementsAre(Input{2, 0.5F}, Input{7, 2}));
}

TEST(RowBatchTest, RefusedRowLeavesTheBatchUnchanged) {
  const std::vector<std::pair<std::vector<Input>, StatusCode>> cases = {
      {{{8, 1}}, StatusCode::kInvalidArgument},
      {{{1, 1}, {2, NAN}}, StatusCode::kInvalidArgument},
      {{{1, INFINITY}}, StatusCode::kInvalidArgument},
      {{{1, 3e6F}, {2, -3e6F}}, StatusCode::kOutOfRange},
      {{{1, 3e38F}, {1, 3e38F}}, StatusCode::kOutOfRange},
      {std::vector<Input>(kMaxInputsPerRow + 1, {1, 1}), StatusCode::kOutOfRange}};
  for (auto [inputs, expected_code] : cases) {
    RowBatch rows;
    EXPECT_EQ(rows.AppendRow(inputs, 8).code(), expected_code);
    EXPECT_EQ(rows, RowBatch());
  }
}

TEST(RowBatchTest, EncodingRoundTrips) {
  const ModelSettings settings{.layers = {{.end = kMaxNeuronCount}}};
  Random random(1);
  const RowBatch rows = MakeRandomRows(settings, 500, random).rows;
  RowBatch decoded;
  ASSERT_TRUE(decoded.AppendEncoded(rows.Encode(), settings.input_count()).ok());
  EXPECT_EQ(decoded, rows);
}

TEST(RowBatchTest, EncodesNeuronsAtEveryVarintBoundary) {
  for (uint64_t power = 1; power < kMaxNeuronCount; power *= 2) {
    for (const uint64_t neuron : {power - 1, power}) {
      std::vector<Input> inputs = {{static_cast<NeuronId>(neuron), 1}};
      RowBatch rows;
      ASSERT_TRUE(rows.AppendRow(inputs, kMaxNeuronCount).ok());
      std::string expected = "\1";
      AppendVarint(expected, neuron << 1);
      EXPECT_EQ(rows.Encode(), expected) << neuron;
    }
  }
}

TEST(RowBatchTest, RefusesMalformedEncodings) {
  std::vector<Input> inputs = {{3, 1}, {300, 0.5F}};
  RowBatch rows;
  ASSERT_TRUE(rows.AppendRow(inputs, 301).ok());
  const std::string bytes = rows.Encode();
  for (size_t size = 1; size < bytes.size(); ++size) {
    EXPECT_EQ(RowBatch().AppendEncoded(bytes.substr(0, size), 301).code(), StatusCode::kDataLoss);
  }
  EXPECT_EQ(RowBatch().AppendEncoded(bytes, 300).code(), StatusCode::kDataLoss);
  const std::string repeated_neuron = {2, 6, 0};
  EXPECT_EQ(RowBatch().AppendEncoded(repeated_neuron, 301).code(), StatusCode::kDataLoss);
}

}  // namespace
}  // namespace neurocut
