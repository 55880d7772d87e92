#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

wire::ClusterReport FetchReport(Simulation& run) {
  auto report = std::make_shared<std::optional<wire::ClusterReport>>();
  run.cluster.CallGateway(
      run.cluster.topology().GetGateway(0), [report](runtime::GatewayService& gateway) {
        gateway.GetStatus(
            [report](StatusOr<runtime::StatusReply> reply) { *report = std::move(reply->report); });
      });
  EXPECT_TRUE(run.scheduler.RunUntil([&] { return report->has_value(); }, 2s));
  return report->value_or(wire::ClusterReport());
}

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
