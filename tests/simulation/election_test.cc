// Which controller coordinates when links fail. All bounds are in simulated time.
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

constexpr uint32_t kZoneCount = 3;

class ElectionTest : public testing::TestWithParam<uint32_t> {
 protected:
  static void RunInThreeZones(absl::FunctionRef<void(Simulation&)> scenario) {
    RunScenario({.partition_count = 4, .controller_count = GetParam(), .gateway_count = kZoneCount},
                scenario);
  }
};

uint64_t GetEpoch(const Simulation& run) { return run.cluster.decision().epoch(); }

// The first candidate after the coordinator.
NodeId GetSuccessor(const Simulation& run) {
  const runtime::Topology& topology = run.cluster.topology();
  return topology.GetController((topology.GetControllerIndex(run.cluster.GetCoordinator()) + 1) %
                                topology.controller_count);
}

void CutLinks(Simulation& run, NodeId node, const std::vector<NodeId>& peers, Duration duration,
              CutKind kind = CutKind::kDrop) {
  run.cluster.network().AddCut({node}, peers, kind, duration);
  run.cluster.network().AddCut(peers, {node}, kind, duration);
}

// The coordinator, its successor if there are 5 controllers, and the last gateway and model
// replica.
std::vector<NodeId> ListCoordinatorZone(const Simulation& run) {
  const runtime::Topology& topology = run.cluster.topology();
  std::vector<NodeId> zone = {run.cluster.GetCoordinator(), topology.GetGateway(kZoneCount - 1)};
  if (topology.controller_count == 5) zone.push_back(GetSuccessor(run));
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    zone.push_back(topology.GetServer(PartitionId(index), kZoneCount - 1));
  }
  return zone;
}

// Models TCP under 30% packet loss: the link stalls for a retransmission timeout of 200 ms, which
// doubles whenever the retransmission is lost too.
void StallLinkUntil(Simulation& run, NodeId node, NodeId peer, TimePoint end_time) {
  run.scheduler.Schedule(run.scheduler.DrawDuration(100ms, 600ms), [=, &run] {
    if (run.scheduler.now() >= end_time) return;
    Duration stall = 200ms;
    while (stall < 3s && run.scheduler.random().DrawBool(0.3)) stall = 2 * stall + 200ms;
    CutLinks(run, node, {peer}, stall, CutKind::kDelay);
    run.scheduler.Schedule(stall, [=, &run] { StallLinkUntil(run, node, peer, end_time); });
  });
}

// Expects training in seconds 10 to 20 of a fault that has just begun.
void ExpectTraining(Simulation& run, uint64_t max_takeover_count) {
  const uint64_t initial_epoch = GetEpoch(run);
  run.scheduler.RunFor(10s);
  run.clients.TakeCounters();
  run.clients.set_producing(true);
  // The earlier producers may be waiting for a gateway that is cut off.
  for (int index = 0; index < 8; ++index) run.clients.AddProducer({.interval = 300ms});
  run.scheduler.RunFor(10s);
  const uint64_t batch_count = run.clients.counters().acknowledged_batch_count;
  const uint64_t takeover_count = GetEpoch(run) - initial_epoch;
  fmt::print("{} takeovers, {} batches acknowledged\n", takeover_count, batch_count);
  EXPECT_GT(batch_count, 5);
  EXPECT_LE(takeover_count, max_takeover_count);
}

TEST_P(ElectionTest, CutBetweenTwoControllersCausesNoTakeover) {
  RunInThreeZones([](Simulation& run) {
    run.clients.set_producing(false);  // Idle commits are as infrequent as those of long steps.
    CutLinks(run, run.cluster.GetCoordinator(), {GetSuccessor(run)}, 20s);
    ExpectTraining(run, /*max_takeover_count=*/0);
  });
}

TEST_P(ElectionTest, StallsOfSingleLinksCauseNoTakeover) {
  RunInThreeZones([](Simulation& run) {
    const uint64_t initial_epoch = GetEpoch(run);
    for (const NodeId peer : run.cluster.ListNodes()) {
      CutLinks(run, run.cluster.GetCoordinator(), {peer}, 300ms, CutKind::kDelay);
      run.scheduler.RunFor(400ms);
    }
    run.scheduler.RunFor(2s);
    EXPECT_EQ(GetEpoch(run), initial_epoch);
  });
}

TEST_P(ElectionTest, FailedGatewaysAndServersCauseNoTakeover) {
  RunInThreeZones([](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    const uint64_t initial_epoch = GetEpoch(run);
    for (uint32_t index = 0; index < 2; ++index) {
      run.cluster.Pause(topology.GetGateway(index), 5s);
      run.cluster.Pause(topology.GetServer(PartitionId(0), index), 5s);
    }
    run.scheduler.RunFor(8s);
    EXPECT_EQ(GetEpoch(run), initial_epoch);
  });
}

TEST_P(ElectionTest, CoordinatorCutOffFromTheHealthyGatewaysResigns) {
  RunInThreeZones([](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    run.cluster.Pause(topology.GetGateway(2), 20s);
    CutLinks(run, run.cluster.GetCoordinator(), {topology.GetGateway(0), topology.GetGateway(1)},
             20s);
    ExpectTraining(run, /*max_takeover_count=*/1);
  });
}

