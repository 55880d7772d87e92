#include "dataflow/replica_weights.h"

#include <gtest/gtest.h>

#include <cmath>
#include <random>

#include "tests/simulation/fake_environment.h"

namespace neurocut::dataflow {
namespace {

TEST(ReplicaWeightsTest, EvenlySpacedPositionsAreDividedByWeight) {
  std::mt19937 random(1);
  for (int trial = 0; trial < 20; ++trial) {
    std::vector<NodeId> replicas;
    std::string weights;
    double total_weight = 0;
    for (uint32_t server = 0, count = 1 + random() % 14; server < count; ++server) {
      replicas.emplace_back(server);
      const uint8_t weight = server % 4 == 3 ? 0 : 21 + random() % 172;
      weights.push_back(static_cast<char>(weight));
      total_weight += weight;
    }
    for (uint32_t pass_count = 1; pass_count <= 200; ++pass_count) {
      std::vector<int> pass_counts(replicas.size());
      for (uint32_t index = 0; index < pass_count; ++index) {
        const auto replica = AssignReplica(replicas, weights, (index + 0.5) / pass_count);
        ASSERT_TRUE(replica);
        ASSERT_NE(weights[replica->value()], 0);
        ++pass_counts[replica->value()];
      }
      for (size_t server = 0; server < replicas.size(); ++server) {
        ASSERT_NEAR(pass_counts[server],
                    pass_count * static_cast<uint8_t>(weights[server]) / total_weight, 1);
      }
    }
  }
}

TEST(ReplicaWeightsTest, AssignsNoReplicaWithoutWeights) {
  const std::vector<NodeId> replicas = {NodeId(0), NodeId(1)};
  EXPECT_FALSE(AssignReplica(replicas, "", 0));
  EXPECT_FALSE(AssignReplica(replicas, std::string(2, '\0'), 0));
}

TEST(ReplicaWeightsTest, EqualizesLatenciesButDoesNotFollowOneStall) {
  const runtime::Topology topology{runtime::ReplicaGroups(1, 4)};
  runtime::ServerSet trainers;
  for (uint32_t server = 1; server < 4; ++server) trainers.Insert(NodeId(server));
  ReplicaWeights weights(topology);
  const auto get_weight = [&](uint32_t server) -> double {
    return static_cast<uint8_t>(weights.EncodeWeights(trainers)[server]);
  };

  weights.ObserveStep({{NodeId(2), {1ms, 1}}, {NodeId(3), {2s, 1}}});
  EXPECT_LT(get_weight(2) / get_weight(3), 1.5);
  // Server 3 takes twice as long for each request of its queue.
  for (int step = 0; step < 40; ++step) {
    const auto simulate_queue = [&](uint32_t server, Duration service_time) {
      const auto count = static_cast<int64_t>(get_weight(server));
      return LatencySum{service_time * count * count, count};
    };
    weights.ObserveStep({{NodeId(2), simulate_queue(2, 1ms)}, {NodeId(3), simulate_queue(3, 2ms)}});
  }
  // The decay of the costs leaves five sixths of the exponent.
  EXPECT_NEAR(get_weight(2) / get_weight(3), std::pow(2, 5.0 / 6), 0.05);

  EXPECT_GT(get_weight(1), 0);
  EXPECT_EQ(get_weight(0), 0);
}

TEST(ReplicaWeightsTest, RoutePrefersWeightedNodesWithOpenLinks) {
  const Route route{{NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4)}, 3, 3, 3};
  const auto list_preferred_nodes = [&](std::initializer_list<char> weights) {
    const Route result = PreferWeightedNodes(route, std::string(weights));
    EXPECT_TRUE(std::ranges::is_permutation(result.nodes, route.nodes));
    EXPECT_EQ(result.active_count, result.preferred_count);
    std::vector<uint32_t> nodes;
    for (const NodeId node : std::span(result.nodes).first(result.preferred_count)) {
      nodes.push_back(node.value());
    }
    return nodes;
  };
  EXPECT_EQ(list_preferred_nodes({1, 1, 1, 1, 1}), (std::vector{0U, 1U, 2U}));
  EXPECT_EQ(list_preferred_nodes({0, 1, 1, 1, 1}), (std::vector{1U, 2U}));
  EXPECT_EQ(list_preferred_nodes({0, 0, 0, 1, 1}), (std::vector{3U}));
  EXPECT_EQ(list_preferred_nodes({}), (std::vector{0U, 1U, 2U}));
}

TEST(ReplicaWeightsTest, RouteGetsAnAssignedNodeOnlyAfterThatHasAnswered) {
  FakeEnvironment environment({.groups = {2, 5}}, NodeId(9));
  FailureDetector detector(environment);
  Route route{{NodeId(0), NodeId(1), NodeId(2), NodeId(3), NodeId(4)}, 2, 2, 3};
  LinkAssignedNode(detector, NodeId(1), route);
  EXPECT_TRUE(environment.TakeMessages().empty());

  LinkAssignedNode(detector, NodeId(4), route);
  EXPECT_EQ(route.linked_count, 3);
  const std::vector<FakeEnvironment::SentMessage> messages = environment.TakeMessages();
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(messages.front().receiver, NodeId(4));
  EXPECT_TRUE(messages.front().message.has_ping());
  // A slow dial must not count as a broken link.
  for (int tick = 0; tick < 50; ++tick) {
    environment.AdvanceTime(detector.Advance() - environment.GetTime());
  }
  EXPECT_FALSE(detector.IsUnreachable(NodeId(4)));

  wire::Envelope reply;
  reply.mutable_ping_reply();
  detector.ConsumeMessage(NodeId(4), reply);
  for (int call = 0; call < 2; ++call) LinkAssignedNode(detector, NodeId(4), route);
  EXPECT_EQ(route.nodes, (std::vector{NodeId(4), NodeId(0), NodeId(1), NodeId(2), NodeId(3)}));
  EXPECT_EQ(route.preferred_count, 3);
  EXPECT_EQ(route.active_count, 3);
  EXPECT_EQ(route.linked_count, 4);
}

}  // namespace
}  // namespace neurocut::dataflow
