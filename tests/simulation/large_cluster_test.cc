// Supervision of hundreds of servers. All bounds are in simulated time.
#include <map>

#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/node_changes.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

// Counts the messages of one type that the controllers send.
class ControllerMessageCounter final : public Observer {
 public:
  ControllerMessageCounter(SimulatedCluster& cluster, wire::Envelope::BodyCase type)
      : cluster_(cluster), type_(type) {
    cluster_.AddObserver(*this);
  }
  ~ControllerMessageCounter() override { cluster_.RemoveObserver(*this); }

  size_t count() const { return count_; }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    if (message.body_case() == type_ &&
        cluster_.topology().GetRole(sender) == runtime::Role::kController) {
      count_ += receivers.size();
    }
  }

 private:
  SimulatedCluster& cluster_;
  const wire::Envelope::BodyCase type_;
  size_t count_ = 0;
};

// Counts how often each server loads its partition's initial values.
class LoadCounter final : public Observer {
 public:
  explicit LoadCounter(SimulatedCluster& cluster) : cluster_(cluster) {
    cluster_.AddObserver(*this);
  }
  ~LoadCounter() override { cluster_.RemoveObserver(*this); }

  int max_count() const { return max_count_; }

  void OnLog(NodeId node, std::string_view message) override {
    if (message.starts_with("loaded ")) max_count_ = std::max(max_count_, ++counts_[node]);
  }

 private:
  SimulatedCluster& cluster_;
  std::map<NodeId, int> counts_;
  int max_count_ = 0;
};

class LargeClusterTest : public testing::Test {
 protected:
  void StartCluster(ClusterOptions options = {}) {
    options.partition_count = 4;
    options.replica_count = 32;
    run_.emplace(1, MakeSmallModel(1), options);
    ASSERT_TRUE(run_->scheduler.RunUntil(
        [&] { return runtime::ServerSet(GetHead(*run_).view()).ListServers() == servers(); }, 20s));
    run_->scheduler.RunFor(2s);
  }

  void TearDown() override { EXPECT_EQ(run_->scheduler.failure(), ""); }

  const std::vector<NodeId>& servers() const { return run_->cluster.topology().servers(); }

  std::vector<NodeId> FetchUnhealthyNodes() {
    const wire::ClusterReport report = FetchReport(*run_);
    EXPECT_EQ(report.nodes_size(), run_->cluster.topology().node_count());
    std::vector<NodeId> nodes;
    for (const wire::NodeReport& node : report.nodes()) {
      if (node.health() != wire::NodeReport::HEALTHY) nodes.emplace_back(node.node());
    }
    return nodes;
  }

  std::optional<Simulation> run_;
};

TEST_F(LargeClusterTest, StatusCostsTheCoordinatorOneProbeForEachGroup) {
  StartCluster();
  ControllerMessageCounter probes(run_->cluster, wire::Envelope::kProcessProbe);
  EXPECT_EQ(FetchUnhealthyNodes(), std::vector<NodeId>());
  EXPECT_LT(probes.count(), servers().size() / 4);
}

TEST_F(LargeClusterTest, StatusShowsExactlyTheServerThatHasJustLostPower) {
  StartCluster();
  // Some of them are the next relay of their group.
  const std::vector<NodeId> members = run_->cluster.topology().ListGroupMembers(PartitionId(0));
  for (const NodeId server : std::span(members).last(16)) {
    run_->cluster.Kill(server, Crash::kPower, 1s);
    EXPECT_EQ(FetchUnhealthyNodes(), std::vector{server});
    run_->scheduler.RunFor(2s);
    ASSERT_EQ(FetchUnhealthyNodes(), std::vector<NodeId>());
  }
}

TEST_F(LargeClusterTest, FewStatusesCostTheFollowersAPing) {
  StartCluster();
  ControllerMessageCounter replies(run_->cluster, wire::Envelope::kPingReply);
  ControllerMessageCounter desired_states(run_->cluster, wire::Envelope::kDesiredState);
  run_->scheduler.RunFor(3s);
  EXPECT_LT(replies.count(), desired_states.count() / 3);
}

TEST_F(LargeClusterTest, NewCoordinatorSendsNoBurstOfHints) {
  StartCluster();
  const uint64_t epoch = run_->cluster.decision().epoch();
  run_->cluster.Pause(run_->cluster.GetCoordinator(), 2s);
  ASSERT_TRUE(
      run_->scheduler.RunUntil([&] { return run_->cluster.decision().epoch() > epoch; }, 1s));
  ControllerMessageCounter hints(run_->cluster, wire::Envelope::kCoordinatorHint);
  run_->scheduler.RunFor(20ms);
  EXPECT_LT(hints.count(), servers().size() / 2);
}

TEST_F(LargeClusterTest, TakeoverDuringARestoreMakesNoServerLoadItsPartitionAgain) {
  StartCluster({.checkpoint_interval = 1h});
  SimulatedCluster& cluster = run_->cluster;
  run_->clients.AddProducer({.interval = 100ms});
  run_->scheduler.RunFor(1s);
  run_->clients.set_producing(false);
  run_->scheduler.RunFor(10s);  // The servers drop the old versions that a partial replay needs.
  const LogRecorder log(cluster);
  LoadCounter loads(cluster);
  // The first coordinator's restore reaches only the last half of each group.
  const uint64_t epoch = cluster.decision().epoch();
  cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
    return !message.desired_state().sync().is_restoring() ||
           message.desired_state().epoch() != epoch ||
           cluster.topology().GetReplicaIndex(receiver) >= 16;
  });
  for (const NodeId server : cluster.topology().ListGroupMembers(PartitionId(0))) {
    cluster.Kill(server, Crash::kProcess, 100ms);
  }
  ASSERT_TRUE(run_->scheduler.RunUntil([&] { return log.CountLines("recovering") != 0; }, 20s));
  run_->scheduler.RunFor(1s);
  cluster.Pause(cluster.GetCoordinator(), 1s);
  ASSERT_TRUE(run_->scheduler.RunUntil([&] { return log.CountLines("recovered") != 0; }, 20s));
  cluster.set_interceptor({});
  EXPECT_EQ(loads.max_count(), 1);
}

TEST_F(LargeClusterTest, ServersThatLoadInTurnBecomeActiveInFewChanges) {
  constexpr uint32_t kAddedCount = 24;
  StartCluster({.max_added_node_count = kAddedCount});
  SimulatedCluster& cluster = run_->cluster;
  const uint32_t first_id = cluster.topology().node_count();
  for (uint32_t index = 0; index < kAddedCount; ++index) {
    cluster.GetMachine(NodeId(first_id + index)).compute_resume_time =
        run_->scheduler.now() + index * 500ms;
  }
  wire::ConfigurationChange change;
  for (uint32_t index = 0; index < kAddedCount; ++index) {
    change.add_added_nodes()->set_name(fmt::format("added-{}", index));
  }
  AdminClient admin(*run_);
  admin.Commit(MakeChangeRequest(change));
  const auto is_active = [&](NodeId server) { return cluster.topology().IsActive(server); };
  EXPECT_TRUE(
      run_->scheduler.RunUntil([&] { return std::ranges::all_of(servers(), is_active); }, 30s));
  EXPECT_LE(cluster.topology().configuration_number, 7);
}

}  // namespace
}  // namespace neurocut::simulation
