#include "cluster/added_nodes.h"

#include <gmock/gmock.h>

#include "cluster/cluster_file.h"
#include "runtime/configuration.h"

namespace neurocut::cluster {
namespace {

using runtime::Role;
using testing::HasSubstr;

// Host "a" has a server, the controllers and the gateway, and host "b" a server.
ClusterConfig MakeConfig() {
  ClusterConfig config{.cluster_id = "id",
                       .model_path = "model.toml",
                       .credentials_path = "credentials",
                       .partitions = {{}}};
  config.nodes = {{"server-0", Role::kServer, "a", "east", 9470},
                  {"server-1", Role::kServer, "b", "west", 9470},
                  {"controller-0", Role::kController, "a", "east", 9471, 0, 9472},
                  {"controller-1", Role::kController, "a", "east", 9474, 0, 9475},
                  {"controller-2", Role::kController, "a", "east", 9477, 0, 9478},
                  {"gateway-0", Role::kGateway, "a", "east", 9480, 8470}};
  return config;
}

StatusOr<std::vector<NodeConfig>> PlanLines(std::string_view text) {
  return PlanAddedNodes(MakeConfig(), ParseHostsFile(text).value());
}

TEST(AddedNodesTest, OnlySurplusLinesBecomeNodesWithFreePorts) {
  EXPECT_TRUE(PlanLines("a east\nb west role=server\n").value().empty());
  const std::vector<NodeConfig> expected = {
      {"server-2", Role::kServer, "b", "west", 9471},
      {"gateway-1", Role::kGateway, "b", "west", 9472, 8470},
      {"server-3", Role::kServer, "c", "north", 9470, 0, 0, 8}};
  EXPECT_EQ(PlanLines("b west\nb west\nb west role=gateway\nc north cores=8\n").value(), expected);
  EXPECT_THAT(GetMessage(PlanLines("c north role=controller").status()), HasSubstr("is fixed"));
  EXPECT_THAT(GetMessage(PlanLines("b east role=gateway").status()), HasSubstr("zone 'west'"));
}

TEST(AddedNodesTest, ChangedClusterFileKeepsTheLayoutIdAndAMovedServersAddress) {
  ClusterConfig config = MakeConfig();
  config.nodes[0].replaced_certificates = {"1A"};
  const std::string layout_id = GetLayoutId(config);
  wire::Configuration changes;
  changes.set_number(3);
  changes.set_node_count(7);
  for (const uint32_t id : {0, 6}) {
    wire::ConfiguredNode& node = *changes.add_nodes();
    node.set_id(id);
    node.set_name("server-0");
    node.set_host("outdated");
    node.set_change_number(3);
    node.set_state(id == 0 ? wire::ConfiguredNode::REMOVED : wire::ConfiguredNode::JOINING);
  }
  ASSERT_EQ(ApplyConfiguration(changes, config), OkStatus());
  const std::string text = FormatClusterFile(config).value();
  EXPECT_EQ(ParseClusterFile(text).value(), config);
  EXPECT_EQ(GetLayoutId(config), layout_id);
  EXPECT_EQ(config.FindNode("server-0").value(), NodeId(6));
  EXPECT_EQ(config.nodes[6].host, "a");
  EXPECT_EQ(config.nodes[6].replacement_count(), 1);

  config.nodes.push_back({"server-9", Role::kServer, "c", "north", 9470});
  EXPECT_THAT(GetMessage(ValidateClusterConfig(config)), HasSubstr("only `neurocut cluster`"));
}

}  // namespace
}  // namespace neurocut::cluster
