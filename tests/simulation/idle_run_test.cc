// Empty steps supersede each other while the log is full (runtime/idle_records.h).
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

constexpr NodeId kAbsentServer(1);

// Stops one of two domains until the log is full and an idle run has some hundred versions.
void RunWithFullLog(absl::FunctionRef<void(Simulation&)> scenario) {
  const auto run_scenario = [&](Simulation& run) {
    run.scheduler.RunFor(10s);
    for (const NodeId controller : run.cluster.topology().ListControllers()) {
      run.cluster.GetMachine(controller).disk.set_capacity(800'000);
    }
    run.cluster.Kill(kAbsentServer, Crash::kProcess, 24h);
    ASSERT_TRUE(run.scheduler.RunUntil([&] { return GetHead(run).is_log_full(); }, 120s));
    run.scheduler.RunFor(30s);
    ASSERT_NE(GetHead(run).first_idle_version(), 0);
    scenario(run);
    run.cluster.Start(kAbsentServer);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return !GetHead(run).is_log_full(); }, 30s));
  };
  RunScenario({.partition_count = 1, .replica_count = 2}, run_scenario, 1);
}

void ExpectScores(Simulation& run, Duration duration) {
  run.clients.TakeCounters();
  run.scheduler.RunFor(duration);
  EXPECT_GT(run.clients.counters().served_score_count, 0);
  EXPECT_EQ(run.clients.counters().refused_score_count, 0);
}

TEST(IdleRunTest, ScoresOutlastTheSpaceForEmptySteps) {
  RunWithFullLog([](Simulation& run) { ExpectScores(run, 5min); });
}

TEST(IdleRunTest, RecoveryReplaysTheStepsBeforeTheRun) {
  RunWithFullLog([](Simulation& run) {
    const LogRecorder log(run.cluster);
    run.LoseAllPower(100ms);
    run.scheduler.RunFor(30s);
    ExpectScores(run, 5s);
    EXPECT_EQ(log.CountLines("recovered version"), 1);
  });
}

// The epochs outnumber a record's lineage, and each controller misses some of them.
TEST(IdleRunTest, ControllersWithOldOrEmptyDisksCatchUp) {
  RunWithFullLog([](Simulation& run) {
    for (int count = 0; count < 20; ++count) {
      const NodeId controller = run.cluster.GetCoordinator();
      run.cluster.Kill(controller, count % 2 == 0 ? Crash::kPower : Crash::kProcess, 3s);
      if (count % 5 == 0) run.cluster.GetMachine(controller).disk.RestoreImage({});
      run.scheduler.RunFor(8s);
    }
    const wire::ClusterReport report = FetchReport(run);
    for (const wire::NodeReport& node : report.nodes()) {
      if (run.cluster.topology().GetRole(NodeId(node.node())) != runtime::Role::kController)
        continue;
      EXPECT_EQ(node.health(), wire::NodeReport::HEALTHY) << node.node();
    }
    ExpectScores(run, 5s);
  });
}

TEST(IdleRunTest, AdminActionBetweenTwoRunsSurvivesAPowerLoss) {
  RunWithFullLog([](Simulation& run) {
    AdminClient admin(run);
    admin.Commit(MakeAdminRequest(wire::AdminRequest::PAUSE));
    run.scheduler.RunFor(10s);
    run.LoseAllPower(100ms);
    run.scheduler.RunFor(30s);
    EXPECT_TRUE(FetchReport(run).is_training_paused());
    admin.Commit(MakeAdminRequest(wire::AdminRequest::RESUME));
  });
}

// The first checkpoints after the domain's return have versions whose records are superseded.
TEST(IdleRunTest, RecoveryStartsFromACheckpointWithinTheRun) {
  RunWithFullLog([](Simulation& run) {
    const uint64_t version = GetHead(run).version();
    run.cluster.Start(kAbsentServer);
    ASSERT_TRUE(
        run.scheduler.RunUntil([&] { return GetHead(run).checkpoint().version() > version; }, 30s));
    ASSERT_LT(GetHead(run).first_idle_version(), GetHead(run).checkpoint().version());
    run.LoseAllPower(100ms);
    run.ExpectService();
  });
}

}  // namespace
}  // namespace neurocut::simulation
