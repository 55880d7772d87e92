// Open bugs. Each test asserts the violation, so it fails once its bug is fixed: then invert it.
// All bounds are in simulated time.
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/known_issue.h"

namespace neurocut::simulation {
namespace {

// Unlike RunScenario, this does not wait for the cluster to recover afterwards.
void RunSeed(uint64_t seed, const ClusterOptions& options,
             absl::FunctionRef<void(Simulation&)> scenario) {
  Simulation run(seed, MakeModel(seed, /*has_work_limit=*/false), options,
                 GetTraceSeed() != 0 ? stdout : nullptr);
  run.clients.AddScorer(20ms);
  for (int index = 0; index < 2; ++index) run.clients.AddProducer({});
  run.ExpectProgress();
  run.clients.TakeCounters();
  run.history.TakeMaxCommitGap();
  scenario(run);
  EXPECT_EQ(run.scheduler.failure(), "") << "seed " << seed;
}

// With AddHeavyTrainingLoad, steps take about 400 ms.
ClusterOptions MakeLongStepOptions(runtime::StepTuning step_tuning = {}) {
  return {.partition_count = 4,
          .replica_count = 6,
          .slice_duration = 22ms,
          .links = {.min_delay = 500us, .max_delay = 3ms},
          .tuning = {.steps = step_tuning}};
}

void AddHeavyTrainingLoad(Simulation& run) {
  for (int index = 0; index < 120; ++index) {
    run.clients.AddProducer({.interval = 3s,
                             .max_row_count = 1000,
                             .concurrent_resend_probability = 0,
                             .conflict_probability = 0,
                             .duplicate_probability = 0});
  }
}

// Fixed, so inverted: journal/bug-overflow-mode-commit-gap.md
TEST(SharedServersTest, CommitsEverySecondUnderHeavyTraining) {
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    RunSeed(seed, MakeLongStepOptions({.min_replica_count_for_scorers = 100}),
            [seed](Simulation& run) {
              AddHeavyTrainingLoad(run);
              run.scheduler.RunFor(8s);
              EXPECT_LT(ToSeconds(run.history.TakeMaxCommitGap()), 1) << "seed " << seed;
            });
  }
}

// Cuts one of three replicas from the others, which are also killed unless `peer_downtime` is zero.
// journal/bug-isolated-server-stops-checkpoints.md
bool CompletesCheckpointAfterIsolation(uint64_t seed, Duration peer_downtime) {
  bool has_new_checkpoint = false;
  const auto run_scenario = [&](Simulation& run) {
    run.scheduler.RunFor(3s);
    const NodeId server(seed % 3);
    std::vector<NodeId> peers = run.cluster.topology().ListGroupMembers(PartitionId(0));
    std::erase(peers, server);
    run.cluster.network().AddCut({server}, peers, CutKind::kReset, 1min);
    run.cluster.network().AddCut(peers, {server}, CutKind::kReset, 1min);
    if (peer_downtime != 0s) {
      for (const NodeId peer : peers) run.cluster.Kill(peer, Crash::kProcess, peer_downtime);
    }
    run.scheduler.RunFor(5s);
    const wire::Record old_record = GetHead(run);
    run.scheduler.RunFor(15s);
    EXPECT_NE(GetHead(run).state(), old_record.state());
    has_new_checkpoint = GetHead(run).checkpoint().version() != old_record.checkpoint().version();
  };
  RunSeed(seed, {.partition_count = 1, .replica_count = 3, .checkpoint_interval = 1s},
          run_scenario);
  return has_new_checkpoint;
}

TEST(IsolatedServerTest, CheckpointsContinueOnItsPeers) {
  for (uint64_t seed = 7; seed <= 26; ++seed) {
    EXPECT_TRUE(CompletesCheckpointAfterIsolation(seed, /*peer_downtime=*/0s)) << "seed " << seed;
  }
}

TEST(IsolatedServerTest, LeavesTheViewIfItsLinksBreakInDifferentAttempts) {
  RunSeed(1, {.partition_count = 1, .replica_count = 3}, [](Simulation& run) {
    const NodeId server(1);
    for (const NodeId peer : {NodeId(2), NodeId(0)}) {
      run.scheduler.RunFor(2s);
      run.cluster.network().AddCut({server}, {peer}, CutKind::kReset, 1min);
      run.cluster.network().AddCut({peer}, {server}, CutKind::kReset, 1min);
    }
    run.scheduler.RunFor(3s);
    EXPECT_EQ(runtime::ServerSet(GetHead(run).view()).ListServers(),
              (std::vector{NodeId(0), NodeId(2)}));
  });
}

TEST(IsolatedServerTest, ControllerRelaysTheCheckpointsOfAViewOfOne) {
  for (uint64_t seed = 7; seed <= 9; ++seed) {
    EXPECT_TRUE(CompletesCheckpointAfterIsolation(seed, /*peer_downtime=*/2s)) << "seed " << seed;
  }
}

// A controller relays only new checkpoints.
TEST(KnownIssueTest, LostCopyOfASnapshotIsNotReplacedFromAnIsolatedServer) {
  RunSeed(7, {.partition_count = 1, .checkpoint_interval = 1s}, [](Simulation& run) {
    AdminClient admin(run);
    CreateSnapshot(run, admin);
    const std::vector peers = {NodeId(1), NodeId(2)};
    run.cluster.network().AddCut({NodeId(0)}, peers, CutKind::kReset, 1min);
    run.cluster.network().AddCut(peers, {NodeId(0)}, CutKind::kReset, 1min);
    for (const NodeId peer : peers) {
      run.cluster.Kill(peer, Crash::kPower, 2s);
      run.cluster.GetMachine(peer).disk.RestoreImage({});
    }
    run.scheduler.RunFor(20s);
    EXPECT_EQ(admin.Call(MakeAdminRequest(wire::AdminRequest::READ_STATE))->snapshots(0).health(),
              wire::SnapshotReport::UNDER_REPLICATED);
  });
}

// The coordinator names only reporting servers as sources, and server-0 writes no checkpoints.
TEST(KnownIssueTest, ServerCopiesNothingFromPeersThatNoControllerReaches) {
  RunSeed(GetFirstSeed(), {.partition_count = 1, .replica_count = 6, .checkpoint_interval = 1s},
          [](Simulation& run) {
            std::vector<NodeId> peers = run.cluster.topology().servers();
            std::erase(peers, NodeId(0));
            std::vector<NodeId> others = run.cluster.ListNodes();
            std::erase_if(others,
                          [&](NodeId node) { return run.cluster.topology().IsServer(node); });
            run.scheduler.RunFor(5s);
            run.cluster.Kill(NodeId(0), Crash::kProcess, 1s);
            run.cluster.network().AddCut(peers, others, CutKind::kDrop, 30s);
            run.cluster.network().AddCut(others, peers, CutKind::kDrop, 30s);
            run.scheduler.RunFor(10s);
            run.clients.TakeCounters();
            run.scheduler.RunFor(19s);
            EXPECT_EQ(run.clients.counters().served_score_count, 0);
            run.ExpectProgress();
          });
}

// A new coordinator starts no rollback until the servers have had 1.2 s to report.
TEST(KnownIssueTest, TakeoverEverySecondPreventsARollback) {
  RunSeed(1, {}, [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    for (int count = 0; count < 20; ++count) {
      const uint64_t epoch = run.cluster.decision().epoch();
      run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 100ms);
      if (count == 0) admin.Start(MakeRollback(snapshot.version()));
      ASSERT_TRUE(
          run.scheduler.RunUntil([&] { return run.cluster.decision().epoch() > epoch; }, 10s));
      run.scheduler.RunFor(1s);
    }
    EXPECT_FALSE(admin.is_idle());
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return admin.is_idle(); }, 10s));
  });
}

