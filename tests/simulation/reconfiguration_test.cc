#include <gmock/gmock.h>

#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/node_changes.h"
#include "tests/simulation/random_run.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

using runtime::NodeState;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr Duration kRepairDelay = 5s;

void RunChangeScenario(ClusterOptions options,
                       absl::FunctionRef<void(Simulation&, AdminClient&, NodeChanges&)> scenario) {
  options.max_added_node_count = 32;
  RunScenario(options, [&](Simulation& run) {
    AdminClient admin(run);
    NodeChanges changes(run, admin);
    scenario(run, admin, changes);
  });
}

wire::AdminRequest MakeRemoval(const Simulation& run, const std::vector<NodeId>& nodes) {
  wire::ConfigurationChange change;
  for (const NodeId node : nodes) change.add_removed_names(run.cluster.topology().GetName(node));
  return MakeChangeRequest(change);
}

std::vector<uint32_t> CountRunningServers(const Simulation& run) {
  const runtime::Topology& topology = run.cluster.topology();
  std::vector<uint32_t> counts(topology.partition_count);
  for (const NodeId server : topology.servers()) {
    if (topology.IsActive(server) && run.cluster.IsUp(server)) {
      ++counts[topology.GetPartition(server).value()];
    }
  }
  return counts;
}

void ExpectUndisturbedService(Simulation& run) {
  EXPECT_EQ(run.clients.TakeCounters().refused_score_count, 0);
  EXPECT_LT(run.history.TakeMaxCommitGap(), 1s);
}

TEST(ReconfigurationTest, GrowsAndReplacesEveryFirstServerWithoutRefusalsOrLostSnapshots) {
  RunChangeScenario({.partition_count = 3, .zone_count = 3}, [](Simulation& run, AdminClient& admin,
                                                                NodeChanges& changes) {
    const uint64_t snapshot =
        admin.Commit(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT)).snapshot_version();
    const std::vector<NodeId> first_servers = run.cluster.topology().servers();
    admin.Commit(MakeChangeRequest(changes.MakeAddition(18)));
    changes.ExpectCompletion();
    EXPECT_THAT(CountRunningServers(run), ElementsAre(9, 9, 9));
    ExpectUndisturbedService(run);

    admin.Commit(MakeRemoval(run, first_servers));
    changes.ExpectCompletion();
    EXPECT_THAT(CountRunningServers(run), ElementsAre(6, 6, 6));
    ExpectUndisturbedService(run);

    run.LoseAllPower(100ms);
    admin.Commit(MakeAdminRequest(wire::AdminRequest::ROLLBACK, snapshot));
    EXPECT_EQ(run.cluster.topology().server_count(), 18);
  });
}

TEST(ReconfigurationTest, ReplacesEveryGateway) {
  RunChangeScenario({}, [](Simulation& run, AdminClient& admin, NodeChanges& changes) {
    const std::vector<NodeId> first_gateways = run.cluster.topology().gateways;
    EXPECT_THAT(GetMessage(admin.Call(MakeRemoval(run, first_gateways)).status()),
                HasSubstr("no active gateway"));
    admin.Commit(MakeChangeRequest(changes.MakeAddition(0, 1)));
    changes.ExpectCompletion();
    admin.Commit(MakeRemoval(run, first_gateways));
    changes.ExpectCompletion();
    EXPECT_EQ(run.cluster.topology().gateway_count, 1);
  });
}

TEST(ReconfigurationTest, RemovalWaitsWhileItsGroupHasLostAnotherServer) {
  RunChangeScenario({.partition_count = 1},
                    [](Simulation& run, AdminClient& admin, NodeChanges& changes) {
                      admin.Commit(MakeRemoval(run, {NodeId(0)}));
                      run.cluster.Kill(NodeId(1), Crash::kPower, 10s);
                      run.scheduler.RunFor(9s);
                      EXPECT_EQ(run.cluster.topology().GetState(NodeId(0)), NodeState::kLeaving);
                      changes.ExpectCompletion();
                      EXPECT_EQ(run.cluster.topology().server_count(), 2);
                    });
}

TEST(ReconfigurationTest, RemovalWaitsUntilOtherServersHaveTheCopies) {
  RunChangeScenario({.partition_count = 1}, [](Simulation& run, AdminClient& admin,
                                               NodeChanges& changes) {
    const uint64_t snapshot =
        admin.Commit(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT)).snapshot_version();
    const std::vector<NodeId> first_servers = run.cluster.topology().servers();
    SimulatedDisk& disk = run.cluster.GetMachine(NodeId(run.cluster.topology().node_count())).disk;
    disk.set_full(true);
    admin.Commit(MakeChangeRequest(changes.MakeAddition(2)));
    changes.ExpectCompletion();
    admin.Commit(MakeRemoval(run, first_servers));
    run.scheduler.RunFor(10s);
    EXPECT_EQ(run.cluster.topology().server_count(), 5);
    disk.set_full(false);
    changes.ExpectCompletion();
    admin.Commit(MakeAdminRequest(wire::AdminRequest::ROLLBACK, snapshot));
  });
}

