#include "training/router_selection.h"

#include <gmock/gmock.h>

#include <array>
#include <cmath>

#include "training/pass_plan.h"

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
         SelectRouters(topology_, tuning_, roles_, weights_, topology_.servers(), step_size)) {
      ids.push_back(router.value());
    }
    return ids;
  }

  runtime::Topology topology_{runtime::ReplicaGroups(2, 4)};
  const runtime::Tuning tuning_;
  const dataflow::RoleAssignment roles_{topology_, tuning_};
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
  EXPECT_THAT(SelectRouters(topology_, tuning_, roles_, weights_, {}, 100), testing::IsEmpty());
  EXPECT_THAT(SelectRouters(topology_, tuning_, roles_, weights_, {NodeId(1)}, 100),
              testing::ElementsAre(NodeId(1)));
}

// 400 servers with 280 trainers, whose costs rise with their position.
class LargeRouterSelectionTest : public testing::Test {
 protected:
  LargeRouterSelectionTest() {
    topology_.assignment.layer_partitions.resize(2);
    for (uint32_t partition = 0; partition < topology_.partition_count; ++partition) {
      topology_.assignment.layer_partitions[partition < 22 ? 0 : 1].emplace_back(partition);
    }
    std::map<NodeId, dataflow::LatencySum> latencies;
    for (const NodeId router : roles_.training_routers()) {
      latencies[router] = {10ms + std::lround(1000 * roles_.GetPosition(router)) * 1us, 1};
    }
    weights_.ObserveStep(latencies);
  }

  std::vector<NodeId> SelectRoutersForStep(uint64_t step_size) const {
    return SelectRouters(topology_, tuning_, roles_, weights_, roles_.training_routers(),
                         step_size);
  }

  runtime::Topology topology_{runtime::ReplicaGroups(40, 10)};
  const runtime::Tuning tuning_;
  const dataflow::RoleAssignment roles_{topology_, tuning_};
  dataflow::ReplicaWeights weights_{topology_};
};

TEST_F(LargeRouterSelectionTest, StepHasFortyPassesUntilTheyReachTheirSizeLimit) {
  const uint64_t pass_size = tuning_.steps.max_training_pass_size;
  for (uint64_t step_size = 12'000; step_size < 200'000; step_size += 1'001) {
    const size_t router_count = SelectRoutersForStep(step_size).size();
    EXPECT_EQ(router_count, std::max<uint64_t>(40, step_size / pass_size + 1));
    EXPECT_EQ(ChoosePassCount(tuning_, step_size, router_count, topology_.partition_count),
              router_count)
        << "step_size " << step_size;
  }
}

TEST_F(LargeRouterSelectionTest, RoutersCoverThePositionsAlthoughTheFastestAreNeighbors) {
  std::array<int, 4> counts = {};  // By quarter of the positions.
  for (const NodeId router : SelectRoutersForStep(20'000)) {
    ++counts.at(static_cast<size_t>(counts.size() * roles_.GetPosition(router)));
  }
  EXPECT_THAT(counts, testing::Each(testing::Ge(5)));
}

}  // namespace
}  // namespace neurocut::training
