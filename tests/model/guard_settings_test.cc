#include "model/guard_settings.h"

#include <gmock/gmock.h>

#include "model/directory/model_file.h"
#include "model/settings_checks.h"

namespace neurocut::model {
namespace {

using testing::HasSubstr;

StatusOr<ModelFile> ParseWithGuards(std::string_view keys) {
  return ParseModelFile(fmt::format(
      "network.layer_sizes = [8]\n[features]\nnumeric = ['a', 'b\"']\n[guards]\n{}", keys));
}

TEST(GuardSettingsTest, EachKeySurvivesAnExportAndChangesTheFingerprint) {
  std::string keys;
  uint64_t previous_hash = HashSettings(ParseWithGuards(keys).value().settings);
  for (const char* key :
       {"max_negative_run = 9", "max_positive_run = 3", "required_fields = ['b\"', 'a']",
        "suspended_fields = ['b\"']", "run_rows = 2", "run_label = 1", "feed_burst_rows = 20",
        "feed_interval_rows = 7", "feed_label = 0", "feed_surplus_rows = -0.1",
        "feed_credit_rows = 1e-9", "feed_recent_rows = 2", "feed_longest_run_rows = 71.25",
        "feed_has_backlog = true", "feed_weighed_rows = 60", "feed_mean_weight = 2.5",
        "feed_max_weight = 9", "feed_counted_rows = 300", "feed_counted_positive_rows = 3"}) {
    const ModelFile model = ParseWithGuards(keys.append(key).append("\n")).value();
    EXPECT_EQ(ParseModelFile(FormatModelFile(model)).value().settings.guards,
              model.settings.guards);
    const uint64_t hash = HashSettings(model.settings);
    EXPECT_NE(std::exchange(previous_hash, hash), hash) << key;
  }
}

// Release 622ba7d2 must compute the same fingerprint.
TEST(GuardSettingsTest, LiftedLimitSurvivesAnExportAndKeepsTheFingerprint) {
  for (const std::string other_keys : {"", "feed_interval_rows = 7\n"}) {
    const ModelSettings derived = ParseWithGuards(other_keys).value().settings;
    for (const char* key :
         {"max_negative_run = 0", "max_positive_run = 0", "feed_burst_rows = 0"}) {
      const ModelFile lifted = ParseWithGuards(other_keys + key).value();
      EXPECT_NE(lifted.settings.guards, derived.guards);
      EXPECT_EQ(ParseModelFile(FormatModelFile(lifted)).value().settings.guards,
                lifted.settings.guards);
      EXPECT_EQ(HashSettings(lifted.settings), HashSettings(derived));
    }
  }
  EXPECT_EQ(FormatGuardFingerprint({.feed_limit = {.interval_rows = 7}}),
            "\n[guards]\nfeed_label = 1\nfeed_burst_rows = 0\nfeed_interval_rows = 7\n");
}

TEST(GuardSettingsTest, InvalidKeysAreNamed) {
  for (const auto& [keys, expected] :
       {std::pair("required_fields = ['c']", "\"c\", which is no field"),
        std::pair("required_fields = ['a', 'a']", "\"a\" twice"),
        std::pair("suspended_fields = ['a']", "which is no required field"),
        std::pair("max_positive_run = -1", "guards.max_positive_run"),
        std::pair("feed_interval_rows = 0", "guards.feed_interval_rows"),
        std::pair("max_run = 1", "guards.max_run")}) {
    EXPECT_THAT(GetMessage(ParseWithGuards(keys).status()), HasSubstr(expected));
  }
}

}  // namespace
}  // namespace neurocut::model
