#include "training/trainer_selector.h"

#include <gmock/gmock.h>

#include <set>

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
  const dataflow::ReplicaWeights weights_{environment_.topology()};
  TrainerSelector selector_{environment_, roles_, delays_, weights_};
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

// 16 groups of nine servers, of which the last six train.
class LargeClusterTrainerSelectorTest : public testing::Test {
 protected:
  static constexpr uint32_t kPartitionCount = 16;

  // Runs a step every 500 ms, in which the members of group 0 with `slow_indices` take three times
  // as long for a request as the others. A latency grows with the weight. Returns the indices of
  // that group's trainers that the last step omits.
  std::vector<uint32_t> RunSteps(Duration duration, const std::set<uint32_t>& slow_indices) {
    const runtime::Topology& topology = environment_.topology();
    runtime::ServerSet candidates;
    for (const NodeId server : topology.servers()) candidates.Insert(server);
    runtime::ServerSet selection;
    for (const TimePoint end_time = environment_.GetTime() + duration;
         environment_.GetTime() < end_time; environment_.AdvanceTime(500ms)) {
      selection = selector_.SelectTrainers(candidates);
      std::map<NodeId, dataflow::LatencySum> latencies;
      for (const NodeId server : selection.ListGroupMembers(topology, PartitionId(0))) {
        const bool is_slow = slow_indices.contains(server.value() / kPartitionCount);
        const auto latency = (is_slow ? 30ms : 10ms) / weights_.GetCost(server);
        latencies[server] = {std::chrono::round<Duration>(latency), 1};
      }
      weights_.ObserveStep(latencies);
      selector_.SendProbes();
    }
    std::vector<uint32_t> omitted_indices;
    for (uint32_t index = 3; index < 9; ++index) {
      if (!selection.Contains(NodeId(index * kPartitionCount))) omitted_indices.push_back(index);
    }
    return omitted_indices;
  }

  FakeEnvironment environment_{runtime::Topology{runtime::ReplicaGroups(kPartitionCount, 9)},
                               NodeId(kPartitionCount * 9)};
  const dataflow::RoleAssignment roles_{environment_.topology(), environment_.tuning()};
  StepDelays delays_;
  dataflow::ReplicaWeights weights_{environment_.topology()};
  TrainerSelector selector_{environment_, roles_, delays_, weights_};
};

TEST_F(LargeClusterTrainerSelectorTest, LowWeightSuspendsATrainerForAWhileWithoutProbes) {
  EXPECT_THAT(RunSteps(10s, {}), IsEmpty());
  EXPECT_THAT(RunSteps(10s, {5}), ElementsAre(5));
  EXPECT_THAT(RunSteps(30s, {}), ElementsAre(5));
  EXPECT_THAT(RunSteps(15s, {}), IsEmpty());
  EXPECT_THAT(environment_.TakeMessages(), IsEmpty());
}

TEST_F(LargeClusterTrainerSelectorTest, TrainerThatStaysSlowIsSuspendedAgain) {
  EXPECT_THAT(RunSteps(60s, {5}), ElementsAre(5));
}

TEST_F(LargeClusterTrainerSelectorTest, BriefSlownessSuspendsNoTrainer) {
  RunSteps(2s, {5});
  for (int step = 0; step < 20; ++step) ASSERT_THAT(RunSteps(500ms, {}), IsEmpty());
}

TEST_F(LargeClusterTrainerSelectorTest, AdjacentTrainersAreNotBothSuspended) {
  EXPECT_THAT(RunSteps(20s, {5, 6}), testing::SizeIs(1));
}

TEST_F(LargeClusterTrainerSelectorTest, AtMostAThirdOfAGroupIsSuspended) {
  EXPECT_THAT(RunSteps(20s, {3, 5, 7}), testing::SizeIs(2));
}

}  // namespace
}  // namespace neurocut::training
