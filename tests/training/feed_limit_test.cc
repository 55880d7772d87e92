// The feed limit: real traffic passes, and gross backlogs are refused.
#include "model/feed_limit.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/random.h"
#include "model/directory/model_file.h"
#include "runtime/cluster_version.h"
#include "runtime/guards.h"
#include "training/label_runs.h"

namespace neurocut::training {
namespace {

using testing::HasSubstr;

// As drafted from a file with 1% positives.
constexpr model::FeedLimit kLimit = {.label = true, .burst_rows = 20, .interval_rows = 400};
constexpr model::LabelRunLimits kRunLimits = {15'000, 150};

LoggedBatch MakeBatch(const std::string& labels) {
  LoggedBatch batch{.label_runs = SummarizeLabels(labels)};
  batch.header.set_row_count(labels.size());
  batch.header.set_last_sequence(0);  // A range has the same limits as any other batch.
  return batch;
}

LoggedBatch MakeBatch(size_t negative_count, size_t positive_count) {
  return MakeBatch(std::string(negative_count, 0).append(positive_count, 1));
}

LoggedBatch MakeWeightedBatch(size_t negative_count, size_t positive_count, float positive_weight) {
  const std::string labels = std::string(negative_count, 0).append(positive_count, 1);
  std::vector<float> weights(negative_count, 1);
  weights.resize(labels.size(), positive_weight);
  LoggedBatch batch = MakeBatch(labels);
  batch.label_runs = SummarizeLabels(labels, weights);
  return batch;
}

class FeedLimitTest : public testing::TestWithParam<uint64_t> {
 protected:
  FeedLimitTest() { EXPECT_EQ(SendEvents(20'000, 0.01, 100), OkStatus()); }

  Status SendBatch(const LoggedBatch& batch) {
    RETURN_IF_ERROR(admission_.CheckBatch(batch));
    admission_.AddBatch(batch);
    return OkStatus();
  }

  Status SendEvents(uint64_t row_count, double positive_share, uint64_t batch_rows) {
    for (uint64_t row = 0; row < row_count; row += batch_rows) {
      std::string labels(batch_rows, 0);
      for (char& label : labels) label = random_.DrawBool(positive_share) ? 1 : 0;
      RETURN_IF_ERROR(SendBatch(MakeBatch(labels)));
    }
    return OkStatus();
  }

  // Alternates the two batches, also after refusals. Returns the positive rows that were applied.
  uint64_t SendBacklog(const LoggedBatch& batch, const LoggedBatch& live_batch) {
    uint64_t applied_count = 0;
    const uint64_t positive_count = batch.label_runs.positive_row_count();
    for (uint64_t sent_count = 0; sent_count < 900; sent_count += positive_count) {
      if (SendBatch(batch).ok()) applied_count += positive_count;
      EXPECT_EQ(SendBatch(live_batch), OkStatus());
    }
    return applied_count;
  }

  Random random_{GetParam()};
  LabelRunAdmission admission_{kRunLimits, {}, kLimit};
};

INSTANTIATE_TEST_SUITE_P(Seeds, FeedLimitTest, testing::Range<uint64_t>(1, 6));

TEST_P(FeedLimitTest, WavesAndQuietPeriodsPassInBatchesOfAnySize) {
  for (const uint64_t batch_rows : {1, 10, 100, 5000}) {
    for (const double positive_share : {0.04, 0.3, 0.45, 0.003}) {
      EXPECT_EQ(SendEvents(20'000, positive_share, batch_rows), OkStatus()) << positive_share;
      EXPECT_EQ(SendEvents(20'000, 0.01, batch_rows), OkStatus()) << positive_share;
    }
  }
}

TEST_P(FeedLimitTest, GradualFallOfTheRatePasses) {
  for (const double positive_share : {0.004, 0.002, 0.001}) {
    EXPECT_EQ(SendEvents(200'000, positive_share, 100), OkStatus()) << positive_share;
  }
}

TEST_P(FeedLimitTest, SeparateFeedsAtTheUsualRatePass) {
  for (const size_t positive_count : {1, 10, 20, 30}) {
    for (int index = 0; index < 50; ++index) {
      ASSERT_EQ(SendBatch(MakeBatch(100 * positive_count, 0)), OkStatus());
      ASSERT_EQ(SendBatch(MakeBatch(0, positive_count)), OkStatus());
    }
  }
}

TEST_P(FeedLimitTest, GrossBacklogsAreStoppedAlsoBesideLiveRows) {
  const LabelRunAdmission initial_admission = admission_;
  for (const auto& [negative_count, positive_count, live_count] :
       {std::tuple(10, 90, 2), {2, 5, 0}, {0, 5, 2}, {0, 20, 2}, {0, 1, 0}}) {
    admission_ = initial_admission;
    EXPECT_LE(SendBacklog(MakeBatch(negative_count, positive_count), MakeBatch(live_count, 0)), 45)
        << positive_count << " + " << negative_count;
  }
}

TEST_P(FeedLimitTest, MixedTrafficContinuesDuringABacklogAndEndsIt) {
  SendBacklog(MakeBatch(0, 5), MakeBatch(0, 0));
  ASSERT_TRUE(admission_.feed_balance().has_backlog);
  EXPECT_TRUE(admission_.IsNeverAdmitted(MakeBatch(0, 5)));
  EXPECT_EQ(SendBatch(MakeBatch(0, 1)), OkStatus());
  EXPECT_EQ(SendEvents(3000, 0.01, 100), OkStatus());
  EXPECT_EQ(SendBatch(MakeBatch(0, 20)), OkStatus());
}

TEST_P(FeedLimitTest, StreamWithoutPositiveRowsStopsUntilTheyArrive) {
  EXPECT_THAT(GetMessage(SendEvents(60'000, 0, 100)), HasSubstr("\"complete\": true"));
  EXPECT_LE(admission_.run().row_count, 4000);
  EXPECT_EQ(SendBatch(MakeBatch(0, 40)), OkStatus());
  EXPECT_EQ(SendEvents(20'000, 0.01, 100), OkStatus());
}

TEST_P(FeedLimitTest, RefusedRunDoesNotAdmitALongerOne) {
  for (int index = 0; index < 3; ++index) {
    EXPECT_FALSE(SendEvents(60'000, 0, 100).ok());
    EXPECT_LE(admission_.run().row_count, 4000);
    EXPECT_EQ(SendBatch(MakeBatch(99, 1)), OkStatus());
  }
}

TEST_P(FeedLimitTest, RowsThatOutweighAllLearnedFraudsCountAsSeveral) {
  EXPECT_FALSE(SendBatch(MakeWeightedBatch(0, 20, 45)).ok());
  EXPECT_FALSE(SendBatch(MakeWeightedBatch(1, 1, 1000)).ok());
  EXPECT_FALSE(SendBatch(MakeWeightedBatch(200, 20, 45)).ok());
  // A class weight begins.
  EXPECT_EQ(SendBatch(MakeWeightedBatch(99, 1, 75)), OkStatus());
  EXPECT_EQ(SendBatch(MakeWeightedBatch(0, 3, 75)), OkStatus());
}

TEST_P(FeedLimitTest, BacklogIsMeasuredInRowsIfTheirWeightsAreUsual) {
  EXPECT_EQ(SendBatch(MakeWeightedBatch(1000, 1, 1000)), OkStatus());
  for (const size_t row_count : {1, 100}) {
    EXPECT_EQ(SendBatch(MakeWeightedBatch(0, row_count, 1000)).ok(), row_count == 1);
  }
  EXPECT_FALSE(admission_.feed_balance().has_backlog);
}

TEST_P(FeedLimitTest, BatchesOfFilesAddToTheSurplus) {
  LoggedBatch batch = MakeBatch(0, 30);
  batch.header.mutable_file_rows();
  EXPECT_EQ(SendBatch(batch), OkStatus());
  EXPECT_TRUE(admission_.feed_balance().has_backlog);
  EXPECT_EQ(SendBatch(MakeBatch(0, 1)), OkStatus());
}

TEST_P(FeedLimitTest, DeclaredRowsPassAndCauseNoRefusalOfOthers) {
  for (LoggedBatch batch : {MakeBatch(0, 1000), MakeBatch(20'000, 0)}) {
    EXPECT_THAT(GetMessage(SendBatch(batch)), HasSubstr("\"complete\": true"));
    batch.label_runs.set_is_complete(true);
    EXPECT_EQ(SendBatch(batch), OkStatus());
    EXPECT_EQ(SendEvents(1000, 0.01, 1), OkStatus());
  }
}

wire::Record MakeTrainedRecord(double base_rate, double row_count) {
  wire::Record record;
  record.set_output_bias(static_cast<float>(std::log(base_rate / (1 - base_rate))));
  record.set_output_bias_square_sum(static_cast<float>(row_count));
  return record;
}

// The guards pass through the text of a model file.
model::ModelSettings ExportSettings(model::ModelSettings settings, const wire::Record& record) {
  const std::string table =
      model::FormatGuardSettings(runtime::ExportGuardSettings(settings, record));
  settings.guards =
      model::ParseModelFile("network.layer_sizes = [8]\n" + table).value().settings.guards;
  return settings;
}

TEST(DerivedLimitsTest, EachLimitStaysDerivedOrSetInAnEarlyExport) {
  const model::ModelSettings settings{.has_base_rate_bias = true};
  for (const size_t index : {0, 1, 2, 3}) {
    for (const uint64_t value : {0, 300}) {
      if (index == 3 && value == 0) continue;  // No valid feed_interval_rows.
      wire::AdminRequest request;
      request.set_kind(wire::AdminRequest::SET_RUN_LIMITS);
      if (index == 0) request.set_max_negative_run(value);
      if (index == 1) request.set_max_positive_run(value);
      if (index == 2) request.set_feed_burst_rows(value);
      if (index == 3) request.set_feed_interval_rows(value);
      wire::Record early_record;
      *early_record.mutable_guards() = runtime::ChangeGuards(settings, {}, request).value();
      const wire::Record exported_record = MakeTrainedRecord(0.0101, 1e6);
      wire::Record record = exported_record;
      record.MergeFrom(early_record);
      std::array<uint64_t, 4> expected = {20'000, 150, 20, 392};
      expected[index] = value;
      for (const wire::GuardReport& report :
           {runtime::MakeGuardReport(settings, record),
            runtime::MakeGuardReport(ExportSettings(settings, early_record), exported_record)}) {
        EXPECT_EQ((std::array{report.max_negative_run(), report.max_positive_run(),
                              report.feed_burst_rows(), report.feed_interval_rows()}),
                  expected);
      }
    }
  }
}

TEST(DerivedLimitsTest, ExportKeepsTheRunWithoutAFeedLimit) {
  const model::ModelSettings settings{.has_base_rate_bias = true,
                                      .guards = {.lifts_feed_limit = true}};
  wire::Record record = MakeTrainedRecord(0.01, 1e6);
  record.mutable_label_run()->set_row_count(15'000);
  EXPECT_EQ(ExportSettings(settings, record).guards.initial_run.row_count, 15'000);
  record.set_cluster_version(runtime::kClusterVersion5);
  record.mutable_feed_balance()->set_longest_run_rows(15'000);
  EXPECT_EQ(ExportSettings(settings, record).guards.initial_feed_balance.longest_run_rows, 15'000);
}

TEST(DerivedLimitsTest, IntervalFollowsTheRateAfterTheBurstRowsAreSet) {
  const model::ModelSettings settings{.has_base_rate_bias = true};
  wire::Record record = MakeTrainedRecord(0.01, 1e6);
  record.set_cluster_version(runtime::kClusterVersion5);
  wire::AdminRequest request;
  request.set_kind(wire::AdminRequest::SET_RUN_LIMITS);
  request.set_feed_burst_rows(50);
  *record.mutable_guards() = runtime::ChangeGuards(settings, record, request).value();
  record.MergeFrom(MakeTrainedRecord(0.001, 1e6));
  EXPECT_NEAR(runtime::GetFeedLimit(settings, record).interval_rows, 3996, 2);
}

TEST(DerivedLimitsTest, ExportOfClusterVersion4KeepsTheCountedLabels) {
  wire::Record record;
  runtime::SetFeedBalance(record, {.surplus_rows = -3,
                                   .longest_run_rows = 6000.1,
                                   .counted_rows = 20'000.1,
                                   .counted_positive_rows = 200.1});
  const model::LabelRunLimits limits = runtime::GetRunLimits({}, record);
  ASSERT_EQ(runtime::GetFeedLimit({}, record).burst_rows, 20);
  const model::ModelSettings exported = ExportSettings({}, record);
  runtime::SetFeedBalance(record, exported.guards.initial_feed_balance);
  EXPECT_EQ(runtime::GetFeedLimit(exported, record).burst_rows, 20);
  EXPECT_EQ(runtime::GetRunLimits(exported, record), limits);
  // Release 622ba7d2 sees no key, and cluster version 4 lowers no weight.
  EXPECT_EQ(model::FormatGuardFingerprint(exported.guards), "");
  EXPECT_EQ(model::FormatGuardSettings(exported.guards).find('='), std::string::npos);
  EXPECT_EQ(runtime::GetDiscountLimit(exported.guards, record).burst_rows, 0);
}

TEST(DerivedLimitsTest, MalformedLabelHistoryIsRefused) {
  for (const std::string values : {"", "1 2", "1 2 3 4", "1 x 3", "nan 1 1", "-1 1 1"}) {
    const std::string text = "network.layer_sizes = [8]\n#! label_history: " + values;
    EXPECT_FALSE(model::ParseModelFile(text).ok()) << values;
  }
}

TEST(DerivedLimitsTest, EarlyExportKeepsTheCountedLabels) {
  wire::Record record;
  record.set_cluster_version(runtime::kClusterVersion5);
  const model::FeedBalance balance = {.counted_rows = 9000, .counted_positive_rows = 90};
  runtime::SetFeedBalance(record, balance);
  EXPECT_EQ(ExportSettings({}, record).guards.initial_feed_balance, balance);
}

TEST(DerivedLimitsTest, ModelWithoutLimitsGetsThemOncePositiveRowsAreKnownToBeRare) {
  model::ModelSettings settings;
  settings.has_base_rate_bias = true;
  for (const wire::Record& record : {MakeTrainedRecord(0.01, 5000), MakeTrainedRecord(0.3, 1e6)}) {
    EXPECT_EQ(runtime::GetRunLimits(settings, record), model::LabelRunLimits{});
    EXPECT_EQ(runtime::GetFeedLimit(settings, record), model::FeedLimit());
  }
  wire::Record record = MakeTrainedRecord(0.001, 1e6);
  EXPECT_NEAR(runtime::GetRunLimits(settings, record)[0], 149'850, 10);
  EXPECT_EQ(runtime::GetRunLimits(settings, record)[1], 150);
  EXPECT_NEAR(runtime::GetFeedLimit(settings, record).interval_rows, 3996, 2);

  // Neither the derived limit nor a change of another limit starts the weights of version 4.
  wire::AdminRequest request;
  request.set_kind(wire::AdminRequest::SET_RUN_LIMITS);
  request.set_max_positive_run(0);
  *record.mutable_guards() = runtime::ChangeGuards(settings, record, request).value();
  EXPECT_EQ(runtime::GetRunLimits(settings, record)[1], 0);
  EXPECT_EQ(runtime::GetFeedLimit(settings, record).burst_rows, 20);
  EXPECT_EQ(runtime::GetDiscountLimit(settings.guards, record).burst_rows, 0);
  const model::ModelSettings exported = ExportSettings(settings, record);
  EXPECT_EQ(runtime::GetFeedLimit(exported, MakeTrainedRecord(0.001, 1e6)).burst_rows, 20);
  EXPECT_EQ(runtime::GetDiscountLimit(exported.guards, {}).burst_rows, 0);
  request.set_feed_burst_rows(0);
  *record.mutable_guards() = runtime::ChangeGuards(settings, record, request).value();
  EXPECT_EQ(runtime::GetFeedLimit(settings, record).burst_rows, 0);
}

TEST(DerivedLimitsTest, OnlyAnActionThatNamesALimitReplacesIt) {
  model::ModelSettings settings{.has_base_rate_bias = true};
  settings.guards.required_fields = {"amount"};
  wire::AdminRequest request;
  request.set_kind(wire::AdminRequest::SUSPEND_REQUIRED_FIELDS);
  wire::Guards released_guards;  // After that request in release 622ba7d2.
  released_guards.set_feed_burst_rows(0);
  released_guards.set_feed_interval_rows(1);
  for (const wire::Guards& guards :
       {runtime::ChangeGuards(settings, {}, request).value(), released_guards}) {
    wire::Record record = MakeTrainedRecord(0.01, 1e6);
    *record.mutable_guards() = guards;
    EXPECT_EQ(runtime::GetRunLimits(settings, record)[1], 150);
    EXPECT_EQ(runtime::GetFeedLimit(settings, record).burst_rows, 20);
    EXPECT_EQ(runtime::ExportGuardSettings(settings, record).feed_limit, model::FeedLimit());

    wire::AdminRequest lift;
    lift.set_kind(wire::AdminRequest::SET_RUN_LIMITS);
    lift.set_max_negative_run(0);
    lift.set_max_positive_run(0);
    for (const wire::AdminRequest& action : {lift, request}) {
      *record.mutable_guards() = runtime::ChangeGuards(settings, record, action).value();
      EXPECT_EQ(runtime::GetRunLimits(settings, record), model::LabelRunLimits{});
      EXPECT_EQ(runtime::GetFeedLimit(settings, record).burst_rows, 20);
    }
  }
}

TEST(DerivedLimitsTest, HistoryWithoutABalanceMayHaveHadRunsUpToTheLimit) {
  model::ModelSettings settings;
  settings.guards = {.run_limits = kRunLimits, .feed_limit = kLimit};
  wire::Record record;
  EXPECT_LT(runtime::MakeGuardReport(settings, record).feed_max_common_run(), 4000);
  record.set_applied_rows(1);
  EXPECT_EQ(runtime::MakeGuardReport(settings, record).feed_max_common_run(), kRunLimits[0]);
}

TEST(DiscountLimitTest, ClusterVersion5EndsIt) {
  wire::Record record;
  EXPECT_EQ(runtime::GetDiscountLimit({.feed_limit = kLimit}, record), kLimit);
  record.set_cluster_version(runtime::kClusterVersion5);
  EXPECT_EQ(runtime::GetDiscountLimit({.feed_limit = kLimit}, record).burst_rows, 0);
}

}  // namespace
}  // namespace neurocut::training
