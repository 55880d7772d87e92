// Supervision of hundreds of servers. All bounds are in simulated time.
#include "tests/simulation/admin_scenario.h"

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

class LargeClusterTest : public testing::Test {
 protected:
  void StartCluster(uint32_t replica_count) {
    run_.emplace(1, MakeSmallModel(1),
                 ClusterOptions{.partition_count = 4, .replica_count = replica_count});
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
  StartCluster(/*replica_count=*/32);
  const ControllerMessageCounter probes(run_->cluster, wire::Envelope::kProcessProbe);
  EXPECT_EQ(FetchUnhealthyNodes(), std::vector<NodeId>());
  EXPECT_LT(probes.count(), servers().size() / 4);
}

TEST_F(LargeClusterTest, StatusShowsExactlyTheServerThatHasJustLostPower) {
  StartCluster(/*replica_count=*/32);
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
  StartCluster(/*replica_count=*/32);
  const ControllerMessageCounter replies(run_->cluster, wire::Envelope::kPingReply);
  const ControllerMessageCounter desired_states(run_->cluster, wire::Envelope::kDesiredState);
  run_->scheduler.RunFor(3s);
  EXPECT_LT(replies.count(), desired_states.count() / 3);
}

TEST_F(LargeClusterTest, NewCoordinatorSendsNoBurstOfHints) {
  StartCluster(/*replica_count=*/32);
  const uint64_t epoch = run_->cluster.decision().epoch();
  run_->cluster.Pause(run_->cluster.GetCoordinator(), 2s);
  ASSERT_TRUE(
      run_->scheduler.RunUntil([&] { return run_->cluster.decision().epoch() > epoch; }, 1s));
  const ControllerMessageCounter hints(run_->cluster, wire::Envelope::kCoordinatorHint);
  run_->scheduler.RunFor(20ms);
  EXPECT_LT(hints.count(), servers().size() / 2);
}

}  // namespace
}  // namespace neurocut::simulation
