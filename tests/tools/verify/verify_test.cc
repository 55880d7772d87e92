#include "tools/verify/verify.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "tests/support/explicit_network.h"
#include "tests/support/random_network.h"
#include "tests/tools/verify/recorded_run.h"

namespace neurocut::tools {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

// Starts each test with a correct run of two steps with batches and one empty step.
class VerifyTest : public testing::Test {
 protected:
  VerifyTest() {
    options.replay.thread_count = 2;
    run.Score(10);
    run.Train(3);
    run.AddScores(run.Score(150), 5);
    run.Train(0);
    run.Train(2);
  }

  // Returns the names of the failed checks.
  std::vector<std::string_view> Verify(const std::vector<NamedHistory>& histories) {
    report = Verifier(options).VerifyHistories(histories).value();
    std::vector<std::string_view> names;
    for (const Check* check : report.GetChecks()) {
      if (check->failure_count > 0) names.push_back(check->name);
    }
    EXPECT_EQ(report.HasPassed(), names.empty());
    return names;
  }

  std::vector<std::string_view> FinishAndVerify() {
    run.SampleStatus();
    return Verify(run.GetHistories());
  }

  // Makes a new client resend the first batch of the run.
  history::TrainingBatch& ResendFirstBatch() {
    const history::History original = run.GetHistory();
    run.StartClient("machine-b");
    *run.GetHistory().add_streams() = original.streams(0);
    run.GetHistory().add_producer_ids(original.producer_ids(0));
    history::TrainingBatch& batch = *run.GetHistory().add_batches() = original.batches(0);
    batch.set_stream_index(1);
    batch.set_producer_index(1);
    batch.clear_attempts();
    return batch;
  }

  RecordedRun run;
  VerifyOptions options;
  VerificationReport report;
};

TEST_F(VerifyTest, PassesACorrectHistory) {
  EXPECT_THAT(FinishAndVerify(), IsEmpty()) << FormatReport(report);
  EXPECT_EQ(report.totals.scored_row_count, 165);
  EXPECT_EQ(report.totals.trained_row_count, 100);
  EXPECT_EQ(report.runs.at(0).last_quarter.row_count, 40);
  EXPECT_EQ(report.training_scores.case_count, 5);
  EXPECT_EQ(report.digests.case_count, 2);
  EXPECT_EQ(report.learning.case_count, 0);
}

TEST_F(VerifyTest, PassesResentRefusedAndUnsentBatches) {
  run.AddBatch();
  run.AddAttempt(run.AddBatch(), 429);
  run.AddAttempt(run.AddBatch(), 413);  // Over the work budget, although no row is over its limit.
  history::TrainingBatch& batch = run.AddBatch();
  run.AddAttempt(batch, 504);
  run.Commit({&batch});
  run.Train(1);
  run.Acknowledge(batch, 4).set_duplicate(true);
  run.Acknowledge(ResendFirstBatch(), 1).set_duplicate(true);
  EXPECT_THAT(FinishAndVerify(), IsEmpty()) << FormatReport(report);
  EXPECT_EQ(report.totals.trained_row_count, 140);
}

TEST_F(VerifyTest, MergesHistoriesInAnyOrderAndNeverComparesTheClocksOfTwoMachines) {
  run.AdvanceClock(-500'000);
  run.StartClient("machine-b");
  run.Train(2);
  run.Score(5);
  run.SampleStatus();
  std::vector<NamedHistory> histories = run.GetHistories();
  std::ranges::reverse(histories);
  EXPECT_THAT(Verify(histories), IsEmpty()) << FormatReport(report);
  histories[0].content.set_machine_id("machine-a");
  EXPECT_THAT(Verify(histories), ElementsAre("version order"));
}

TEST_F(VerifyTest, ReportsThatAnEarlierHistoryIsMissing) {
  run.StartClient("machine-a");
  run.Score(5);
  EXPECT_THAT(Verify({run.GetHistories().back()}), ElementsAre("initial state"));
  EXPECT_THAT(FormatReport(report), HasSubstr("do not start at the cluster's initial version"));
}

TEST_F(VerifyTest, FailsOnABatchThatIsAppliedTwice) {
  run.Commit({run.GetHistory().mutable_batches(0)});
  run.Score(5);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("applied rows", "scores", "digests"));
  EXPECT_THAT(report.applied_rows.first_failure, HasSubstr("applied twice"));
}

TEST_F(VerifyTest, FailsOnALostBatch) {
  run.Commit({});
  run.Acknowledge(run.AddBatch(), run.GetVersion());
  EXPECT_THAT(FinishAndVerify(), ElementsAre("applied rows", "digests"));
  EXPECT_THAT(report.applied_rows.first_failure, HasSubstr("is lost"));
}

TEST_F(VerifyTest, FailsOnABatchThatIsAppliedInAnotherStepThanAcknowledged) {
  history::TrainingBatch& first = run.AddBatch();
  history::TrainingBatch& second = run.AddBatch();
  run.Commit({&first});
  run.Commit({&second});
  const int64_t send_time_us = run.Acknowledge(first, 5).send_time_us();
  run.Acknowledge(second, 5).set_send_time_us(send_time_us);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("digests"));
}

