#include <fmt/ranges.h>
#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "base/random.h"
#include "model/directory/model_file.h"
#include "model/features.h"
#include "model/load_network.h"
#include "model/settings_checks.h"
#include "model/timestamps.h"

namespace neurocut::model {
namespace {

using testing::HasSubstr;

// The quantiles 0 to 28, so that a value equals its position.
std::string FormatQuantiles() {
  std::vector<int> quantiles(kQuantileCount);
  std::iota(quantiles.begin(), quantiles.end(), 0);
  return fmt::format("quantiles = {}", quantiles);
}

StatusOr<std::unique_ptr<Network>> ParseModel(const std::string& keys,
                                              uint32_t version = kLatestDefaultsVersion) {
  return ParseGeneratedNetwork(
      "network.neurons = 10_000\n[features]\ncategorical = ['shop']\nnumeric = ['amount']\n" + keys,
      version);
}

std::string FormatAllKeys() {
  return fmt::format(R"(timestamps = ["time"]
      linear_inputs = 1234
      encodings = [{{field = "shop", weight = 0.5}}, {{field = "amount", weight = 2, {}}}]
      crosses = [{{fields = ["shop", "amount"], weight = 3}}]
      )",
                     FormatQuantiles());
}

class FieldEncodingTest : public testing::Test {
 protected:
  std::vector<Input> EncodeRow(std::string_view shop, std::optional<double> amount,
                               std::string_view time = "") {
    EXPECT_TRUE(encoder_.AddText(*encoder_.FindField("shop"), shop, row_).ok());
    EXPECT_TRUE(encoder_.AddText(*encoder_.FindField("time"), time, row_).ok());
    if (amount) encoder_.AddNumber(*encoder_.FindField("amount"), *amount, row_);
    RowBatch rows;
    encoder_.FinishRow(row_, rows);
    return {rows.GetRow(0).begin(), rows.GetRow(0).end()};
  }
  std::optional<NeuronId> FindCrossInput(std::string_view shop, std::optional<double> amount) {
    const std::vector inputs = EncodeRow(shop, amount);
    const auto found = std::ranges::find(inputs, 3, &Input::value);
    return found == inputs.end() ? std::nullopt : std::optional(found->neuron);
  }

