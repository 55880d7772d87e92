#include "cluster/node_placement.h"

#include <fmt/ranges.h>
#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <map>
#include <set>

#include "tests/plan/model_profiles.h"

namespace neurocut::cluster {
namespace {

using ::testing::HasSubstr;

constexpr uint64_t kGigabyte = 1'000'000'000;

template <typename T>
std::string GetError(const StatusOr<T>& result) {
  return std::string(GetMessage(result.status()));
}

std::vector<HostEntry> MakeEntries(size_t host_count, size_t zone_count) {
  std::vector<HostEntry> entries;
  entries.reserve(host_count);
  for (size_t index = 0; index < host_count; ++index) {
    entries.push_back({fmt::format("h{}", index), fmt::format("z{}", index % zone_count)});
  }
  return entries;
}

TEST(HostsFileTest, ReadsAttributesAndSkipsComments) {
  const auto entries = ParseHostsFile(
                           "# hosts\r\n\r\na.example east\r\n10.0.0.2\twest cores=8 memory=1.5GiB "
                           "role=gateway # big")
                           .value();
  ASSERT_EQ(entries.size(), 2);
  EXPECT_EQ(entries[0].zone, "east");
  EXPECT_EQ(entries[0].role, std::nullopt);
  EXPECT_EQ(entries[1].role, runtime::Role::kGateway);
  EXPECT_EQ(entries[1].memory_bytes, 3U << 29);
  EXPECT_EQ(entries[1].core_count, 8);
}

TEST(HostsFileTest, ErrorsNameTheLine) {
  for (const std::string line : {"b", "b cores=1", "b z memory=64", "b z cores=0", "b z rack=1",
                                 "b z role=leader", "../b z", ".. z", "a other-zone"}) {
    EXPECT_THAT(GetError(ParseHostsFile("a z\n" + line)), HasSubstr("line 2: ")) << line;
  }
  EXPECT_FALSE(ParseHostsFile("# empty\n").ok());
}

TEST(HostsFileTest, RejectsCarriageReturnLineEndings) {
  for (const char* text : {"a z\rb z\r", "# hosts\ra z\r", "a z # first\rb z\r"}) {
    EXPECT_THAT(GetError(ParseHostsFile(text)), HasSubstr("line 1: a line ends in CR alone"));
  }
}

TEST(PlacementTest, StatedLoadAddsGatewaysUnlessTheyAreNamed) {
  const plan::ModelProfile model = plan::MakeProfile(2e7, 1.5e9);
  std::vector<HostEntry> entries = MakeEntries(425, 3);
  PlacementOptions options = {{.partition_count = 40}, 4 * kGigabyte};
  const auto count_gateways = [&] {
    return PlaceNodes(model, entries, options).value().config.CountNodes(runtime::Role::kGateway);
  };
  options.load = {100, 100};
  EXPECT_EQ(count_gateways(), 8);
  options.load = {100'000, 160'000};
  EXPECT_EQ(count_gateways(), 20);
  options.load = {1e9, 0};
  EXPECT_THAT(GetError(PlaceNodes(model, entries, options)), HasSubstr("at most 64 are chosen"));
  options.load = {100'000, 160'000};
  entries[0].role = runtime::Role::kGateway;
  EXPECT_EQ(count_gateways(), 1);
  EXPECT_EQ(PlaceNodes(model, entries, options).value().needed_gateway_count, 20);
}

TEST(PlacementTest, LargeClusterHasOneNodeOnEachHost) {
  std::vector<HostEntry> entries = MakeEntries(47, 3);
  entries[20].core_count = 8;
  const ClusterConfig config =
      PlaceNodes(plan::MakeProfile(2e7, 1.5e9), entries, {{.replica_count = 2}, 4 * kGigabyte})
          .value()
          .config;
  EXPECT_EQ(config.partition_count(), 20);
  EXPECT_EQ(config.CountNodes(runtime::Role::kController), 5);
  EXPECT_EQ(config.nodes[config.FindNode("gateway-0")->value()].host, "h20");
  std::set<std::string> hosts;
  std::map<std::string, int> controller_counts;
  for (const NodeConfig& node : config.nodes) {
    hosts.insert(node.host);
    if (node.role == runtime::Role::kController) ++controller_counts[node.zone];
    EXPECT_THAT(node.ListPorts(), testing::Each(testing::Lt(16384)));
  }
  EXPECT_EQ(hosts.size(), 47);
  EXPECT_THAT(controller_counts, testing::Each(testing::Pair(testing::_, testing::Le(2))));
}

TEST(PlacementTest, EveryGroupGetsItsShareOfEachZoneAndHost) {
  EXPECT_TRUE(rc::check([] {
    const size_t zone_count = *rc::gen::inRange(1, 5);
    std::vector<HostEntry> entries;
    for (HostEntry entry : MakeEntries(*rc::gen::inRange(1, 30), zone_count)) {
      entry.zone = fmt::format("z{}", *rc::gen::inRange<size_t>(0, zone_count));
      entries.insert(entries.end(), *rc::gen::inRange(1, 4), entry);
    }
    const uint32_t replica_count =
        *rc::gen::inRange<uint32_t>(1, std::min<size_t>(entries.size(), 4) + 1);
    ClusterConfig config = PlaceNodes(plan::MakeProfile(2e5, 1.5e7), entries,
                                      {{.replica_count = replica_count}, 8 * kGigabyte})
                               .value()
                               .config;
    config.cluster_id = "c1";
    config.credentials_path = "credentials";
    RC_ASSERT(ValidateClusterConfig(config).ok());
    const runtime::Topology topology = BuildTopology(config);
    std::map<std::string, std::vector<int>> counts;
    for (NodeId server; server.value() < topology.server_count(); server = server.GetNext()) {
      const NodeConfig& node = config.nodes[server.value()];
      for (const std::string& domain : {node.zone, node.host}) {
        counts[domain].resize(topology.partition_count);
        ++counts[domain][topology.GetPartition(server).value()];
      }
    }
    for (const auto& [domain, group_counts] : counts) {
      RC_ASSERT(std::ranges::max(group_counts) - std::ranges::min(group_counts) <= 1);
    }
  }));
}

TEST(PlacementTest, UnequalGroupsUseEveryServerAndAlternateZones) {
  for (size_t host_count = 140; host_count <= 440; ++host_count) {
    const NodePlacement placement =
        PlaceNodes(plan::MakeProfile(2e7, 1.5e9), MakeEntries(host_count, 3),
                   {{.partition_count = 40}, 4 * kGigabyte})
            .value();
    EXPECT_THAT(placement.unused_entries, testing::IsEmpty());
    const runtime::Topology topology = BuildTopology(placement.config);
    for (uint32_t partition = 0; partition < topology.partition_count; ++partition) {
      std::vector<uint32_t> zones;
      for (const NodeId server : topology.ListGroupMembers(PartitionId(partition))) {
        zones.push_back(topology.failure_domains[server.value()]);
      }
      SCOPED_TRACE(fmt::format("{} hosts, zones {}", host_count, fmt::join(zones, " ")));
      ASSERT_EQ(std::ranges::adjacent_find(zones), zones.end());
      ASSERT_EQ(std::set(zones.begin(), zones.end()).size(), 3);
      const auto middle = zones.begin() + zones.size() / 2;
      const size_t expected_count = std::min<size_t>(3, zones.size() / 2);
      ASSERT_GE(std::set(zones.begin(), middle).size(), expected_count);
      ASSERT_GE(std::set(middle, zones.end()).size(), expected_count);
    }
  }
}

TEST(PlacementTest, NoHostGetsAMajorityOfTheControllersInUnevenZones) {
  for (int host_count = 3; host_count <= 14; ++host_count) {
    std::vector<HostEntry> entries(host_count);
    for (int index = 0; index < host_count; ++index) {
      entries[index] = {.host = fmt::format("host-{}", index),
                        .zone = index == 0 ? "east" : "west"};
    }
    const ClusterConfig config =
        PlaceNodes(plan::MakeProfile(1e3, 1e4), entries, {.host_memory_bytes = 1 << 30})
            .value()
            .config;
    std::map<std::string, uint32_t> controller_counts;
    for (const NodeConfig& node : config.nodes) {
      if (node.role != runtime::Role::kController) continue;
      EXPECT_LE(++controller_counts[node.host], config.CountNodes(runtime::Role::kController) / 2)
          << host_count << " hosts";
    }
  }
}

}  // namespace
}  // namespace neurocut::cluster
