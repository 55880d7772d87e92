#include "tools/archive/step_assembler.h"

#include <gtest/gtest.h>

namespace neurocut::tools {
namespace {

// The copy of a peer's log follows newer records, and a read omits the records that it has.
TEST(StepAssemblerTest, RecordThatMayPrecedeASegmentDoesNotExpireIt) {
  wire::Record record;
  record.set_version(900);
  wire::Segment segment;
  segment.set_last_version(20);
  std::vector<wire::LogReadReply> replies(3);
  replies.front().add_records(record.SerializeAsString());
  replies.front().add_segments(segment.SerializeAsString());
  record.set_version(11);
  record.add_segments();
  replies.back().add_records(record.SerializeAsString());

  StepAssembler assembler;
  size_t step_count = 0;
  for (const wire::LogReadReply& reply : replies) {
    ASSERT_TRUE(assembler.AddBlocks(reply).ok());
    step_count += assembler.TakeSteps(ReplayIndex()).size();
  }
  EXPECT_EQ(step_count, 2);
}

}  // namespace
}  // namespace neurocut::tools
