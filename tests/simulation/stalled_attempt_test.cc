// Faults that stall attempts, and in which no server can replace the failed ones.
#include <gmock/gmock.h>

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

using testing::Contains;
using testing::Not;
using testing::StartsWith;

class LogRecorder final : public Observer {
 public:
  explicit LogRecorder(SimulatedCluster& cluster) : cluster_(cluster) {
    cluster_.AddObserver(*this);
  }
  ~LogRecorder() override { cluster_.RemoveObserver(*this); }

  void OnLog(NodeId /*node*/, std::string_view message) override { lines_.emplace_back(message); }

  const std::vector<std::string>& lines() const { return lines_; }

 private:
  SimulatedCluster& cluster_;
  std::vector<std::string> lines_;
};

TEST(StalledAttemptTest, BrokenLinkWithoutReplicasRepeatsFewAttempts) {
  for (const CutKind kind : {CutKind::kDrop, CutKind::kReset}) {
    RunScenario({.partition_count = 3, .replica_count = 1}, [kind](Simulation& run) {
      const LogRecorder log(run.cluster);
      std::set<uint64_t> attempt_numbers;
      run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
        if (message.has_training_request()) {
          attempt_numbers.insert(message.training_request().attempt().number());
        }
        return true;
      });
      run.cluster.network().AddCut({NodeId(0)}, {NodeId(1), NodeId(2)}, kind, 60s);
      run.cluster.network().AddCut({NodeId(1), NodeId(2)}, {NodeId(0)}, kind, 60s);
      run.scheduler.RunFor(60s);
      run.cluster.set_interceptor(nullptr);
      EXPECT_LT(attempt_numbers.size(), 200);
      // A reset link also removes a server from the view, which returns for the next attempt.
      EXPECT_LT(log.lines().size(), kind == CutKind::kDrop ? 30 : 250) << log.lines().back();
    });
  }
}

// Its servers resume at slightly different times, as processes on busy cores do.
TEST(StalledAttemptTest, PausedGroupCostsTheOtherGroupsNoServer) {
  const auto run_scenario = [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    const PartitionId paused_partition(1);
    const LogRecorder log(run.cluster);
    const Duration pause_duration = run.scheduler.DrawDuration(500ms, 4s);
    for (const NodeId server : topology.ListGroupMembers(paused_partition)) {
      run.cluster.Pause(server, pause_duration + run.scheduler.DrawDuration(1ms, 30ms));
    }
    run.scheduler.RunFor(pause_duration + 2s);
    for (const std::string& line : log.lines()) {
      for (uint32_t index = 0; index < topology.server_count(); ++index) {
        const NodeId server(index);
        if (topology.GetPartition(server) == paused_partition) continue;
        const std::string& name = topology.GetName(server);
        EXPECT_FALSE(line.starts_with("removed") &&
                     (line.contains(name + " ") || line.contains(name + ",")))
            << line;
      }
    }
  };
  RunScenario({.partition_count = 4, .replica_count = 3}, run_scenario, /*default_seed_count=*/12);
}

// Its standby could train, but could not serve that gateway.
TEST(StalledAttemptTest, OnlyServerThatAGatewayReachesOutlastsShortPauses) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    const NodeId gateway = run.cluster.topology().GetGateway(0);
    run.cluster.network().AddCut({gateway}, {NodeId(1)}, CutKind::kDrop, 25s);
    run.scheduler.RunFor(5s);
    const LogRecorder log(run.cluster);
    for (int count = 0; count < 15; ++count) {
      run.cluster.Pause(NodeId(0), 400ms);
      run.scheduler.RunFor(run.scheduler.DrawDuration(900ms, 1200ms));
    }
    EXPECT_THAT(log.lines(), Not(Contains(StartsWith("removed server-0"))));
  });
}

}  // namespace
}  // namespace neurocut::simulation
