// Wide clusters on a slow network evaluate each scored row twice.
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

TEST(RedundancyTest, PausedScorerDelaysNoScore) {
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
    // A pass takes 20 ms, and a repeated version read 4 ms. A hedge would end after 47 ms.
    EXPECT_LT(counters.max_score_latency, 40ms);
  });
}

}  // namespace
}  // namespace neurocut::simulation
