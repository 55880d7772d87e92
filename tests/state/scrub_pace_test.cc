#include "state/scrub_pace.h"

#include <gtest/gtest.h>

namespace neurocut::state {
namespace {

TEST(ScrubPaceTest, OnlyTheServersOfACrowdedHostScanMoreSlowly) {
  runtime::Topology topology = {.groups = {/*partition_count=*/40, /*replica_count=*/3}};
  EXPECT_EQ(ScaleScrubInterval(1s, topology, NodeId(0)), 1s);
  for (size_t index = 0; index < topology.members.size(); ++index) {
    topology.members[index].host = index < 96 ? "first" : "second";
  }
  EXPECT_EQ(ScaleScrubInterval(1s, topology, NodeId(0)), 4s);
  EXPECT_EQ(ScaleScrubInterval(1s, topology, NodeId(96)), 1s);
}

}  // namespace
}  // namespace neurocut::state
