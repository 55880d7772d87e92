// Steps that commit without a late replica, which then catches up inside the view.
#include <ranges>

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// Servers 0 and 1 of each group score, and servers 2 to 4 train.
const ClusterOptions kCluster = {.partition_count = 2, .replica_count = 5};
constexpr NodeId kScorer(0);

// Counts the events between its construction and its destruction.
class EventCounter final : public Observer {
 public:
  explicit EventCounter(SimulatedCluster& cluster) : cluster_(cluster) {
    cluster.AddObserver(*this);
  }
  ~EventCounter() override { cluster_.RemoveObserver(*this); }

  void OnLog(NodeId /*node*/, std::string_view message) override {
    if (message.contains("from the view")) ++eviction_count;
    if (message.contains("repeating an attempt")) ++repeated_attempt_count;
    if (message.contains("recovering version")) ++recovery_count;
    if (message.contains("from the checkpoint")) ++restore_count;
  }
  void OnDecision(const wire::Decision& decision, bool /*is_late*/) override {
    if (!decision.record().segments().empty()) ++step_count;
  }

  int eviction_count = 0;
  int repeated_attempt_count = 0;
  int recovery_count = 0;
  int restore_count = 0;
  int step_count = 0;

 private:
  SimulatedCluster& cluster_;
};

void DropDeltas(Simulation& run, NodeId server, bool drops_copies) {
  run.cluster.set_interceptor([=](NodeId /*sender*/, NodeId receiver, wire::Envelope& message) {
    const bool is_delta = message.has_shard_delta() || (drops_copies && message.has_delta_reply());
    return !is_delta || receiver != server;
  });
}

bool IsInView(Simulation& run, NodeId server) {
  return runtime::ServerSet(run.cluster.decision().record().view()).Contains(server);
}

