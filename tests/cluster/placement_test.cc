#include "cluster/placement.h"

#include <gmock/gmock.h>
#include <rapidcheck.h>

#include <map>
#include <set>

namespace neurocut::cluster {
namespace {

using ::testing::HasSubstr;

constexpr ModelSize kSmallModel{200'000, 15'000'000};
constexpr ModelSize kStandInModel{20'000'000, 1'500'000'000};
constexpr ModelSize kFullModel{2'000'000'000, 155'000'000'000};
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

TEST(SizingTest, ClusterTakesTheReplicasThatMemoryHolds) {
  EXPECT_EQ(ChooseClusterLayout(kFullModel, 410, 64 * kGigabyte, {}).value(),
            (ServerLayout{41, 10}));
  EXPECT_EQ(ChooseClusterLayout(kFullModel, 400, 64 * kGigabyte, {}).value(),
            (ServerLayout{40, 10}));
  EXPECT_EQ(ChooseClusterLayout(kStandInModel, 40, 4 * kGigabyte, {}).value(),
            (ServerLayout{6, 6}));
  EXPECT_EQ(ChooseClusterLayout(kSmallModel, 960, 4 * kGigabyte, {}).value(),
            (ServerLayout{40, 24}));
  EXPECT_EQ(ChooseClusterLayout(kStandInModel, 400, 4 * kGigabyte, {.partition_count = 40}).value(),
            (ServerLayout{40, 10}));
  EXPECT_EQ(ChooseClusterLayout(kStandInModel, 400, 4 * kGigabyte, {.replica_count = 3}).value(),
            (ServerLayout{133, 3}));
}

TEST(SizingTest, ClusterRefusesWhatCannotFit) {
  EXPECT_THAT(GetError(ChooseClusterLayout(kStandInModel, 3, 4 * kGigabyte, {})),
              HasSubstr("the smallest has 4.0 GB"));
  EXPECT_THAT(GetError(ChooseClusterLayout(kFullModel, 30, 999 * kGigabyte, {})),
              HasSubstr("at least 40 partitions"));
  EXPECT_THAT(GetError(ChooseClusterLayout(kSmallModel, 5, kGigabyte, {2, 3})),
              HasSubstr("more than the 5 servers"));
}

TEST(SizingTest, LocalLayoutFollowsServersCoresAndMemory) {
  const auto choose_layout = [](std::optional<uint32_t> server_count, LayoutRequest request,
                                size_t core_count = 32) {
    return ChooseLocalLayout(kStandInModel, server_count, request, 64 * kGigabyte, core_count);
  };
  EXPECT_EQ(choose_layout({}, {}).value(), (ServerLayout{4, 3}));
  EXPECT_EQ(choose_layout({}, {}, 2).value(), (ServerLayout{1, 3}));
  EXPECT_EQ(choose_layout(21, {}).value(), (ServerLayout{7, 3}));
  EXPECT_EQ(choose_layout(4, {}).value(), (ServerLayout{2, 2}));
  EXPECT_EQ(choose_layout(400, {.replica_count = 1}).value(), (ServerLayout{400, 1}));
  EXPECT_EQ(choose_layout(8, {.partition_count = 8}).value(), (ServerLayout{8, 1}));
  EXPECT_THAT(GetError(choose_layout(2, {.replica_count = 3})), HasSubstr("multiple of 3"));
  EXPECT_THAT(GetError(choose_layout({}, {.replica_count = 5})), HasSubstr("64.0 GB is available"));
}

TEST(PlacementTest, LargeClusterHasOneNodeOnEachHost) {
  std::vector<HostEntry> entries = MakeEntries(47, 3);
  entries[20].core_count = 8;
  const ClusterConfig config =
      PlaceNodes(kStandInModel, entries, {{.replica_count = 2}, 4 * kGigabyte}).value().config;
  EXPECT_EQ(config.partition_count, 20);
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
    ClusterConfig config =
        PlaceNodes(kSmallModel, entries, {{.replica_count = replica_count}, 8 * kGigabyte})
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

TEST(PlacementTest, NoHostGetsAMajorityOfTheControllersInUnevenZones) {
  for (int host_count = 3; host_count <= 14; ++host_count) {
    std::vector<HostEntry> entries(host_count);
    for (int index = 0; index < host_count; ++index) {
      entries[index] = {.host = fmt::format("host-{}", index),
                        .zone = index == 0 ? "east" : "west"};
    }
    const ClusterConfig config =
        PlaceNodes({1000, 10'000}, entries, {.host_memory_bytes = 1 << 30}).value().config;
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
