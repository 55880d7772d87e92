#include "model/rows.h"

#include <gmock/gmock.h>
#include <hwy/targets.h>

#include <map>

#include "tests/support/random_network.h"

namespace neurocut::model {
namespace {

TEST(RowBatchTest, SortsMergesAndDropsZeros) {
  std::vector<Input> inputs = {{7, 1}, {2, 0.5F}, {7, 1}, {4, 3}, {4, -3}, {5, 0}};
  RowBatch rows;
  ASSERT_TRUE(rows.AppendRow(inputs, 8).ok());
  EXPECT_THAT(rows.GetRow(0), testing::ElementsAre(Input{2, 0.5F}, Input{7, 2}));
}

void CheckRandomUnitRows() {
  Random random(1);
  for (const uint32_t neuron_count : {uint64_t{20}, uint64_t{1} << 20, kMaxNeuronCount}) {
    for (size_t input_count = 0; input_count < 300; ++input_count) {
      std::vector<Input> inputs(input_count, {0, 1});
      std::map<NeuronId, float> sums;
      for (Input& input : inputs) {
        input.neuron = random.DrawBelow(neuron_count);
        ++sums[input.neuron];
      }
      std::vector<Input> expected;
      expected.reserve(sums.size());
      for (const auto& [neuron, sum] : sums) expected.push_back({neuron, sum});
      RowBatch rows;
      ASSERT_TRUE(rows.AppendRow(inputs, neuron_count).ok());
      EXPECT_THAT(rows.GetRow(0), testing::ElementsAreArray(expected));
    }
  }
}

TEST(RowBatchTest, SortsAndMergesUnitRowsOfAnySizeOnEveryInstructionSet) {
  for (const int64_t instruction_set : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(instruction_set));
    hwy::SetSupportedTargetsForTest(instruction_set);
    CheckRandomUnitRows();
  }
  hwy::SetSupportedTargetsForTest(0);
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

TEST(RowBatchTest, ConcatenatedEncodingsHoldBothBatches) {
  const ModelSettings settings{.layers = {{.end = 50}}};
  Random random(1);
  RowBatch expected;
  std::string bytes;
  for (const uint32_t row_count : {1, 0, 2, 257, 1, 100}) {
    const RowBatch rows = MakeRandomRows(settings, row_count, random).rows;
    bytes += rows.Encode();
    for (uint32_t row = 0; row < row_count; ++row) {
      std::vector inputs(rows.GetRow(row).begin(), rows.GetRow(row).end());
      ASSERT_TRUE(expected.AppendRow(inputs, 50).ok());
    }
  }
  RowBatch decoded;
  ASSERT_TRUE(decoded.AppendEncoded(bytes, 50).ok());
  EXPECT_EQ(decoded, expected);
}

TEST(SplitEncodedRowsTest, PartsDecodeToTheOriginalRows) {
  ModelSettings settings;
  settings.layers = {{.begin = 0, .end = 50}};
  Random random(1);
  for (const uint32_t row_count : {1, 511, 512, 513, 1024, 3000}) {
    const RowBatch expected = MakeRandomRows(settings, row_count, random).rows;
    const std::string bytes = expected.Encode();
    const std::vector<EncodedRows> parts = SplitEncodedRows(bytes, 512, 50).value();
    RowBatch decoded;
    for (const EncodedRows& part : parts) {
      EXPECT_EQ(part.row_count, std::min(512U, row_count - decoded.row_count()));
      ASSERT_TRUE(decoded.AppendEncoded(part.bytes, 50).ok());
    }
    EXPECT_EQ(decoded, expected);
    EXPECT_EQ(SplitEncodedRows(bytes.substr(0, bytes.size() - 1), 512, 50).status().code(),
              StatusCode::kDataLoss);
  }
}

TEST(RowBatchTest, DamagedEncodingsAreRefusedOrKeepTheInvariant) {
  RowBatch rows;
  for (std::vector inputs : {std::vector<Input>{{3, 1}, {300, 2}}, {}, {{3, -1}, {9, 1}}}) {
    ASSERT_TRUE(rows.AppendRow(inputs, 301).ok());
    const std::string bytes = rows.Encode();
    EXPECT_EQ(RowBatch().AppendEncoded(bytes, 300).code(), StatusCode::kDataLoss);
    for (size_t size = 1; size < bytes.size(); ++size) {
      EXPECT_EQ(RowBatch().AppendEncoded(bytes.substr(0, size), 301).code(), StatusCode::kDataLoss);
    }
    for (size_t damage = 0; damage < bytes.size() * 256; ++damage) {
      std::string damaged = bytes;
      damaged[damage / 256] = static_cast<char>(damage);
      RowBatch decoded;
      if (!decoded.AppendEncoded(damaged, 301).ok()) continue;
      RowBatch rebuilt;
      for (uint32_t row = 0; row < decoded.row_count(); ++row) {
        inputs.assign(decoded.GetRow(row).begin(), decoded.GetRow(row).end());
        ASSERT_TRUE(rebuilt.AppendRow(inputs, 301).ok());
      }
      ASSERT_EQ(rebuilt, decoded);
    }
  }
}

}  // namespace
}  // namespace neurocut::model
