#include "replication/view_policy.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neurocut::replication {
namespace {

// One tier, with every server.
ViewCandidates ListAllCandidates(const runtime::Topology& topology) {
  ViewCandidates candidates{.tiers = {runtime::ServerSet()}};
  for (NodeId node; node.value() < topology.node_count(); node = node.GetNext()) {
    if (topology.GetRole(node) == runtime::Role::kGateway) candidates.gateways.push_back(node);
    if (topology.GetRole(node) != runtime::Role::kServer) continue;
    candidates.servers.push_back(node);
    candidates.tiers.front().Insert(node);
  }
  return candidates;
}

void BreakLink(LinkGraph& links, NodeId reporter, NodeId peer) {
  runtime::ServerSet peers = links.GetUnreachableNodes(reporter);
  peers.Insert(peer);
  links.SetUnreachableNodes(reporter, std::move(peers));
}

TEST(ViewPolicyTest, LeavesACheaperTierOnlyForAGateway) {
  const runtime::Topology topology{.groups = {1, 3}, .gateway_count = 2};
  const std::vector<NodeId>& group = topology.ListGroupMembers(PartitionId(0));
  ViewCandidates candidates = ListAllCandidates(topology);
  candidates.tiers.emplace(candidates.tiers.begin())->Insert(group[0]);
  LinkGraph links;
  BreakLink(links, group[0], group[1]);
  BreakLink(links, group[2], group[0]);
  EXPECT_EQ(ChooseView(topology, links, candidates).value().servers.ListServers(),
            std::vector{group[0]});
  BreakLink(links, topology.GetGateway(1), group[0]);
  EXPECT_EQ(ChooseView(topology, links, candidates).value().servers.ListServers(),
            (std::vector{group[1], group[2]}));
}

TEST(ViewPolicyTest, HasNoChoiceIfTwoPartitionsAreDisconnected) {
  const runtime::Topology topology{.groups = {2, 1}};
  const ViewCandidates candidates = ListAllCandidates(topology);
  LinkGraph links;
  BreakLink(links, candidates.servers[0], candidates.servers[1]);
  EXPECT_FALSE(ChooseView(topology, links, candidates));
}

TEST(ViewPolicyTest, ServesEveryGatewayOfAHiddenConnectedPartOf400Servers) {
  const runtime::Topology topology{.groups = {40, 10}, .gateway_count = 12};
  for (uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    const ViewCandidates candidates = ListAllCandidates(topology);
    runtime::ServerSet part;
    for (uint32_t index = 0; index < topology.partition_count; ++index) {
      const std::vector<NodeId>& group = topology.ListGroupMembers(PartitionId(index));
      part.Insert(group[random.DrawBelow(group.size())]);
    }
    LinkGraph links;
    const double probability = 0.003 * static_cast<double>(seed);
    for (const NodeId server : candidates.servers) {
      for (NodeId peer; peer.value() < topology.node_count(); peer = peer.GetNext()) {
        if (!part.Contains(server) && peer != server && random.DrawBool(probability)) {
          BreakLink(links, server, peer);
        }
      }
    }
    const ViewChoice choice = ChooseView(topology, links, candidates).value_or(ViewChoice());
    EXPECT_EQ(choice.gateways, candidates.gateways) << "seed " << seed;
    const std::vector<NodeId> servers = choice.servers.ListServers();
    for (const NodeId server : servers) {
      ASSERT_EQ(links.CountConnected(server, servers), servers.size()) << "seed " << seed;
    }
  }
}

TEST(LateServerTest, IsTheEndOfABrokenLinkThatLeavesTheView) {
  const runtime::Topology topology{.groups = {1, 2}};
  LinkGraph links;
  links.SetUnreachableNodes(NodeId(1), runtime::ServerSet("\x01"));
  const ViewCandidates candidates{.servers = {NodeId(0), NodeId(1)},
                                  .tiers = {runtime::ServerSet("\x03")},
                                  .late_servers = runtime::ServerSet("\x01")};
  EXPECT_EQ(ChooseView(topology, links, candidates).value().servers.ListServers(),
            std::vector{NodeId(1)});
}

}  // namespace
}  // namespace neurocut::replication
