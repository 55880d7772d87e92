#include "training/late_server_detector.h"

#include <gmock/gmock.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

class LateServerDetectorTest : public testing::Test {
 protected:
  LateServerDetectorTest() {
    for (const NodeId server : servers_) view_.Insert(server);
  }

  // Each server answers a probe after its element of `round_trips`. Returns the late servers.
  std::vector<NodeId> RunAttempt(Duration duration, const std::vector<Duration>& round_trips) {
    const TimePoint start_time = environment_.GetTime();
    for (; environment_.GetTime() < start_time + duration; environment_.AdvanceTime(1ms)) {
      while (!replies_.empty() && replies_.begin()->first <= environment_.GetTime()) {
        const auto [server, reply] = replies_.extract(replies_.begin()).mapped();
        detector_.HandleProbeReply(server, reply);
      }
      detector_.CheckProbes(view_);
      detector_.ProbeServers(view_.ListServers(), start_time);
      for (const auto& [server, message] : environment_.TakeMessages()) {
        wire::ProcessProbeReply reply;
        *reply.mutable_timestamp() = message.process_probe().timestamp();
        replies_.emplace(environment_.GetTime() + round_trips[server.value()],
                         std::pair(server, reply));
        ++probe_count_;
      }
    }
    return detector_.late_servers().ListServers();
  }

  FakeEnvironment environment_{runtime::Topology{runtime::ReplicaGroups(1, 2)}, NodeId(2)};
  const std::vector<NodeId> servers_ = {NodeId(0), NodeId(1)};
  StepDelays delays_;
  LateServerDetector detector_{environment_, delays_};
  runtime::ServerSet view_;
  std::multimap<TimePoint, std::pair<NodeId, wire::ProcessProbeReply>> replies_;
  int probe_count_ = 0;
};

TEST_F(LateServerDetectorTest, ShortAttemptsSendNoProbe) {
  for (int count = 0; count < 100; ++count) RunAttempt(8ms, {1ms, 1ms});
  EXPECT_EQ(probe_count_, 0);
}

TEST_F(LateServerDetectorTest, SilentServerIsLateUntilItAnswersALaterProbe) {
  EXPECT_THAT(RunAttempt(1s, {1ms, 1ms}), IsEmpty());
  EXPECT_THAT(RunAttempt(30ms, {1ms, 1h}), ElementsAre(NodeId(1)));
  EXPECT_THAT(RunAttempt(70ms, {1ms, 1ms}), IsEmpty());
}

TEST_F(LateServerDetectorTest, TimeoutFollowsTheUsualRoundTrip) {
  RunAttempt(1s, {20ms, 20ms});
  for (int count = 0; count < 20; ++count) EXPECT_THAT(RunAttempt(17ms, {20ms, 45ms}), IsEmpty());
}

TEST_F(LateServerDetectorTest, OwnStallMakesNoServerLate) {
  RunAttempt(1s, {1ms, 1ms});
  RunAttempt(12ms, {5ms, 5ms});
  environment_.AdvanceTime(100ms);
  detector_.CheckProbes(view_);
  EXPECT_GT(detector_.GetSilence(NodeId(0)), 100ms);
  EXPECT_THAT(detector_.late_servers().ListServers(), IsEmpty());
}

TEST_F(LateServerDetectorTest, ServerOutsideTheViewIsForgotten) {
  EXPECT_THAT(RunAttempt(1s, {1ms, 1h}), ElementsAre(NodeId(1)));
  view_.Erase(NodeId(1));
  EXPECT_THAT(RunAttempt(1ms, {1ms, 1h}), IsEmpty());
}

}  // namespace
}  // namespace neurocut::training
