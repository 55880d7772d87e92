#include <absl/container/flat_hash_set.h>
#include <gtest/gtest.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <nlohmann/json.hpp>

#include "base/bytes.h"
#include "tools/traffic/traffic_generator.h"
#include "tools/traffic/zipf.h"

namespace neurocut::tools {
namespace {

constexpr uint32_t kInputCount = 12'000'000;

model::FeatureSettings MakeFeatures(int categorical_count, int numeric_count) {
  model::FeatureSettings features;
  for (int index = 0; index < categorical_count; ++index) {
    features.categorical.push_back(fmt::format("c{}", index));
  }
  for (int index = 0; index < numeric_count; ++index) {
    features.numeric.push_back(fmt::format("n\"{}", index));
  }
  return features;
}

std::string GenerateJson(const TrafficGenerator& generator, TrafficStream stream, uint64_t row) {
  std::string json;
  generator.AppendJson(stream, row, json);
  return json;
}

std::map<std::string, int> CountValues(const TrafficGenerator& generator, const std::string& field,
                                       uint64_t first_row) {
  std::map<std::string, int> counts;
  for (uint64_t row = first_row; row < first_row + 3000; ++row) {
    ++counts[nlohmann::json::parse(GenerateJson(generator, {}, row)).at(field)];
  }
  return counts;
}

TEST(ZipfTest, ProbabilityIsInverseToRank) {
  constexpr int kDrawCount = 1'000'000;
  for (const uint32_t value_count : {1, 4, 34, 100}) {
    Random random(1);
    std::vector<int> counts(value_count + 1);
    for (int draw = 0; draw < kDrawCount; ++draw) ++counts.at(DrawZipfRank(random, value_count));
    double harmonic_sum = 0;
    for (uint32_t rank = 1; rank <= value_count; ++rank) harmonic_sum += 1.0 / rank;
    EXPECT_EQ(counts[0], 0);
    for (uint32_t rank = 1; rank <= value_count; ++rank) {
      const double expected = kDrawCount / harmonic_sum / rank;
      EXPECT_NEAR(counts[rank], expected, 5 * std::sqrt(expected)) << rank;
    }
  }
}

TEST(TrafficGeneratorTest, JsonEncodesToTheSameRowsAndLabels) {
  const model::FeatureSettings features = MakeFeatures(7, 2);
  const model::FeatureEncoder encoder(features, kInputCount);
  const TrafficGenerator generator(features, kInputCount, 5);
  const TrafficStream stream = {.id = 3, .drift_period = 100};
  model::LabelledRows expected;
  for (uint64_t row = 50; row < 1050; ++row) {
    std::string json;
    expected.labels.push_back(generator.AppendLabelledJson(stream, row, json));
    ASSERT_EQ(json, GenerateJson(generator, stream, row));
    const nlohmann::json transaction = nlohmann::json::parse(json);
    std::vector<model::Input> inputs;
    for (const model::Field& field : encoder.fields()) {
      const nlohmann::json& value = transaction.at(field.name);
      inputs.push_back({field.is_numeric
                            ? encoder.EncodeNumeric(field, value.get<double>())
                            : encoder.EncodeCategorical(field, value.get<std::string>()),
                        1});
    }
    ASSERT_TRUE(expected.rows.AppendRow(inputs, kInputCount).ok());
  }
  model::LabelledRows labelled;
  generator.AppendLabelledRows(stream, 50, 1000, labelled);
  model::RowBatch rows;
  generator.AppendRows(stream, 50, 1000, rows);
  EXPECT_EQ(labelled.rows, expected.rows);
  EXPECT_EQ(labelled.labels, expected.labels);
  EXPECT_EQ(rows, expected.rows);
}

// Recorded histories depend on these rows, on every CPU. If they change, raise kTrafficVersion.
TEST(TrafficGeneratorTest, OutputOfThisTrafficVersionIsFixed) {
  const TrafficGenerator generator(MakeFeatures(48, 2), kInputCount, 1);
  std::string text;
  for (uint64_t row = 0; row < 2000; ++row) {
    const bool label = generator.AppendLabelledJson({.id = 1, .drift_period = 500}, row, text);
    text += label ? '1' : '0';
  }
  EXPECT_EQ(kTrafficVersion, 1);
  EXPECT_EQ(HashBytes(text), 4229355585606256585U);
}

TEST(TrafficGeneratorTest, NoRowRepeatsAcrossRowsStreamsAndSeeds) {
  absl::flat_hash_set<uint64_t> hashes;
  for (const uint64_t seed : {1, 2}) {
    const TrafficGenerator generator(MakeFeatures(48, 0), kInputCount, seed);
    for (const uint64_t stream_id : {0, 1}) {
      for (uint64_t row = 0; row < 25'000; ++row) {
        ASSERT_TRUE(hashes.insert(HashBytes(GenerateJson(generator, {stream_id}, row))).second);
      }
    }
  }
}

TEST(TrafficGeneratorTest, FirstThirdOfTheFieldsIsSmall) {
  const TrafficGenerator generator(MakeFeatures(48, 0), kInputCount, 1);
  EXPECT_EQ(CountValues(generator, "c0", 0).size(), 4);
  EXPECT_EQ(CountValues(generator, "c15", 0).size(), 34);
  EXPECT_NEAR(CountValues(generator, "c16", 0).size(), 100, 2);
  EXPECT_GT(CountValues(generator, "c47", 0).size(), 1500);
}

TEST(TrafficGeneratorTest, MostFrequentValueDrifts) {
  const TrafficGenerator generator(MakeFeatures(6, 0), kInputCount, 1);
  const auto find_most_frequent = [&](uint64_t first_row) {
    const auto counts = CountValues(generator, "c5", first_row);
    return std::ranges::max_element(counts, {}, [](const auto& entry) { return entry.second; })
        ->first;
  };
  EXPECT_EQ(find_most_frequent(0), find_most_frequent(3000));
  EXPECT_NE(find_most_frequent(0), find_most_frequent(TrafficStream().drift_period));
}

TEST(TrafficGeneratorTest, PositiveRateIsBetweenOneAndFourPercent) {
  constexpr int kRowCount = 10'000;
  for (const auto& [categorical_count, numeric_count] : {std::pair{48, 0}, {2, 1}, {0, 1}}) {
    for (uint64_t seed = 0; seed < 20; ++seed) {
      const TrafficGenerator generator(MakeFeatures(categorical_count, numeric_count), kInputCount,
                                       seed);
      model::LabelledRows rows;
      generator.AppendLabelledRows({}, seed * 1'000'000, kRowCount, rows);
      const auto positive_count = std::ranges::count(rows.labels, 1);
      EXPECT_GE(positive_count, kRowCount / 100) << categorical_count << " " << seed;
      EXPECT_LE(positive_count, kRowCount / 25) << categorical_count << " " << seed;
    }
  }
}

}  // namespace
}  // namespace neurocut::tools
