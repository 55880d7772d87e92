#include "tests/simulation/admin_scenario.h"

namespace neurocut::simulation {
namespace {

TEST(ReportTest, StepFiguresExpireWhenTrainingStops) {
  RunScenario({}, [](Simulation& run) {
    EXPECT_GT(FetchReport(run).log_loss(), 0);
    run.clients.set_producing(false);
    run.scheduler.RunFor(5s);
    const wire::ClusterReport report = FetchReport(run);
    EXPECT_EQ(report.phase(), "running");
    EXPECT_EQ(report.log_loss(), 0);
    EXPECT_EQ(report.step_seconds(), 0);
    EXPECT_EQ(report.mean_visits_per_row(), 0);
    EXPECT_EQ(report.mean_active_neurons_size(), 0);
  });
}

TEST(ReportTest, ScoringRateDoesNotDependOnThePartitionCount) {
  std::vector<double> rates;
  for (const uint32_t partition_count : {1, 6}) {
    const auto scenario = [&](Simulation& run) {
      run.scheduler.RunFor(2s);
      rates.push_back(FetchReport(run).scored_rows_per_second());
    };
    RunScenario({.partition_count = partition_count, .replica_count = 1}, scenario, 1);
  }
  ASSERT_GT(rates.at(0), 0);
  EXPECT_NEAR(rates.at(1) / rates.at(0), 1, 0.5);
}

}  // namespace
}  // namespace neurocut::simulation