  std::unique_ptr<Network> network_ = ParseModel(FormatAllKeys()).value();
  const ModelSettings& settings_ = network_->settings();
  FeatureEncoder encoder_{settings_.features.value(), settings_.input_count()};
  PartialRow row_;
};

TEST_F(FieldEncodingTest, ANumberGivesItsDeviationTwoQuantilesAndAFineBucket) {
  using testing::FieldsAre;
  const auto is_connected = testing::Lt(settings_.connected_input_count());
  EXPECT_THAT(EncodeRow("null", 16.25),
              testing::UnorderedElementsAre(FieldsAre(is_connected, 2 * 2.25 / 4),
                                            FieldsAre(is_connected, 2 * 0.625 * 0.75),
                                            FieldsAre(is_connected, 2 * 0.625 * 0.25),
                                            FieldsAre(testing::Not(is_connected), 2)));
  EXPECT_EQ(EncodeRow("a", 1e300), EncodeRow("a", 28));
  EXPECT_EQ(EncodeRow("a", -1e300), EncodeRow("a", 0));
}

TEST_F(FieldEncodingTest, ACrossNeedsAllItsFieldsAndDependsOnEach) {
  EXPECT_GE(FindCrossInput("a", 3), settings_.connected_input_count());
  EXPECT_EQ(FindCrossInput("a", 3), FindCrossInput("a", 2));
  EXPECT_NE(FindCrossInput("a", 3), FindCrossInput("a", 4));
  EXPECT_NE(FindCrossInput("a", 3), FindCrossInput("b", 3));
  EXPECT_EQ(FindCrossInput("a", std::nullopt), std::nullopt);
  EXPECT_EQ(FindCrossInput("None", 3), std::nullopt);
}

TEST_F(FieldEncodingTest, ATimestampGivesItsWeekdayAndHour) {
  EXPECT_EQ(EncodeRow("", std::nullopt, "2024-03-31").size(), 1);
  const std::vector inputs = EncodeRow("", std::nullopt, "2024-03-31 10:15");
  EXPECT_EQ(inputs.size(), 2);
  EXPECT_EQ(EncodeRow("", std::nullopt, "2024-04-07T10:59:59"), inputs);
  EXPECT_NE(EncodeRow("", std::nullopt, "2024-04-07T11:00:00"), inputs);
}

TEST_F(FieldEncodingTest, OnlyLinearInputsLackConnections) {
  std::vector<Connection> connections;
  uint64_t connection_count = 0;
  for (NeuronId neuron = 0; neuron < settings_.neuron_count(); ++neuron) {
    network_->GetConnections(neuron, connections);
    connection_count += connections.size();
    if (neuron >= settings_.input_count()) continue;
    ASSERT_EQ(connections.empty(), neuron >= settings_.connected_input_count()) << neuron;
  }
  EXPECT_EQ(network_->EstimateConnectionCount(), connection_count);
}

TEST_F(FieldEncodingTest, AnExportKeepsEverySetting) {
  const ModelFile exported = ParseModelFile(FormatModelFile({.settings = settings_})).value();
  EXPECT_EQ(HashSettings(exported.settings), HashSettings(settings_));
}

TEST(FeatureSettingsTest, MalformedOffsetIsRefusedOnlyWithATimeZone) {
  for (const bool has_zone : {false, true}) {
    const auto network =
        ParseModel(std::string("timestamps = ['time']\n") +
                   (has_zone ? "encodings = [{field = 'time', time_zone = 'UTC'}]" : ""))
            .value();
    const FeatureEncoder encoder(*network->settings().features, network->settings().input_count());
    for (const char* suffix : {"+", "+25:00", "+05:3", "--05:00", " 123", "+05:30:15", "Z+01"}) {
      PartialRow row;
      const std::string text = std::string("2024-03-31T12:30:00") + suffix;
      EXPECT_EQ(encoder.AddText(*encoder.FindField("time"), text, row).ok(), !has_zone) << text;
    }
  }
}

TEST(FeatureSettingsTest, EachSpellingOfACommonValueGetsItsWeightAlsoAfterAnExport) {
  const auto network = ParseModel(R"(encodings = [
      {field = "shop", weight = 2, common = {value = "True", weight = 0.25}},
      {field = "amount", weight = 3, common = {value = 0.1, weight = 0.75}}])")
                           .value();
  const ModelSettings settings =
      ParseModelFile(FormatModelFile({.settings = network->settings()})).value().settings;
  EXPECT_EQ(HashSettings(settings), HashSettings(network->settings()));
  EXPECT_EQ(settings.inputs_per_row, 1);
  const FeatureEncoder encoder(*settings.features, settings.input_count());
  const auto sum_inputs = [&](std::string_view shop, double amount) {
    PartialRow row;
    RowBatch rows;
    EXPECT_TRUE(encoder.AddText(*encoder.FindField("shop"), shop, row).ok());
    encoder.AddNumber(*encoder.FindField("amount"), amount, row);
    encoder.FinishRow(row, rows);
    return rows.GetRow(0).front().value + rows.GetRow(0).back().value;
  };
  EXPECT_EQ(sum_inputs("true", 0.1), 0.25 + 0.75);
  EXPECT_EQ(sum_inputs("t", 5), 0.25 + 3);
  EXPECT_EQ(sum_inputs("false", 0.101), 2 + 0.75);
}

TEST(FeatureSettingsTest, OnlyAnAbsentFieldGetsItsAbsentWeightAlsoAfterAnExport) {
  const auto network = ParseModel(R"(encodings = [
      {field = "shop", absent_weight = 2}, {field = "amount", absent_weight = 4}])")
                           .value();
  const ModelSettings settings =
      ParseModelFile(FormatModelFile({.settings = network->settings()})).value().settings;
  EXPECT_EQ(HashSettings(settings), HashSettings(network->settings()));
  const FeatureEncoder encoder(*settings.features, settings.input_count());
  PartialRow row;
  const auto sum_inputs = [&](std::string_view shop, std::optional<double> amount) {
    RowBatch rows;
    EXPECT_TRUE(encoder.AddText(*encoder.FindField("shop"), shop, row).ok());
    if (amount) encoder.AddNumber(*encoder.FindField("amount"), *amount, row);
    encoder.FinishRow(row, rows);
    EXPECT_EQ(rows.GetRow(0).size(), 2);
    return rows.GetRow(0).front().value + rows.GetRow(0).back().value;
  };
  EXPECT_EQ(sum_inputs("a", 0), 1 + 1);
  EXPECT_EQ(sum_inputs("NULL", 0), 2 + 1);
  EXPECT_EQ(sum_inputs("a", std::nullopt), 1 + 4);
  EXPECT_EQ(sum_inputs("", std::nullopt), 2 + 4);
}

