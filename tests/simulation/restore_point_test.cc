// A snapshot command or a rollback deletes and stops nothing that it was not asked to.
#include "roles/server_node.h"
#include "tests/simulation/admin_scenario.h"

namespace neurocut::simulation {
namespace {

using Request = wire::AdminRequest;

void DamageEveryCopy(Simulation& run, uint64_t state_version) {
  for (NodeId server; server.value() < run.cluster.topology().server_count();
       server = server.GetNext()) {
    SimulatedDisk& disk = run.cluster.GetMachine(server).disk;
    for (const auto& [name, content] : disk.CopyImage()) {
      if (name.starts_with("checkpoint-") &&
          std::strtoull(name.c_str() + name.rfind('-') + 1, nullptr, 10) == state_version) {
        disk.FlipBit(name, content.size() - 1);
      }
    }
  }
}

TEST(RestorePointTest, DeletingASnapshotKeepsAnotherOfTheSameParameters) {
  RunScenario({}, [](Simulation& run) {
    AdminClient admin(run);
    admin.Commit(MakeAdminRequest(Request::PAUSE));
    std::vector<uint64_t> versions(3);
    for (uint64_t& version : versions) {
      version = admin.Commit(MakeAdminRequest(Request::CREATE_SNAPSHOT)).snapshot_version();
    }
    const uint64_t digest = GetHead(run).digest();
    admin.FinishRequests();
    run.scheduler.RunFor(3s);
    admin.Commit(MakeAdminRequest(Request::DELETE_SNAPSHOT, versions[2]));
    admin.Commit(MakeAdminRequest(Request::DELETE_SNAPSHOT, versions[0]));
    const Status status =
        admin.Call(MakeAdminRequest(Request::DELETE_SNAPSHOT, versions[0])).status();
    EXPECT_TRUE(absl::IsNotFound(status)) << status;
    run.scheduler.RunFor(5s);
    admin.Commit(MakeAdminRequest(Request::PAUSE));
    admin.Commit(MakeRollback(versions[1]));
    EXPECT_EQ(GetHead(run).digest(), digest);
    admin.FinishRequests();
  });
}

TEST(RestorePointTest, RollbackToThePresentStateKeepsTheFallback) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    admin.Commit(MakeAdminRequest(Request::PAUSE));
    const uint64_t version =
        admin.Commit(MakeAdminRequest(Request::CREATE_SNAPSHOT)).snapshot_version();
    const wire::Record head = GetHead(run);
    ASSERT_NE(head.previous_checkpoint().state(), head.state());
    // The scrub's finding reaches no writer before the power fails.
    run.cluster.set_interceptor(
        [&](NodeId, NodeId, wire::Envelope& message) { return !message.has_checkpoint_write(); });
    DamageEveryCopy(run, head.state().version());
    admin.Commit(MakeRollback(version));
    run.LoseAllPower(100ms);
    run.cluster.set_interceptor({});
    run.ExpectHealth();
    EXPECT_EQ(GetHead(run).digest(), head.digest());
    admin.FinishRequests();
  };
  RunScenario({.partition_count = 1, .replica_count = 2, .checkpoint_interval = 1h}, scenario);
}

TEST(RestorePointTest, RollbackToADamagedSnapshotFailsPromptlyAndTrainingGoesOn) {
  for (const uint32_t replica_count : {1, 2}) {
    RunScenario({.replica_count = replica_count}, [](Simulation& run) {
      AdminClient admin(run);
      const wire::Record snapshot = CreateSnapshot(run, admin);
      DamageEveryCopy(run, snapshot.state().version());
      const TimePoint start_time = run.scheduler.now();
      const Status status = admin.Call(MakeRollback(snapshot.version())).status();
      EXPECT_TRUE(GetMessage(status).contains("no server has an intact copy")) << status;
      EXPECT_LT(run.scheduler.now() - start_time, 5s);
      run.ExpectService();
      admin.Commit(MakeAdminRequest(Request::DELETE_SNAPSHOT, snapshot.version()));
    });
  }
}

TEST(RestorePointTest, ScoreInFlightSurvivesTheReplacementOfTheView) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    // The passes of the old state get no reply until the view has been replaced.
    bool drops_replies = false;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      drops_replies |= message.server_status().state() == snapshot.state();
      if (admin.state().last_rollback_version() != 0) return true;
      return !(drops_replies && message.has_stage_reply());
    });
    run.clients.AddScorer(4ms);
    admin.Commit(MakeRollback(snapshot.version()));
    run.scheduler.RunFor(2s);
    run.cluster.set_interceptor({});
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario(MakeOptionsWithoutSpareMemory(2), scenario, 4, MakeSmallModel);
}

TEST(RestorePointTest, SecondRollbackStartsAfterTheOldValuesOfTheFirstAreFreed) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    admin.Commit(MakeAdminRequest(Request::PAUSE));
    const wire::StateId first_base = GetHead(run).state();
    admin.Commit(MakeRollback(run.model->settings().initial_version.value()));
    admin.Commit(MakeRollback(snapshot.version()));
    auto& server = static_cast<roles::ServerNode&>(run.cluster.GetNode(NodeId(0)));
    EXPECT_EQ(server.replica().FindCommitted(first_base), nullptr);
    admin.FinishRequests();
  };
  RunScenario({.partition_count = 1}, scenario, 1, MakeSmallModel);
}

