// The weights, sizes, declarations and guards of a draft.
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <regex>

#include "base/random.h"
#include "model/load_network.h"
#include "tests/tools/client/temporary_file.h"
#include "tools/inspect/model_draft.h"
#include "tools/inspect/network_draft.h"

namespace neurocut::tools {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

model::ModelSettings DraftSettings(std::string_view text, bool has_decimal_comma = false) {
  const TemporaryFile file(text);
  const TableProfile profile =
      ProfileTable(file.path(), {.label_column = "y", .has_decimal_comma = has_decimal_comma})
          .value();
  return model::ParseGeneratedNetwork(DraftModel(profile).value().toml_text).value()->settings();
}

TEST(DraftSettingsTest, OnlyTheCommonValueIsDiscounted) {
  Random random(1);
  std::string text = "check,refunds,shop,y\n";
  for (int index = 0; index < 50'000; ++index) {
    const bool has_failed = index % 500 == 0;
    const bool has_refund = index % 10'000 == 1;
    const std::string_view usual_spelling = index % 2 == 0 ? "t" : "True";
    text +=
        fmt::format("{},{},s{},{:d}\n", has_failed ? "f" : usual_spelling, has_refund ? 7.5 : 0,
                    random.DrawBelow(3), has_refund || random.DrawBool(has_failed ? 0.4 : 0.01));
  }
  const std::vector<model::FieldEncoding> encodings = DraftSettings(text).features->encodings;
  for (const model::FieldEncoding& encoding : std::span(encodings).first(2)) {
    ASSERT_TRUE(encoding.common) << encoding.field;
    EXPECT_LT(encoding.common->weight, 0.05) << encoding.field;
    EXPECT_GT(encoding.weight, 2) << encoding.field;
  }
  EXPECT_THAT(std::get<std::string>(encodings[0].common->value), testing::AnyOf("t", "True"));
  EXPECT_EQ(std::get<float>(encodings[1].common->value), 0);
  EXPECT_FALSE(encodings[2].common);
}

// In the sample of rows, 96% of the cards are distinct, and `alarm` is most likely constant.
TEST(DraftSettingsTest, ALargeFileKeepsItsRecurringIdsAndRareValues) {
  constexpr int kCardCount = 1'250'000;
  std::string text = "card,account,event,alarm,y\n";
  for (int index = 0; index < 2 * kCardCount; ++index) {
    const int card = index % kCardCount;
    text += fmt::format("c{},{},e{},{},{:d}\n", card, card * int64_t{7} % kCardCount, index,
                        index == 5 ? "on" : "off", MixBits(index) % 100 == 0);
  }
  const TemporaryFile file(text);
  const TableProfile profile = ProfileTable(file.path(), {.label_column = "y"}).value();
  EXPECT_NEAR(profile.columns[0].values.distinct_count, kCardCount, 0.1 * kCardCount);
  const auto network = model::ParseGeneratedNetwork(DraftModel(profile).value().toml_text).value();
  EXPECT_THAT(network->settings().features->categorical, ElementsAre("card", "account", "alarm"));
  EXPECT_GT(network->settings().connected_input_count(), 10 * kCardCount);
}

TEST(DraftSettingsTest, InputsLeaveRoomForGrowthOrTheDraftWarns) {
  for (uint64_t card_count = 1; card_count < 1'000'000'000; card_count *= 3) {
    const ColumnProfile column{.values = {.distinct_count = card_count}};
    const NetworkDraft network = DraftNetwork({{{&column}}}, /*has_crosses=*/false);
    const double inputs_per_card = static_cast<double>(network.connected_input_count) / card_count;
    if (card_count < 20'000) {
      EXPECT_GE(inputs_per_card, 50) << card_count;
    }
    if (card_count < 4'000'000) {
      EXPECT_GE(inputs_per_card, 4) << card_count;
      EXPECT_EQ(network.warning, "") << card_count;
    } else {
      EXPECT_THAT(network.warning, HasSubstr("raise network.neurons")) << card_count;
    }
  }
}

TEST(DraftSettingsTest, CategoriesWithFractionsAreDeclared) {
  constexpr std::array kVersions = {"1.1", "1.10", "1.10.2"};
  constexpr std::array kFees = {"0.50", "1.25", "waived"};
  std::string text = "version;fee;host;y\n";
  for (int index = 0; index < 900; ++index) {
    text += fmt::format("{};{};10.0.0.{};{:d}\n", kVersions[index % 3], kFees[index / 3 % 3],
                        index % 5, index % 7 == 0);
  }
  const model::FeatureSettings features = *DraftSettings(text).features;
  EXPECT_THAT(features.verbatim, ElementsAre("version"));
  EXPECT_THAT(features.decimal, ElementsAre("fee"));
  const model::FeatureSettings comma_features = *DraftSettings(text, true).features;
  EXPECT_EQ(comma_features.verbatim.size() + comma_features.decimal.size(), 2);
}

TEST(DraftSettingsTest, GuardsFollowEveryRowOfTheFile) {
  std::string text = "shop,coupon,amount,event,y\n";
  for (int index = 0; index < 250'000; ++index) {
    const bool is_attack = index >= 1000 && index < 1400;
    text += fmt::format("s{},{},{}.5,e{},{:d}\n", index % 3,
                        index == 77      ? "NA"
                        : index % 2 == 0 ? "a"
                                         : "b",
                        index % 101, index, is_attack || index % 97 == 0);
  }
  const model::GuardSettings guards = DraftSettings(text).guards;
  EXPECT_THAT(guards.required_fields, ElementsAre("shop", "amount"));
  EXPECT_GT(guards.run_limits[0], 96);
  EXPECT_GT(guards.run_limits[1], 400);
}

TEST(DraftSettingsTest, DeletingTheLinesOfAFieldKeepsTheOthersRequired) {
  std::string text = "shop,device,amount,y\n";
  for (int index = 0; index < 1000; ++index) {
    text += fmt::format("s{},d{},{}.5,{:d}\n", index % 3, index % 5, index % 101, index % 7 == 0);
  }
  const TemporaryFile file(text);
  const ModelDraft draft =
      DraftModel(ProfileTable(file.path(), {.label_column = "y"}).value()).value();
  const std::string edited_text =
      std::regex_replace(draft.toml_text, std::regex(".*\"device\".*\n"), "");
  EXPECT_THAT(model::ParseGeneratedNetwork(edited_text).value()->settings().guards.required_fields,
              ElementsAre("shop", "amount"));
}

}  // namespace
}  // namespace neurocut::tools
