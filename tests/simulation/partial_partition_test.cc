// Cuts that leave every server in contact with the coordinator. Bounds are in simulated time.
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// Drops what a random half of the other servers send to each server of the last model replica.
void CutHalfOfOneReplicasLinks(Simulation& simulation, Duration duration) {
  const runtime::Topology& topology = simulation.cluster.topology();
  const NodeId first_receiver(topology.server_count() - topology.partition_count);
  for (NodeId receiver = first_receiver; receiver.value() < topology.server_count();
       receiver = receiver.GetNext()) {
    for (NodeId sender; sender < first_receiver; sender = sender.GetNext()) {
      if (!simulation.scheduler.random().DrawBool(0.5)) continue;
      simulation.cluster.network().AddCut({sender}, {receiver}, CutKind::kDrop, duration);
    }
  }
}

class PartialPartitionTest : public testing::TestWithParam<uint32_t> {};

TEST_P(PartialPartitionTest, ServiceContinuesOnceTheBrokenLinksAreKnown) {
  const auto run_scenario = [](Simulation& simulation) {
    CutHalfOfOneReplicasLinks(simulation, 25s);
    simulation.scheduler.RunFor(5s);
    const Duration first_gap = simulation.history.TakeMaxCommitGap();
    simulation.clients.TakeCounters();
    simulation.scheduler.RunFor(20s);
    const Duration later_gap = simulation.history.TakeMaxCommitGap();
    const ClientCounters counters = simulation.clients.TakeCounters();
    fmt::print("longest commit gap {:.0f} ms at first, {:.0f} ms later; {} batches acknowledged\n",
               ToMilliseconds(first_gap), ToMilliseconds(later_gap),
               counters.acknowledged_batch_count);
    EXPECT_GT(counters.acknowledged_batch_count, 100);
    EXPECT_EQ(counters.refused_score_count, 0);
    EXPECT_LT(ToSeconds(later_gap), 2);
  };
  RunScenario({.partition_count = GetParam()}, run_scenario, 3);
}

INSTANTIATE_TEST_SUITE_P(PartitionCounts, PartialPartitionTest, testing::Values(2, 4, 6));

}  // namespace
}  // namespace neurocut::simulation
