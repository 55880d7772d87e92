// Single faults that clients must hardly notice. All bounds are in simulated time.
#include "dataflow/role_assignment.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

class AvailabilityTest : public testing::TestWithParam<ClusterOptions> {
 protected:
  ~AvailabilityTest() override {
    fmt::print("longest commit gap {:.0f} ms, slowest score {:.0f} ms\n",
               ToMilliseconds(max_commit_gap_), ToMilliseconds(max_score_latency_));
  }

  // `inject` starts the fault. The bounds hold for the `duration` that follows.
  void ExpectAvailability(Duration duration, absl::FunctionRef<void(Simulation&)> inject) {
    RunScenario(
        GetParam(),
        [&](Simulation& simulation) {
          Scheduler& scheduler = simulation.scheduler;
          inject(simulation);
          scheduler.RunFor(duration);
          const ClientCounters counters = simulation.clients.TakeCounters();
          const Duration gap = simulation.history.TakeMaxCommitGap();
          scheduler.Expect(counters.refused_score_count == 0 && counters.served_score_count != 0,
                           "{} scores were refused", counters.refused_score_count);
          scheduler.Expect(counters.acknowledged_batch_count != 0, "no batch was acknowledged");
          scheduler.Expect(gap < 1s, "no step committed for {:.3f} s", ToSeconds(gap));
          max_commit_gap_ = std::max(max_commit_gap_, gap);
          max_score_latency_ = std::max(max_score_latency_, counters.max_score_latency);
        },
        1);
  }

 private:
  Duration max_commit_gap_{};
  Duration max_score_latency_{};
};

NodeId DrawServer(Simulation& simulation) {
  return NodeId(
      simulation.scheduler.random().DrawBelow(simulation.cluster.topology().server_count()));
}

// It routes a pass of every step.
NodeId GetFirstRouter(Simulation& simulation) {
  const dataflow::RoleAssignment roles(simulation.cluster.topology(), simulation.cluster.tuning());
  return roles.training_routers().front();
}

NodeId GetFollower(Simulation& simulation) {
  std::vector<NodeId> controllers = simulation.cluster.topology().ListControllers();
  std::erase(controllers, simulation.cluster.GetCoordinator());
  return simulation.scheduler.DrawElement(controllers);
}

// Cuts one direction or both.
void Cut(Simulation& simulation, const std::vector<NodeId>& first,
         const std::vector<NodeId>& second, Duration duration) {
  const uint64_t direction = simulation.scheduler.random().DrawBelow(3);
  simulation.scheduler.Trace("fault: cut {} of {}", direction,
                             runtime::DescribeNodes(simulation.cluster.topology(), first));
  SimulatedNetwork& network = simulation.cluster.network();
  if (direction != 0) network.AddCut(first, second, CutKind::kDrop, duration);
  if (direction != 1) network.AddCut(second, first, CutKind::kDrop, duration);
}

TEST_P(AvailabilityTest, ServerPausedForTwoSeconds) {
  ExpectAvailability(5s, [](Simulation& run) { run.cluster.Pause(DrawServer(run), 2s); });
}

TEST_P(AvailabilityTest, ServerPausedForTwentySeconds) {
  ExpectAvailability(23s, [](Simulation& run) { run.cluster.Pause(DrawServer(run), 20s); });
}

TEST_P(AvailabilityTest, ReturningControllerLeavesTheCoordinatorAlone) {
  ExpectAvailability(1s, [](Simulation& run) {
    const NodeId coordinator = run.cluster.GetCoordinator();
    const NodeId follower = GetFollower(run);
    // Its link from the coordinator is the last to return.
    for (const NodeId peer : run.cluster.topology().ListControllers()) {
      if (peer == follower) continue;
      run.cluster.network().AddCut({peer}, {follower}, CutKind::kDrop,
                                   peer == coordinator ? 3500ms : 3s);
    }
    run.scheduler.RunFor(5s);
    EXPECT_EQ(run.cluster.GetCoordinator(), coordinator);
  });
}

TEST_P(AvailabilityTest, ServerKilled) {
  ExpectAvailability(
      5s, [](Simulation& run) { run.cluster.Kill(DrawServer(run), Crash::kProcess, 2s); });
}

