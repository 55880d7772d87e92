#include "tools/tables/label_run_limits.h"

#include <gmock/gmock.h>

#include <algorithm>

#include "base/random.h"

namespace neurocut::tools {
namespace {

using testing::HasSubstr;

void AppendLabels(Random& random, size_t row_count, double positive_share,
                  std::vector<bool>& labels) {
  for (size_t index = 0; index < row_count; ++index) {
    labels.push_back(random.DrawBool(positive_share));
  }
}

model::LabelRunLimits DeriveLimits(const std::vector<bool>& labels) {
  LabelRunProfile profile;
  for (const bool label : labels) profile.AddRow(label);
  return profile.DeriveLimits();
}

Status CheckLabels(const model::LabelRunLimits& limits, const std::vector<bool>& labels,
                   model::LabelRun preceding_run = {}) {
  return CheckLabelRuns(limits, preceding_run, labels,
                        [](size_t index) { return fmt::format("line {}", index + 1); });
}

TEST(LabelRunLimitsTest, DriftAndAttackWavesPassTheLimitsOfASmallSample) {
  Random random(1);
  for (const double positive_share : {0.002, 0.01, 0.1, 0.5, 0.97}) {
    std::vector<bool> labels;
    AppendLabels(random, 5000, positive_share, labels);
    const model::LabelRunLimits limits = DeriveLimits(labels);
    EXPECT_GE(std::ranges::min(limits), 100);  // One batch of the recommended size.
    AppendLabels(random, 200'000, positive_share, labels);
    AppendLabels(random, 5000, 0.8, labels);
    AppendLabels(random, 200'000, positive_share / 4, labels);
    EXPECT_EQ(CheckLabels(limits, labels), OkStatus()) << positive_share;
  }
}

TEST(LabelRunLimitsTest, FileWithItsOwnLongRunPasses) {
  Random random(1);
  std::vector<bool> labels;
  AppendLabels(random, 20'000, 0.3, labels);
  AppendLabels(random, 1000, 0, labels);
  const model::LabelRunLimits limits = DeriveLimits(labels);
  AppendLabels(random, 1000, 0, labels);
  EXPECT_EQ(CheckLabels(limits, labels), OkStatus());
}

TEST(LabelRunLimitsTest, GroupedFileGetsTheLimitsOfAMixedOneAndFailsThem) {
  Random random(1);
  for (const size_t period_count : {1, 10}) {
    std::vector<bool> mixed_labels;
    std::vector<bool> grouped_labels;
    for (size_t period = 0; period < period_count; ++period) {
      AppendLabels(random, 50'000, 0.01, mixed_labels);
      const auto positive_count = std::count(mixed_labels.end() - 50'000, mixed_labels.end(), true);
      AppendLabels(random, 50'000 - positive_count, 0, grouped_labels);
      AppendLabels(random, positive_count, 1, grouped_labels);
    }
    EXPECT_EQ(DeriveLimits(grouped_labels), DeriveLimits(mixed_labels));
    EXPECT_FALSE(CheckLabels(DeriveLimits(grouped_labels), grouped_labels).ok());
  }
}

TEST(LabelRunLimitsTest, FeedLimitFollowsTheRarerLabelAndItsBurstsButNotAGroup) {
  const auto derive_limit = [](bool rare_label, int appended_row_count) {
    LabelRunProfile profile;
    for (int index = 0; index < 30'100; ++index) profile.AddRow((index % 301 == 0) == rare_label);
    for (int index = 0; index < appended_row_count; ++index) profile.AddRow(rare_label);
    return profile.DeriveFeedLimit();
  };
  EXPECT_EQ(derive_limit(true, 0), (model::FeedLimit{true, 20, 1200}));
  EXPECT_EQ(derive_limit(false, 0), (model::FeedLimit{false, 20, 1200}));
  EXPECT_EQ(derive_limit(true, 25), (model::FeedLimit{true, 50, 960}));
  EXPECT_EQ(derive_limit(true, 400), (model::FeedLimit{true, 20, 240}));
  EXPECT_EQ(LabelRunProfile().DeriveFeedLimit(), model::FeedLimit());
}

TEST(LabelRunLimitsTest, LimitsOfAWeightedSampleAdmitTheTrafficThatItStandsFor) {
  LabelRunProfile profile;
  for (int index = 0; index < 3000; ++index) {
    const bool label = index % 3 != 0;
    profile.AddRow(label, label ? 1 : 1000);
  }
  EXPECT_EQ(profile.DeriveLimits()[0], 150 * 500);
  EXPECT_EQ(profile.DeriveFeedLimit(), (model::FeedLimit{true, 20, 2000}));
}

TEST(LabelRunLimitsTest, ClassWeightsDoNotChangeTheRarerLabel) {
  LabelRunProfile profile;
  for (int index = 0; index < 10'100; ++index) {
    const bool label = index % 101 == 0;
    profile.AddRow(label, label ? 200 : 1);
  }
  EXPECT_EQ(profile.DeriveLimits(), (model::LabelRunLimits{15'000, 150}));
  EXPECT_EQ(profile.DeriveFeedLimit(), (model::FeedLimit{true, 20, 2}));
}

TEST(LabelRunLimitsTest, FileIsJudgedAsAWhole) {
  const LabelGuards guards =
      MakeLabelGuards({.run_limits = {15'000, 150}, .feed_limit = {true, 20, 400}});
  const auto is_admitted = [&](size_t negative_count, size_t positive_count, int repeat_count,
                               bool has_event_times) {
    FileLabels rows{.has_event_times = has_event_times};
    for (int index = 0; index < repeat_count; ++index) {
      rows.labels.insert(rows.labels.end(), positive_count, true);
      rows.labels.insert(rows.labels.end(), negative_count, false);
    }
    return CheckFileLabels(guards, rows, [](size_t) { return std::string(); }).ok();
  };
  EXPECT_TRUE(is_admitted(7, 3, 500, false));
  EXPECT_TRUE(is_admitted(1, 1, 500, true));
  EXPECT_FALSE(is_admitted(1, 1, 500, false));
  EXPECT_FALSE(is_admitted(2, 5, 100, true));
  EXPECT_TRUE(is_admitted(10'000, 1, 2, false));
  EXPECT_FALSE(is_admitted(10'000, 0, 1, true));
  FileLabels rows;
  for (int index = 0; index < 6000; ++index) {
    rows.labels.push_back(index < 5000 ? index % 100 == 0 : index % 10 != 0);
  }
  EXPECT_THAT(GetMessage(CheckFileLabels(guards, rows, [](size_t) { return std::string(); })),
              HasSubstr("like a backlog"));
}

TEST(LabelRunLimitsTest, OneLabelGivesNoLimits) {
  EXPECT_EQ(DeriveLimits({}), model::LabelRunLimits{});
  EXPECT_EQ(DeriveLimits({true, true}), model::LabelRunLimits{});
}

TEST(LabelRunLimitsTest, FileContinuesTheRunOfTheCluster) {
  const std::vector<bool> labels = {true, true, false, true, true, true};
  EXPECT_EQ(CheckLabels({0, 3}, labels, {true, 1}), OkStatus());
  EXPECT_EQ(CheckLabels({1, 3}, labels, {false, 7}), OkStatus());
  EXPECT_THAT(GetMessage(CheckLabels({0, 3}, labels, {true, 2})),
              HasSubstr("from line 1 to line 2 are all positive, like the last 2 rows"));
  EXPECT_THAT(GetMessage(CheckLabels({0, 2}, labels)),
              testing::AllOf(HasSubstr("line 4 to line 6"), HasSubstr("--max-positive-run 0")));
}

}  // namespace
}  // namespace neurocut::tools
