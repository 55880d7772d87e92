#include "replication/row_reader.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

// Segment 0 has one batch.
class RowReaderTest : public testing::Test {
 protected:
  static constexpr uint32_t kRowCount = 600;

  RowReaderTest() {
    for (uint32_t index = 0; index < kRowCount; ++index) {
      model::Input input{index, 1};
      NEUROCUT_CHECK(rows_.AppendRow({&input, 1}, kRowCount).ok());
      labels_.push_back(index % 3 == 0 ? 1 : 0);
    }
    wire::Segment segment;
    segment.add_batches()->set_rows(rows_.Encode());
    segment.mutable_batches(0)->set_labels(labels_);
    environment_.RunAllJobs();
    log_.AddSegment(segment, std::nullopt);
    log_.Advance();
    environment_.RunAllJobs();
  }

  void StartRead(uint64_t segment_number, uint32_t row_begin, uint32_t row_count,
                 bool is_disk_stalled = false) {
    wire::RowRead read;
    wire::BatchSlice& slice = *read.add_slices();
    slice.mutable_segment()->set_number(segment_number);
    slice.set_row_begin(row_begin);
    slice.set_row_count(row_count);
    reader_.HandleRead(NodeId(0), read, is_disk_stalled);
  }

  wire::RowReadReply::Rows TakeSlice() {
    return environment_.TakeMessages().at(0).message.row_read_reply().slices(0);
  }

  void ExpectRows(uint32_t row_begin, uint32_t row_count) {
    StartRead(0, row_begin, row_count);
    environment_.RunAllJobs();
    const wire::RowReadReply::Rows slice = TakeSlice();
    EXPECT_EQ(slice.rows(), rows_.CopyRows(row_begin, row_count).Encode());
    EXPECT_EQ(slice.labels(), labels_.substr(row_begin, row_count));
  }

  FakeEnvironment environment_{{}, NodeId(1)};
  simulation::SimulatedDisk disk_;
  LogReplica log_{environment_, disk_, AppliedBatchTable(Version())};
  RowReader reader_{environment_, log_, kRowCount};
  model::RowBatch rows_;
  std::string labels_;
};

TEST_F(RowReaderTest, ReadsASplitBatchFromTheDiskOnce) {
  ExpectRows(0, kRowCount);
  ExpectRows(0, 250);
  for (const auto& [name, content] : disk_.CopyImage()) disk_.FlipBit(name, content.size() - 1);
  ExpectRows(250, 349);
  ExpectRows(599, 1);
}

TEST_F(RowReaderTest, HasNoRowsBeyondTheBatch) {
  StartRead(0, 599, 2);
  environment_.RunAllJobs();
  EXPECT_EQ(TakeSlice().labels(), "");
}

TEST_F(RowReaderTest, RefusesWithoutADiskJobIfTheSegmentIsMissingOrTheDiskIsStalled) {
  StartRead(1, 0, kRowCount);
  EXPECT_EQ(TakeSlice().labels(), "");
  StartRead(0, 0, kRowCount, /*is_disk_stalled=*/true);
  EXPECT_EQ(TakeSlice().labels(), "");
}

}  // namespace
}  // namespace neurocut::replication
