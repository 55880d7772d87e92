#include "model/defaults_version.h"

#include <gmock/gmock.h>

#include "model/directory/model_file.h"
#include "model/load_network.h"

namespace neurocut::model {
namespace {

uint32_t ParseVersion(std::string_view text, uint32_t implied_version) {
  return ParseGeneratedNetwork(text, implied_version).value()->settings().defaults_version;
}

std::vector<uint32_t> ListMaxActive(const ModelSettings& settings) {
  std::vector<uint32_t> limits(settings.layers.size());
  std::ranges::transform(settings.layers, limits.begin(), &LayerSettings::max_active);
  return limits;
}

TEST(DefaultsVersionTest, PinnedVersionOverridesTheImpliedVersion) {
  for (const char* text : {"[network]\nneurons = 1000", "\xEF\xBB\xBFnetwork.neurons = 1000\r\n"}) {
    EXPECT_EQ(ParseVersion(text, 1), 1);
    EXPECT_EQ(ParseVersion(text, 2), 2);
    const std::string pinned_text = PinDefaultsVersion(text, 2).value();
    EXPECT_EQ(ParseVersion(pinned_text, 1), 2);
    EXPECT_EQ(PinDefaultsVersion(pinned_text, 1).value(), pinned_text);
  }
}

TEST(DefaultsVersionTest, TableMayBeAddedAboveOrBelowAPinnedText) {
  const std::string text = PinDefaultsVersion("[network]\nneurons = 1000 # comment", 2).value();
  const std::string table = "[features]\nnumeric = ['a']\n";
  EXPECT_EQ(ParseVersion(table + text, 1), 2);
  EXPECT_EQ(ParseVersion(text + table, 1), 2);
  EXPECT_THAT(GetMessage(ParseGeneratedNetwork("network.neurons = 1000\n[defaults]").status()),
              testing::HasSubstr("defaults.version is missing"));
}

TEST(DefaultsVersionTest, FutureVersionIsRefused) {
  const std::string text =
      PinDefaultsVersion("network.neurons = 1000", kLatestDefaultsVersion + 1).value();
  EXPECT_THAT(GetMessage(ParseGeneratedNetwork(text).status()),
              testing::HasSubstr("defaults.version"));
}

TEST(DefaultsVersionTest, NetworkDirectoryImpliesTheFirstVersionAndStoresItsOwn) {
  ModelFile model = ParseModelFile("network.layer_sizes = [2, 1]").value();
  EXPECT_EQ(model.settings.defaults_version, kFirstDefaultsVersion);
  model.settings.defaults_version = 2;
  EXPECT_EQ(ParseModelFile(FormatModelFile(model))->settings.defaults_version, 2);
}

TEST(DefaultsVersionTest, MaxActiveIsStoredAndChangesTheFingerprintOnlyIfItIsSet) {
  const auto parse = [](const std::string& text) {
    return ParseGeneratedNetwork("network.neurons = 1000\n" + text, 1).value();
  };
  EXPECT_EQ(parse("training.hidden.max_active = 0")->GetFingerprint(), parse("")->GetFingerprint());
  const auto network = parse("training.hidden.max_active = [7, 0, 3]");
  EXPECT_NE(network->GetFingerprint(), parse("")->GetFingerprint());
  EXPECT_THAT(ListMaxActive(ParseModelFile(FormatModelFile({network->settings()}))->settings),
              testing::ElementsAre(0, 7, 0, 3, 0));
  EXPECT_THAT(
      GetMessage(ParseGeneratedNetwork("network.neurons = 1000\ntraining.hidden.max_active = -1")
                     .status()),
      testing::HasSubstr("training.hidden.max_active"));
}

TEST(DefaultsVersionTest, OnlyRegulatedLayersOfNewModelsGetMaxActive) {
  constexpr std::string_view kText =
      "network.neurons = 5000\ntraining.hidden.target_active = [64, 2.1, 1]";
  EXPECT_THAT(ListMaxActive(ParseGeneratedNetwork(kText).value()->settings()),
              testing::ElementsAre(0, 512, 17, 8, 0));
  EXPECT_THAT(ListMaxActive(ParseGeneratedNetwork(kText, 1).value()->settings()), testing::Each(0));
}

}  // namespace
}  // namespace neurocut::model
