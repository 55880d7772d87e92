#include "training/stall_detector.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

class StallDetectorTest : public testing::Test {
 protected:
  static constexpr uint32_t kServerCount = 1000;

  void StartRound(uint32_t server_count = kServerCount) {
    if (detector_.deadline() > environment_.GetTime()) {
      environment_.AdvanceTime(detector_.deadline() - environment_.GetTime());
    }
    environment_.TakeMessages();
    std::vector<NodeId> servers = participants_.ListServers();
    servers.resize(server_count);
    detector_.StartRound(
        servers, server_count == kServerCount ? ProbeScope::kComplete : ProbeScope::kPartial);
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

  void ObserveBatch(size_t row_count) { detector_.ObserveBatch(row_count); }

  void AnswerIndirectProbe(uint32_t index) {
    wire::ProbeReply reply;
    reply.set_id(probe_id_);
    reply.mutable_route()->set_target(index);
    detector_.HandleReply(NodeId(0), reply);
  }

  // Calls Advance at each deadline within `delay`, and at its end.
  std::vector<NodeId> ListSuspectsAfter(Duration delay) {
    const TimePoint end_time = environment_.GetTime() + delay;
    while (environment_.GetTime() < end_time) {
      const TimePoint time = detector_.is_probing() ? detector_.deadline() : end_time;
      environment_.AdvanceTime(std::min(time, end_time) - environment_.GetTime());
      if (const auto verdict = detector_.Advance()) return verdict->suspects;
    }
    return {};
  }

 private:
  FakeEnvironment environment_{runtime::Topology{.groups = {1, kServerCount}},
                               NodeId(kServerCount)};
  Participants participants_{runtime::ServerSet(std::string(kServerCount / 8, '\xff'))};
  StallDetector detector_{environment_, participants_, 1};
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

TEST_F(StallDetectorTest, LargestBatchExtendsTheStragglerTimeout) {
  ObserveBatch(4000);
  ObserveBatch(100);
  // Rounds are 500 ms apart, and the timeout is 2,800 ms.
  for (int round_index = 0; round_index <= 6; ++round_index) {
    StartRound();
    AnswerProbes(0, kServerCount, 3);
    EXPECT_EQ(ListSuspectsAfter(10ms).size(), round_index == 6 ? 1 : 0) << round_index;
  }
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

TEST_F(StallDetectorTest, IndirectAnswerExtendsTheTimeoutButDoesNotEndIt) {
  StartRound();
  AnswerProbes(0, kServerCount - 1);
  EXPECT_TRUE(ListSuspectsAfter(120ms).empty());
  AnswerIndirectProbe(kServerCount - 1);
  EXPECT_TRUE(ListSuspectsAfter(200ms).empty());
  EXPECT_EQ(ListSuspectsAfter(50ms), std::vector{NodeId(kServerCount - 1)});
}

TEST_F(StallDetectorTest, PartialRoundWithSeveralSilentServersFindsTheOthersToo) {
  StartRound(10);
  AnswerProbes(2, 10);
  EXPECT_TRUE(ListSuspectsAfter(120ms).empty());
  AnswerProbes(10, kServerCount - 1);
  EXPECT_EQ(ListSuspectsAfter(300ms),
            (std::vector{NodeId(0), NodeId(1), NodeId(kServerCount - 1)}));
}

}  // namespace
}  // namespace neurocut::training
