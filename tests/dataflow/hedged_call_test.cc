#include "dataflow/hedged_call.h"

#include <gmock/gmock.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::dataflow {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class HedgedCallTest : public testing::Test {
 protected:
  static constexpr Duration kHedgeDelay = 10ms;

  HedgedCallTest() { selector_.set_view(runtime::ServerSet("\x07")); }

  // Calls Advance now and at each time that it returns. The result is the requests' receivers.
  std::vector<uint32_t> RunFor(Duration duration, bool may_hedge = true) {
    std::vector<uint32_t> receivers;
    const TimePoint end_time = base_.GetTime() + duration;
    for (TimePoint time = base_.GetTime(); time <= end_time;) {
      time = call_->Advance(may_hedge, [&](NodeId node) { receivers.push_back(node.value()); });
      NEUROCUT_CHECK(time > base_.GetTime());
      for (const auto& ping : base_.TakeMessages()) {
        if (ping.receiver != silent_node_) detector_.ConsumeMessage(ping.receiver, {});
      }
      base_.AdvanceTime(std::min(time, end_time) - base_.GetTime());
    }
    return receivers;
  }

  Route route_{{NodeId(0), NodeId(1), NodeId(2)},
               /*preferred_count=*/2,
               /*active_count=*/2,
               /*linked_count=*/3};
  FakeEnvironment base_{{.groups = {1, 3}}, NodeId(4)};
  FailureDetector detector_{base_};
  ReplicaSelector selector_{detector_};
  HedgeBudget budget_{0.1, 10};
  std::optional<NodeId> silent_node_;  // The others answer pings.
  std::optional<HedgedCall> call_{std::in_place, selector_, budget_, route_, kHedgeDelay};
};

TEST_F(HedgedCallTest, AsksOneMoreNodeAfterEachHedgeDelay) {
  EXPECT_THAT(RunFor(kHedgeDelay - 1us), ElementsAre(0));
  EXPECT_THAT(RunFor(kHedgeDelay), ElementsAre(1));
  EXPECT_THAT(RunFor(10 * kHedgeDelay), ElementsAre(2));
}

TEST_F(HedgedCallTest, WaitsTwiceAsLongIfItMayNotHedge) {
  EXPECT_THAT(RunFor(2 * kHedgeDelay - 1us, /*may_hedge=*/false), ElementsAre(0));
  EXPECT_THAT(RunFor(1us, /*may_hedge=*/false), ElementsAre(1));
}

TEST_F(HedgedCallTest, ScheduledTimeReplacesOnlyTheFirstHedgeDelay) {
  ASSERT_THAT(RunFor(0ms), ElementsAre(0));
  call_->ScheduleHedge(base_.GetTime() + 1ms);
  EXPECT_THAT(RunFor(1ms), ElementsAre(1));
  call_->ScheduleHedge(base_.GetTime() + 1ms);
  EXPECT_THAT(RunFor(kHedgeDelay - 1us), IsEmpty());
  EXPECT_THAT(RunFor(1us), ElementsAre(2));
}

TEST_F(HedgedCallTest, ScheduledTimeMayFollowTheHedgeDelay) {
  ASSERT_THAT(RunFor(0ms), ElementsAre(0));
  call_->ScheduleHedge(base_.GetTime() + 3 * kHedgeDelay);
  EXPECT_THAT(RunFor(3 * kHedgeDelay - 1us), IsEmpty());
  EXPECT_THAT(RunFor(1us), ElementsAre(1));
}

TEST_F(HedgedCallTest, MinHedgeDelayOverridesAScheduledTime) {
  call_->SetMinHedgeDelay(5 * kHedgeDelay);
  ASSERT_THAT(RunFor(0ms), ElementsAre(0));
  call_->ScheduleHedge(base_.GetTime() + 1ms);
  EXPECT_THAT(RunFor(5 * kHedgeDelay - 1us), IsEmpty());
  EXPECT_THAT(RunFor(1us), ElementsAre(1));
  base_.AdvanceTime(3ms);
  EXPECT_EQ(call_->HandleReply(NodeId(1)), 3ms);
}

TEST_F(HedgedCallTest, EarlyHedgeNeedsHalfOfTheCredit) {
  while (budget_.has_surplus()) budget_.SpendCredit();
  ASSERT_THAT(RunFor(0ms), ElementsAre(0));
  call_->ScheduleHedge(base_.GetTime() + 1ms);
  EXPECT_THAT(RunFor(kHedgeDelay - 1us), IsEmpty());
  EXPECT_THAT(RunFor(1us), ElementsAre(1));
}

TEST_F(HedgedCallTest, RefusalsNeedNoCreditAndExhaustTheCall) {
  budget_ = {0, 0};
  for (uint32_t index = 0; index < 3; ++index) {
    EXPECT_FALSE(call_->IsExhausted());
    EXPECT_THAT(RunFor(0ms), ElementsAre(index));
    EXPECT_TRUE(call_->HandleRefusal(NodeId(index)));
    EXPECT_FALSE(call_->HandleRefusal(NodeId(index)));
  }
  EXPECT_TRUE(call_->IsExhausted());
  EXPECT_THAT(RunFor(base_.tuning().ping_delay - 1us), IsEmpty());
  EXPECT_EQ(RunFor(1us).size(), 1);
}

TEST_F(HedgedCallTest, LeavesASilentNodeWithoutCredit) {
  budget_ = {0, 0};
  silent_node_ = NodeId(0);
  EXPECT_THAT(RunFor(base_.tuning().ping_delay + base_.tuning().pause_timeout), ElementsAre(0, 1));
}

TEST_F(HedgedCallTest, ResendsReachEveryNodeWithoutCreditAndBackOff) {
  budget_ = {0, 0};
  EXPECT_THAT(RunFor(1500ms), ElementsAre(0, 1, 2));
  EXPECT_THAT(RunFor(10s), testing::UnorderedElementsAre(0, 1, 2));
}

TEST_F(HedgedCallTest, OnlyAResendOpensALinkWhileALinkedNodeResponds) {
  route_.linked_count = 2;
  EXPECT_THAT(RunFor(2 * base_.tuning().pause_timeout), ElementsAre(0, 1));
  EXPECT_THAT(RunFor(2 * kHedgeDelay), ElementsAre(2));
}

TEST_F(HedgedCallTest, FirstRequestPrefersABusyNodeToANewLink) {
  route_.linked_count = 2;
  for (const NodeId node : {NodeId(0), NodeId(1)}) detector_.Await(node);
  base_.AdvanceTime(2 * kHedgeDelay);
  EXPECT_THAT(RunFor(0ms), ElementsAre(0));
}

TEST_F(HedgedCallTest, OpensALinkOnceEachLinkedNodeHasRefusedOrIsSilent) {
  route_.linked_count = 2;
  silent_node_ = NodeId(1);
  ASSERT_THAT(RunFor(0ms), ElementsAre(0));
  call_->HandleRefusal(NodeId(0));
  EXPECT_THAT(RunFor(base_.tuning().ping_delay + base_.tuning().pause_timeout), ElementsAre(1, 2));
}

TEST_F(HedgedCallTest, NextCallAvoidsTheNodeThatLostToAHedge) {
  ASSERT_THAT(RunFor(kHedgeDelay + 1ms), ElementsAre(0, 1));
  call_->HandleReply(NodeId(1));
  call_.emplace(selector_, budget_, route_, kHedgeDelay);
  detector_.ConsumeMessage(NodeId(0), {});
  EXPECT_THAT(RunFor(0ms), ElementsAre(1));
}

}  // namespace
}  // namespace neurocut::dataflow