TEST(LaggingReplicaTest, StepsCommitDuringAPauseAndTheReplicaStaysInTheView) {
  RunScenario(kCluster, [](Simulation& run) {
    const EventCounter events(run.cluster);
    run.cluster.Pause(kScorer, 450ms);
    run.scheduler.RunFor(450ms);
    EXPECT_GE(events.step_count, 5);
    run.scheduler.RunFor(3s);
    EXPECT_EQ(events.eviction_count, 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  });
}

TEST(LaggingReplicaTest, ReplicaWithoutTheOwnersDeltasCopiesThemFromAPeer) {
  RunScenario(kCluster, [](Simulation& run) {
    const EventCounter events(run.cluster);
    DropDeltas(run, kScorer, /*drops_copies=*/false);
    run.scheduler.RunFor(4s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_GE(events.step_count, 40);
    EXPECT_EQ(events.eviction_count, 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  });
}

TEST(LaggingReplicaTest, ReplicaThatCannotCatchUpLeavesTheView) {
  RunScenario(kCluster, [](Simulation& run) {
    DropDeltas(run, kScorer, /*drops_copies=*/true);
    run.scheduler.RunFor(2s);
    EXPECT_FALSE(IsInView(run, kScorer));
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.cluster.set_interceptor(nullptr);
  });
}

TEST(LaggingReplicaTest, ReportsBypassALeaderThatForwardsNone) {
  RunScenario(kCluster, [](Simulation& run) {
    const EventCounter events(run.cluster);
    run.cluster.set_interceptor(
        [&run](NodeId /*sender*/, NodeId receiver, wire::Envelope& message) {
          return !message.has_prepared() ||
                 run.cluster.topology().GetRole(receiver) != runtime::Role::kServer;
        });
    run.scheduler.RunFor(2s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_GE(events.step_count, 20);
    EXPECT_EQ(events.eviction_count + events.repeated_attempt_count, 0);
  });
}

TEST(LaggingReplicaTest, LeaderRepeatsALostReport) {
  RunScenario(kCluster, [](Simulation& run) {
    const EventCounter events(run.cluster);
    // The leader goes on waiting for this member, so it never answers that it is idle.
    std::optional<wire::AttemptId> attempt;
    run.cluster.set_interceptor([&](NodeId /*sender*/, NodeId receiver, wire::Envelope& message) {
      if (message.has_shard_delta() && receiver == kScorer) return false;
      if (!message.prepared().has_leader_trace()) return true;
      if (!attempt) attempt = message.prepared().attempt();
      return message.prepared().attempt() != *attempt;
    });
    run.scheduler.RunFor(2s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_EQ(events.repeated_attempt_count, 0);
    EXPECT_LT(ToSeconds(run.history.TakeMaxCommitGap()), 0.6);
  });
}

TEST(LaggingReplicaTest, GroupRecoversAStateThatOnlyLaggingReplicasSurvive) {
  RunScenario(kCluster, [](Simulation& run) {
    const EventCounter events(run.cluster);
    DropDeltas(run, kScorer, /*drops_copies=*/true);
    run.scheduler.RunFor(300ms);
    EXPECT_TRUE(IsInView(run, kScorer));
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      if (server != kScorer) run.cluster.Kill(server, Crash::kProcess, 500ms);
    }
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(1s);
    run.ExpectProgress();
    EXPECT_GE(events.recovery_count, 1);
  });
}

// The parameters are how the replicas with the newest state fail, and in how many groups.
class LaggingSurvivorTest : public testing::TestWithParam<std::tuple<Crash, uint32_t>> {};

TEST_P(LaggingSurvivorTest, RecomputesItsMissingStepsWithinASecond) {
  const auto [crash, group_count] = GetParam();
  const auto scenario = [&](Simulation& run) {
    const EventCounter events(run.cluster);
    const runtime::Topology& topology = run.cluster.topology();
    for (uint32_t index = 0; index < group_count; ++index) {
      const NodeId survivor = topology.ListGroupMembers(PartitionId(index)).front();
      run.cluster.network().AddCut(topology.ListGroupMembers(PartitionId(index)), {survivor},
                                   CutKind::kDrop, 400ms);
      const int step_count = events.step_count;
      ASSERT_TRUE(run.scheduler.RunUntil([&] { return events.step_count > step_count + 1; }, 1s));
    }
    for (uint32_t index = 0; index < group_count; ++index) {
      for (const NodeId server :
           topology.ListGroupMembers(PartitionId(index)) | std::views::drop(1)) {
        run.cluster.Kill(server, crash, 10s);
      }
    }
    run.scheduler.RunFor(3s);
    EXPECT_GE(events.recovery_count, 1);
    EXPECT_EQ(events.restore_count, 0);
    EXPECT_LT(ToSeconds(run.history.TakeMaxCommitGap()), 1);
    EXPECT_LT(ToSeconds(run.clients.counters().max_score_latency), 1);
  };
  RunScenario({.partition_count = 3, .replica_count = 5}, scenario, 4);
}

INSTANTIATE_TEST_SUITE_P(Faults, LaggingSurvivorTest,
                         testing::Combine(testing::Values(Crash::kProcess, Crash::kPower),
                                          testing::Values(1U, 2U)));

TEST(LaggingReplicaTest, PartialReplayOutlastsTheRetentionOfStates) {
  RunScenario(kCluster, [](Simulation& run) {
    const EventCounter events(run.cluster);
    const std::vector<NodeId> members = run.cluster.topology().ListGroupMembers(PartitionId(0));
    run.cluster.network().AddCut(members, {members.front()}, CutKind::kDrop, 400ms);
    const int step_count = events.step_count;
    ASSERT_TRUE(run.scheduler.RunUntil([&] { return events.step_count > step_count + 1; }, 1s));
    for (const NodeId server : members | std::views::drop(1)) {
      run.cluster.Kill(server, Crash::kProcess, 10s);
    }
    run.cluster.set_interceptor([](NodeId /*sender*/, NodeId /*receiver*/,
                                   wire::Envelope& message) { return !message.has_row_read(); });
    run.scheduler.RunFor(runtime::Tuning().storage.state_retention_duration + 500ms);
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(5s);
    EXPECT_GE(events.recovery_count, 1);
    EXPECT_EQ(events.restore_count, 0);
  });
}

TEST(LaggingReplicaTest, ReplicaCatchesUpUnderTheNextCoordinator) {
  RunScenario(kCluster, [](Simulation& run) {
    const EventCounter events(run.cluster);
    DropDeltas(run, kScorer, /*drops_copies=*/true);
    run.scheduler.RunFor(300ms);
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 2s);
    run.scheduler.RunFor(600ms);
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(3s);
    EXPECT_EQ(events.eviction_count + events.recovery_count, 0);
  });
}

}  // namespace
}  // namespace neurocut::simulation
