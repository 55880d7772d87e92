#include "tools/bench/benchmark.h"

#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "tests/tools/bench/fake_cluster.h"
#include "tools/bench/report.h"
#include "tools/history/history.h"

namespace neurocut::tools {
namespace {

using ::testing::HasSubstr;

class BenchmarkTest : public testing::Test {
 protected:
  BenchmarkTest() {
    options_.settings.set_score_rate(2000);
    options_.settings.set_train_rate(5000);
    options_.settings.set_duration_seconds(1);
    options_.settings.set_process_count(1);
    options_.settings.set_seed(7);
  }

  void StartCluster(FakeFaults faults = {}, int gateway_count = 1) {
    cluster_.emplace(settings_, std::move(faults));
    for (int index = 0; index < gateway_count; ++index) {
      gateways_.push_back(cluster_->StartGateway());
      endpoints_.push_back({.url = {.address = gateways_.back()->address()}});
    }
  }

  void RunLoad() {
    history_ = RunBenchmark(endpoints_, options_).value();
    report_ = BuildReport({&history_, 1}).value();
  }

  // Returns the number of scores that were compared.
  uint64_t CheckScoreChecksums() {
    const HistoryRows source = HistoryRows::Create(history_, settings_).value();
    uint64_t score_count = 0;
    for (const history::ScoredVersion& scored : history_.scored_versions()) {
      uint64_t checksum = 0;
      for (const RowRange range : DecodeRowRanges(scored)) {
        model::RowBatch rows;
        source.AppendRows(scored.stream_index(), range, rows);
        for (uint32_t offset = 0; offset < range.row_count; ++offset, ++score_count) {
          const float logit = ComputeFakeLogit(rows.GetRow(offset));
          checksum += HashScore(range.first_row + offset, logit, model::ComputeScore(logit));
        }
      }
      EXPECT_EQ(scored.checksum(), checksum);
    }
    return score_count;
  }

  void CheckBatchesWereApplied() {
    const HistoryRows source = HistoryRows::Create(history_, settings_).value();
    const FakeCluster::Batches applied = cluster_->GetBatches();
    ASSERT_GT(history_.batches_size(), 0);
    ASSERT_EQ(applied.size(), history_.batches_size());
    for (const history::TrainingBatch& batch : history_.batches()) {
      const std::string& producer_id = history_.producer_ids(batch.producer_index());
      EXPECT_TRUE(batch.sequence() == 0 || applied.contains({producer_id, batch.sequence() - 1}));
      const FakeCluster::Batch& received = applied.at({producer_id, batch.sequence()});
      model::LabelledRows rows;
      source.AppendLabelledRows(batch.stream_index(), {batch.first_row(), batch.row_count()}, rows);
      EXPECT_EQ(received.rows, rows.rows.Encode());
      EXPECT_EQ(received.labels, ViewBytes(rows.labels));
      const history::TrainingAttempt& last = *batch.attempts().rbegin();
      EXPECT_EQ(last.applied_version(), received.applied_version);
      if (!last.has_score_checksum()) continue;
      uint64_t checksum = 0;
      for (uint32_t offset = 0; offset < batch.row_count(); ++offset) {
        checksum +=
            HashTrainingScore(batch.first_row() + offset,
                              model::ComputeScore(ComputeFakeLogit(rows.rows.GetRow(offset))));
      }
      EXPECT_EQ(last.score_checksum(), checksum);
    }
  }

