#include "training/trainer_selector.h"

#include <gmock/gmock.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

// One group of four servers, which all train.
class TrainerSelectorTest : public testing::Test {
 protected:
  TrainerSelectorTest() {
    for (uint32_t server = 0; server < 4; ++server) candidates_.Insert(NodeId(server));
  }

  // Runs a step every 100 ms, in which each server has its delay, as a contributor or in the reply
  // to a probe. Returns the last selection.
  std::vector<uint32_t> RunSteps(Duration duration, const std::vector<Duration>& server_delays,
                                 Duration busy_duration = 10ms) {
    std::vector<uint32_t> selection;
    for (const TimePoint end_time = environment_.GetTime() + duration;
         environment_.GetTime() < end_time; environment_.AdvanceTime(100ms)) {
      selection.clear();
      for (const NodeId server : selector_.SelectTrainers(candidates_).ListServers()) {
        selection.push_back(server.value());
        delays_.AddSample(server, {server_delays[server.value()]}, environment_.GetTime());
      }
      selector_.ObserveStep({{NodeId(selection.front()), busy_duration}});
      selector_.SendProbes();
      for (const auto& [server, message] : environment_.TakeMessages()) {
        wire::ProcessProbeReply reply;
        wire::Timestamp& timestamp = *reply.mutable_timestamp();
        timestamp = message.process_probe().timestamp();
        timestamp.set_time_ns(timestamp.time_ns() - server_delays[server.value()].count());
        selector_.HandleProbeReply(server, reply);
        ++probe_count_;
      }
    }
    return selection;
  }

  FakeEnvironment environment_{runtime::Topology{runtime::ReplicaGroups(1, 4)}, NodeId(4)};
  const dataflow::RoleAssignment roles_{environment_.topology(), environment_.tuning()};
  StepDelays delays_;
  TrainerSelector selector_{environment_, roles_, delays_};
  runtime::ServerSet candidates_;
  int probe_count_ = 0;
};

TEST_F(TrainerSelectorTest, SimilarServersAllTrainAndGetNoProbe) {
  EXPECT_THAT(RunSteps(20s, {40ms, 45ms, 60ms, 50ms}), ElementsAre(0, 1, 2, 3));
  EXPECT_THAT(RunSteps(20s, {0ms, 0ms, 4ms, 0ms}), ElementsAre(0, 1, 2, 3));
  EXPECT_EQ(probe_count_, 0);
}

TEST_F(TrainerSelectorTest, SlowServerIsSuspendedUntilItAnswersProbesInTime) {
  EXPECT_THAT(RunSteps(3s, {5ms, 90ms, 5ms, 5ms}), ElementsAre(0, 2, 3));
  for (int index = 0; index < 60; ++index) {
    ASSERT_THAT(RunSteps(1s, {5ms, 90ms, 5ms, 5ms}), ElementsAre(0, 2, 3));
  }
  EXPECT_THAT(RunSteps(10s, {5ms, 5ms, 5ms, 5ms}), ElementsAre(0, 1, 2, 3));
}

TEST_F(TrainerSelectorTest, OneStallSuspendsNoServer) {
  RunSteps(3s, {5ms, 5ms, 5ms, 5ms});
  RunSteps(100ms, {5ms, 400ms, 5ms, 5ms});
  RunSteps(10s, {5ms, 5ms, 5ms, 5ms});
  EXPECT_EQ(probe_count_, 0);
}

TEST_F(TrainerSelectorTest, SlowServerTrainsIfTheLoadNeedsIt) {
  EXPECT_THAT(RunSteps(5s, {5ms, 50ms, 5ms, 5ms}), ElementsAre(0, 2, 3));
  EXPECT_THAT(RunSteps(2s, {5ms, 50ms, 5ms, 5ms}, /*busy_duration=*/1s), ElementsAre(0, 1, 2, 3));
}

TEST_F(TrainerSelectorTest, HalfOfTheCandidatesAlwaysTrain) {
  const std::vector<Duration> server_delays = {1ms, 40ms, 150ms, 600ms};
  EXPECT_THAT(RunSteps(10s, server_delays), ElementsAre(0, 1));
  candidates_.Erase(NodeId(0));
  candidates_.Erase(NodeId(1));
  EXPECT_THAT(RunSteps(100ms, server_delays), ElementsAre(2));
}

TEST_F(TrainerSelectorTest, ReplyToAnotherProbeIsNoSample) {
  for (int index = 0; index < 5; ++index) {
    selector_.HandleProbeReply(NodeId(0), {});
    environment_.AdvanceTime(1s);
  }
  EXPECT_FALSE(delays_.GetTailDelay(NodeId(0), environment_.GetTime()));
  EXPECT_THAT(environment_.TakeMessages(), IsEmpty());
}

}  // namespace
}  // namespace neurocut::training
