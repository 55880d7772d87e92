#include "tools/client/stop_check.h"

#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace neurocut::tools {
namespace {

using testing::HasSubstr;

class StopCheckTest : public testing::Test {
 protected:
  StopCheckTest() {
    AddNodes("controller", "c", 3);
    AddNodes("gateway", "g", 2);
    AddNodes("server", "a", 3, 0);
    AddNodes("server", "b", 2, 1);
    AddNodes("server", "single", 1, 2);
  }

  void AddNodes(const std::string& role, const std::string& prefix, int count, int partition = 0) {
    for (int index = 0; index < count; ++index) {
      status_["nodes"].push_back({{"name", prefix + std::to_string(index)},
                                  {"role", role},
                                  {"partition", partition},
                                  {"health", "healthy"},
                                  {"state", "active"}});
    }
  }

  nlohmann::json& GetNode(const std::string& name) {
    return *std::ranges::find_if(status_["nodes"],
                                 [&](auto& node) { return node["name"] == name; });
  }

  std::string GetRefusal(const std::vector<std::string>& names) const {
    return std::string(GetMessage(CheckNodesMayStop(status_, names)));
  }

  nlohmann::json status_ = {{"phase", "running"}, {"detail", ""}};
};

TEST_F(StopCheckTest, OneNodeOfEachGroupMayStop) {
  EXPECT_EQ(GetRefusal({"c0", "g1", "a2", "b0", "b0"}), "");
  EXPECT_THAT(GetRefusal({"c0", "c1"}), HasSubstr("1 of the 3 controllers"));
  EXPECT_THAT(GetRefusal({"g0", "g1"}), HasSubstr("0 of the 2 gateways"));
  EXPECT_THAT(GetRefusal({"a0", "a1"}), HasSubstr("2 servers of partition 0 would stop"));
  EXPECT_THAT(GetRefusal({"single0"}), HasSubstr("0 of the 1 servers of partition 2"));
  EXPECT_THAT(GetRefusal({"c0", "c7"}), HasSubstr("no node \"c7\""));
}

TEST_F(StopCheckTest, UnhealthyNodeBlocksItsGroupButMayStopItself) {
  for (const char* health : {"down", "loading", "lagging"}) {
    GetNode("c0")["health"] = GetNode("a0")["health"] = health;
    EXPECT_EQ(GetRefusal({"c0", "a0", "b0"}), "");
    EXPECT_NE(GetRefusal({"c1"}), "");
    EXPECT_NE(GetRefusal({"a1"}), "");
  }
}

TEST_F(StopCheckTest, DrainingNodeReplacesNoOther) {
  GetNode("g0")["state"] = "draining";
  EXPECT_EQ(GetRefusal({"g0"}), "");
  EXPECT_NE(GetRefusal({"g1"}), "");
}

TEST_F(StopCheckTest, StandbyMayStopOnlyWhileItsGroupDoesNotNeedIt) {
  for (const char* state : {"joining", "draining", "leaving", "moving"}) {
    GetNode("a2")["state"] = GetNode("g1")["state"] = state;
    EXPECT_EQ(GetRefusal({"a2", "g1"}), "");
    EXPECT_THAT(GetRefusal({"a0", "a2"}), HasSubstr("1 of the 2 servers of partition 0"));
  }
  GetNode("a0")["health"] = GetNode("g0")["health"] = "down";
  EXPECT_THAT(GetRefusal({"a2"}), HasSubstr("1 of the 2 servers of partition 0"));
  EXPECT_THAT(GetRefusal({"g1"}), HasSubstr("0 of the 1 gateways"));
  GetNode("a2")["health"] = "down";
  EXPECT_EQ(GetRefusal({"a2"}), "");
}

TEST_F(StopCheckTest, NothingMayStopUnlessTheClusterRuns) {
  status_["phase"] = "replaying";
  EXPECT_THAT(GetRefusal({"g0"}), HasSubstr("replaying"));
}

}  // namespace
}  // namespace neurocut::tools