  const model::ModelSettings settings_ = {
      .features = model::FeatureSettings{{"customer", "terminal", "country"}, {"amount"}},
      .layers = {{.begin = 0, .end = 100'000}}};
  std::optional<FakeCluster> cluster_;
  std::vector<std::unique_ptr<api::HttpServer>> gateways_;
  std::vector<Endpoint> endpoints_;
  BenchmarkOptions options_;
  history::History history_;
  Report report_;
};

TEST_F(BenchmarkTest, HistoryReproducesEverythingThatWasSentAndReceived) {
  StartCluster({}, 2);
  options_.thread_count = 3;
  RunLoad();
  EXPECT_NEAR(report_["scoring"]["request_count"].get<double>(), 2000, 200);
  EXPECT_EQ(report_["scoring"]["request_count"], CheckScoreChecksums());
  CheckBatchesWereApplied();
  EXPECT_GE(history_.producer_ids_size(), 16);
  EXPECT_EQ(history_.model_toml(), "# model text");
  EXPECT_EQ(history_.model_fingerprint(), "0000000000000abc");
  EXPECT_EQ(history_.connection_regression_count(), 0);
  EXPECT_FALSE(report_["training"]["last_quarter_log_loss"].is_null());
  EXPECT_EQ(history_.status_samples(0).applied_rows(), 0);
  const history::StatusSample& last = *history_.status_samples().rbegin();
  EXPECT_EQ(last.applied_rows(), 100 * history_.batches_size());
  EXPECT_EQ(last.digest(), ~last.version());
}

TEST_F(BenchmarkTest, ReportHasEachGatewaysRequestsAfterTheWarmup) {
  StartCluster({}, 2);
  options_.settings.set_warmup_seconds(1);
  RunLoad();
  ASSERT_EQ(report_["gateways"].size(), 2);
  uint64_t request_count = 0;
  for (const Report& gateway : report_["gateways"]) {
    request_count += gateway["request_count"].get<uint64_t>();
    EXPECT_THAT(FormatReport(report_), HasSubstr(gateway["url"].get<std::string>()));
  }
  EXPECT_EQ(report_["scoring"]["request_count"], request_count);
}

TEST_F(BenchmarkTest, HedgesLeaveAGatewayThatHoldsScoresAndAreRecorded) {
  StartCluster();
  options_.settings.set_is_hedging(true);
  EXPECT_THAT(GetMessage(RunBenchmark(endpoints_, options_).status()), HasSubstr("two --url"));
  FakeCluster holding_cluster(settings_, {.holds_scores = true});
  const auto holding_gateway = holding_cluster.StartGateway();
  endpoints_.push_back({.url = {.address = holding_gateway->address()}});
  options_.settings.set_train_rate(0);
  options_.settings.set_score_rate(500);
  options_.drain_timeout = 2s;
  RunLoad();
  const Report& scoring = report_["scoring"];
  EXPECT_GT(scoring["faster_hedge_count"], 0);
  EXPECT_NEAR(scoring["request_count"].get<double>(), 500, 100);
  const auto request_count = scoring["request_count"].get<uint64_t>();
  const auto failure_count = scoring["failures"].value("timeout", uint64_t{0});
  EXPECT_LT(failure_count, scoring["faster_hedge_count"]);
  EXPECT_GE(CheckScoreChecksums(), request_count - failure_count);
  EXPECT_THAT(FormatReport(report_), HasSubstr("no result of the benchmark"));
}

TEST_F(BenchmarkTest, BatchesAreResentUntilAcknowledged) {
  StartCluster({.train_errors = {StatusCode::kResourceExhausted, StatusCode::kUnavailable,
                                 StatusCode::kDeadlineExceeded}});
  RunLoad();
  CheckBatchesWereApplied();
  const int count = history_.batches_size();
  EXPECT_EQ(report_["training"]["failed_attempts"],
            Report({{"429", count}, {"503", count}, {"504", count}}));
  EXPECT_EQ(report_["training"]["duplicate_count"], count);
  EXPECT_EQ(report_["training"]["unacknowledged_count"], 0);
}

TEST_F(BenchmarkTest, OnlyBatchesWithAnUnknownOutcomeAreResentAfterTheDrainTimeout) {
  // The tenth attempt follows the first by at least 3.975 s of retry delays.
  options_.drain_timeout = 2950ms;
  for (const StatusCode code : {StatusCode::kUnavailable, StatusCode::kResourceExhausted}) {
    endpoints_.clear();
    gateways_.clear();
    StartCluster({.train_errors = std::vector(9, code)});
    RunLoad();
    EXPECT_EQ(report_["training"]["unacknowledged_count"],
              code == StatusCode::kUnavailable ? 0 : history_.batches_size());
  }
}

TEST_F(BenchmarkTest, RefusalsAndRejectionsFailTheGates) {
  StartCluster({.refuses_scores = true, .train_errors = {StatusCode::kAlreadyExists}});
  RunLoad();
  EXPECT_EQ(report_["scoring"]["failures"],
            Report({{"stale_version", report_["scoring"]["request_count"]}}));
  EXPECT_EQ(report_["training"]["unacknowledged_count"], history_.batches_size());
  EXPECT_EQ(report_["gate_1_passed"], false);
  EXPECT_EQ(report_["gate_2_passed"], false);
}

TEST_F(BenchmarkTest, UnansweredScoresDoNotSlowTheScheduleAndCountAsMisses) {
  StartCluster({.holds_scores = true});
  options_.drain_timeout = 100ms;
  RunLoad();
  EXPECT_NEAR(report_["scoring"]["failures"]["timeout"].get<double>(), 2000, 200);
  EXPECT_EQ(report_["scoring"]["worst_window"]["miss_fraction"], 1);
}

TEST_F(BenchmarkTest, LoadContinuesWhenAGatewayEnds) {
  StartCluster({}, 2);
  options_.settings.set_duration_seconds(2);
  options_.on_message = [this](std::string_view /*line*/) { gateways_[0].reset(); };
  RunLoad();
  EXPECT_EQ(gateways_[0], nullptr);
  CheckBatchesWereApplied();
  EXPECT_GT(CheckScoreChecksums(), 3000);
}

TEST_F(BenchmarkTest, SignalEndsTheRunWithACompleteHistory) {
  StartCluster();
  options_.settings.set_duration_seconds(600);
  options_.on_message = [is_raised = false](std::string_view /*line*/) mutable {
    if (!std::exchange(is_raised, true)) raise(SIGINT);
  };
  RunLoad();
  CheckBatchesWereApplied();
  EXPECT_EQ(report_["interrupted"], true);
  EXPECT_LT(report_["duration_seconds"], 600);
  EXPECT_LT(report_["longest_version_gap_ms"], 500'000);
  EXPECT_EQ(report_["passed"], false);
}

TEST_F(BenchmarkTest, FileRowsAreSentAndRecorded) {
  StartCluster();
  options_.rows_path = fmt::format("{}bench-rows-{}.csv", testing::TempDir(), getpid());
  const absl::Cleanup remove_file = [this] { std::remove(options_.rows_path.c_str()); };
  std::ofstream(options_.rows_path) << "customer,amount,fraud,note\n\"a \"\"b\"\"\",12.5,1,x\n"
                                       "c,,0,y\n,-3e4,0,z\n";
  EXPECT_THAT(GetMessage(RunBenchmark(endpoints_, options_).status()), HasSubstr("--label"));
  options_.table.label_column = "fraud";
  RunLoad();
  EXPECT_EQ(history_.file().labels(), std::string("\1\0\0", 3));
  EXPECT_EQ(report_["scoring"]["request_count"], CheckScoreChecksums());
  CheckBatchesWereApplied();
}

TEST_F(BenchmarkTest, InvalidOptionsAreNamed) {
  StartCluster();
  const auto get_error = [this] { return RunBenchmark(endpoints_, options_).status().ToString(); };
  options_.settings.set_process_index(1);
  EXPECT_THAT(get_error(), HasSubstr("--process-index 1"));
  options_.settings.set_process_count(2);
  EXPECT_THAT(get_error(), HasSubstr("common --start-time"));
  options_.start_wall_time = 1000;
  EXPECT_THAT(get_error(), HasSubstr("seconds from now"));
  options_.settings.set_score_rate(-1);
  EXPECT_THAT(get_error(), HasSubstr("score rate is -1"));
}

}  // namespace
}  // namespace neurocut::tools
