#include "dataflow/reply_lags.h"

#include <gtest/gtest.h>

#include <array>

#include "base/random.h"
#include "dataflow/replica_selector.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::dataflow {
namespace {

constexpr size_t kPartitionCount = 5;
// Of other partitions. The second one's reply is the median of a hop.
constexpr std::array kEarlyServers = {NodeId(2), NodeId(3)};

class ReplyLagsTest : public testing::Test {
 protected:
  ReplyLagsTest() { selector_.set_view(runtime::ServerSet("\x0f")); }

  void SendRequest(NodeId server, size_t partition_count = kPartitionCount) {
    lags_.RecordRequest({pass_id_, 0}, partition_count, server, base_.GetTime());
  }
  void ReceiveReply(NodeId server, Duration delay, bool is_declined = false) {
    base_.AdvanceTime(delay);
    lags_.RecordReply({pass_id_, 0}, server, is_declined, base_.GetTime());
  }
  // Runs a hop up to its median reply, which `stall` delays. `server` has not answered yet.
  void StartHop(NodeId server, Duration stall = 0ms) {
    ++pass_id_;
    for (const NodeId node : {kEarlyServers[0], kEarlyServers[1], server}) SendRequest(node);
    ReceiveReply(kEarlyServers[0], 1ms);
    ReceiveReply(kEarlyServers[1], 1ms + stall);
  }
  void RunHop(NodeId server, Duration lag, Duration stall = 0ms) {
    StartHop(server, stall);
    ReceiveReply(server, lag);
  }
  std::optional<Duration> GetLag(NodeId server) { return lags_.GetLag(server, base_.GetTime()); }
  std::optional<NodeId> ChooseNode() const {
    return selector_.ChooseNode({{NodeId(0), NodeId(1)}, 2, 2, 2}, {}, 10ms);
  }

  FakeEnvironment base_{{.groups = {1, 4}}, NodeId(5)};
  FailureDetector detector_{base_};
  ReplicaSelector selector_{detector_};
  ReplyLags& lags_ = selector_.lags();
  uint64_t pass_id_ = 0;
};

TEST_F(ReplyLagsTest, StallsOfTheRouterDoNotChangeTheChoice) {
  Random random(1);
  for (int index = 0; index < 200; ++index) {
    RunHop(NodeId(0), 900us);
    RunHop(NodeId(1), 600us, random.DrawBelow(20) * 1ms);
    ASSERT_EQ(ChooseNode(), NodeId(1)) << "hop " << index;
  }
}

TEST_F(ReplyLagsTest, RepliesUpToTheMedianHaveNoLag) {
  RunHop(NodeId(0), 3ms);
  EXPECT_EQ(GetLag(kEarlyServers[0]), 0ms);
  EXPECT_EQ(GetLag(kEarlyServers[1]), 0ms);
  EXPECT_EQ(GetLag(NodeId(0)), 3ms);
}

TEST_F(ReplyLagsTest, ServerIsTriedAgainAfterOneLongPauseAndStaysInUse) {
  RunHop(NodeId(1), 300us);
  RunHop(NodeId(0), 900ms);
  for (int index = 0; index < 30; ++index) RunHop(NodeId(1), 300us);
  EXPECT_EQ(ChooseNode(), NodeId(1));
  for (int index = 0; index < 600; ++index) {
    base_.AdvanceTime(1s);
    RunHop(NodeId(1), 300us);
  }
  for (int index = 0; index < 10; ++index) {
    ASSERT_EQ(ChooseNode(), NodeId(0)) << "hop " << index;
    RunHop(NodeId(0), 100us);
  }
}

TEST_F(ReplyLagsTest, HopWithFewPartitionsGivesNoSample) {
  SendRequest(NodeId(0), kPartitionCount - 1);
  ReceiveReply(NodeId(0), 7ms);
  EXPECT_EQ(GetLag(NodeId(0)), std::nullopt);
}

TEST_F(ReplyLagsTest, HedgeAndOvertakenRequestCountFromTheirOwnSendTimes) {
  StartHop(NodeId(0));
  SendRequest(NodeId(1));
  ReceiveReply(NodeId(1), 3ms);
  EXPECT_EQ(GetLag(NodeId(1)), 1ms);
  ReceiveReply(NodeId(0), 2ms);
  EXPECT_EQ(GetLag(NodeId(0)), 5ms);
}

TEST_F(ReplyLagsTest, MissingReplyCountsAsLateAndRefusalGivesNoSample) {
  StartHop(NodeId(0));
  SendRequest(NodeId(1));
  ReceiveReply(NodeId(1), 3ms, /*is_declined=*/true);
  base_.AdvanceTime(base_.tuning().GetReplyTimeout());
  EXPECT_EQ(GetLag(NodeId(0)), std::nullopt);
  StartHop(NodeId(1));
  EXPECT_GT(GetLag(NodeId(0)), 5ms);
  EXPECT_EQ(GetLag(NodeId(1)), std::nullopt);
}

}  // namespace
}  // namespace neurocut::dataflow