TEST_F(VerifyTest, FailsOnTwoOriginalAcknowledgements) {
  run.Acknowledge(ResendFirstBatch(), 1);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("exactly once", "version order"));
  EXPECT_THAT(report.exactly_once.first_failure, HasSubstr("batch 1 of producer \"producer-1\""));
}

TEST_F(VerifyTest, FailsOnTwoAppliedVersions) {
  run.Acknowledge(ResendFirstBatch(), 2).set_duplicate(true);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("exactly once"));
}

TEST_F(VerifyTest, FailsOnOneIdThatIsAcknowledgedForOtherRows) {
  history::TrainingBatch& batch = ResendFirstBatch();
  batch.set_first_row(9000);
  run.Acknowledge(batch, 1).set_duplicate(true);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("exactly once"));
}

TEST_F(VerifyTest, FailsOnARefusedBatchThatIsApplied) {
  history::TrainingBatch& batch = run.AddBatch();
  run.AddAttempt(batch, 429);
  run.Commit({&batch});
  EXPECT_THAT(FinishAndVerify(), ElementsAre("applied rows", "digests"));
  run.Acknowledge(batch, run.GetVersion()).set_duplicate(true);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("exactly once"));
}

TEST_F(VerifyTest, Status503PromisesThatNothingWasApplied) {
  history::TrainingBatch& batch = run.AddBatch();
  run.AddAttempt(batch, 503);
  EXPECT_THAT(FinishAndVerify(), IsEmpty());
  run.Commit({&batch});
  run.Acknowledge(batch, run.GetVersion()).set_duplicate(true);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("exactly once"));
}

TEST_F(VerifyTest, FailsOnAnUnresolvedBatch) {
  history::TrainingBatch& batch = run.AddBatch();
  run.AddAttempt(batch, 0);
  run.AddAttempt(batch, 429);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("resolved batches"));
}

TEST_F(VerifyTest, FailsOnAScoreFromMixedVersions) {
  history::ScoredVersion& scored = run.Score(100);
  history::TrainingBatch& batch = run.AddBatch();
  run.Commit({&batch});
  run.AddScores(scored, 1);
  run.Acknowledge(batch, run.GetVersion());
  EXPECT_THAT(FinishAndVerify(), ElementsAre("scores"));
  EXPECT_THAT(report.scores.first_failure, HasSubstr("version 3"));
}

TEST_F(VerifyTest, FailsOnAWrongScoreBeforeLearning) {
  run.GetHistory().mutable_batches(1)->mutable_attempts(0)->set_score_checksum(1);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("training scores"));
}

