#include "dataflow/roster.h"

#include <gtest/gtest.h>

#include <map>

#include "dataflow/routing.h"
#include "tests/simulation/fake_environment.h"
#include "training/roster_planner.h"
#include "training/trainer_scheduler.h"

namespace neurocut::dataflow {
namespace {

class RosterTest : public testing::Test {
 protected:
  static runtime::Topology MakeTopology(uint32_t partition_count) {
    runtime::Topology topology{.groups = {partition_count, 10}, .gateway_count = 3};
    topology.names.resize(topology.node_count());
    return topology;
  }

  explicit RosterTest(uint32_t partition_count = 40) : topology_(MakeTopology(partition_count)) {
    roster_.SetTrainerCount(5);
    for (uint32_t server = 0; server < topology_.server_count(); ++server) {
      view_.Insert(NodeId(server));
    }
  }

  bool HasPeer(NodeId server, NodeId peer) const {
    std::vector<NodeId> peers;
    roster_.AppendPeers(server, peers);
    return std::ranges::count(peers, peer) != 0;
  }

  const runtime::Topology topology_;
  Roster roster_{topology_, {}};
  runtime::ServerSet view_;
};

TEST_F(RosterTest, MissingScorerChangesOnlyItsOwnLineup) {
  const LineupSet before(topology_, roster_, roster_.ChooseScorers(view_, view_));
  const NodeId missing = roster_.GetServer(PartitionId(7), 2);
  view_.Erase(missing);
  const LineupSet after(topology_, roster_, roster_.ChooseScorers(view_, view_));
  ASSERT_EQ(after.size(), 5);
  for (uint32_t index = 0; index < 5; ++index) {
    Lineup lineup = after.BuildLineup(index, 1);
    EXPECT_NE(lineup[7], missing);
    EXPECT_FALSE(roster_.IsTrainer(lineup[7]));
    if (index == 2) lineup[7] = missing;
    EXPECT_EQ(lineup, before.BuildLineup(index, 1));
  }
}

TEST_F(RosterTest, GroupBorrowsScorersOnlyAfterLosingMostTrainers) {
  const PartitionId partition(3);
  for (const size_t expected_count : {4, 3, 3, 3}) {
    view_.Erase(roster_.ListMembers(partition, view_).back());
    EXPECT_EQ(roster_.ListMembers(partition, roster_.ChooseTrainers(view_)).size(), expected_count);
  }
}

TEST_F(RosterTest, GatewayHasLinksToOneMoreScorerThanItHasPipelines) {
  for (uint32_t index = 0; index < topology_.partition_count * topology_.gateway_count; ++index) {
    const NodeId gateway = topology_.GetGateway(index % topology_.gateway_count);
    const std::vector<NodeId> servers =
        roster_.RankScorers(gateway, PartitionId(index / topology_.gateway_count), view_);
    ASSERT_EQ(servers.size(), 10);
    for (size_t rank = 0; rank < servers.size(); ++rank) {
      EXPECT_EQ(HasPeer(servers[rank], gateway), rank <= GetStarPipelineCount(topology_));
      EXPECT_EQ(roster_.IsTrainer(servers[rank]), rank >= 5);
    }
  }
}

// Too many partitions for star routing.
class RelayRosterTest : public RosterTest {
 protected:
  RelayRosterTest() : RosterTest(96) {}
};

TEST_F(RelayRosterTest, ScoringUsesOnlyKeptLinksAndEveryServerLeadsEqually) {
  const LineupSet lineups(topology_, roster_, roster_.ChooseScorers(view_, view_));
  const Lineup lineup = lineups.BuildLineup(4, 0);
  std::vector<uint32_t> lead_counts(topology_.partition_count);
  for (uint32_t index = 0; index < 12 * topology_.gateway_count; ++index) {
    const Route route = ChooseRoute(96, ChooseGatewayRotation(topology_, index / 12, index));
    for (const PartitionId leader : route.ListLeaders()) {
      const NodeId server = lineup[leader.value()];
      ++lead_counts[leader.value()];
      EXPECT_TRUE(HasPeer(server, topology_.GetGateway(index / 12)));
      for (const PartitionId peer : route.ListGroupPeers(leader)) {
        EXPECT_TRUE(HasPeer(server, lineup[peer.value()]));
      }
      for (const PartitionId peer : route.ListLeaders()) {
        EXPECT_EQ(HasPeer(server, lineup[peer.value()]), peer != leader);
      }
    }
  }
  EXPECT_EQ(lead_counts, std::vector<uint32_t>(96, topology_.gateway_count));
}

TEST_F(RosterTest, EqualTrainersKeepEachPassOnOnePosition) {
  training::TrainerScheduler scheduler(topology_, roster_, roster_.ChooseTrainers(view_),
                                       std::vector<float>(400, 1), 0);
  for (const training::ScheduledPass& pass : scheduler.SchedulePasses(40)) {
    for (const NodeId server : pass.lineup) {
      EXPECT_EQ(topology_.GetReplicaIndex(server), topology_.GetReplicaIndex(pass.lineup.front()));
    }
  }
}

TEST_F(RosterTest, SlowTrainerGetsItsShareOfThePasses) {
  const NodeId slow = roster_.GetServer(PartitionId(5), 9);
  std::vector<float> speeds(400, 1);
  speeds[slow.value()] = 0.5;
  training::TrainerScheduler scheduler(topology_, roster_, roster_.ChooseTrainers(view_), speeds,
                                       0);
  std::map<NodeId, int> pass_counts;
  for (const training::ScheduledPass& pass : scheduler.SchedulePasses(360))
    ++pass_counts[pass.lineup[5]];
  ASSERT_EQ(pass_counts.size(), 5);
  for (const auto& [server, count] : pass_counts) EXPECT_EQ(count, server == slow ? 40 : 80);
}

TEST_F(RosterTest, SlowScorerTrainsOnlyAfterItsLinksAreOpen) {
  FakeEnvironment environment(topology_, topology_.GetController(0));
  training::RosterPlanner planner(environment, roster_.message());
  const NodeId slow = roster_.GetServer(PartitionId(5), 1);
  const size_t scorer_peer_count = planner.ListPeers(slow).size();
  wire::ServerStatus status;
  wire::PeerDelay& delay = *status.add_peer_delays();
  delay.set_server(slow.value());
  delay.set_sample_count(1000);
  delay.set_relative_delay_sum(4000);
  planner.ObserveDelays(status);
  for (int index = 0; index < 50 && !planner.roster().IsTrainer(slow); ++index) {
    environment.AdvanceTime(100ms);
    planner.Advance(view_, 5);
  }
  ASSERT_TRUE(planner.roster().IsTrainer(slow));
  EXPECT_FALSE(planner.ChooseOwners(view_).Contains(slow));
  EXPECT_LE(planner.ListPeers(slow).size(), scorer_peer_count);

  environment.AdvanceTime(10s);
  EXPECT_TRUE(planner.ChooseOwners(view_).Contains(slow));
  EXPECT_GT(planner.ListPeers(slow).size(), 2 * scorer_peer_count);
}

}  // namespace
}  // namespace neurocut::dataflow
