#include "replication/log_repairer.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

// One batch can encode to 20 MiB, and a message of 32 such segments would halt its sender.
TEST(LogRepairerTest, BoundsTheBytesOfAReply) {
  constexpr int kSegmentCount = 4;
  FakeEnvironment environment({}, NodeId(0));
  simulation::SimulatedDisk disk;
  LogReplica log(environment, disk, AppliedBatchTable(Version()));
  environment.RunAllJobs();
  wire::Segment segment;
  segment.add_batches()->set_rows(std::string(20 << 20, 'x'));
  wire::LogRequest request;
  for (int number = 0; number < kSegmentCount; ++number) {
    segment.set_number(number);
    log.AddSegment(segment, std::nullopt);
    request.add_segments()->set_number(number);
  }
  while (!log.IsSegmentDurable({0, kSegmentCount - 1})) {
    log.Advance();
    environment.RunAllJobs();
  }

  const PeerTracker peers(environment);
  LogRepairer repairer(environment, log, peers);
  repairer.HandleRequest(NodeId(1), request);
  environment.RunAllJobs();
  const int reply_count = environment.TakeMessages().at(0).message.log_reply().segments_size();
  EXPECT_GT(reply_count, 0);
  EXPECT_LT(reply_count, kSegmentCount);
}

TEST(LogRepairerTest, RepeatsNoSegmentThatIsBeingReadOrSent) {
  FakeEnvironment environment({}, NodeId(0));
  simulation::SimulatedDisk disk;
  LogReplica log(environment, disk, AppliedBatchTable(Version()));
  environment.RunAllJobs();
  wire::Segment segment;
  segment.add_batches();
  log.AddSegment(segment, std::nullopt);
  log.Advance();
  environment.RunAllJobs();

  const PeerTracker peers(environment);
  LogRepairer repairer(environment, log, peers);
  const auto count_sent_segments = [&] {
    wire::LogRequest request;
    request.add_segments();
    for (int count = 0; count < 2; ++count) repairer.HandleRequest(NodeId(1), request);
    environment.RunAllJobs();
    int segment_count = 0;
    for (const auto& sent : environment.TakeMessages()) {
      segment_count += sent.message.log_reply().segments_size();
    }
    return segment_count;
  };
  environment.StallLink(NodeId(1));
  EXPECT_EQ(count_sent_segments(), 1);
  EXPECT_EQ(count_sent_segments(), 0);
  environment.DrainLink(NodeId(1));
  EXPECT_EQ(count_sent_segments(), 1);
}

}  // namespace
}  // namespace neurocut::replication