TEST_F(VerifyTest, FailsOnAVersionThatGoesBackward) {
  history::ScoredVersion& scored = run.Score(5);
  run.Train(0);
  const int64_t reply_time_us = run.Score(5).first_reply_time_us();
  scored.set_last_send_time_us(reply_time_us - 1);
  EXPECT_THAT(FinishAndVerify(), IsEmpty());
  scored.set_last_send_time_us(reply_time_us);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("version order"));
  EXPECT_THAT(report.version_order.first_failure, HasSubstr("got version 3 after"));
}

TEST_F(VerifyTest, FailsOnAVersionThatGoesBackwardOnAConnection) {
  run.GetHistory().set_connection_regression_count(1);
  run.GetHistory().add_connection_regressions()->set_row(17);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("connection order"));
  EXPECT_THAT(report.connection_order.first_failure, HasSubstr("row 17"));
}

TEST_F(VerifyTest, FailsOnAStaleScore) {
  run.Train(0);
  history::ScoredVersion& scored = run.Score(5);
  run.AdvanceClock(2'000'000);
  run.AddScores(scored, 1);
  EXPECT_THAT(FinishAndVerify(), IsEmpty());
  run.AddScores(scored, 1);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("freshness"));
}

TEST_F(VerifyTest, FailsOnAStatedAgeOverTheLimit) {
  run.Score(5).set_max_version_age_ms(2001);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("freshness"));
}

TEST_F(VerifyTest, StatedAgeMustBeBelowTheLimit) {
  history::ScoredVersion& scored = run.Score(5);
  scored.set_max_version_age_ms(1999);
  EXPECT_THAT(FinishAndVerify(), IsEmpty());
  scored.set_max_version_age_ms(2000);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("freshness"));
}

TEST_F(VerifyTest, FailsWithoutADigestAfterTheLastBatch) {
  EXPECT_THAT(Verify(run.GetHistories()), ElementsAre("final digest"));
}

TEST_F(VerifyTest, ComparesWithLogisticRegressionOnRequestAndInLongRuns) {
  options.require_learning = true;
  FinishAndVerify();
  EXPECT_EQ(report.learning.case_count, 1);
  const LossSums loss = report.runs.at(0).last_quarter;
  EXPECT_NE(loss.model, loss.baseline);
  EXPECT_EQ(report.HasPassed(), loss.model < loss.baseline);

  options.require_learning = false;
  run.GetHistory().mutable_settings()->set_duration_seconds(300);
  FinishAndVerify();
  EXPECT_EQ(report.learning.case_count, 1);

  run.GetHistory().set_was_interrupted(true);
  FinishAndVerify();
  EXPECT_EQ(report.learning.case_count, 0);

  options.require_learning = true;
  EXPECT_THAT(Verify(RecordedRun().GetHistories()), ElementsAre("learning"));
}

TEST_F(VerifyTest, ComparesTheLastQuarterOfEachRunSeparately) {
  run.StartClient("machine-a");
  run.GetHistory().mutable_settings()->set_seed(2);
  run.GetHistory().mutable_settings()->set_duration_seconds(300);
  for (int step = 0; step < 4; ++step) run.Train(1);
  FinishAndVerify();
  ASSERT_EQ(report.runs.size(), 2);
  EXPECT_EQ(report.runs[0].last_quarter.row_count, 40);
  EXPECT_EQ(report.runs[1].last_quarter.row_count, 20);
  EXPECT_LT(report.runs[0].last_step, report.runs[1].first_step);
  EXPECT_EQ(report.learning.case_count, 1);
}

TEST_F(VerifyTest, ContinuesWithALaterRunAndReportsAsForOneCall) {
  run.GetHistory().mutable_scored_versions(1)->set_checksum(0);
  run.SampleStatus();
  Verifier verifier(options);
  ASSERT_EQ(verifier.VerifyHistories(run.GetHistories())->scores.failure_count, 1);
  run.StartClient("machine-a");
  run.Score(5);
  run.Train(2);
  run.Score(5);
  EXPECT_THAT(FinishAndVerify(), ElementsAre("scores"));
  EXPECT_EQ(FormatReport(verifier.VerifyHistories(run.GetHistories()).value()),
            FormatReport(report));
}

