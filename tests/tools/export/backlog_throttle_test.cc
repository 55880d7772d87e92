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
  throttle.WaitForTraining();
  EXPECT_GE(BootClock::now() - start_time, 2s);
}

}  // namespace
}  // namespace neurocut::tools
