#include "dataflow/reply_lags.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "dataflow/replica_selector.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::dataflow {
namespace {

constexpr Duration kReplyTimeout = 1s;
constexpr size_t kPartitionCount = 5;
constexpr NodeId kReferenceServer(3);  // Of another partition. It always answers first.

class ReplyLagsTest : public testing::Test {
 protected:
  ReplyLagsTest() { selector_.set_view(runtime::ServerSet("\x0f")); }

  // Runs two requests of a hop. `stall` delays both replies, and `lag` only that of `server`.
  void RunHop(NodeId server, Duration lag, Duration stall = 0ms) {
    const ReplyLags::HopId hop_id(++pass_id_, 0);
    for (const NodeId node : {kReferenceServer, server}) {
      lags_.RecordRequest(hop_id, kPartitionCount, node, base_.GetTime());
    }
    base_.AdvanceTime(2ms + stall);
    lags_.RecordReply(hop_id, kReferenceServer, false, base_.GetTime());
    base_.AdvanceTime(lag);
    lags_.RecordReply(hop_id, server, false, base_.GetTime());
  }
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

TEST_F(ReplyLagsTest, SteadyServerBeatsOneWithALowerMeanAndRareStalls) {
  for (int index = 1; index <= 200; ++index) {
    RunHop(NodeId(0), index % 10 == 0 ? 6ms : 0ms);
    RunHop(NodeId(1), 1ms);
    if (index >= 10) {
      ASSERT_EQ(ChooseNode(), NodeId(1)) << "hop " << index;
    }
  }
}

TEST_F(ReplyLagsTest, ServerIsTriedAgainAfterOneLongPause) {
  for (int index = 0; index < 100; ++index) RunHop(NodeId(0), 500us);
  RunHop(NodeId(0), 900ms);
  RunHop(NodeId(1), 1ms);
  EXPECT_EQ(ChooseNode(), NodeId(1));
  base_.AdvanceTime(60s);
  RunHop(NodeId(1), 1ms);
  EXPECT_EQ(ChooseNode(), NodeId(0));
}

TEST(ReplyLagsSampleTest, HopWithFewPartitionsGivesNoSample) {
  ReplyLags lags(kReplyTimeout);
  const TimePoint start_time;
  lags.RecordRequest({1, 0}, kPartitionCount - 1, NodeId(0), start_time);
  lags.RecordReply({1, 0}, NodeId(0), false, start_time + 7ms);
  EXPECT_EQ(lags.GetLag(NodeId(0)), std::nullopt);
  EXPECT_EQ(lags.GetBaseLatency(), 0ms);
}

TEST(ReplyLagsSampleTest, HedgeAndOvertakenRequestCountFromTheirOwnSendTimes) {
  ReplyLags lags(kReplyTimeout);
  const TimePoint start_time;
  for (const uint32_t server : {0, 1})
    lags.RecordRequest({1, 0}, kPartitionCount, NodeId(server), start_time);
  lags.RecordReply({1, 0}, NodeId(0), false, start_time + 2ms);
  lags.RecordRequest({1, 0}, kPartitionCount, NodeId(2), start_time + 4ms);
  lags.RecordReply({1, 0}, NodeId(2), false, start_time + 7ms);
  lags.RecordReply({1, 0}, NodeId(1), false, start_time + 30ms);
  EXPECT_EQ(lags.GetLag(NodeId(1)), 28ms);
  EXPECT_EQ(lags.GetLag(NodeId(2)), 1ms);
}

TEST(ReplyLagsSampleTest, MissingReplyCountsAsLateAndRefusalGivesNoSample) {
  ReplyLags lags(kReplyTimeout);
  const TimePoint start_time;
  for (const uint32_t server : {0, 1, 2})
    lags.RecordRequest({1, 0}, kPartitionCount, NodeId(server), start_time);
  lags.RecordReply({1, 0}, NodeId(0), true, start_time + 1ms);
  lags.RecordReply({1, 0}, NodeId(1), false, start_time + 2ms);
  lags.RecordRequest({2, 0}, kPartitionCount, NodeId(1), start_time + kReplyTimeout);
  EXPECT_EQ(lags.GetLag(NodeId(0)), std::nullopt);
  EXPECT_EQ(lags.GetLag(NodeId(1)), 0ms);
  EXPECT_EQ(lags.GetLag(NodeId(2)), kReplyTimeout);
}

}  // namespace
}  // namespace neurocut::dataflow