TEST_F(VerifyTest, RefusesToContinueWithAnOverlappingRun) {
  run.SampleStatus();
  Verifier verifier(options);
  ASSERT_TRUE(verifier.VerifyHistories(run.GetHistories())->HasPassed());
  run.StartClient("machine-b");
  run.Score(5).set_version(0);
  EXPECT_THAT(GetMessage(verifier.VerifyHistories(run.GetHistories()).status()),
              HasSubstr("has version 0"));
}

TEST_F(VerifyTest, SampleChecksAllTrainingAndTheScoresOfTheSelectedVersions) {
  ScoreSample& sample = options.replay.score_sample;
  sample.version_fraction = 0.5;
  run.GetHistory().mutable_scored_versions(1)->set_checksum(0);  // Version 1.
  while (!sample.Includes(Version(0)) || sample.Includes(Version(1))) ++sample.seed;
  EXPECT_THAT(FinishAndVerify(), IsEmpty());
  EXPECT_EQ(report.totals.scored_row_count, 10);
  EXPECT_EQ(report.training_scores.case_count, 5);
  EXPECT_EQ(report.digests.case_count, 2);
  EXPECT_THAT(FormatReport(report), HasSubstr("scores            sample only"));
  EXPECT_THAT(FormatReport(report), HasSubstr("155 of 165 scored rows were not checked"));
  while (!sample.Includes(Version(1))) ++sample.seed;
  EXPECT_THAT(FinishAndVerify(), ElementsAre("scores"));
}

TEST_F(VerifyTest, ReplaysAGivenNetworkFromItsInitialVersion) {
  ExplicitNetworkData data = MakeRandomNetworkData(1, {.min_layer_count = 3});
  data.settings.features = model::FeatureSettings{{"a", "b"}, {}};
  data.settings.initial_version = Version(40);
  RecordedRun resumed_run(CreateExplicitNetwork(data).value());
  resumed_run.Score(10);
  resumed_run.Train(2);
  resumed_run.Score(10);
  resumed_run.SampleStatus();
  options.network = &resumed_run.network();
  EXPECT_THAT(Verify(resumed_run.GetHistories()), IsEmpty());
  EXPECT_EQ(report.scores.case_count, 2);
  resumed_run.GetHistory().mutable_status_samples(0)->set_version(39);
  EXPECT_THAT(Verify(resumed_run.GetHistories()), ElementsAre("version order"));
  EXPECT_THAT(GetMessage(Verifier(options).VerifyHistories(run.GetHistories()).status()),
              HasSubstr("--model is not the model"));
}

TEST_F(VerifyTest, RefusesHistoriesThatCannotBeInterpreted) {
  const auto get_error = [&](const std::vector<NamedHistory>& histories) {
    return std::string(GetMessage(Verifier(options).VerifyHistories(histories).status()));
  };
  const NamedHistory original = run.GetHistories()[0];
  EXPECT_THAT(get_error({}), HasSubstr("no history"));
  EXPECT_THAT(get_error({original, original}), HasSubstr("the same history"));
  NamedHistory modified = original;
  modified.content.set_model_toml("[");
  EXPECT_THAT(get_error({original, modified}), HasSubstr("different models"));
  EXPECT_THAT(get_error({modified}), HasSubstr("the model in client-0"));
  modified = original;
  modified.content.set_model_fingerprint("0000000000000001");
  EXPECT_THAT(get_error({modified}), HasSubstr("fingerprint 0000000000000001"));
  modified = original;
  modified.content.mutable_batches(0)->set_row_count(UINT32_MAX);
  EXPECT_THAT(get_error({modified}), HasSubstr("the limit is 10000"));
  modified = original;
  modified.content.mutable_scored_versions(0)->set_row_ranges(1, UINT64_MAX);
  EXPECT_THAT(get_error({modified}), HasSubstr("scored rows"));
  options.replay.score_sample.version_fraction = 1.5;
  EXPECT_THAT(get_error({original}), HasSubstr("--sample-scores is 1.5"));
}

}  // namespace
}  // namespace neurocut::tools
