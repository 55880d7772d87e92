#include "dataflow/replica_selector.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::dataflow {
namespace {

class ReplicaSelectorTest : public testing::Test {
 protected:
  ReplicaSelectorTest() {
    selector_.set_view(runtime::ServerSet("\x0f"));
    selector_.set_may_use_spare_nodes(true);
  }

  std::optional<NodeId> ChooseNode(const runtime::ServerSet& excluded = {}) const {
    return selector_.ChooseNode(route_, excluded, 10ms);
  }
  void RecordCall(NodeId node, Duration latency) {
    selector_.RecordRequest(node);
    selector_.RecordReply(node, latency);
  }

  const Route route_{{NodeId(0), NodeId(1), NodeId(2), NodeId(3)},
                     /*preferred_count=*/3,
                     /*active_count=*/2,
                     /*linked_count=*/4};
  FakeEnvironment base_{{.groups = {1, 4}}, NodeId(5)};
  FailureDetector detector_{base_};
  ReplicaSelector selector_{detector_};
};

TEST_F(ReplicaSelectorTest, LoadsActiveNodesInInverseProportionToTheirLatency) {
  RecordCall(NodeId(0), 3ms);
  RecordCall(NodeId(1), 1ms);
  std::array<int, 4> counts = {};
  for (int index = 0; index < 40; ++index) {
    const NodeId node = ChooseNode().value();
    selector_.RecordRequest(node);
    ++counts[node.value()];
  }
  EXPECT_EQ(counts, (std::array{10, 30, 0, 0}));
}

TEST_F(ReplicaSelectorTest, UsesAFallbackOnlyIfEveryPreferredNodeIsLate) {
  for (uint32_t index = 0; index < 3; ++index) {
    detector_.Await(NodeId(index));
    base_.AdvanceTime(11ms);
    EXPECT_EQ(ChooseNode(), NodeId(index + 1));
  }
  detector_.ConsumeMessage(NodeId(1), {});
  EXPECT_EQ(ChooseNode(), NodeId(1));
}

TEST_F(ReplicaSelectorTest, FallbackSharesTheLoadOfPreferredNodesOutsideTheView) {
  selector_.set_view(runtime::ServerSet("\x0c"));
  RecordCall(NodeId(2), 3ms);
  RecordCall(NodeId(3), 1ms);
  EXPECT_EQ(ChooseNode(), NodeId(3));
  Route route = route_;
  route.linked_count = 3;
  EXPECT_EQ(selector_.ChooseNode(route, {}, 10ms), NodeId(2));
}

TEST_F(ReplicaSelectorTest, AnotherNodeSharesTheLoadOfOneWithAStandingQueue) {
  RecordCall(NodeId(0), 3ms);
  RecordCall(NodeId(1), 4ms);
  RecordCall(NodeId(2), 2ms);
  RecordCall(NodeId(3), 1ms);
  selector_.RecordQueueDelay(NodeId(0), 1s);
  EXPECT_EQ(ChooseNode(), NodeId(0)) << "one long wait is no standing queue";
  for (int count = 0; count < 10; ++count) selector_.RecordQueueDelay(NodeId(0), 1ms);
  EXPECT_EQ(ChooseNode(), NodeId(2));
  for (int count = 0; count < 10; ++count) selector_.RecordQueueDelay(NodeId(1), 1ms);
  EXPECT_EQ(ChooseNode(), NodeId(3));
  base_.AdvanceTime(10s);
  EXPECT_EQ(ChooseNode(), NodeId(0)) << "the queue delays of unused nodes expire";
}

TEST_F(ReplicaSelectorTest, UsesASpareNodeOnlyIfItIsFaster) {
  Route route = route_;
  route.spare_count = 1;
  RecordCall(NodeId(0), 3ms);
  RecordCall(NodeId(1), 4ms);
  RecordCall(NodeId(2), 2ms);
  EXPECT_EQ(selector_.ChooseNode(route, {}, 10ms), NodeId(2));
  selector_.set_may_use_spare_nodes(false);
  EXPECT_EQ(selector_.ChooseNode(route, {}, 10ms), NodeId(0));
  selector_.set_may_use_spare_nodes(true);
  for (int count = 0; count < 10; ++count) RecordCall(NodeId(2), 5ms);
  EXPECT_EQ(selector_.ChooseNode(route, {}, 10ms), NodeId(0));
}

TEST_F(ReplicaSelectorTest, SpareNodeWithAStandingQueueOnlyReplacesAFailedOne) {
  const Route route{route_.nodes, 3, 3, 4, /*spare_count=*/1};
  for (const NodeId node : route.nodes) RecordCall(node, node == NodeId(3) ? 1ms : 3ms);
  EXPECT_EQ(selector_.ChooseNode(route, {}, 10ms), NodeId(3));
  for (int count = 0; count < 10; ++count) selector_.RecordQueueDelay(NodeId(3), 1ms);
  EXPECT_EQ(selector_.ChooseNode(route, {}, 10ms), NodeId(0));
  selector_.set_view(runtime::ServerSet("\x0e"));
  EXPECT_EQ(selector_.ChooseNode(route, {}, 10ms), NodeId(3));
}

TEST_F(ReplicaSelectorTest, NeverChoosesAnExcludedNodeOrOneOutsideTheView) {
  selector_.set_view(runtime::ServerSet("\x0a"));
  detector_.HandleLinkFailure(NodeId(3));
  EXPECT_EQ(ChooseNode(runtime::ServerSet("\x02")), NodeId(3));
  EXPECT_EQ(ChooseNode(runtime::ServerSet("\x0a")), std::nullopt);
}

TEST_F(ReplicaSelectorTest, AvoidsANodeForAPauseTimeoutAfterItsRefusal) {
  selector_.RecordRequest(NodeId(0));
  selector_.RecordRefusal(NodeId(0));
  EXPECT_EQ(ChooseNode(), NodeId(1));
  base_.AdvanceTime(base_.tuning().pause_timeout);
  EXPECT_EQ(ChooseNode(), NodeId(0));
}

TEST_F(ReplicaSelectorTest, MeasuresANodeAgainSoonAfterOneLongPause) {
  RecordCall(NodeId(0), 1ms);
  RecordCall(NodeId(0), 20s);
  const TimePoint start_time = base_.GetTime();
  ASSERT_EQ(ChooseNode(), NodeId(1));
  for (; ChooseNode() == NodeId(1); base_.AdvanceTime(10ms)) {
    RecordCall(NodeId(1), 1ms);
    ASSERT_LT(base_.GetTime() - start_time, 5s);
  }
}

TEST_F(ReplicaSelectorTest, ClosedLinkIsTheLastChoiceAtAnyLoad) {
  selector_.set_view(runtime::ServerSet("\x03"));
  detector_.HandleLinkFailure(NodeId(0));
  detector_.Await(NodeId(1));
  base_.AdvanceTime(1s);
  for (int count = 0; count < 16; ++count) {
    EXPECT_EQ(ChooseNode(), NodeId(1)) << count;
    selector_.RecordRequest(NodeId(0));
  }
}

}  // namespace
}  // namespace neurocut::dataflow