TEST_P(ElectionTest, CoordinatorCutOffFromOneGroupResigns) {
  RunInThreeZones([](Simulation& run) {
    CutLinks(run, run.cluster.GetCoordinator(),
             run.cluster.topology().ListGroupMembers(PartitionId(0)), 20s);
    ExpectTraining(run, /*max_takeover_count=*/1);
  });
}

TEST_P(ElectionTest, RoleLeavesAZoneWithPacketLossAndPauses) {
  RunInThreeZones([](Simulation& run) {
    const std::vector<NodeId> zone = ListCoordinatorZone(run);
    for (const NodeId node : zone) {
      for (const NodeId peer : run.cluster.ListNodes()) {
        if (std::ranges::count(zone, peer) != 0) continue;
        StallLinkUntil(run, node, peer, run.scheduler.now() + 20s);
      }
      run.scheduler.Schedule(run.scheduler.DrawDuration(1s, 19s),
                             [&run, node] { run.cluster.Pause(node, 300ms); });
    }
    ExpectTraining(run, /*max_takeover_count=*/4);
    EXPECT_EQ(std::ranges::count(zone, run.cluster.GetCoordinator()), 0);
  });
}

TEST_P(ElectionTest, TrainingContinuesWhenTheCoordinatorZoneLosesHalfOfItsLinks) {
  RunInThreeZones([](Simulation& run) {
    for (const NodeId node : ListCoordinatorZone(run)) {
      std::vector<NodeId> peers = run.cluster.ListNodes();
      std::erase_if(peers, [&run](NodeId) { return run.scheduler.random().DrawBool(0.5); });
      CutLinks(run, node, peers, 20s);
    }
    ExpectTraining(run, /*max_takeover_count=*/3);
  });
}

// Sends a new batch through the gateway, and returns whether it is acknowledged in time.
bool TrainThroughGateway(Simulation& run, NodeId gateway, uint64_t sequence) {
  model::RowBatch rows;
  NEUROCUT_CHECK(rows.AppendRow({}, run.model->settings().input_count()).ok());
  const runtime::TrainRequest batch{fmt::format("gateway-{}", gateway.value()), sequence,
                                    rows.Encode(), std::string(1, '\0')};
  const auto status = std::make_shared<std::optional<Status>>();
  run.history.ObserveTrainRequest(batch);
  run.cluster.CallGateway(gateway, [=](runtime::GatewayService& service) {
    service.Train(batch,
                  [=](const StatusOr<runtime::TrainReply>& reply) { *status = reply.status(); });
  });
  EXPECT_TRUE(run.scheduler.RunUntil([&] { return status->has_value(); }, 15s));
  return status->has_value() && (*status)->ok();
}

TEST(RelayTest, GatewayThatReachesOnlyOtherControllersTrains) {
  RunScenario({.gateway_count = 3}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    for (uint32_t index = 0; index < 3; ++index) {
      CutLinks(run, topology.GetController(index), {topology.GetGateway(index)}, 50s);
    }
    run.scheduler.RunFor(10s);
    for (uint64_t sequence = 0; sequence < 3; ++sequence) {
      for (uint32_t index = 0; index < 3; ++index) {
        EXPECT_TRUE(TrainThroughGateway(run, topology.GetGateway(index), sequence));
      }
    }
  });
}

// The parameter is the lead of the nodes' epoch over the coordinator's.
class ForeignEpochTest : public testing::TestWithParam<uint64_t> {};

// The hint stands for one from controllers that ran on other data directories.
TEST_P(ForeignEpochTest, ReportAfterTheElectionCausesAnotherElection) {
  RunScenario({.gateway_count = 1}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    wire::CoordinatorHint hint;
    hint.set_epoch(GetEpoch(run) + GetParam());
    hint.set_coordinator(GetSuccessor(run).value());
    std::set<NodeId> uninformed_nodes;
    for (const NodeId node : run.cluster.ListNodes()) {
      if (topology.GetRole(node) == runtime::Role::kController) continue;
      run.cluster.Kill(node, Crash::kProcess, 5s);
      uninformed_nodes.insert(node);
    }
    const auto inform_started_nodes = [&] {
      std::erase_if(uninformed_nodes, [&](NodeId node) {
        if (!run.cluster.IsUp(node)) return false;
        wire::Envelope message;
        *message.mutable_coordinator_hint() = hint;
        run.cluster.Deliver(NodeId(hint.coordinator()), node, message);
        return true;
      });
      return uninformed_nodes.empty();
    };
    ASSERT_TRUE(run.scheduler.RunUntil(inform_started_nodes, 10s));
    run.scheduler.RunFor(5s);
    EXPECT_GT(GetEpoch(run), hint.epoch());
  });
}

INSTANTIATE_TEST_SUITE_P(EpochLeads, ForeignEpochTest, testing::Values(0, 1000));

INSTANTIATE_TEST_SUITE_P(ControllerCounts, ElectionTest, testing::Values(3, 5));

}  // namespace
}  // namespace neurocut::simulation
