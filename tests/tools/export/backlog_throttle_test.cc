#include "tools/export/backlog_throttle.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

#include "tests/api/fake_service.h"

namespace neurocut::tools {
namespace {

std::string FormatStatus(int backlog_rows, int rows_per_second, double step_seconds) {
  return fmt::format(R"({{"backlog_rows":{},"trained_rows_per_second":{},"step_seconds":{}}})",
                     backlog_rows, rows_per_second, step_seconds);
}

TEST(BacklogThrottleTest, OnlyRowsBeyondTheNextStepAreABacklog) {
  EXPECT_TRUE(HasTrainingBacklog(FormatStatus(40'000, 40'000, 0.5)));
  EXPECT_FALSE(HasTrainingBacklog(FormatStatus(20'000, 40'000, 0.5)));
  EXPECT_FALSE(HasTrainingBacklog(FormatStatus(4'000, 40'000, 0.01)));
}

TEST(BacklogThrottleTest, ClusterThatCannotTrainDoesNotDelayAnExport) {
  EXPECT_FALSE(HasTrainingBacklog(FormatStatus(40'000, 0, 0)));
  EXPECT_FALSE(HasTrainingBacklog(R"({"phase":"unknown"})"));
  EXPECT_FALSE(HasTrainingBacklog(absl::UnavailableError("the connection was refused")));
}

class SlowScoreDetectorTest : public testing::Test {
 protected:
  // Returns the status after 1,000 further scores.
  std::string AddScores(int slow_count) {
    score_count_ += 1000;
    slow_count_ += slow_count;
    return fmt::format(R"({{"score_latency_buckets":[[0.03,0],[0.04,{0}],[0.05,{1}],[null,{1}]]}})",
                       score_count_ - slow_count_, score_count_);
  }

  SlowScoreDetector detector_;
  int score_count_ = 0;
  int slow_count_ = 0;
};

TEST_F(SlowScoreDetectorTest, PausesWhileAPauseMakesScoresFast) {
  EXPECT_FALSE(detector_.FinishRunningInterval(AddScores(500)));  // Those preceded the export.
  EXPECT_FALSE(detector_.FinishRunningInterval(AddScores(10)));
  EXPECT_TRUE(detector_.FinishRunningInterval(AddScores(30)));
  detector_.FinishPause(AddScores(5));
  EXPECT_TRUE(detector_.FinishRunningInterval(AddScores(30)));
}

TEST_F(SlowScoreDetectorTest, ScoresThatStaySlowInAPauseRarelyCauseAnother) {
  int pause_count = 0;
  for (int interval = 0; interval < 100; ++interval) {
    if (!detector_.FinishRunningInterval(AddScores(50))) continue;
    ++pause_count;
    detector_.FinishPause(AddScores(50));
  }
  EXPECT_EQ(pause_count, 3);
}

TEST_F(SlowScoreDetectorTest, ErrorsAndRestartedCountersCauseNoPause) {
  EXPECT_FALSE(detector_.FinishRunningInterval(AddScores(0)));
  EXPECT_FALSE(detector_.FinishRunningInterval(AddScores(0)));
  score_count_ = 0;
  EXPECT_FALSE(detector_.FinishRunningInterval(AddScores(500)));
  EXPECT_FALSE(detector_.FinishRunningInterval(R"({"score_latency_buckets":[["a"]]})"));
  EXPECT_FALSE(detector_.FinishRunningInterval(absl::UnavailableError("no connection")));
}

using BacklogFailoverTest = api::GatewayFixture;

TEST_F(BacklogFailoverTest, DisconnectedGatewayDoesNotHideABacklog) {
  api::FakeService disconnected_service;
  const auto disconnected_server = api::HttpServer::Start(options, disconnected_service).value();
  wire::ClusterReport report;
  report.set_coordinator(1);
  report.set_backlog_rows(40'000);
  report.set_trained_rows_per_second(1000);
  service.SetStatus({runtime::CurrentVersion{Version(7), BootClock::now()}, 0, 0, report});
  BacklogThrottle throttle({{.url = {.address = disconnected_server->address()}}, GetEndpoint()});
  const TimePoint start_time = BootClock::now();
  throttle.WaitForCapacity();
  EXPECT_GE(BootClock::now() - start_time, 2s);
}

}  // namespace
}  // namespace neurocut::tools
