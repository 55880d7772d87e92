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
    const NetworkDraft network =
        DraftNetwork({{{&column}}}, /*has_crosses=*/false, /*positive_share=*/0.01);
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

TEST(DraftSettingsTest, AbsenceMarkersCountAsTrainSendsThem) {
  std::string text = "device,proxy,browser,amount,version,y\n";
  for (int index = 0; index < 5000; ++index) {
    const bool is_rare = index % 20 == 0;
    text += fmt::format("{},{},{},{},{},{:d}\n",
                        is_rare          ? "NA"
                        : index % 3 == 0 ? "ios"
                                         : "web",
                        is_rare ? "tor" : "none",
                        is_rare          ? "NULL"
                        : index % 3 == 0 ? "a"
                                         : "b",
                        is_rare ? "NA" : fmt::format("{}.5", index % 101),
                        is_rare          ? "NULL"
                        : index % 3 == 0 ? "1.1"
                                         : "1.1.2",
                        index % 40 == 0 || index % 97 == 0);
  }
  const model::ModelSettings settings = DraftSettings(text);
  EXPECT_THAT(settings.guards.required_fields, ElementsAre("device", "proxy", "version"));
  const std::vector<model::FieldEncoding>& encodings = settings.features->encodings;
  EXPECT_EQ(std::get<std::string>(encodings[1].common.value().value), "none");
  for (const size_t index : {0, 1, 4}) EXPECT_EQ(encodings[index].absent_weight, 0) << index;
  for (const size_t index : {2, 3}) EXPECT_GT(encodings[index].absent_weight, 0) << index;
}

TEST(DraftSettingsTest, OnlyFractionsThatCountLikeVersionsAreVersions) {
  const auto is_version = [](const std::vector<std::string>& values) {
    std::string text = "x,y\n";
    for (size_t index = 0; index < 1000; ++index) {
      text += fmt::format("{},{:d}\n", values[index % values.size()], index % 7 == 0);
    }
    const model::FeatureSettings features = *DraftSettings(text).features;
    EXPECT_EQ(features.versions.size() + features.numeric.size(), 1);
    return !features.versions.empty();
  };
  EXPECT_TRUE(is_version({"2.7", "2.8", "2.9"}));
  EXPECT_TRUE(is_version({"2.9", "2.10", "2.11", "3.0", "3.1"}));
  EXPECT_FALSE(is_version({"2.8", "2.9", "3.0", "3.1"}));
  EXPECT_FALSE(is_version({"1.0", "1.5", "2.0", "2.5"}));
  EXPECT_FALSE(is_version({"1.0", "1.1", "1.2", "1.3"}));
  EXPECT_FALSE(is_version({"0.1", "0.2", "0.3"}));
  EXPECT_FALSE(is_version({"4.99", "9.99", "19.99"}));
}

TEST(DraftSettingsTest, RarelyRepeatedIntegersAreIdsUnlessTheirShapeOrLabelsShowAQuantity) {
  for (uint64_t seed = 0; seed < 10; ++seed) {
    Random random(seed);
    std::string text = "terminal,cents,age_days,y\n";
    for (int index = 0; index < 5000; ++index) {
      const uint64_t terminal = random.DrawBelow(15'000);
      const auto cents = static_cast<uint64_t>(std::exp(6 + 7 * random.DrawFraction()));
      const uint64_t age_days = random.DrawBelow(15'000);
      const double risk = CombineHashes(seed, terminal) % 100 == 0 ? 0.9
                          : age_days < 2000                        ? 0.1
                                                                   : 0.002;
      text += fmt::format("{},{},{},{:d}\n", terminal, cents, age_days, random.DrawBool(risk));
    }
    EXPECT_THAT(DraftSettings(text).features->categorical, ElementsAre("terminal")) << seed;
  }
}

TEST(DraftSettingsTest, TimeZoneFollowsTheOffsetsOfTheFile) {
  const auto draft_zone = [](const std::vector<std::string>& times) {
    std::string text = "time,y\n";
    for (size_t index = 0; index < 1000; ++index) {
      text += fmt::format("{},{:d}\n", times[index % times.size()], index % 7 == 0);
    }
    const model::FieldEncoding encoding = DraftSettings(text).features->encodings.at(0);
    return encoding.time_zone.transform(model::FormatTimeZone).value_or("none") +
           (encoding.has_local_offsets ? ", local" : "");
  };
  EXPECT_EQ(draft_zone({"2024-01-01T10:00", "2024-07-01T10:00"}), "none");
  EXPECT_EQ(draft_zone({"2024-01-01T10:00Z", "2024-07-01T10:00Z"}), "UTC");
  EXPECT_EQ(draft_zone({"2024-01-01T10:00+09:00", "2024-07-01T10:00Z"}), "+09:00");
  EXPECT_EQ(draft_zone({"2024-07-01T10:00+02:00", "2024-08-01T10:00+02:00"}), "+02:00");
  EXPECT_EQ(draft_zone({"2024-03-20T10:00+01:00", "2024-04-01T10:00+02:00"}), "+01:00 EU");
  EXPECT_EQ(draft_zone({"2024-01-01T10:00-05:00", "2024-07-01T10:00-04:00"}), "-05:00 US");
  EXPECT_EQ(draft_zone({"2024-01-01T10:00+11:00", "2024-07-01T10:00+10:00"}), "+10:00 AU");
  EXPECT_EQ(
      draft_zone({"2024-01-01T10:00+09:00", "2024-07-01T10:00+09:00", "2024-07-01T10:00-07:00"}),
      "+09:00, local");
}

TEST(DraftSettingsTest, GuardsFollowEveryRowOfTheFile) {
  std::string text = "shop,coupon,amount,event,y\n";
  for (int index = 0; index < 250'000; ++index) {
    const bool is_attack = index >= 1000 && index < 1400;
    text += fmt::format("s{},{},{}.5,e{},{:d}\n", index % 3,
                        index == 77      ? "NULL"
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
