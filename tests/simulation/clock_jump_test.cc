// A process can pause between any two readings of its clock, also within one event.
#include <sys/wait.h>
#include <unistd.h>

#include "tests/simulation/admin_scenario.h"

namespace neurocut::simulation {
namespace {

using ClockJumpTest = testing::TestWithParam<runtime::Role>;

NodeId DrawNode(Simulation& run, runtime::Role role) {
  if (role == runtime::Role::kController && run.scheduler.random().DrawBool(0.8)) {
    return NodeId(run.cluster.decision().coordinator());
  }
  return run.scheduler.DrawElement(run.cluster.topology().ListNodes(role));
}

TEST_P(ClockJumpTest, NodesSurvivePausesWithinEvents) {
  constexpr int kJumpCount = 60;
  const ClusterOptions options{.checkpoint_interval = 200ms};
  RunScenario(options, [&](Simulation& run) {
    AdminClient admin(run);
    admin.StartRandomRequests(3s, run.scheduler.now() + kJumpCount * 500ms);
    for (int index = 0; index < kJumpCount; ++index) {
      Machine& machine = run.cluster.GetMachine(DrawNode(run, GetParam()));
      machine.reads_until_clock_jump = run.scheduler.random().DrawBelow(200);
      machine.clock_jump = run.scheduler.DrawDuration(100ms, 5s);
      run.scheduler.RunFor(500ms);
      ASSERT_FALSE(machine.reads_until_clock_jump) << "jump " << index << " has not happened";
    }
    admin.FinishRequests();
  });
}

// Runs a copy of this process, in which the coordinator's clock jumps after `read_count` readings.
// Returns whether the copy went on without a crash or a violation.
bool SurvivesJumpInCopy(Simulation& run, uint64_t read_count) {
  const pid_t pid = fork();
  if (pid == 0) {
    Machine& machine = run.cluster.GetMachine(NodeId(run.cluster.decision().coordinator()));
    machine.reads_until_clock_jump = read_count;
    machine.clock_jump = 3s;  // It expires every report.
    run.scheduler.RunUntil([&] { return !machine.reads_until_clock_jump; }, 60ms);
    _exit(run.scheduler.failure().empty() ? 0 : 1);
  }
  int status = 0;
  return pid > 0 && waitpid(pid, &status, 0) == pid && status == 0;
}

// A random jump rarely falls between a check and its use, and then replaces the coordinator.
TEST(CoordinatorClockJumpTest, SurvivesAPauseAtEachReadingDuringASnapshot) {
  const auto run_scenario = [](Simulation& run) {
    AdminClient admin(run);
    run.cluster.GetMachine(NodeId(0)).disk_slowdown = 200;
    admin.Start(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT));
    run.scheduler.RunFor(200ms);
    // These readings span a round of the coordinator's supervision.
    for (uint64_t read_count = 0; read_count < 1000; ++read_count) {
      ASSERT_TRUE(SurvivesJumpInCopy(run, read_count)) << read_count;
    }
    admin.FinishRequests();
  };
  RunScenario({.partition_count = 1, .gateway_count = 1}, run_scenario, 3);
}

INSTANTIATE_TEST_SUITE_P(Roles, ClockJumpTest,
                         testing::Values(runtime::Role::kController, runtime::Role::kServer,
                                         runtime::Role::kGateway));

}  // namespace
}  // namespace neurocut::simulation
