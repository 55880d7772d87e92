#include <gmock/gmock.h>

#include <numeric>

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using wire::AttemptTrace;
using wire::Wait;

const ClusterOptions kCluster = {.partition_count = 3, .replica_count = 4};

wire::ClusterReport FetchReport(Simulation& simulation) {
  const auto report = std::make_shared<std::optional<wire::ClusterReport>>();
  SimulatedCluster& cluster = simulation.cluster;
  cluster.CallGateway(cluster.topology().GetGateway(0), [report](runtime::GatewayService& service) {
    service.GetStatus([report](const StatusOr<runtime::StatusReply>& reply) {
      if (reply.ok()) *report = reply->report;
    });
  });
  EXPECT_TRUE(simulation.scheduler.RunUntil([&] { return report->has_value(); }, 5s));
  return report->value_or(wire::ClusterReport());
}

std::vector<uint32_t> ListLateNodes(const wire::ClusterReport& report) {
  std::vector<uint32_t> nodes;
  for (const wire::NodeReport& node : report.nodes()) {
    if (node.delays().tail_seconds() >= 0.05) nodes.push_back(node.node());
  }
  return nodes;
}

// Stalls the links of the next delta to the other servers, in a group with several owners.
class DeltaStaller final : public Observer {
 public:
  DeltaStaller(SimulatedCluster& cluster, Duration duration)
      : cluster_(cluster), duration_(duration) {}

  std::optional<NodeId> sender() const { return sender_; }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    if (message.has_prepare() && message.prepare().owner_count() > 1) {
      leader_ = NodeId(message.prepare().members(0));
    }
    if (sender_ || !message.has_shard_delta() || sender != leader_) return;
    sender_ = sender;
    for (const NodeId receiver : receivers.subspan(1)) {
      cluster_.network().AddCut({sender}, {receiver}, CutKind::kDelay, duration_);
    }
  }

 private:
  SimulatedCluster& cluster_;
  const Duration duration_;
  std::optional<NodeId> leader_;
  std::optional<NodeId> sender_;
};

TEST(StepTraceTest, QuietClusterHasEveryPhaseAndNoLateNode) {
  RunScenario(kCluster, [](Simulation& simulation) {
    simulation.scheduler.RunFor(4s);
    const wire::ClusterReport report = FetchReport(simulation);
    EXPECT_THAT(ListLateNodes(report), IsEmpty());
    const wire::StepDelayReport& delays = report.step_delays();
    for (int phase = 0; phase < AttemptTrace::DISCARDED; ++phase) {
      EXPECT_GT(delays.phase_seconds(phase), 0) << AttemptTrace::Phase_Name(phase);
    }
    EXPECT_EQ(delays.discarded_attempt_count(), 0);
    EXPECT_LT(std::reduce(delays.delay_seconds().begin(), delays.delay_seconds().end()),
              std::reduce(delays.phase_seconds().begin(), delays.phase_seconds().end()));
  });
}

TEST(StepTraceTest, OnlyTheSlowServerIsLateAndOnlyWhileItIsSlow) {
  RunScenario(
      kCluster,
      [](Simulation& simulation) {
        const NodeId server(simulation.scheduler.random().DrawBelow(12));
        for (int index = 0; index < 60; ++index) {
          simulation.cluster.StallHost(server, 90ms);
          simulation.scheduler.RunFor(100ms);
        }
        EXPECT_THAT(ListLateNodes(FetchReport(simulation)), ElementsAre(server.value()));
        simulation.scheduler.RunFor(10s);
        EXPECT_THAT(ListLateNodes(FetchReport(simulation)), IsEmpty());
      },
      4);
}

TEST(StepTraceTest, DiscardedAttemptCountsAgainstItsSuspect) {
  ClusterOptions options = kCluster;
  options.tuning.steps.max_retained_passes_per_trainer = 0;  // Otherwise none is discarded.
  RunScenario(options, [](Simulation& simulation) {
    struct LeaderPauser final : Observer {
      void OnSend(NodeId /*sender*/, std::span<const NodeId> receivers,
                  const wire::Envelope& message) override {
        if (leader || !message.has_prepare()) return;
        leader = receivers.front();
        cluster->Pause(*leader, 1s);
      }
      SimulatedCluster* cluster = nullptr;
      std::optional<NodeId> leader;
    } pauser;
    pauser.cluster = &simulation.cluster;
    simulation.cluster.AddObserver(pauser);
    simulation.scheduler.RunFor(2s);
    simulation.cluster.RemoveObserver(pauser);
    const AttemptTrace trace = FetchReport(simulation).step_delays().slowest_attempt();
    ASSERT_EQ(trace.waits_size(), 1);
    EXPECT_GE(trace.phase_us(AttemptTrace::DISCARDED), 120'000);
    EXPECT_EQ(trace.waits(0).kind(), Wait::FAILURE);
    EXPECT_EQ(NodeId(trace.waits(0).node()), pauser.leader);
  });
}

TEST(StepTraceTest, StalledDeltaCountsAgainstItsSenderAndNotItsReceiver) {
  RunScenario(kCluster, [](Simulation& simulation) {
    // Large steps have several owners in each group.
    for (int index = 0; index < 4; ++index) {
      simulation.clients.AddProducer({.interval = 1ms, .max_row_count = 1500});
    }
    simulation.scheduler.RunFor(500ms);
    DeltaStaller staller(simulation.cluster, 250ms);
    simulation.cluster.AddObserver(staller);
    simulation.scheduler.RunFor(500ms);
    simulation.cluster.RemoveObserver(staller);
    const AttemptTrace trace = FetchReport(simulation).step_delays().slowest_attempt();
    ASSERT_GT(trace.waits_size(), 0);
    EXPECT_GT(trace.phase_us(AttemptTrace::DELTAS), 240'000);
    for (const Wait& wait : trace.waits()) {
      const bool is_stalled = wait.kind() == Wait::DELTA && NodeId(wait.node()) == staller.sender();
      EXPECT_EQ(wait.delay_us() > 200'000, is_stalled) << trace.DebugString();
    }
  });
}

}  // namespace
}  // namespace neurocut::simulation