TEST(RepairTest, GroupRegainsReplicasAndItsLostServersMayReturn) {
  RunChangeScenario({.partition_count = 3, .replica_count = 4, .repair_delay = kRepairDelay},
                    [](Simulation& run, AdminClient&, NodeChanges& changes) {
                      std::vector<NodeId> lost =
                          run.cluster.topology().ListGroupMembers(PartitionId(1));
                      lost.pop_back();
                      for (const NodeId server : lost) run.cluster.Kill(server, Crash::kPower, 1h);
                      run.scheduler.RunFor(kRepairDelay - 1s);
                      EXPECT_EQ(run.cluster.topology().configuration_number, 0);
                      run.scheduler.RunFor(20s);
                      EXPECT_THAT(CountRunningServers(run), ElementsAre(3, 3, 3));

                      for (const NodeId server : lost) run.cluster.Start(server);
                      run.scheduler.RunFor(10s);
                      EXPECT_THAT(CountRunningServers(run), ElementsAre(3, 6, 3));
                      EXPECT_EQ(changes.move_count(), 2);
                    });
}

TEST(RepairTest, ZoneThatIsCutOffStartsNoRepair) {
  // The zone has half of partition 0, and the larger group could spare servers for it.
  RunChangeScenario({.zone_count = 6, .repair_delay = kRepairDelay, .replica_counts = {4, 9}},
                    [](Simulation& run, AdminClient&, NodeChanges&) {
                      std::vector<NodeId> others = run.cluster.ListNodes();
                      const std::vector<NodeId> zone = {NodeId(0), NodeId(6), NodeId(12)};
                      std::erase_if(others,
                                    [&](NodeId id) { return std::ranges::count(zone, id); });
                      run.cluster.network().AddCut(zone, others, CutKind::kDrop, 20s);
                      run.cluster.network().AddCut(others, zone, CutKind::kDrop, 20s);
                      run.scheduler.RunFor(30s);
                      EXPECT_EQ(run.cluster.topology().configuration_number, 0);
                    });
}

TEST(StalledDiskTest, RepairKeepsTheOnlyServerWithAWorkingDisk) {
  for (const Duration repair_delay : {0s, 2s}) {
    const auto run_scenario = [&](Simulation& run) {
      const runtime::Topology& topology = run.cluster.topology();
      // The move must precede the next checkpoint, whose copies it would wait for.
      const auto has_checkpoint = [&] {
        return run.cluster.decision().record().checkpoint().version() != 0;
      };
      ASSERT_TRUE(run.scheduler.RunUntil(has_checkpoint, 30s));
      run.scheduler.RunFor(1s);
      std::vector<NodeId> hung_servers = topology.ListGroupMembers(PartitionId(1));
      hung_servers.erase(hung_servers.begin() + 2);  // The zones make this one the donor.
      for (const NodeId server : hung_servers) {
        Machine& machine = run.cluster.GetMachine(server);
        machine.read_resume_time = machine.write_resume_time = run.scheduler.now() + 20s;
      }
      run.cluster.Kill(topology.ListGroupMembers(PartitionId(0))[1], Crash::kPower, 20s);
      run.scheduler.RunFor(8s);
      for (const NodeId server : topology.ListGroupMembers(PartitionId(1))) {
        run.cluster.Kill(server, Crash::kProcess, 100ms);
      }
      run.scheduler.RunFor(8s);
      run.clients.TakeCounters();
      run.scheduler.RunFor(3s);
      EXPECT_GT(run.clients.TakeCounters().served_score_count, 0);
    };
    RunScenario({.zone_count = 6,
                 .checkpoint_interval = 15s,
                 .max_added_node_count = 10,
                 .repair_delay = repair_delay,
                 .replica_counts = {3, 4}},
                run_scenario, 1);
  }
}

