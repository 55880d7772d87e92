#include "training/router_selection.h"

#include <gmock/gmock.h>

namespace neurocut::training {
namespace {

// Partition 0 has the first two layers and the even servers, and partition 1 the last layer.
class RouterSelectionTest : public testing::Test {
 protected:
  RouterSelectionTest() {
    topology_.assignment.layer_partitions = {{PartitionId(0)}, {PartitionId(0)}, {PartitionId(1)}};
  }

  void SlowDownServer(NodeId slow_server) {
    std::map<NodeId, dataflow::LatencySum> latencies;
    for (const NodeId server : topology_.servers()) {
      latencies[server] = {server == slow_server ? 30ms : 10ms, 1};
    }
    for (int step = 0; step < 10; ++step) weights_.ObserveStep(latencies);
  }

  std::vector<uint32_t> SelectRouterIds(uint64_t step_size) const {
    std::vector<uint32_t> ids;
    for (const NodeId router :
         SelectRouters(topology_, tuning_, weights_, topology_.servers(), step_size)) {
      ids.push_back(router.value());
    }
    return ids;
  }

  runtime::Topology topology_{runtime::ReplicaGroups(2, 4)};
  const runtime::Tuning tuning_;
  dataflow::ReplicaWeights weights_{topology_};
};

TEST_F(RouterSelectionTest, KeepsTheHalfWithTheEarliestLayers) {
  EXPECT_THAT(SelectRouterIds(100), testing::ElementsAre(0, 2, 4, 6));
}

TEST_F(RouterSelectionTest, ReplacesASlowServerWithOneOfALaterLayer) {
  SlowDownServer(NodeId(2));
  EXPECT_THAT(SelectRouterIds(100), testing::ElementsAre(0, 1, 4, 6));
}

TEST_F(RouterSelectionTest, KeepsOneRouterForEachPassOfALargeStep) {
  SlowDownServer(NodeId(2));
  const uint64_t pass_size = tuning_.steps.max_training_pass_size;
  EXPECT_THAT(SelectRouterIds(6 * pass_size + 1), testing::ElementsAre(0, 1, 3, 4, 5, 6, 7));
  EXPECT_THAT(SelectRouterIds(100 * pass_size), testing::SizeIs(8));
}

TEST_F(RouterSelectionTest, AcceptsNoCandidateAndOne) {
  EXPECT_THAT(SelectRouters(topology_, tuning_, weights_, {}, 100), testing::IsEmpty());
  EXPECT_THAT(SelectRouters(topology_, tuning_, weights_, {NodeId(1)}, 100),
              testing::ElementsAre(NodeId(1)));
}

}  // namespace
}  // namespace neurocut::training
