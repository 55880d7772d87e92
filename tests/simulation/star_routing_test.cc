// Scoring in which the gateway carries the activations between the partitions.
#include <map>
#include <ranges>

#include "tests/simulation/random_run.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// For an interceptor: delivers `message` after `delay`, and returns false to drop the original.
bool DelayMessage(Simulation& simulation, Duration delay, NodeId sender, NodeId receiver,
                  const wire::Envelope& message) {
  simulation.scheduler.Schedule(
      delay, [=, &simulation] { simulation.cluster.Deliver(sender, receiver, message); });
  return false;
}

// Expects that no score is refused, and returns the highest latency.
Duration RunWithInterceptor(Simulation& simulation, Duration duration,
                            SimulatedCluster::Interceptor interceptor) {
  simulation.cluster.set_interceptor(std::move(interceptor));
  simulation.scheduler.RunFor(duration);
  simulation.cluster.set_interceptor(nullptr);
  const ClientCounters counters = simulation.clients.TakeCounters();
  EXPECT_EQ(counters.refused_score_count, 0);
  EXPECT_GT(counters.served_score_count, 20);
  return counters.max_score_latency;
}

std::unique_ptr<model::Network> MakeDeepModel(uint64_t /*seed*/) { return MakeDenseModel(101, 6); }

TEST(StarRoutingTest, PausedScorerDelaysNoScore) {
  const ClusterOptions options{
      .partition_count = 18, .replica_count = 6, .links = {.min_delay = 1800us, .max_delay = 2ms}};
  RunScenario(options, [&](Simulation& simulation) {
    // The first model replica scores.
    const NodeId server(simulation.scheduler.random().DrawBelow(options.partition_count));
    simulation.cluster.Pause(server, 2s);
    simulation.scheduler.RunFor(4s);
    const ClientCounters counters = simulation.clients.TakeCounters();
    EXPECT_EQ(counters.refused_score_count, 0);
    EXPECT_GT(counters.served_score_count, 20);
    // Each stage takes 4 ms, a hedge 7 ms, and a repeated version read 4 ms.
    EXPECT_LT(counters.max_score_latency, 40ms);
  });
}

TEST(StarRoutingTest, SlowGatewayDelegatesAndFallsBackToItsOwnPasses) {
  RunScenario({.partition_count = 6, .replica_count = 5}, [&](Simulation& simulation) {
    const NodeId slow_gateway = simulation.cluster.topology().GetGateway(0);
    bool drops_results = false;
    int result_count = 0;
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          if (receiver != slow_gateway) return true;
          if (message.has_delegated_result()) {
            ++result_count;
            return !drops_results;
          }
          return !message.has_round_reply() ||
                 DelayMessage(simulation, 15ms, sender, receiver, message);
        });
    for (const bool drops : {false, true}) {
      drops_results = drops;
      simulation.scheduler.RunFor(3s);
      const ClientCounters counters = simulation.clients.TakeCounters();
      EXPECT_GT(std::exchange(result_count, 0), 20);
      EXPECT_EQ(counters.refused_score_count, 0);
      EXPECT_GT(counters.served_score_count, 100);
      EXPECT_LT(counters.max_score_latency, 250ms);
    }
    simulation.cluster.set_interceptor(nullptr);
  });
}

TEST(StarRoutingTest, StageOfOverASecondCompletes) {
  const auto run_scenario = [](Simulation& simulation) {
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          return !message.has_round_reply() ||
                 DelayMessage(simulation, 1200ms, sender, receiver, message);
        });
    simulation.scheduler.RunFor(100ms);
    simulation.clients.TakeCounters();
    simulation.scheduler.RunFor(1500ms);
    EXPECT_GT(simulation.clients.TakeCounters().served_score_count, 0);
    simulation.cluster.set_interceptor(nullptr);
  };
  RunScenario({.partition_count = 17, .replica_count = 2}, run_scenario, 2,
              [](uint64_t) { return MakeDenseModel(2, 17); });
}

TEST(StarRoutingTest, LargePassIsNotRepeatedOnBusyServers) {
  RunScenario({.partition_count = 17, .replica_count = 2}, [](Simulation& simulation) {
    const runtime::Topology& topology = simulation.cluster.topology();
    simulation.clients.AddScorer(3ms);  // One request in 100 is large.
    std::map<std::tuple<uint64_t, uint64_t, PartitionId>, int> request_counts;
    simulation.cluster.set_interceptor(
        [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          if (const wire::RoundRequest& request = message.round_request(); request.is_large()) {
            ++request_counts[{request.pipeline_id(), request.round_index(),
                              topology.GetPartition(receiver)}];
          }
          const bool is_delayed =
              message.has_round_reply() ||
              (message.has_probe_reply() && topology.GetRole(receiver) == runtime::Role::kGateway &&
               topology.GetReplicaIndex(sender) == 0);
          return !is_delayed || DelayMessage(simulation, 300ms, sender, receiver, message);
        });
    simulation.scheduler.RunFor(2s);
    simulation.cluster.set_interceptor(nullptr);
    ASSERT_FALSE(request_counts.empty());
    EXPECT_EQ(std::ranges::max(std::views::values(request_counts)), 1);
  });
}

