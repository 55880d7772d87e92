#include "training/configuration_change.h"

#include <gmock/gmock.h>

#include <set>

#include "base/random.h"
#include "runtime/cluster_version.h"
#include "training/repair_policy.h"

namespace neurocut::training {
namespace {

using runtime::kClusterVersion5;
using runtime::NodeState;
using runtime::ServerSet;
using runtime::Topology;
using testing::ElementsAre;
using testing::HasSubstr;

// Each node has a host of its own, and the members of a group take the zones in turn.
Topology MakeTopology(const std::vector<uint32_t>& replica_counts, uint32_t zone_count = 3) {
  Topology topology{
      .groups = runtime::ReplicaGroups(runtime::ReplicaGroups::NumberServers(replica_counts))};
  for (NodeId node; node.value() < topology.node_count(); node = node.GetNext()) {
    runtime::Member& member = topology.members[node.value()];
    member.host = topology.names.emplace_back(fmt::format("node-{}", node.value()));
    if (topology.IsServer(node)) {
      member.zone = fmt::format("zone-{}", topology.GetReplicaIndex(node) % zone_count);
    }
  }
  topology.SetMembers(topology.members);
  return topology;
}

ServerSet ListAllExcept(const Topology& topology, const std::vector<uint32_t>& ids = {}) {
  ServerSet nodes;
  for (const NodeId node : topology.ListNodes()) nodes.Insert(node);
  for (const uint32_t id : ids) nodes.Erase(NodeId(id));
  return nodes;
}

wire::ConfigurationChange MakeAddition(uint32_t server_count) {
  wire::ConfigurationChange change;
  for (uint32_t index = 0; index < server_count; ++index) {
    wire::ConfiguredNode& node = *change.add_added_nodes();
    node.set_name(fmt::format("added-{}", index));
    node.set_host(node.name());
    node.set_zone(fmt::format("zone-{}", 3 * index / server_count));
  }
  return change;
}

std::string GetRefusal(const Topology& topology, const std::vector<uint32_t>& removed_ids,
                       const std::vector<uint32_t>& down_ids = {}) {
  wire::ConfigurationChange change;
  for (const uint32_t id : removed_ids) change.add_removed_names(topology.names[id]);
  return std::string(GetMessage(
      PlanChange(change, topology, ListAllExcept(topology, down_ids), kClusterVersion5).status()));
}

TEST(ConfigurationChangeTest, NewServersFollowTheWorkAndSpreadOverZones) {
  Topology topology = MakeTopology({3, 3, 3});
  topology.partition_costs = {1, 2, 3};
  const auto next =
      PlanChange(MakeAddition(9), topology, ListAllExcept(topology), kClusterVersion5);
  ASSERT_EQ(runtime::ApplyConfiguration(next.value(), topology), OkStatus());
  EXPECT_THAT(topology.ListReplicaCounts(), ElementsAre(3, 6, 9));
  std::multiset<std::string> zones;
  for (const NodeId server : topology.ListGroupMembers(PartitionId(2))) {
    zones.insert(topology.GetMember(server).zone);
  }
  for (const std::string& zone : zones) EXPECT_EQ(zones.count(zone), 3) << zone;
  EXPECT_THAT(GetMessage(PlanChange(MakeAddition(1), topology, {}, kClusterVersion5).status()),
              HasSubstr("added-0 has been used"));
}

TEST(ConfigurationChangeTest, NewServerReplacesOneThatIsDown) {
  const Topology topology = MakeTopology({3, 3, 3});
  const auto next =
      PlanChange(MakeAddition(1), topology, ListAllExcept(topology, {4}), kClusterVersion5);
  EXPECT_EQ(next.value().nodes(0).partition(), 1);
}

TEST(ConfigurationChangeTest, RemovalKeepsTwoCurrentReplicasInTwoDomains) {
  const Topology topology = MakeTopology({4});
  EXPECT_EQ(GetRefusal(topology, {0, 1}), "");
  EXPECT_THAT(GetRefusal(topology, {0, 1, 2}), HasSubstr("would keep 1 active server"));
  EXPECT_THAT(GetRefusal(topology, {0, 1}, {2}), HasSubstr("1 server(s) that hold the newest"));
  EXPECT_EQ(GetRefusal(topology, {0, 1}, {0, 1, 2}), "");
  EXPECT_THAT(GetRefusal(MakeTopology({4, 3}), {2, 4}), HasSubstr("share a zone"));
  // Once one zone remains, the hosts are the failure domains.
  EXPECT_EQ(GetRefusal(topology, {1, 2}), "");
}

TEST(ConfigurationChangeTest, ConfigurationStaysWithinItsSizeLimit) {
  const Topology topology = MakeTopology({3});
  wire::ConfigurationChange change = MakeAddition(1000);
  for (auto& node : *change.mutable_added_nodes()) node.mutable_host()->resize(250, 'x');
  EXPECT_TRUE(absl::IsOutOfRange(PlanChange(change, topology, {}, kClusterVersion5).status()));
}

// Adds and removes 32 servers at a time until that is refused. Returns the resulting topology.
Topology ExhaustConfiguration(uint32_t cluster_version) {
  for (Topology topology = MakeTopology({3});;) {
    const uint32_t first_id = topology.node_count();
    wire::ConfigurationChange change = MakeAddition(32);
    for (uint32_t id = first_id; wire::ConfiguredNode & node : *change.mutable_added_nodes()) {
      node.set_name(fmt::format("server-{}", id));
      node.set_host(fmt::format("ip-10-0-{}.eu-west-1.compute.internal", id++));
      node.set_port(8471);
    }
    const auto next = PlanChange(change, topology, ListAllExcept(topology), cluster_version);
    if (!next.ok()) return topology;
    EXPECT_LE(next->ByteSizeLong(), runtime::kMaxConfigurationBytes);
    EXPECT_EQ(runtime::ApplyConfiguration(*next, topology), OkStatus());
    ConfigurationBuilder builder(topology);
    for (NodeId node(first_id); node.value() < topology.node_count(); node = node.GetNext()) {
      builder.SetState(node, NodeState::kRemoved);
    }
    topology = builder.BuildTopology();
  }
}

TEST(ConfigurationChangeTest, RemovedNodesUseUpOnlyTheirIdsFromClusterVersion5) {
  const Topology topology = ExhaustConfiguration(kClusterVersion5);
  EXPECT_GT(topology.node_count() + 32, runtime::kMaxNodeCount);
  Topology first_topology = MakeTopology({3});
  ASSERT_EQ(runtime::ApplyConfiguration(runtime::ListChanges(topology), first_topology),
            OkStatus());
  EXPECT_EQ(first_topology.names, topology.names);
  EXPECT_EQ(first_topology.ListNodes(), topology.ListNodes());

  const wire::Configuration earlier =
      runtime::ListChanges(ExhaustConfiguration(runtime::kFirstClusterVersion));
  EXPECT_GT(earlier.nodes_size(), 1000);
  for (const wire::ConfiguredNode& node : earlier.nodes()) ASSERT_NE(node.host(), "");
}

// It asserts the violation; see journal/bug-removed-nodes-fill-configuration.md.
TEST(ConfigurationChangeTest, KnownIssueRemovedNodesUseUpTheIds) {
  const Topology topology = ExhaustConfiguration(kClusterVersion5);
  EXPECT_EQ(topology.server_count(), 3);
  EXPECT_TRUE(absl::IsOutOfRange(
      PlanChange(MakeAddition(32), topology, ListAllExcept(topology), kClusterVersion5).status()));
}

TEST(ConfigurationChangeTest, EarlierIdOfAMovedServerKeepsItsAddress) {
  Topology topology = MakeTopology({3, 3});
  ConfigurationBuilder builder(topology);
  const NodeId first_id(topology.node_count());
  for (const char* name : {"moved", "removed", "moved"}) builder.AddNode(name, {.host = "host"});
  builder.SetState(first_id, NodeState::kRemoved);
  builder.SetState(first_id.GetNext(), NodeState::kRemoved);
  topology = builder.BuildTopology();
  wire::Configuration changes = runtime::ListChanges(topology);
  runtime::OmitAddressesOfRemovedNodes(topology, changes);
  std::vector<std::string> hosts;
  for (const wire::ConfiguredNode& node : changes.nodes()) hosts.push_back(node.host());
  EXPECT_THAT(hosts, ElementsAre("host", "", "host"));
}

TEST(RepairPolicyTest, SilenceOfAZoneOrOfOverAQuarterIsWidespread) {
  const auto describe_silence = [](const Topology& topology, const std::vector<uint32_t>& ids) {
    ServerSet silent;
    for (const uint32_t id : ids) silent.Insert(NodeId(id));
    return DescribeWidespreadSilence(topology, silent);
  };
  const Topology topology = MakeTopology({10, 10}, 10);
  EXPECT_EQ(describe_silence(topology, {0, 2, 4, 6, 8}), "");
  EXPECT_EQ(describe_silence(topology, {0, 2, 4, 6, 8, 10}), "6 of 20 servers are silent");
  EXPECT_EQ(describe_silence(topology, {0, 1}), "all 2 servers of zone zone-0 are silent");
}

TEST(RepairPolicyTest, ZoneOfARunningDonorIsNotSilent) {
  Topology topology = MakeTopology({3, 3, 3});
  ServerSet silent;
  std::vector<NodeId> zone_servers;
  for (const NodeId server : topology.servers()) {
    if (topology.GetMember(server).zone == "zone-0") zone_servers.push_back(server);
  }
  ASSERT_EQ(zone_servers.size(), 3);
  silent.Insert(zone_servers[0]);
  silent.Insert(zone_servers[1]);
  topology.members[zone_servers[2].value()].state = NodeState::kMoving;
  topology.SetMembers(topology.members);
  EXPECT_EQ(DescribeWidespreadSilence(topology, silent), "");
  silent.Insert(zone_servers[2]);
  EXPECT_EQ(DescribeWidespreadSilence(topology, silent), "all 3 servers of zone zone-0 are silent");
}

TEST(RepairPolicyTest, MovesEndAndTakeNoGroupBelowItsRecipient) {
  size_t total_move_count = 0;
  for (uint64_t seed = 1; seed <= 300; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    std::vector<uint32_t> counts(2 + random.DrawBelow(5));
    for (uint32_t& count : counts) count = 2 + random.DrawBelow(6);
    Topology topology = MakeTopology(counts);
    for (size_t index = 0; index < counts.size(); ++index) {
      topology.partition_costs.push_back(1 + random.DrawBelow(4));
    }
    ServerHealth health;
    for (const NodeId server : topology.servers()) {
      const bool is_lost = topology.GetReplicaIndex(server) != 0 && random.DrawBool(0.25);
      (is_lost ? health.lost : health.in_sync).Insert(server);
    }
    const auto count_live = [&](PartitionId partition) {
      return health.in_sync.ListGroupMembers(topology, partition).size();
    };
    for (int round = 0;; ++round) {
      const std::vector<ServerMove> moves = PlanMoves(topology, health);
      if (moves.empty()) break;
      ASSERT_LT(round, 20);
      std::set<PartitionId> partitions;
      ConfigurationBuilder builder(topology);
      for (NodeId id(topology.node_count()); const auto& [server, recipient] : moves) {
        const PartitionId source = topology.GetPartition(server);
        EXPECT_TRUE(partitions.insert(source).second && partitions.insert(recipient).second);
        EXPECT_FALSE(health.lost.ListGroupMembers(topology, recipient).empty());
        EXPECT_GE(count_live(source) - 1, std::clamp<size_t>(count_live(recipient), 2, 3));
        runtime::Member member = topology.GetMember(server);
        member.partition = recipient;
        builder.SetState(server, NodeState::kRemoved);
        builder.AddNode(topology.GetName(server), member);
        builder.SetState(id, NodeState::kActive);
        health.in_sync.Erase(server);
        health.in_sync.Insert(std::exchange(id, id.GetNext()));
      }
      total_move_count += moves.size();
      topology = builder.BuildTopology();
    }
  }
  EXPECT_GT(total_move_count, 100);
}

}  // namespace
}  // namespace neurocut::training
