// Partial faults that last, in arrangements that random seeds rarely draw.
#include "tests/simulation/scenario.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

// Gateway 0 reaches only controller 1, but hears the commit notices of controller 2. If it took
// them for answers, controller 1 would seem to serve one more gateway until it took over.
TEST(LastingFaultTest, OneWayCutToTheCoordinatorCausesNoRepeatedTakeover) {
  RunScenario({.partition_count = 1}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    SimulatedNetwork& network = run.cluster.network();
    network.AddCut({topology.GetGateway(0)}, {topology.GetController(0), topology.GetController(2)},
                   CutKind::kDrop, 30s);
    const std::vector controllers = {topology.GetController(0), topology.GetController(1)};
    network.AddCut({NodeId(0), NodeId(1)}, controllers, CutKind::kDrop, 30s);
    network.AddCut(controllers, {NodeId(0), NodeId(1)}, CutKind::kDrop, 30s);
    run.scheduler.RunFor(10s);
    const uint64_t epoch = run.cluster.decision().epoch();
    run.scheduler.RunFor(19s);
    EXPECT_EQ(run.cluster.decision().epoch(), epoch);
  });
}

// The coordinator reaches one server of a group, which is cut off from the rest of its group and
// from a gateway. The successor must replay each step that this server alone has applied.
TEST(LastingFaultTest, CoordinatorStartsNoStepOnAMinorityWhileItIsAboutToResign) {
  RunScenario({}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    const auto add_cut = [&](NodeId node, const std::vector<NodeId>& peers) {
      run.cluster.network().AddCut({node}, peers, CutKind::kDrop, 8s);
      run.cluster.network().AddCut(peers, {node}, CutKind::kDrop, 8s);
    };
    const std::vector<NodeId>& group = topology.ListGroupMembers(PartitionId(0));
    add_cut(run.cluster.GetCoordinator(), {group[1], group[2]});
    add_cut(group[0], {group[1], group[2], topology.GetGateway(1)});
    const LogRecorder log(run.cluster);
    wire::StateId state;
    TimePoint last_step_time;
    const auto has_resigned = [&] {
      const wire::StateId& committed_state = run.cluster.decision().record().state();
      if (std::exchange(state, committed_state) != committed_state) {
        last_step_time = run.scheduler.now();
      }
      return log.CountLines("resigning") != 0;
    };
    ASSERT_TRUE(run.scheduler.RunUntil(has_resigned, 3s));
    EXPECT_GT(run.scheduler.now() - last_step_time,
              runtime::Tuning().GetPoorConnectivityTimeout() / 2);
    run.scheduler.RunFor(1500ms);
    run.clients.TakeCounters();
    run.scheduler.RunFor(3s);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    EXPECT_GT(run.clients.counters().acknowledged_batch_count, 0);
  });
}

// Server 0 misses the restore, and keeps a later state than the replay's. Server 2, the other one
// of its group, then loses its links to the other group. Server 0 reaches it, but copies no older
// state outside a restore.
TEST(LastingFaultTest, ReplayRestartsIfTheOnlyConnectedMemberIsAheadOfIt) {
  RunScenario({.replica_count = 2, .checkpoint_interval = 1h}, [](Simulation& run) {
    const std::vector other_group = {NodeId(1), NodeId(3)};
    bool is_cut = false;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (message.training_request().is_replay() && !std::exchange(is_cut, true)) {
        run.cluster.network().AddCut({NodeId(2)}, other_group, CutKind::kDrop, 20s);
        run.cluster.network().AddCut(other_group, {NodeId(2)}, CutKind::kDrop, 20s);
      }
      return is_cut || receiver != NodeId(0) || !message.desired_state().sync().is_restoring();
    });
    for (const NodeId server : other_group) run.cluster.Kill(server, Crash::kProcess, 100ms);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return is_cut; }, 10s));
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(5s);
    run.clients.TakeCounters();
    run.scheduler.RunFor(3s);
    EXPECT_GT(run.clients.counters().served_score_count, 0);
    EXPECT_GT(run.clients.counters().acknowledged_batch_count, 0);
  });
}

