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

}  // namespace
}  // namespace neurocut::simulation
