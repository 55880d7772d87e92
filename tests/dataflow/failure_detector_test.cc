#include "dataflow/failure_detector.h"

#include <gtest/gtest.h>

#include "runtime/server_set.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::dataflow {
namespace {

class FailureDetectorTest : public testing::Test {
 protected:
  void RunFor(Duration duration) {
    const Duration interval = runtime::Tuning().GetStatusInterval(base_.topology());
    for (; duration >= interval; duration -= interval) {
      base_.AdvanceTime(interval);
      detector_.Advance();
    }
  }

  const NodeId peer_{1};
  FakeEnvironment base_{{.groups = {1, 3}}, NodeId(0)};
  FailureDetector detector_{base_};
};

TEST_F(FailureDetectorTest, PingsNeitherAnAnsweringPeerNorAnUnusedOne) {
  for (int count = 0; count < 20; ++count) {
    detector_.Send(peer_, {});
    RunFor(100ms);
    EXPECT_FALSE(detector_.ConsumeMessage(peer_, {}));
  }
  RunFor(5s);
  EXPECT_EQ(base_.TakeMessages().size(), 20);
}

TEST_F(FailureDetectorTest, StageReplyCausesNoPing) {
  wire::Envelope message;
  message.mutable_stage_reply();
  detector_.Send(peer_, message);
  RunFor(5s);
  EXPECT_EQ(base_.TakeMessages().size(), 1);
  EXPECT_FALSE(detector_.IsUnreachable(peer_));
}

TEST_F(FailureDetectorTest, SilentPeerIsUnreachableUntilItSendsMoreThanAPing) {
  detector_.Send(peer_, {});
  RunFor(1s);
  const wire::Envelope ping = base_.TakeMessages().back().message;
  EXPECT_TRUE(detector_.ConsumeMessage(peer_, ping));
  EXPECT_EQ(runtime::ServerSet(detector_.MakeReport().unreachable_nodes()).ListServers(),
            std::vector{peer_});
  EXPECT_TRUE(detector_.ConsumeMessage(peer_, base_.TakeMessages().at(0).message));
  EXPECT_FALSE(detector_.IsUnreachable(peer_));
}

TEST_F(FailureDetectorTest, StatusOfAnAwaitedServerAnswersNoPing) {
  detector_.Await(peer_, 0ms);
  base_.AdvanceTime(100ms);
  wire::Envelope message;
  message.mutable_server_status();
  EXPECT_FALSE(detector_.ConsumeMessage(peer_, message));
  EXPECT_EQ(detector_.GetSilence(peer_), 100ms);
  EXPECT_EQ(base_.TakeMessages().size(), 2);
}

TEST(LargeClusterFailureDetectorTest, RepeatsFewerPingsButChecksAsOften) {
  FakeEnvironment base({.groups = {40, 10}}, NodeId(0));
  FailureDetector detector(base);
  for (const TimePoint end_time = base.GetTime() + 1s; base.GetTime() < end_time;) {
    const Duration delay = detector.Await(NodeId(1), 0ms) - base.GetTime();
    ASSERT_EQ(delay, base.tuning().pause_timeout / 2);
    base.AdvanceTime(delay);
  }
  EXPECT_EQ(base.TakeMessages().size(), 3);
}

TEST(LargeClusterFailureDetectorTest, LinkScanChecksOnlyTheLinksThatAreKeptOpen) {
  FakeEnvironment base({.groups = {40, 10}}, NodeId(0));
  FailureDetector detector(base);
  const std::vector kept_peers = {NodeId(40), NodeId(80), NodeId(399)};
  detector.KeepConnected(kept_peers);
  wire::Envelope request;
  request.mutable_link_scan_request();
  for (int count = 0; count < 10; ++count) {
    detector.ConsumeMessage(NodeId(400), request);
    base.AdvanceTime(1s);
    detector.Advance();
  }
  EXPECT_EQ(runtime::ServerSet(detector.MakeReport().unreachable_nodes()).ListServers(),
            kept_peers);
}

TEST_F(FailureDetectorTest, OwnPauseCausesNoReport) {
  detector_.Send(peer_, {});
  detector_.RunJob(runtime::JobQueue::kDiskWrite, [] {}, [] {});
  base_.AdvanceTime(60s);
  RunFor(100ms);
  EXPECT_EQ(detector_.MakeReport().ByteSizeLong(), 0);
}

TEST_F(FailureDetectorTest, DiskIsStalledUntilItsJobEnds) {
  for (const runtime::JobQueue queue :
       {runtime::JobQueue::kDiskWrite, runtime::JobQueue::kDiskRead, runtime::JobQueue::kCompute}) {
    detector_.RunJob(queue, [] {}, [] {});
    RunFor(2s);
    EXPECT_EQ(detector_.MakeReport().is_disk_stalled(), queue != runtime::JobQueue::kCompute);
    base_.RunAllJobs();
    EXPECT_FALSE(detector_.MakeReport().is_disk_stalled());
  }
}

}  // namespace
}  // namespace neurocut::dataflow