TEST(RestorePointTest, RollbackGoesOnWithoutAServerWhoseDiskHangs) {
  for (ClusterOptions options : {ClusterOptions(), MakeOptionsWithoutSpareMemory(3)}) {
    options.partition_count = 1;
    const auto scenario = [](Simulation& run) {
      AdminClient admin(run);
      const TimePoint resume_time = run.scheduler.now() + 25s;
      Machine& machine = run.cluster.GetMachine(NodeId(2));
      machine.read_resume_time = machine.compute_resume_time = resume_time;
      run.scheduler.RunFor(4s);
      EXPECT_EQ(FetchReport(run).nodes(2).health(), wire::NodeReport::LAGGING);
      admin.Commit(MakeRollback(run.model->settings().initial_version.value()));
      run.ExpectService();
      EXPECT_LT(run.scheduler.now(), resume_time);
      EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    };
    RunScenario(options, scenario, 1, MakeSmallModel);
  }
}

// The gateway has found the link broken before the rollback starts.
void CutFromGateway(Simulation& run, NodeId server) {
  const NodeId gateway = run.cluster.topology().GetGateway(0);
  run.cluster.set_interceptor([=](NodeId sender, NodeId receiver, wire::Envelope&) {
    return std::minmax(sender, receiver) != std::minmax(server, gateway);
  });
  run.scheduler.RunFor(3s);
  run.clients.TakeCounters();
}

TEST(RestorePointTest, RollbackNeverLeavesAGatewayWithoutAServer) {
  for (const uint32_t replica_count : {2, 3}) {
    ClusterOptions options = MakeOptionsWithoutSpareMemory(replica_count);
    options.partition_count = 1;
    for (NodeId server; server.value() < replica_count; server = server.GetNext()) {
      const auto scenario = [&](Simulation& run) {
        AdminClient admin(run);
        const wire::Record snapshot = CreateSnapshot(run, admin);
        CutFromGateway(run, server);
        const Status status = admin.Call(MakeRollback(snapshot.version())).status();
        EXPECT_EQ(status.code(), replica_count == 2 ? StatusCode::kOutOfRange : StatusCode::kOk);
        run.scheduler.RunFor(3s);
        EXPECT_EQ(run.clients.counters().refused_score_count, 0);
        run.cluster.set_interceptor({});
      };
      RunScenario(options, scenario, 1, MakeSmallModel);
    }
  }
}

// Returns the outcome of a rollback to the oldest snapshot. The coordinator is killed while it
// waits, after `before_takeover` has returned.
std::optional<Status> RunRollbackWithTakeover(auto before_takeover) {
  std::optional<Status> status;
  const auto scenario = [&](Simulation& run) {
    AdminClient admin(run);
    run.scheduler.RunFor(10s);  // Fills the budget.
    // A new coordinator awaits the scan of every absent server.
    run.cluster.Pause(NodeId(2), 15s);
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 100ms);
    run.scheduler.RunFor(3s);
    const auto get_oldest_version = [&] { return admin.state().snapshots(0).record().version(); };
    const uint64_t displaced_version = get_oldest_version();
    ASSERT_TRUE(
        run.scheduler.RunUntil([&] { return get_oldest_version() != displaced_version; }, 5s));
    admin.Start(MakeRollback(get_oldest_version()),
                [&](const StatusOr<wire::AdminReply>& reply) { status = reply.status(); });
    before_takeover(run, admin);
    EXPECT_EQ(status, std::nullopt);
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 100ms);
    admin.FinishRequests();
  };
  RunScenario({.partition_count = 1,
               .checkpoint_interval = 300ms,
               .snapshot_interval = 1s,
               .snapshot_budget_bytes = 12'000},
              scenario, 1, MakeSmallModel);
  return status;
}

// The parameter is whether a manual snapshot is requested during the wait.
class WaitingRollbackTest : public testing::TestWithParam<bool> {};

TEST_P(WaitingRollbackTest, NoNewSnapshotDisplacesItsTarget) {
  const auto before_takeover = [](Simulation& run, AdminClient& admin) {
    run.scheduler.RunFor(200ms);
    if (GetParam()) admin.Start(MakeAdminRequest(Request::CREATE_SNAPSHOT));
    run.scheduler.RunFor(3s);
  };
  EXPECT_EQ(RunRollbackWithTakeover(before_takeover), OkStatus());
}

INSTANTIATE_TEST_SUITE_P(Snapshots, WaitingRollbackTest, testing::Bool());

// After `wait_duration`, the request reaches no coordinator for 7 s, as after a gateway's failure.
std::optional<Status> RunRollbackWithLateResend(Duration wait_duration) {
  return RunRollbackWithTakeover([=](Simulation& run, AdminClient& /*admin*/) {
    run.scheduler.RunFor(wait_duration);
    run.cluster.set_interceptor(
        [&run, end_time = run.scheduler.now() + 7s](NodeId, NodeId, wire::Envelope& message) {
          return !message.has_admin_query() || run.scheduler.now() >= end_time;
        });
  });
}

TEST(RestorePointTest, DeferredSnapshotKeepsTheTargetUntilTheResendOfARollback) {
  EXPECT_EQ(RunRollbackWithLateResend(3s), OkStatus());
}

TEST(RestorePointTest, SnapshotThatBecomesDueBeforeAResendKeepsTheTarget) {
  EXPECT_EQ(RunRollbackWithLateResend(100ms), OkStatus());
}

}  // namespace
}  // namespace neurocut::simulation