TEST(StalledDiskTest, RemovalOfTheOnlyServerWithAWorkingDiskWaits) {
  const auto run_scenario = [&](Simulation& run) {
    AdminClient admin(run);
    NodeChanges changes(run, admin);
    const auto has_checkpoint = [&] { return GetHead(run).checkpoint().version() != 0; };
    ASSERT_TRUE(run.scheduler.RunUntil(has_checkpoint, 30s));
    run.scheduler.RunFor(1s);
    for (const NodeId server : {NodeId(0), NodeId(1)}) {
      Machine& machine = run.cluster.GetMachine(server);
      machine.read_resume_time = machine.write_resume_time = run.scheduler.now() + 15s;
    }
    run.scheduler.RunFor(4s);
    wire::ConfigurationChange change;
    change.add_removed_names("server-2");
    admin.Commit(MakeChangeRequest(change));
    run.scheduler.RunFor(8s);
    EXPECT_FALSE(changes.reached_states().contains(runtime::NodeState::kRemoved));
    changes.ExpectCompletion();
  };
  RunScenario({.partition_count = 1, .checkpoint_interval = 20s, .max_added_node_count = 1},
              run_scenario);
}

void CutLinks(Simulation& run, const std::vector<NodeId>& first, const std::vector<NodeId>& second,
              Duration duration) {
  run.cluster.network().AddCut(first, second, CutKind::kDrop, duration);
  run.cluster.network().AddCut(second, first, CutKind::kDrop, duration);
}

TEST(BrokenLinkTest, RemovalOfTheOnlyServerThatAGatewayReachesWaits) {
  RunScenario({.partition_count = 1, .max_added_node_count = 1}, [](Simulation& run) {
    AdminClient admin(run);
    NodeChanges changes(run, admin);
    CutLinks(run, {run.cluster.topology().GetGateway(1)}, {NodeId(0), NodeId(1)}, 20s);
    run.scheduler.RunFor(3s);
    wire::ConfigurationChange change;
    change.add_removed_names("server-2");
    admin.Commit(MakeChangeRequest(change));
    run.scheduler.RunFor(10s);
    run.clients.TakeCounters();
    run.scheduler.RunFor(3s);
    EXPECT_EQ(run.clients.TakeCounters().refused_score_count, 0);
    EXPECT_FALSE(changes.reached_states().contains(runtime::NodeState::kRemoved));
    EXPECT_EQ(FetchReport(run).nodes(0).lag_reason(), "a gateway has no link to it");
    changes.ExpectCompletion();
  });
}

TEST(BrokenLinkTest, GatewayThatReachesNoServerReplacesNoOther) {
  RunScenario({.partition_count = 1, .max_added_node_count = 1}, [](Simulation& run) {
    AdminClient admin(run);
    const NodeId gateway = run.cluster.topology().GetGateway(1);
    CutLinks(run, {gateway}, run.cluster.topology().servers(), 10s);
    run.scheduler.RunFor(4s);
    EXPECT_EQ(FetchReport(run).nodes(gateway.value()).health(), wire::NodeReport::LAGGING);
    wire::ConfigurationChange change;
    change.add_removed_names("gateway-0");
    const StatusOr<wire::AdminReply> reply = admin.Call(MakeChangeRequest(change));
    EXPECT_THAT(reply.ok() ? reply->action().error() : GetMessage(reply.status()),
                HasSubstr("reaches every partition"));
  });
}

TEST(DrainedServerTest, MayStopDuringARollbackAboveTheMemoryLimit) {
  const auto run_scenario = [](Simulation& run) {
    AdminClient admin(run);
    NodeChanges changes(run, admin);
    wire::ConfigurationChange change;
    change.add_drained_names("server-0");
    admin.Commit(MakeChangeRequest(change));
    const wire::Record snapshot = CreateSnapshot(run, admin);
    run.clients.TakeCounters();
    const LogRecorder log(run.cluster);
    bool is_stopped = false;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      if (message.desired_state().sync().is_restoring() && !std::exchange(is_stopped, true)) {
        run.scheduler.Schedule(0s, [&run] { run.cluster.Kill(NodeId(0), Crash::kProcess, 10s); });
      }
      return true;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor({});
    EXPECT_TRUE(is_stopped);
    EXPECT_EQ(log.CountLines("removed server-2 from the view: it restores"), 1);
    EXPECT_EQ(run.clients.TakeCounters().refused_score_count, 0);
  };
  ClusterOptions options = MakeOptionsWithoutSpareMemory(3);
  options.partition_count = 1;
  options.max_added_node_count = 1;
  RunScenario(options, run_scenario, 2, MakeSmallModel);
}

class RandomNodeChangesTest : public testing::TestWithParam<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(FirstSeeds, RandomNodeChangesTest, testing::Range<uint64_t>(1, 41, 5));

TEST_P(RandomNodeChangesTest, FixedSeedsKeepThePromises) {
  for (uint64_t seed = GetParam(); seed < GetParam() + 5; ++seed) {
    EXPECT_EQ(RunSeed(seed, {.has_admin_actions = true, .has_node_changes = true}).failure, "")
        << "simulate --admin --node-changes --trace --seed " << seed;
  }
}

}  // namespace
}  // namespace neurocut::simulation
