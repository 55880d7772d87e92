// The time limits of docs/failures.md for a recovery under load. All bounds are in simulated time.
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

constexpr Duration kDowntime = 3s;

class RecoveryTimeTest : public testing::TestWithParam<ClusterOptions> {
 protected:
  // `inject` ends some nodes for kDowntime. `is_recovered` gets the time of their restart, and must
  // return true within `timeout` of that time.
  static void ExpectRecovery(Duration timeout, absl::FunctionRef<void(Simulation&)> inject,
                             absl::FunctionRef<bool(Simulation&, TimePoint)> is_recovered) {
    ClusterOptions options = GetParam();
    options.checkpoint_interval = 10s;  // The default of the cluster file.
    const auto run_scenario = [&](Simulation& run) {
      run.scheduler.RunFor(run.scheduler.DrawDuration(10s, 20s));  // Any phase of that interval.
      inject(run);
      run.scheduler.RunFor(kDowntime);
      const TimePoint start_time = run.scheduler.now();
      EXPECT_TRUE(run.scheduler.RunUntil([&] { return is_recovered(run, start_time); }, timeout));
      fmt::print("recovery took {:.1f} s\n", ToSeconds(run.scheduler.now() - start_time));
    };
    RunScenario(options, run_scenario, /*default_seed_count=*/1);
  }
};

TEST_P(RecoveryTimeTest, ServerWithAnEmptyDiskIsHealthyWithinTenSeconds) {
  ExpectRecovery(
      10s,
      [](Simulation& run) {
        const NodeId server(
            run.scheduler.random().DrawBelow(run.cluster.topology().server_count()));
        run.cluster.Kill(server, Crash::kPower, kDowntime);
        run.cluster.GetMachine(server).disk.RestoreImage({});
      },
      [](Simulation& run, TimePoint start_time) { return run.clients.IsHealthySince(start_time); });
}

TEST_P(RecoveryTimeTest, ScoresReturnWithinThirtySecondsOfAPowerFailure) {
  ExpectRecovery(
      30s,
      [](Simulation& run) {
        for (const NodeId node : run.cluster.ListNodes()) {
          run.cluster.Kill(node, Crash::kPower, kDowntime);
        }
      },
      [](Simulation& run, TimePoint start_time) {
        return run.clients.HasServedScoresSince(start_time);
      });
}

INSTANTIATE_TEST_SUITE_P(Placements, RecoveryTimeTest,
                         testing::Values(ClusterOptions{.partition_count = 3},
                                         // This one has dedicated trainers.
                                         MakeLayerPlacement({{2, 3}, {1, 6}, {1, 8}})));

TEST(GatewayFailureTest, PauseOrKillLeavesNoCommitGapOfASecond) {
  RunScenario({}, [](Simulation& run) {
    const NodeId gateway = run.cluster.topology().GetGateway(0);
    run.cluster.Pause(gateway, 2s);
    run.scheduler.RunFor(3s);
    run.cluster.Kill(gateway, Crash::kPower, 2s);
    run.scheduler.RunFor(3s);
    EXPECT_LT(ToSeconds(run.history.TakeMaxCommitGap()), 1);
  });
}

}  // namespace
}  // namespace neurocut::simulation
