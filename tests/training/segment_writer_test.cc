#include "training/segment_writer.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

// The controllers are nodes 1 to 5.
class SegmentWriterTest : public testing::Test {
 protected:
  wire::SegmentId WriteSegment() {
    wire::Segment segment;
    segment.add_batches();
    wire::SegmentId id = writer_.WriteSegment(segment);
    EXPECT_EQ(environment_.TakeMessages().size(), 5);
    return id;
  }

  FakeEnvironment environment_{{.controller_count = 5}, NodeId(6)};
  SegmentWriter writer_{environment_};
};

TEST_F(SegmentWriterTest, SegmentBecomesDurableOnceWithAMajorityOfDistinctControllers) {
  const wire::SegmentId id = WriteSegment();
  for (const uint32_t node : {1, 1, 2, 2, 0}) EXPECT_FALSE(writer_.HandleStored(NodeId(node), id));
  EXPECT_TRUE(writer_.HandleStored(NodeId(5), id));
  EXPECT_FALSE(writer_.HandleStored(NodeId(4), id));
  EXPECT_EQ(writer_.Advance(), kDistantFuture);
}

TEST_F(SegmentWriterTest, IgnoresAcknowledgementsForAnEarlierProcessOrACancelledWrite) {
  wire::SegmentId foreign_id = WriteSegment();
  foreign_id.set_writer(foreign_id.writer() ^ 1);
  const wire::SegmentId cancelled_id = WriteSegment();
  writer_.CancelWrite(cancelled_id);
  for (const NodeId controller : environment_.topology().ListControllers()) {
    EXPECT_FALSE(writer_.HandleStored(controller, foreign_id));
    EXPECT_FALSE(writer_.HandleStored(controller, cancelled_id));
  }
  EXPECT_NE(writer_.Advance(), kDistantFuture);
}

TEST_F(SegmentWriterTest, ResendsWithBackoffToTheControllersThatLackTheSegment) {
  EXPECT_FALSE(writer_.HandleStored(NodeId(3), WriteSegment()));
  const TimePoint start_time = environment_.GetTime();
  for (const int factor : {1, 2, 4, 8}) {
    environment_.AdvanceTime(writer_.Advance() - environment_.GetTime());
    EXPECT_EQ(environment_.GetTime() - start_time, factor * environment_.tuning().link_timeout);
    writer_.Advance();
    const auto messages = environment_.TakeMessages();
    EXPECT_EQ(messages.size(), 4);
    for (const auto& sent : messages) EXPECT_NE(sent.receiver, NodeId(3));
  }
}

TEST_F(SegmentWriterTest, ResendsNothingThatALinkHoldsOrHasJustSent) {
  environment_.StallLink(NodeId(2));
  WriteSegment();
  const auto count_resends = [this] {
    environment_.AdvanceTime(writer_.Advance() - environment_.GetTime());
    writer_.Advance();
    return environment_.TakeMessages().size();
  };
  EXPECT_EQ(count_resends(), 4);
  environment_.DrainLink(NodeId(2));
  EXPECT_EQ(count_resends(), 4);
  EXPECT_EQ(count_resends(), 5);
}

TEST_F(SegmentWriterTest, WaitsLongerForALargeSegment) {
  wire::Segment segment;
  segment.add_batches()->mutable_rows()->resize(20'000'000);
  writer_.WriteSegment(segment);
  EXPECT_EQ(writer_.Advance() - environment_.GetTime(), environment_.tuning().link_timeout + 1s);
}

}  // namespace
}  // namespace neurocut::training