TEST(FeatureSettingsTest, EachKeyChangesTheFingerprint) {
  std::set<uint64_t> fingerprints;
  for (const std::string& keys : std::vector<std::string>{
           "",
           "timestamps = ['time']",
           "linear_inputs = 5",
           "encodings = [{field = 'shop', weight = 1.1}]",
           "encodings = [{field = 'shop', weight = 1.1, absent_weight = 1}]",
           "encodings = [{field = 'shop', weight = 1.1, hashes = 2}]",
           "timestamps = ['time']\nencodings = [{field = 'time'}]",
           "timestamps = ['time']\nencodings = [{field = 'time', hour_weight = 2}]",
           "timestamps = ['time']\nencodings = [{field = 'time', time_zone = 'UTC'}]",
           "timestamps = ['time']\nencodings = [{field = 'time', time_zone = '+01:00'}]",
           "timestamps=['time']\nencodings=[{field='time', time_zone='UTC', local_offsets=true}]",
           "encodings = [{field = 'shop', weight = 1.2}]",
           "encodings = [{field = 'amount'}]",
           "encodings = [{field = 'shop', common = {value = 'a'}}]",
           "encodings = [{field = 'shop', common = {value = 'b'}}]",
           "encodings = [{field = 'shop', common = {value = 'b', weight = 0.1}}]",
           "encodings = [{field = 'amount', common = {value = 0}}]",
           "encodings = [{field = 'amount', common = {value = 1}}]",
           "encodings = [{field = 'amount', " + FormatQuantiles() + "}]",
           "crosses = [{fields = ['shop', 'amount']}]",
           "crosses = [{fields = ['shop', 'amount'], weight = 2}]",
           "[training]\nbase_rate_bias = false",
           "[training]\ndense_adagrad = false",
           "[training]\nsquare_sum_decay = 0.5"}) {
    EXPECT_TRUE(fingerprints.insert(ParseModel(keys).value()->GetFingerprint()).second) << keys;
  }
}

TEST(FeatureSettingsTest, Version2KeepsItsUpdateRules) {
  EXPECT_EQ(ParseModel("", 2).value()->GetFingerprint(),
            ParseModel("strict_categories = false\n"
                       "[training]\nbase_rate_bias = false\ndense_adagrad = false\n"
                       "square_sum_decay = 0\nrelative_regulation = false")
                .value()
                ->GetFingerprint());
}

TEST(FeatureSettingsTest, ErrorsNameTheEntry) {
  for (const auto& [keys, expected] : std::vector<std::pair<std::string, std::string>>{
           {"timestamps = ['shop']", "\"shop\" is listed twice"},
           {"linear_inputs = 6000", "features.linear_inputs is 6000"},
           {"encodings = [{weight = 1}]", "features.encodings[0].field is missing"},
           {"encodings = [{field = 'city'}]", "\"city\", which is no field"},
           {"encodings = [{field = 'shop'}, {field = 'shop'}]", "\"shop\" twice"},
           {"encodings = [{field = 'shop', hashes = 9}]", "hashes is 9"},
           {"encodings = [{field = 'amount', hashes = 2}]", "not categorical"},
           {"encodings = [{field = 'shop', hour_weight = 2}]", "not a timestamp"},
           {"encodings = [{field = 'shop', time_zone = 'CET'}]", "time_zone must be a time zone"},
           {"encodings = [{field = 'shop', local_offsets = true}]", "requires a time_zone"},
           {"encodings = [{field = 'shop', weight = 17}]", "weight is 17"},
           {"timestamps = ['time']\nencodings = [{field = 'time', " + FormatQuantiles() + "}]",
            "is a timestamp"},
           {"encodings = [{field = 'amount', quantiles = [1, 2]}]", "29 numbers"},
           {"encodings = [{field = 'amount', quantiles = [nan]}]", "quantiles[0] is nan"},
           {"encodings = [{field = 'shop', common = {weight = 1}}]", "common.value is missing"},
           {"encodings = [{field = 'shop', common = {value = 'null'}}]", "is a missing value"},
           {"encodings = [{field = 'shop', common = {value = '1.10'}}]", "features.decimal"},
           {"encodings = [{field = 'shop', common = {value = 1}}]", "encodings[0].common.value"},
           {"encodings = [{field = 'amount', common = {value = '1'}}]",
            "encodings[0].common.value"},
           {"encodings = [{field = 'shop', common = 1}]", "encodings[0].common"},
           {"encodings = [{field = 'shop', common = {value = 'a', wait = 1}}]", "wait"},
           {"encodings = [{field = 'amount', common = {value = 1}, " + FormatQuantiles() + "}]",
            "has no common value"},
           {"crosses = [{fields = ['shop']}]", "length of features.crosses[0].fields"},
           {"crosses = [{fields = ['shop', 'city']}]", "\"city\", which is no field"}}) {
    EXPECT_THAT(GetMessage(ParseModel(keys).status()), HasSubstr(expected)) << keys;
  }
}

