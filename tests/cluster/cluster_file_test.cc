#include "cluster/cluster_file.h"

#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>

namespace neurocut::cluster {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr char kClusterFile[] = R"(format_version = 1
cluster_id = "c1"
model = "model.toml"
credentials = "credentials"
partitions = 1
replicas = 3
nodes = [
  {name = "s0", role = "server", host = "a", zone = "east", port = 1, threads = 4},
  {name = "s1", role = "server", host = "b", zone = "west", port = 1},
  {name = "s2", role = "server", host = "b", zone = "west", port = 2},
  {name = "c0", role = "controller", host = "a", port = 10, etcd_port = 11},
  {name = "c1", role = "controller", host = "b", port = 10, etcd_port = 11},
  {name = "c2", role = "controller", host = "c", port = 10, etcd_port = 21},
  {name = "g0", role = "gateway", host = "::1", port = 1, http_port = 80},
])";

StatusOr<ClusterConfig> ParseWithChange(const char* old_text, const char* new_text) {
  return ParseClusterFile(absl::StrReplaceAll(kClusterFile, {{old_text, new_text}}));
}

TEST(ClusterFileTest, FormatIsTheInverseOfParse) {
  ClusterConfig config = ParseClusterFile(kClusterFile).value();
  EXPECT_EQ(config.nodes[0].thread_count, 4);
  EXPECT_THAT(config.ListUrls(), ElementsAre("https://[::1]:80"));
  config.nodes[0].zone = "quote \" backslash \\ line\nfeed é";
  config.checkpoint_interval_ms = 250;
  config.score_latency_target_ms = 20;
  EXPECT_EQ(BuildTuning(config).scoring.score_latency_target, 20ms);
  config.has_automatic_http_ports = true;
  EXPECT_EQ(ParseClusterFile(FormatClusterFile(config).value()).value(), config);
}

TEST(ClusterFileTest, TrainerModeOfEarlierReleasesHasNoEffect) {
  for (const std::string mode : {"automatic", "shared", "dedicated", "overflow"}) {
    EXPECT_EQ(
        ParseClusterFile("trainer_mode = \"" + mode + "\"\n" + std::string(kClusterFile)).value(),
        ParseClusterFile(kClusterFile).value());
  }
}

TEST(ClusterFileTest, ErrorsNameTheCause) {
  for (const auto& [old_text, new_text, cause] : std::vector<std::array<const char*, 3>>{
           {"format_version = 1", "format_version = 5", "format_version is 5"},
           {"format_version = 1", "", "format_version is missing"},
           {"replicas = 3", "replicas = 3 3", "line 6"},
           {"replicas = 3", "replicas = 2", "partitions (1) times replicas (2)"},
           {"replicas = 3", "replicas = -3", "line 6: replicas is -3; expected 0 to"},
           {"nodes = [", "score_latency_target_ms = 0\nnodes = [", "is 0; expected 1 to 1000"},
           {"threads", "treads", "line 8: unknown key nodes[0].treads"},
           {"host = \"c\", ", "", "nodes[5].host is missing"},
           {"\"east\"", "1", "line 8: nodes[0].zone must be a string"},
           {"nodes = [", "nodes = [1,", "nodes must be an array of tables"},
           {"http_port = 80", "http_port = 65536", "expected 0 to 65535"},
           {", http_port = 80", "", "node g0: gateways"},
           {"etcd_port = 21", "etcd_port = 65535", "node c2: every port"},
           {"etcd_port = 21", "etcd_port = 9", "c:10 is used twice"},
           {"\"s1\"", "\"s0\"", "two nodes are named 's0'"},
           {"\"s1\"", "\"../s1\"", "name '../s1'"},
           {"\"gateway\"", "\"controller\"", "3 or 5 controllers, not 4"},
           {"\"gateway\"", "\"proxy\"", "role 'proxy'"},
           {"credentials = \"credentials\"", "", "host 'a' is not loopback"}}) {
    EXPECT_THAT(std::string(GetMessage(ParseWithChange(old_text, new_text).status())),
                HasSubstr(cause));
  }
}

std::string MakeTableFile() {
  return absl::StrReplaceAll(kClusterFile,
                             {{"format_version = 1", "format_version = 2"},
                              {"partitions = 1\nreplicas = 3",
                               "partitions = [{layers = [0, 1]}, {layers = [2], cost = 8}]"},
                              {R"("s0",)", R"("s0", partition = 1,)"},
                              {R"("s1",)", R"("s1", partition = 0,)"},
                              {R"("s2",)", R"("s2", partition = 1,)"}});
}

