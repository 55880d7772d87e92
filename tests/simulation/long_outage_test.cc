// Producers go on sending while no step can commit.
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// Pauses `nodes` for two minutes. The log of the last controller must not grow after 5 s.
void ExpectBoundedLog(Simulation& run, const std::vector<NodeId>& nodes) {
  const SimulatedDisk& disk =
      run.cluster.GetMachine(run.cluster.topology().ListControllers().back()).disk;
  for (const NodeId node : nodes) run.cluster.Pause(node, 120s);
  run.scheduler.RunFor(5s);
  const uint64_t byte_count = disk.CountBytes();
  run.clients.TakeCounters();
  run.scheduler.RunFor(114s);
  EXPECT_GT(run.clients.counters().unknown_outcome_count, 10);
  EXPECT_LE(disk.CountBytes(), byte_count);
  run.scheduler.RunFor(1s);
}

TEST(LongOutageTest, LogIsBoundedWithoutAMajorityOfControllers) {
  RunScenario({}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    ExpectBoundedLog(run, {topology.GetController(0), topology.GetController(1)});
  });
}

TEST(LongOutageTest, LogIsBoundedWithoutAReplicaGroup) {
  RunScenario({}, [](Simulation& run) {
    ExpectBoundedLog(run, run.cluster.topology().ListGroupMembers(PartitionId(0)));
  });
}

}  // namespace
}  // namespace neurocut::simulation
