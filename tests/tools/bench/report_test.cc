#include "tools/bench/report.h"

#include <gmock/gmock.h>
#include <rapidcheck/gtest.h>

#include <functional>

#include "tools/bench/interval_statistics.h"

namespace neurocut::tools {
namespace {

constexpr int kWarmupSeconds = 2;
constexpr int kTotalSeconds = 42;
constexpr int64_t kStartTimeUs = 5'000'000;

// Each second has 1,000 scores of 5 ms, apart from those in `late_counts`, and 100 batches.
history::History MakeHistory(
    const std::map<int, int>& late_counts = {},
    const std::function<int64_t(int)>& get_latency_us = [](int) { return 100'000; }) {
  history::History history;
  history.set_start_time_us(kStartTimeUs);
  history::RunSettings& settings = *history.mutable_settings();
  settings.set_score_rate(1000);
  settings.set_train_rate(10'000);
  settings.set_warmup_seconds(kWarmupSeconds);
  settings.set_duration_seconds(kTotalSeconds - kWarmupSeconds);
  settings.set_process_count(2);
  for (int second = 0; second < kTotalSeconds; ++second) {
    IntervalStatistics statistics;
    const int late_count = late_counts.contains(second) ? late_counts.at(second) : 0;
    for (int index = 0; index < 1000; ++index) statistics.AddScore(index < late_count ? 50ms : 5ms);
    *history.add_seconds() = statistics.Encode();
  }
  for (int index = 0; index < kTotalSeconds * 100; ++index) {
    history::TrainingBatch& batch = *history.add_batches();
    batch.set_row_count(100);
    batch.set_scheduled_time_us(kStartTimeUs + index * 10'000);
    history::TrainingAttempt& attempt = *batch.add_attempts();
    attempt.set_http_status(200);
    attempt.set_reply_time_us(batch.scheduled_time_us() + get_latency_us(index));
    attempt.set_version(index + 1);
  }
  return history;
}

Report BuildSingleReport(const history::History& history) {
  return BuildReport({&history, 1}).value();
}

RC_GTEST_PROP(LatencyHistogramTest, QuantileIsATightUpperBound, (uint32_t microseconds)) {
  LatencyHistogram histogram;
  histogram.Add(1us * microseconds);
  LatencyHistogram decoded;
  decoded.Merge(histogram.Encode());
  const int64_t bound = *decoded.GetQuantile(0.5) / 1us;
  RC_ASSERT(bound > microseconds);
  RC_ASSERT(bound <= int64_t{microseconds} + microseconds / 32 + 1);
}

TEST(LatencyHistogramTest, FailuresCountAsInfinitelySlow) {
  LatencyHistogram histogram;
  EXPECT_EQ(histogram.GetQuantile(0.5), std::nullopt);
  for (int index = 0; index < 99; ++index) histogram.Add(9us);
  EXPECT_EQ(histogram.GetQuantile(0.99, 1), 10us);
  EXPECT_EQ(histogram.GetQuantile(0.99, 2), std::nullopt);
}

TEST(ReportTest, OnePercentOfMissesAndTheWarmupPass) {
  const Report report = BuildSingleReport(MakeHistory({{1, 1000}, {20, 100}}));
  EXPECT_EQ(report["passed"], true);
  EXPECT_EQ(report["scoring"]["miss_count"], 100);
  EXPECT_EQ(report["training"]["acknowledged_rows_per_second"], 10'000);
  EXPECT_EQ(report["longest_version_gap_ms"], 10);
  EXPECT_EQ(report["timeline"].size(), kTotalSeconds);
  EXPECT_EQ(report["timeline"][1]["miss_count"], 1000);
  EXPECT_THAT(FormatReport(report), testing::HasSubstr("40 s after 2 s of warm-up"));
}

TEST(ReportTest, WindowsSlideByOneSecond) {
  const Report report = BuildSingleReport(MakeHistory({{7, 50}, {16, 51}}));
  EXPECT_EQ(report["gate_1_passed"], false);
  EXPECT_EQ(report["scoring"]["worst_window"]["start_second"], 7);
  EXPECT_EQ(BuildSingleReport(MakeHistory({{7, 50}, {17, 51}}))["gate_1_passed"], true);
}

TEST(ReportTest, GrowingBacklogFailsGate2) {
  const Report report = BuildSingleReport(MakeHistory({}, [](int index) { return index * 200; }));
  EXPECT_LT(report["training"]["latency"]["p99_ms"], 2000);
  EXPECT_EQ(report["gate_2_passed"], false);
}

TEST(ReportTest, TrainingRateExcludesAcknowledgementsDuringTheDrain) {
  const Report report =
      BuildSingleReport(MakeHistory({}, [](int index) { return index * 10'000; }));
  EXPECT_EQ(report["training"]["acknowledged_rows_per_second"], 5000);
}

TEST(ReportTest, LongStallFailsGate2AndShowsAsAVersionGap) {
  const Report report = BuildSingleReport(MakeHistory(
      {}, [](int index) { return index > 2000 && index < 2300 ? (2300 - index) * 10'000 : 0; }));
  EXPECT_EQ(report["training"]["backlog_growth_batches"], 0);
  EXPECT_EQ(report["gate_2_passed"], false);
  EXPECT_EQ(report["longest_version_gap_ms"], 3000);
}

TEST(ReportTest, UnacknowledgedWarmupBatchFailsGate2) {
  history::History history = MakeHistory();
  history.mutable_batches(0)->clear_attempts();
  EXPECT_EQ(BuildSingleReport(history)["gate_2_passed"], false);
}

TEST(ReportTest, MergesOnlyDistinctProcessesOfOneRun) {
  std::vector histories = {MakeHistory({{20, 150}}), MakeHistory()};
  EXPECT_FALSE(BuildReport(histories).ok());
  histories[1].mutable_settings()->set_process_index(1);
  const Report report = BuildReport(histories).value();
  EXPECT_EQ(report["scoring"]["request_count"], 80'000);
  EXPECT_EQ(report["scoring"]["worst_window"]["miss_fraction"], 0.0075);
  histories[1].mutable_settings()->set_seed(1);
  EXPECT_FALSE(BuildReport(histories).ok());
}

}  // namespace
}  // namespace neurocut::tools