TEST(QuantileScaleTest, PositionsAscendAndAreCentredForAnyDistribution) {
  for (const double zero_share : {0.0, 0.3, 0.9}) {
    Random random(1);
    std::vector<double> values(20'000);
    for (double& value : values) {
      value = random.DrawBool(zero_share) ? 0 : std::exp(10 * random.DrawFraction());
    }
    std::ranges::sort(values);
    const QuantileScale scale(ComputeQuantiles(values));
    std::vector<double> positions(values.size());
    std::ranges::transform(values, positions.begin(),
                           [&](double value) { return scale.FindPoint(value).position; });
    EXPECT_TRUE(std::ranges::is_sorted(positions));
    EXPECT_NEAR(std::reduce(positions.begin(), positions.end()) / values.size(), kMedianPosition,
                0.2);
    EXPECT_NEAR(scale.FindPoint(0).tied_share, zero_share, 0.05);
  }
}

TEST(TimestampTest, DigitsMustReachSecondsUnlessTheTimeIsExact) {
  for (const char* text : {"1.711944000e+09", "1.711944001E9", "9.87654321e+08", "1711944000e3",
                           "1.711944000123e+18", "1711944000", "1e+05", "Tuesday"}) {
    EXPECT_TRUE(CheckTimeDigits(text).ok()) << text;
  }
  EXPECT_FALSE(CheckTimeDigits(" 1.71194E9 ").ok());
  for (const auto& [text, integer, is_json_notation] :
       {std::tuple("1.71194E9", "1711940000", true),
        {"1.7119368e18", "1711936800000000000", true},
        {"1.7119368e+18", "1711936800000000000", true},
        {"1.711944E+15", "1711944000000000", true},
        {"1.711944e+09", "1711944000", false},
        {"1.71194401e+12", "1711944010000", false},
        {"0.001711944e+12", "1711944000", false}}) {
    std::string buffer;
    EXPECT_FALSE(CheckTimeDigits(text).ok()) << text;
    EXPECT_EQ(ExpandExactTime(text, buffer), integer);
    EXPECT_EQ(ExpandJsonTime(text, buffer), is_json_notation ? integer : text);
  }
}

TEST(TimestampTest, AcceptsIsoAndUnixTimes) {
  for (const char* text :
       {"2024-03-31 10:15", "2024-03-31T10:15:00.123+09:00", "2024-03-31T10:15:00Z",
        "2024-03-31 10:15:00 UTC", "1711880100", "1711880100.5", "1711880100000",
        "1711880100000000", "1711880100000000000"}) {
    EXPECT_EQ(ParseTimeOfWeek(text).value(), (TimeOfWeek{6, 10})) << text;
  }
  EXPECT_EQ(ParseTimeOfWeek("2024-02-29").value(), TimeOfWeek{3});
  for (const char* text :
       {"", "2023-02-29", "2024-03-31T24:00", "2024-03-31 10:15 PM", "2024-03-31T", "3/4/2024",
        "20240331", "202403311015", "20240331101500", "nan", "1e999"}) {
    EXPECT_EQ(ParseTimeOfWeek(text).status().code(), StatusCode::kInvalidArgument) << text;
  }
}

}  // namespace
}  // namespace neurocut::model