// Without a fault, AddHeavyTrainingLoad gets a few scores refused in some seeds.
constexpr uint64_t kMaxRefusedScoreCount = 20;

// journal/bug-half-power-loss-refuses-scores.md
// The servers that are the last of their group become `slowdown_factor` times slower.
uint64_t CountRefusalsAfterHalfPowerLoss(uint64_t seed, int slowdown_factor = 1) {
  uint64_t refused_score_count = 0;
  const auto run_scenario = [&](Simulation& run) {
    AddHeavyTrainingLoad(run);
    run.scheduler.RunFor(run.scheduler.DrawDuration(4s, 5s));
    run.clients.TakeCounters();
    // The groups keep five and one of their six servers in turn.
    const runtime::Topology& topology = run.cluster.topology();
    for (uint32_t index = 0; index < topology.partition_count; ++index) {
      std::vector<NodeId> members = topology.ListGroupMembers(PartitionId(index));
      while (members.size() > (index % 2 == 0 ? 5 : 1)) {
        const NodeId server = run.scheduler.DrawElement(members);
        std::erase(members, server);
        run.cluster.Kill(server, Crash::kPower, 1min);
      }
      if (members.size() == 1)
        run.cluster.GetMachine(members.front()).slice_duration *= slowdown_factor;
    }
    run.scheduler.RunFor(5s);
    refused_score_count = run.clients.counters().refused_score_count;
  };
  RunSeed(seed, MakeLongStepOptions(), run_scenario);
  return refused_score_count;
}

TEST(HalfPowerLossTest, RefusesNoBurstOfScores) {
  for (const uint64_t seed : ListSeeds(8)) {
    EXPECT_LE(CountRefusalsAfterHalfPowerLoss(seed), kMaxRefusedScoreCount) << "seed " << seed;
  }
}

// The gateways send a group's last server more passes than it completes. Without a slowdown, about
// one seed in 100 shows it.
TEST(HalfPowerLossTest, KnownIssueLastServersLetScoresTimeOut) {
  const auto has_burst = [](uint64_t seed) {
    return CountRefusalsAfterHalfPowerLoss(seed, /*slowdown_factor=*/2) > kMaxRefusedScoreCount;
  };
  ExpectKnownViolation(1, has_burst);
}

}  // namespace
}  // namespace neurocut::simulation