// Hangs the checkpoint disks of partition 0, and restarts partition 1 after `downtime`. Returns the
// counters of the period from 10 to 25 s after that.
auto RestartGroupBesideHungCheckpointDisks(Simulation& run, Duration downtime) {
  const runtime::Topology& topology = run.cluster.topology();
  run.scheduler.RunFor(8s);
  runtime::ServerSet holders;
  run.cluster.set_interceptor([&](NodeId sender, NodeId, wire::Envelope& message) {
    if (!message.server_status().storage().checkpoints().empty()) holders.Insert(sender);
    return true;
  });
  run.scheduler.RunFor(200ms);
  run.cluster.set_interceptor(nullptr);
  const std::vector<NodeId> hung_servers = holders.ListGroupMembers(topology, PartitionId(0));
  EXPECT_LT(hung_servers.size(), 6);
  for (const NodeId server : hung_servers) {
    Machine& machine = run.cluster.GetMachine(server);
    machine.read_resume_time = machine.write_resume_time = run.scheduler.now() + 30s;
  }
  for (const NodeId server : topology.ListGroupMembers(PartitionId(1))) {
    run.cluster.Kill(server, Crash::kProcess, downtime);
  }
  run.scheduler.RunFor(10s);
  run.clients.TakeCounters();
  run.scheduler.RunFor(15s);
  return run.clients.TakeCounters();
}

// The other group still holds the states that a partial replay reads, so it needs no checkpoint.
TEST(LastingFaultTest, QuickRestartOfAGroupBesideHungCheckpointDisksRecovers) {
  const auto run_scenario = [](Simulation& run) {
    const auto counters = RestartGroupBesideHungCheckpointDisks(run, 100ms);
    EXPECT_GT(counters.served_score_count, 0);
    EXPECT_EQ(counters.refused_score_count, 0);
    EXPECT_GT(counters.acknowledged_batch_count, 0);
  };
  RunScenario({.replica_count = 6}, run_scenario, 4);
}

// The group resumes from its own files, while the other one keeps its last states.
TEST(LastingFaultTest, SlowRestartOfAGroupBesideHungCheckpointDisksRecovers) {
  const auto run_scenario = [](Simulation& run) {
    const auto counters = RestartGroupBesideHungCheckpointDisks(run, 4s);
    EXPECT_GT(counters.served_score_count, 0);
    EXPECT_EQ(counters.refused_score_count, 0);
    EXPECT_GT(counters.acknowledged_batch_count, 0);
  };
  RunScenario({.replica_count = 6}, run_scenario, 4);
}

// Returns just after a checkpoint, once no recovery can start from the initial network.
void WaitForFallback(Simulation& run) {
  const auto has_fallback = [&] {
    return !runtime::IsInitialState(run.cluster.decision().record().previous_checkpoint().state());
  };
  EXPECT_TRUE(run.scheduler.RunUntil(has_fallback, 60s));
}

// A full replay needs every partition's checkpoint. This test expects that known issue, and fails
// once scores are served.
TEST(KnownIssueTest, GroupWithoutItsDeltaLogsBesideHungCheckpointDisksStopsScores) {
  const auto run_scenario = [](Simulation& run) {
    WaitForFallback(run);
    EXPECT_EQ(RestartGroupBesideHungCheckpointDisks(run, 4s).served_score_count, 0);
  };
  RunScenario({.replica_count = 6,
               .checkpoint_interval = 15s,
               .tuning = {.storage = {.min_delta_log_bytes = 0}}},
              run_scenario, 1);
}

// The restore starts before the disks count as stalled, and is given up.
TEST(LastingFaultTest, RestoreThatHungCheckpointDisksBlockGivesWayToAPartialReplay) {
  const auto run_scenario = [](Simulation& run) {
    WaitForFallback(run);
    const LogRecorder log(run.cluster);
    RestartGroupBesideHungCheckpointDisks(run, 100ms);
    EXPECT_EQ(log.CountLines("recovered version"), 1);
  };
  RunScenario({.replica_count = 6,
               .checkpoint_interval = 15s,
               .tuning = {.storage = {.min_delta_log_bytes = 1 << 20}}},
              run_scenario, 1);
}

}  // namespace
}  // namespace neurocut::simulation
