#include "model/load_network.h"

#include <gmock/gmock.h>

#include <set>

namespace neurocut::model {
namespace {

using testing::HasSubstr;

constexpr std::string_view kShortestFile = R"(
[features]
categorical = ["customer", "terminal"]
numeric = ["amount"]

[network]
neurons = 200_000
seed = 1
)";

TEST(LoadNetworkTest, ShortestFileGetsDefaults) {
  const ModelSettings settings = ParseGeneratedNetwork(kShortestFile).value()->settings();
  std::vector<uint32_t> sizes;
  sizes.reserve(settings.layers.size());
  for (const LayerSettings& layer : settings.layers) sizes.push_back(layer.size());
  EXPECT_THAT(sizes, testing::ElementsAre(120'000, 56'000, 20'000, 4'000, 32));
  EXPECT_THAT(settings.features->numeric, testing::ElementsAre("amount"));
  EXPECT_EQ(settings.layers[3].target_active, 64);
  EXPECT_FALSE(settings.layers[4].is_regulated());
  EXPECT_EQ(settings.max_visits_per_row, 10'000'000U);
}

TEST(LoadNetworkTest, DefaultInputRateFallsWithTheFieldCount) {
  const auto get_rate = [](const auto& network) {
    return network.value()->settings().layers[0].output_rate;
  };
  EXPECT_FLOAT_EQ(get_rate(ParseGeneratedNetwork(kShortestFile, 2)), 0.4F);
  EXPECT_FLOAT_EQ(get_rate(LoadNetwork(EXAMPLES_DIRECTORY "/stand-in.toml")), 0.05F);
  // With dense_adagrad, the dense layer does most of the learning.
  EXPECT_NEAR(get_rate(ParseGeneratedNetwork(kShortestFile)), 0.0626, 1e-4);
  EXPECT_NEAR(get_rate(LoadNetwork(EXAMPLES_DIRECTORY "/small.toml")), 0.0198, 1e-4);
}

TEST(LoadNetworkTest, ReadsRatesForEachLayer) {
  const ModelSettings settings = ParseGeneratedNetwork(R"(
    network = {neurons = 1000, layer_shares = [2, 1, 1], activation_cap = 4}
    training.output_bias_rate = 0.25
    training.input.output_rate = 2
    training.hidden = {clip = [0.5, 0.75], bias_rate = 3, target_active = [5, 6]}
    training.dense.connection_rate = 4)")
                                     .value()
                                     ->settings();
  EXPECT_FALSE(settings.features);
  EXPECT_EQ(settings.activation_cap, 4);
  EXPECT_EQ(settings.output_bias_rate, 0.25F);
  EXPECT_EQ(settings.layers[0].output_rate, 2);
  EXPECT_EQ(settings.layers[1].clip, 0.5F);
  EXPECT_EQ(settings.layers[2].clip, 0.75F);
  EXPECT_EQ(settings.layers[2].bias_rate, 3);
  EXPECT_EQ(settings.layers[2].target_active, 6);
  EXPECT_EQ(settings.layers[3].connection_rate, 4);
}

TEST(LoadNetworkTest, NamesTheCauseOfAnInvalidFile) {
  const std::string valid = "network.neurons = 1000\n";
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"", "network.neurons is missing"},
      {"\n[network", "line 2"},
      {"network = 3", "network must be a table"},
      {"network.neuron = 1000", "unknown key network.neuron;"},
      {"'network.neurons' = 1000", "unknown key network.neurons;"},
      {"network.neurons = 1e3", "network.neurons must be an integer"},
      {"network.neurons = 5_000_000_000", "network.neurons is 5000000000"},
      {"network.neurons = 3", "is empty"},
      {valid + "[trainig]", "unknown key trainig"},
      {valid + "training.dense.target_active = 1", "unknown key training.dense.target_active"},
      {valid + "network.max_visits_per_row = 30_000_001", "network.max_visits_per_row"},
      {"network = {neurons = 1000, inputs_per_row = 65_536, fan_out = 5000}", "a typical row"},
      {valid + "network.local_share = nan", "network.local_share"},
      {valid + "network.communities = 21", "network.communities is 21"},
      {valid + "network.layer_shares = []", "network.layer_shares"},
      {valid + "network.layer_shares = [1, 0]", "network.layer_shares[1]"},
      {valid + "training.hidden.clip = [1, 1]", "training.hidden.clip must be"},
      {valid + "training.hidden.bias_rate = -1", "training.hidden.bias_rate is -1"},
      {valid + "training.hidden.target_active = 0", "training.hidden.target_active"},
      {valid + "training.hidden.target_active = 21", "training.hidden.target_active"},
      {valid + "[features]", "number of fields"},
      {valid + "features.numeric = [1]", "features.numeric must be"},
      {valid + "features = {numeric = ['a'], categorical = ['a']}", "\"a\" is listed twice"}};
  for (const auto& [text, expected_message] : cases) {
    const Status status = ParseGeneratedNetwork(text).status();
    EXPECT_EQ(status.code(), StatusCode::kInvalidArgument) << text;
    EXPECT_THAT(status.ToString(), HasSubstr(expected_message));
  }
}

TEST(LoadNetworkTest, EveryKeyChangesTheFingerprint) {
  std::set<uint64_t> fingerprints;
  for (const std::string line :
       {"", "network.seed = 2", "network.fan_out = 81", "network.communities = 2",
        "network.local_share = 0.6", "network.hub_share = 0.6", "network.skip_share = 0.2",
        "network.input_weight_deviation = 2", "network.hidden_weight_deviation = 2",
        "network.hidden_output_weight = [0, 0.1, 0]", "network.dense_neurons = 8",
        "network.max_visits_per_row = 1_000_000", "training.dense.clip = 1",
        "features.numeric = ['a']", "features.categorical = ['a']"}) {
    const auto network = ParseGeneratedNetwork("network.neurons = 1000\n" + line).value();
    EXPECT_TRUE(fingerprints.insert(network->GetFingerprint()).second) << line;
  }
}

TEST(LoadNetworkTest, LoadsTheExamples) {
  for (const auto& [name, field_count] :
       {std::pair("small.toml", 48U), {"stand-in.toml", 48U}, {"wide.toml", 400U}}) {
    const auto network = LoadNetwork(std::filesystem::path(EXAMPLES_DIRECTORY) / name).value();
    EXPECT_EQ(network->settings().features->categorical.size(), field_count);
  }
}

TEST(LoadNetworkTest, NamesAnUnreadablePath) {
  for (const char* path : {EXAMPLES_DIRECTORY "/absent.toml", EXAMPLES_DIRECTORY}) {
    const Status status = LoadNetwork(path).status();
    EXPECT_EQ(status.code(), StatusCode::kNotFound);
    EXPECT_THAT(status.ToString(), HasSubstr(path));
  }
}

TEST(LoadNetworkTest, BaselineKeepsOnlyTheInputLayer) {
  const ModelSettings settings = ParseGeneratedNetwork(kShortestFile).value()->settings();
  const auto baseline = CreateBaselineNetwork(settings);
  ASSERT_EQ(baseline->settings().layers.size(), 1U);
  EXPECT_EQ(baseline->settings().input_count(), settings.input_count());
  EXPECT_EQ(baseline->settings().layers[0].output_rate, settings.layers[0].output_rate);
  EXPECT_FALSE(baseline->settings().layers[0].has_outgoing_connections);
  EXPECT_EQ(baseline->EstimateConnectionCount(), 0U);
}

}  // namespace
}  // namespace neurocut::model