TEST_P(AvailabilityTest, ServerLosesPower) {
  ExpectAvailability(5s, [](Simulation& run) {
    const NodeId server = DrawServer(run);
    run.cluster.Kill(server, Crash::kPower, run.scheduler.DrawDuration(10ms, 2s));
  });
}

TEST_P(AvailabilityTest, ServerCutOff) {
  ExpectAvailability(
      7s, [](Simulation& run) { Cut(run, {DrawServer(run)}, run.cluster.ListNodes(), 4s); });
}

TEST_P(AvailabilityTest, ServerIsSlow) {
  ExpectAvailability(10s, [](Simulation& run) {
    int& slowdown = run.cluster.GetMachine(DrawServer(run)).cpu_slowdown;
    slowdown = 30 << run.scheduler.random().DrawBelow(7);
    run.scheduler.Trace("fault: a server is {} times slower", slowdown);
    run.scheduler.Schedule(8s, [&slowdown] { slowdown = 1; });
  });
}

TEST_P(AvailabilityTest, ServerFlaps) {
  ExpectAvailability(3s, [](Simulation& run) {
    const NodeId server = DrawServer(run);
    const Duration period = run.scheduler.DrawDuration(100ms, 2s);
    for (const TimePoint end = run.scheduler.now() + 10s; run.scheduler.now() < end;) {
      run.cluster.Pause(server, period * 2 / 3);
      run.scheduler.RunFor(period);
      if (!run.scheduler.failure().empty()) return;
    }
  });
}

TEST_P(AvailabilityTest, CutBetweenServersOfOneModelReplica) {
  ExpectAvailability(10s, [](Simulation& run) { Cut(run, {NodeId(0)}, {NodeId(2)}, 8s); });
}

TEST_P(AvailabilityTest, CutBetweenServersOfOneGroup) {
  ExpectAvailability(10s, [](Simulation& run) {
    const auto& members = run.cluster.topology().ListGroupMembers(PartitionId(1));
    Cut(run, {members[0]}, {members[2]}, 8s);
  });
}

TEST_P(AvailabilityTest, CoordinatorPaused) {
  ExpectAvailability(5s,
                     [](Simulation& run) { run.cluster.Pause(run.cluster.GetCoordinator(), 2s); });
}

TEST_P(AvailabilityTest, CoordinatorKilled) {
  ExpectAvailability(5s, [](Simulation& run) {
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kPower,
                     run.scheduler.DrawDuration(10ms, 2s));
  });
}

TEST_P(AvailabilityTest, CoordinatorCutOff) {
  ExpectAvailability(7s, [](Simulation& run) {
    Cut(run, {run.cluster.GetCoordinator()}, run.cluster.ListNodes(), 4s);
  });
}

TEST_P(AvailabilityTest, CutBetweenCoordinatorAndOneController) {
  ExpectAvailability(7s, [](Simulation& run) {
    Cut(run, {run.cluster.GetCoordinator()}, {GetFollower(run)}, 5s);
  });
}

TEST_P(AvailabilityTest, CutBetweenCoordinatorAndRouter) {
  ExpectAvailability(7s, [](Simulation& run) {
    Cut(run, {run.cluster.GetCoordinator()}, {GetFirstRouter(run)}, 5s);
  });
}

TEST_P(AvailabilityTest, CutBetweenOtherControllerAndRouter) {
  ExpectAvailability(
      5s, [](Simulation& run) { Cut(run, {GetFollower(run)}, {GetFirstRouter(run)}, 3s); });
}

TEST_P(AvailabilityTest, OtherControllerPaused) {
  ExpectAvailability(5s, [](Simulation& run) { run.cluster.Pause(GetFollower(run), 2s); });
}

TEST_P(AvailabilityTest, OtherControllerKilled) {
  ExpectAvailability(
      5s, [](Simulation& run) { run.cluster.Kill(GetFollower(run), Crash::kProcess, 2s); });
}

TEST_P(AvailabilityTest, DiskOfCoordinatorIsFull) {
  ExpectAvailability(7s, [](Simulation& run) {
    SimulatedDisk& disk = run.cluster.GetMachine(run.cluster.GetCoordinator()).disk;
    disk.set_full(true);
    run.scheduler.Schedule(5s, [&disk] { disk.set_full(false); });
  });
}

