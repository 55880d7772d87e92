// The attempt of a rollback has no batches, so it cannot be split.
#include "tests/simulation/admin_scenario.h"

namespace neurocut::simulation {
namespace {

// The paused server is the only one of its group, so the attempt waits for it.
TEST(SlowRollbackTest, AttemptIsNotSplit) {
  RunScenario({.replica_count = 1}, [](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    const uint64_t split_count = run.coverage.GetCount(Branch::kStepSplit);
    bool is_paused = false;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (message.prepare().has_rollback_id() && !std::exchange(is_paused, true)) {
        run.scheduler.Schedule(0s, [&run, receiver] { run.cluster.Pause(receiver, 1200ms); });
      }
      return true;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor({});
    EXPECT_TRUE(is_paused);
    EXPECT_EQ(run.coverage.GetCount(Branch::kStepSplit), split_count);
  });
}

}  // namespace
}  // namespace neurocut::simulation
