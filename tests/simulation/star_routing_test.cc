// Scoring in which the gateway carries the activations between the partitions.
#include "tests/simulation/random_run.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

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
          if (!message.has_round_reply()) return true;
          simulation.scheduler.Schedule(
              15ms, [=, &simulation] { simulation.cluster.Deliver(sender, receiver, message); });
          return false;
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

TEST(StarRoutingTest, RandomFaultsKeepThePromises) {
  for (uint64_t seed = 1;
       const auto& shape : {std::pair(6, 5), {6, 6}, {17, 1}, {17, 2}, {18, 3}}) {
    EXPECT_EQ(RunSeed(seed++, {.shape = shape}).failure, "");
  }
}

}  // namespace
}  // namespace neurocut::simulation