TEST(ClusterFileTest, FormatOneIsTheUniformTable) {
  const ClusterConfig config = ParseWithChange("1\nreplicas = 3", "3\nreplicas = 1").value();
  EXPECT_EQ(BuildLayerAssignment(config, {.layers = {{}, {}}}).value(),
            model::LayerAssignment::MakeUniform(2, 3));
  EXPECT_EQ(config.nodes[2].partition, PartitionId(2));
  EXPECT_EQ(HashPlacement(config), std::nullopt);
}

TEST(ClusterFileTest, TableDecidesLayersGroupsAndThreads) {
  const ClusterConfig config = ParseClusterFile(MakeTableFile()).value();
  EXPECT_EQ(ParseClusterFile(FormatClusterFile(config).value()).value(), config);
  EXPECT_THAT(BuildTopology(config).ListGroupMembers(PartitionId(1)),
              ElementsAre(NodeId(0), NodeId(2)));
  const auto build_assignment = [&](size_t layer_count) {
    return BuildLayerAssignment(config, {.layers = std::vector<model::LayerSettings>(layer_count)});
  };
  EXPECT_THAT(build_assignment(3).value().ListLayers(PartitionId(0)), ElementsAre(0, 1));
  EXPECT_THAT(build_assignment(2).status().ToString(), HasSubstr("the model has 2 layers"));
  EXPECT_THAT(build_assignment(4).status().ToString(), HasSubstr("no partition holds layer 3"));
  EXPECT_EQ(ChooseThreadCount(config, config.nodes[0], 5), 5);
  EXPECT_EQ(ChooseThreadCount(config, config.nodes[1], 5), 2);
  EXPECT_EQ(ChooseThreadCount(config, config.nodes[2], 5), 8);

  ClusterConfig changed = config;
  std::swap(changed.partitions[0], changed.partitions[1]);
  EXPECT_NE(GetLayoutId(changed), GetLayoutId(config));
}

TEST(ClusterFileTest, TableErrorsNameTheCause) {
  for (const auto& [old_text, new_text, cause] : std::vector<std::array<const char*, 3>>{
           {"partition = 0,", "", "nodes[1].partition is missing"},
           {"partition = 0", "partition = 2", "node s1: partition is 2"},
           {"partition = 0", "partition = 1", "partition 0 has no server"},
           {"http_port", "partition = 0, http_port", "unknown key nodes[6].partition"},
           {"[0, 1]", "[1, 0]", "partitions[0].layers must ascend"},
           {"[2]", "[1.5]", "partitions[1].layers must list one or more integers"},
           {"[2]", "[]", "partitions[1].layers"},
           {"cost = 8", "cost = 0", "partitions[1].cost is 0"}}) {
    const std::string text = absl::StrReplaceAll(MakeTableFile(), {{old_text, new_text}});
    EXPECT_THAT(ParseClusterFile(text).status().ToString(), HasSubstr(cause));
  }
}

TEST(ClusterFileTest, FailureDomainsAreZonesThenHostsThenServers) {
  ClusterConfig config = ParseClusterFile(kClusterFile).value();
  config.nodes[2].zone = "east";
  EXPECT_THAT(BuildTopology(config).failure_domains, ElementsAre(0, 1, 0));
  config.nodes[1].zone = "east";
  EXPECT_THAT(BuildTopology(config).failure_domains, ElementsAre(0, 1, 1));
  config.nodes[0].host = "b";
  EXPECT_THAT(BuildTopology(config).failure_domains, ElementsAre(0, 1, 2));
}

TEST(ClusterFileTest, LayoutIdIgnoresAddressesOnly) {
  const std::string layout_id = GetLayoutId(ParseClusterFile(kClusterFile).value());
  EXPECT_EQ(GetLayoutId(ParseWithChange("\"b\"", "\"d\"").value()), layout_id);
  EXPECT_NE(GetLayoutId(ParseWithChange("\"s1\"", "\"s9\"").value()), layout_id);
  EXPECT_NE(GetLayoutId(ParseWithChange("1\nreplicas = 3", "3\nreplicas = 1").value()), layout_id);
}

}  // namespace
}  // namespace neurocut::cluster
