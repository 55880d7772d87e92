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

TEST(StarRoutingTest, RandomFaultsKeepThePromises) {
  for (uint64_t seed = 1;
       const auto& shape : {std::pair(6, 5), {6, 6}, {17, 1}, {17, 2}, {18, 3}}) {
    EXPECT_EQ(RunSeed(seed++, {.shape = shape}).failure, "");
  }
}

}  // namespace
}  // namespace neurocut::simulation
