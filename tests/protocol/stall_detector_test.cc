#include "protocol/controller/stall_detector.h"

#include <gtest/gtest.h>

#include "tests/protocol/fake_environment.h"

namespace neurocut {
namespace {

class StallDetectorTest : public testing::Test {
 protected:
  static constexpr uint32_t kServerCount = 1000;

  void StartRound() {
    if (detector_.deadline() > environment_.GetTime()) {
      environment_.AdvanceTime(detector_.deadline() - environment_.GetTime());
    }
    EXPECT_FALSE(detector_.Advance().has_value());
    probe_id_ = environment_.TakeMessages().at(0).message.probe().id();
  }

  // The servers from `first_index` up to `end_index` answer. Only `busy_index` has work.
  void AnswerProbes(uint32_t first_index, uint32_t end_index, uint32_t busy_index = kServerCount) {
    for (uint32_t index = first_index; index < end_index; ++index) {
      wire::ProbeReply reply;
      reply.set_id(probe_id_);
      reply.set_has_training_work(index == busy_index);
      detector_.HandleReply(NodeId(index), reply);
    }
  }

  std::vector<NodeId> ListSuspectsAfter(Duration delay) {
    environment_.AdvanceTime(delay);
    return detector_.Advance().value_or(StallVerdict{}).suspects;
  }

 private:
  FakeEnvironment environment_{Topology{1, kServerCount, 1, 1}, NodeId(kServerCount)};
  StallDetector detector_{environment_, environment_.topology().ListGroupMembers(PartitionId(0)),
                          1};
  uint64_t probe_id_ = 0;
};

TEST_F(StallDetectorTest, StragglerMustBeSeenInTwoRounds) {
  for (uint32_t busy_index = 0; busy_index <= 3; ++busy_index) {
    StartRound();
    AnswerProbes(0, kServerCount, busy_index);
    EXPECT_TRUE(ListSuspectsAfter(10ms).empty());
  }
  StartRound();
  AnswerProbes(0, kServerCount, 3);
  EXPECT_EQ(ListSuspectsAfter(10ms), std::vector{NodeId(3)});
}

TEST_F(StallDetectorTest, TimeoutCountsFromWhenMostServersHaveAnswered) {
  StartRound();
  EXPECT_TRUE(ListSuspectsAfter(300ms).empty());
  AnswerProbes(0, kServerCount / 2);
  EXPECT_TRUE(ListSuspectsAfter(100ms).empty());
  AnswerProbes(kServerCount / 2, kServerCount - 1);
  EXPECT_TRUE(ListSuspectsAfter(100ms).empty());
  EXPECT_EQ(ListSuspectsAfter(30ms), std::vector{NodeId(kServerCount - 1)});
}

}  // namespace
}  // namespace neurocut
