#include "tools/export/backlog_throttle.h"

#include <fmt/format.h>
#include <gtest/gtest.h>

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

}  // namespace
}  // namespace neurocut::tools