TEST_P(AvailabilityTest, DisksOfAMinorityOfControllersHang) {
  ExpectAvailability(7s, [](Simulation& run) {
    const dataflow::RoleAssignment roles(run.cluster.topology(), run.cluster.tuning());
    const dataflow::Route route =
        roles.GetLogRoute(GetFirstRouter(run), run.cluster.GetCoordinator());
    for (const NodeId controller : std::span(route.nodes).first(route.nodes.size() / 2)) {
      Machine& machine = run.cluster.GetMachine(controller);
      machine.read_resume_time = machine.write_resume_time = run.scheduler.now() + 6s;
    }
  });
}

TEST_P(AvailabilityTest, ZoneLosesPower) {
  ExpectAvailability(7s, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kPower, 4s);
    for (uint32_t index = 0; index < topology.partition_count; ++index) {
      run.cluster.Kill(topology.GetServer(PartitionId(index), 1), Crash::kPower, 4s);
    }
  });
}

TEST_P(AvailabilityTest, RollingRestart) {
  ExpectAvailability(2s, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    std::vector<NodeId> nodes = topology.ListGroupMembers(PartitionId(0));
    std::ranges::copy(topology.ListControllers(), std::back_inserter(nodes));
    for (const NodeId node : nodes) {
      run.cluster.Kill(node, Crash::kProcess, 100ms);
      run.ExpectProgress();
    }
  });
}

TEST_P(AvailabilityTest, FloodOfDuplicates) {
  ExpectAvailability(2s, [](Simulation& run) {
    for (int index = 0; index < 40; ++index) {
      run.clients.AddProducer({.interval = 1ms, .duplicate_probability = 1});
    }
    run.scheduler.RunFor(1s);
    run.scheduler.Expect(run.clients.counters().duplicate_count > 400, "too few duplicates");
  });
}

TEST_P(AvailabilityTest, FloodOfRowsOverTheWorkLimit) {
  ExpectAvailability(2s, [](Simulation& run) {
    for (int index = 0; index < 40; ++index) {
      run.clients.AddProducer({.interval = 1ms, .heavy_row_probability = 1});
    }
    run.scheduler.RunFor(500ms);
    run.scheduler.Expect(run.clients.counters().rejected_batch_count > 100, "too few rejections");
  });
}

INSTANTIATE_TEST_SUITE_P(Placements, AvailabilityTest,
                         testing::Values(ClusterOptions{.partition_count = 3},
                                         ClusterOptions{.partition_count = 10,
                                                        .controller_count = 5},
                                         MakeLayerPlacement({{2, 3}, {2, 2}, {1, 5}}),
                                         // This one has dedicated trainers.
                                         MakeLayerPlacement({{2, 3}, {1, 6}, {1, 8}})));

// Virtual machines on shared hosts stall for up to 100 ms, and among many one always does.
TEST(NoisyMachinesTest, ShortStallsRemoveNoServer) {
  const ClusterOptions options{.partition_count = 20,
                               .replica_count = 5,
                               .controller_count = 5,
                               .links = {.min_delay = 500us, .max_delay = 4500us}};
  RunScenario(options, [](Simulation& run) {
    const auto count_removals = [&run] {
      return run.coverage.GetCount(Branch::kSilentServerRemoved) +
             run.coverage.GetCount(Branch::kStragglerRemoved) +
             run.coverage.GetCount(Branch::kBrokenLinkFound) +
             run.coverage.GetCount(Branch::kCoordinatorChange);
    };
    const uint64_t initial_count = count_removals();
    for (int index = 0; index < 100; ++index) {
      for (const NodeId node : run.cluster.ListNodes()) {
        if (run.scheduler.random().DrawBool(0.05))
          run.cluster.Pause(node, run.scheduler.DrawDuration(50ms, 100ms));
      }
      run.scheduler.RunFor(110ms);
    }
    EXPECT_EQ(count_removals(), initial_count);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  });
}

}  // namespace
}  // namespace neurocut::simulation