TEST(StarRoutingTest, LostMessagesAreResentToTheOnlyReplica) {
  RunScenario({.partition_count = 17, .replica_count = 1}, [](Simulation& simulation) {
    for (const auto kind : {wire::Envelope::kRoundRequest, wire::Envelope::kRoundReply}) {
      int message_count = 0;
      const Duration latency =
          RunWithInterceptor(simulation, 2s, [&](NodeId, NodeId, wire::Envelope& message) {
            return message.body_case() != kind || ++message_count != 30;
          });
      EXPECT_LT(latency, 350ms);
    }
  });
}

TEST(StarRoutingTest, DeepNetworkHasShortRoundsAndReplaysFewStages) {
  const auto run_scenario = [](Simulation& simulation) {
    int stage_count = 0;
    int replayed_stage_count = 0;
    const Duration latency = RunWithInterceptor(
        simulation, 2s, [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
          for (const wire::StageRequest& stage : message.round_request().stages()) {
            ++stage_count;
            if (stage.has_start()) replayed_stage_count += stage.inputs_size();
          }
          const bool is_delayed =
              message.has_round_reply() && simulation.scheduler.random().DrawBool(0.02);
          return !is_delayed || DelayMessage(simulation, 2ms, sender, receiver, message);
        });
    EXPECT_LT(latency, 200ms);
    EXPECT_LT(replayed_stage_count, stage_count);
  };
  RunScenario({.partition_count = 6, .replica_count = 5}, run_scenario, 1, MakeDeepModel);
}

TEST(StarRoutingTest, DelegatedPassesOfADeepNetworkComplete) {
  const auto run_scenario = [](Simulation& simulation) {
    // On these links a training step takes so long that versions would become stale.
    simulation.clients.set_producing(false);
    simulation.scheduler.RunFor(3s);
    ASSERT_EQ(simulation.clients.open_batch_count(), 0);
    simulation.clients.TakeCounters();
    const NodeId slow_gateway = simulation.cluster.topology().GetGateway(0);
    int pass_count = 0;
    int result_count = 0;
    RunWithInterceptor(simulation, 3s,
                       [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
                         if (message.has_delegated_pass()) ++pass_count;
                         if (message.has_delegated_result()) ++result_count;
                         return receiver != slow_gateway || !message.has_round_reply() ||
                                DelayMessage(simulation, 4ms, sender, receiver, message);
                       });
    EXPECT_GT(result_count, pass_count / 2);
    simulation.clients.set_producing(true);
  };
  RunScenario({.partition_count = 6,
               .replica_count = 5,
               .links = {.min_delay = 1300us, .max_delay = 1400us}},
              run_scenario, 1, MakeDeepModel);
}

// The servers would decline its version, and with it the other passes of the same round.
TEST(StarRoutingTest, DelayedDelegatedPassIsIgnored) {
  RunScenario({.partition_count = 6, .replica_count = 5}, [](Simulation& simulation) {
    const NodeId slow_gateway = simulation.cluster.topology().GetGateway(0);
    int pass_count = 0;
    int decline_count = 0;
    RunWithInterceptor(simulation, 8s,
                       [&](NodeId sender, NodeId receiver, wire::Envelope& message) {
                         if (message.has_delegated_pass()) {
                           ++pass_count;
                           return DelayMessage(simulation, 6s, sender, receiver, message);
                         }
                         if (!message.has_round_reply()) return true;
                         if (message.round_reply().results().empty()) ++decline_count;
                         return receiver != slow_gateway ||
                                DelayMessage(simulation, 15ms, sender, receiver, message);
                       });
    EXPECT_GT(pass_count, 0);
    EXPECT_EQ(decline_count, 0);
  });
}

TEST(StarRoutingTest, RandomFaultsKeepThePromises) {
  for (uint64_t seed = 1;
       const auto& shape : {std::pair(6, 5), {6, 6}, {17, 1}, {17, 2}, {18, 3}}) {
    EXPECT_EQ(RunSeed(seed++, {.shape = shape}).failure, "");
  }
}

}  // namespace
}  // namespace neurocut::simulation
