#include "dataflow/role_assignment.h"

#include <absl/functional/function_ref.h>
#include <gmock/gmock.h>

#include <array>
#include <set>

#include "base/random.h"

namespace neurocut::dataflow {
namespace {

using runtime::Topology;
using runtime::Tuning;

void ForEachCluster(
    absl::FunctionRef<void(const Topology&, const Tuning&, const RoleAssignment&)> check) {
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<uint32_t> replica_counts(1 + random.DrawBelow(20));
    for (uint32_t& count : replica_counts) count = 1 + random.DrawBelow(14);
    const Topology topology{
        .groups = runtime::ReplicaGroups(runtime::ReplicaGroups::NumberServers(replica_counts)),
        .controller_count = static_cast<uint32_t>(1 + 2 * random.DrawBelow(3)),
        .gateway_count = static_cast<uint32_t>(1 + random.DrawBelow(16))};
    Tuning tuning;
    tuning.steps.min_replica_count_for_scorers = std::array{5, 100, 1}[random.DrawBelow(3)];
    tuning.steps.max_router_count = 1 + random.DrawBelow(64);
    check(topology, tuning, RoleAssignment(topology, tuning));
  }
}

std::set<NodeId> ListActiveNodes(const RoleAssignment& roles, const std::vector<NodeId>& routers,
                                 PartitionId partition) {
  std::set<NodeId> nodes;
  for (const NodeId router : routers) {
    const Route route = roles.GetRoute(router, partition);
    nodes.insert(route.nodes.begin(), route.nodes.begin() + route.active_count);
  }
  return nodes;
}

TEST(RoleAssignmentTest, RoutersAreAsManyDistinctTrainersAsAllowed) {
  ForEachCluster([](const Topology& topology, const Tuning& tuning, const RoleAssignment& roles) {
    std::set<NodeId> trainers;
    for (NodeId server; server.value() < topology.server_count(); server = server.GetNext()) {
      if (roles.IsTrainer(server)) trainers.insert(server);
    }
    EXPECT_EQ(roles.training_routers().size(),
              std::min<size_t>(trainers.size(), tuning.steps.max_router_count));
    for (const NodeId router : roles.training_routers()) EXPECT_EQ(trainers.erase(router), 1);
  });
}

TEST(RoleAssignmentTest, RouteHasEveryReplicaAndOpenLinksToItsActiveOnes) {
  ForEachCluster([](const Topology& topology, const Tuning&, const RoleAssignment& roles) {
    for (const NodeId router : {topology.GetGateway(0), roles.training_routers().back()}) {
      const PartitionId partition(topology.partition_count - 1);
      const Route route = roles.GetRoute(router, partition);
      EXPECT_TRUE(std::ranges::is_permutation(route.nodes, topology.ListGroupMembers(partition)));
      ASSERT_LE(route.active_count, route.preferred_count);
      ASSERT_LE(route.preferred_count, route.nodes.size());
      EXPECT_GE(route.active_count, std::clamp<size_t>(route.preferred_count, 1, 2));
      EXPECT_THAT(roles.ListPeers(router),
                  testing::IsSupersetOf(ListActiveNodes(roles, {router}, partition)));
    }
  });
}

TEST(RoleAssignmentTest, EveryServerGetsTheWorkOfItsRoleOnly) {
  ForEachCluster([](const Topology& topology, const Tuning&, const RoleAssignment& roles) {
    std::vector<NodeId> gateways(topology.gateway_count);
    for (uint32_t index = 0; NodeId & gateway : gateways) gateway = topology.GetGateway(index++);
    for (PartitionId partition; partition.value() < topology.partition_count;
         partition = partition.GetNext()) {
      const std::vector<NodeId>& members = topology.ListGroupMembers(partition);
      const std::set<NodeId> trainers = ListActiveNodes(roles, roles.training_routers(), partition);
      const std::set<NodeId> scorers = ListActiveNodes(roles, gateways, partition);
      for (const NodeId server : members) {
        EXPECT_EQ(trainers.contains(server), roles.IsTrainer(server));
        EXPECT_EQ(scorers.contains(server),
                  !roles.IsTrainer(server) || trainers.size() == members.size());
      }
      EXPECT_GE(scorers.size(), std::min<size_t>(2, members.size()));
    }
  });
}

TEST(RoleAssignmentTest, LargeGroupKeepsThreeScorersOrAQuarter) {
  for (const auto& [group_size, scorer_count] :
       {std::pair(3U, 2), {5, 2}, {6, 3}, {9, 3}, {12, 3}, {14, 4}, {20, 5}}) {
    const Topology topology{runtime::ReplicaGroups(20, group_size)};
    const RoleAssignment roles(topology, {});
    EXPECT_EQ(roles.GetRoute(topology.GetGateway(0), PartitionId(0)).preferred_count, scorer_count);
  }
}

TEST(RoleAssignmentTest, ServersOfALargeClusterKeepFewLinks) {
  const Topology topology{runtime::ReplicaGroups(40, 10)};
  const RoleAssignment roles(topology, {});
  for (NodeId server; server.value() < topology.server_count(); server = server.GetNext()) {
    std::vector<NodeId> peers = roles.ListPeers(server);
    std::erase_if(peers, [&](NodeId peer) {
      return topology.GetRole(peer) != runtime::Role::kServer ||
             topology.GetPartition(peer) == topology.GetPartition(server);
    });
    const bool is_router = std::ranges::count(roles.training_routers(), server) != 0;
    EXPECT_EQ(peers.size(), is_router ? 3 * 39 : 0);
    EXPECT_TRUE(std::ranges::all_of(peers, [&](NodeId peer) { return roles.IsTrainer(peer); }));
  }
}

TEST(RoleAssignmentTest, LogRouteEndsWithTheCoordinator) {
  ForEachCluster([](const Topology& topology, const Tuning&, const RoleAssignment& roles) {
    const NodeId coordinator = topology.GetController(0);
    const Route route = roles.GetLogRoute(NodeId(0), coordinator);
    EXPECT_TRUE(std::ranges::is_permutation(route.nodes, topology.ListControllers()));
    EXPECT_EQ(route.nodes.back(), coordinator);
    EXPECT_EQ(route.preferred_count, route.nodes.size() - 1);
  });
}

}  // namespace
}  // namespace neurocut::dataflow
