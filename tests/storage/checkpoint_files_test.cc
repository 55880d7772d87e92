#include "storage/checkpoint_files.h"

#include <gmock/gmock.h>

#include "tests/storage/damage.h"

namespace neurocut::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

wire::CheckpointHeader MakeHeader(uint64_t version) {
  wire::CheckpointHeader header;
  header.set_partition(3);
  header.mutable_state()->set_version(version);
  return header;
}

Status WriteCheckpoint(SimulatedDisk& disk, const wire::CheckpointHeader& header) {
  CheckpointFileWriter writer(disk, header, 1);
  RETURN_IF_ERROR(writer.AppendChunk("first", false));
  return writer.AppendChunk("last", true);
}

StatusOr<std::vector<std::string>> ReadChunks(SimulatedDisk& disk,
                                              const wire::CheckpointHeader& header) {
  std::vector<std::string> chunks;
  uint64_t offset = 0;
  do {
    ASSIGN_OR_RETURN(CheckpointChunk chunk, ReadCheckpointChunk(disk, header, offset));
    chunks.push_back(std::move(chunk.bytes));
    offset = chunk.next_offset;
  } while (offset != 0);
  return chunks;
}

class CheckpointFilesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(WriteCheckpoint(disk_, header_).ok()); }

  SimulatedDisk disk_;
  const wire::CheckpointHeader header_ = MakeHeader(7);
  const std::string name_ = GetCheckpointName(header_);
};

TEST_F(CheckpointFilesTest, EveryFlippedBitAndTruncationIsDetected) {
  EXPECT_THAT(ReadChunks(disk_, header_).value(), ElementsAre("first", "last"));
  const std::string content = ReadContent(disk_, name_);
  for (size_t offset = 0; offset < content.size(); ++offset) {
    ReplaceContent(disk_, name_, content);
    disk_.FlipBit(name_, offset);
    EXPECT_TRUE(absl::IsDataLoss(ReadChunks(disk_, header_).status()));
    ReplaceContent(disk_, name_, content.substr(0, offset));
    EXPECT_TRUE(absl::IsDataLoss(ReadChunks(disk_, header_).status()));
  }
}

TEST_F(CheckpointFilesTest, ScanReportsBadHeadersAndKeepsTheRest) {
  ReplaceContent(disk_, GetCheckpointName(MakeHeader(8)), ReadContent(disk_, name_));
  ReplaceContent(disk_, GetCheckpointName(MakeHeader(9)), "not a block file");
  wire::CheckpointHeader own_parent = MakeHeader(10);
  *own_parent.mutable_parent() = own_parent.state();
  ASSERT_TRUE(WriteCheckpoint(disk_, own_parent).ok());

  const CheckpointListing listing = ScanCheckpoints(disk_).value();
  ASSERT_EQ(listing.headers.size(), 1);
  EXPECT_EQ(listing.headers.front().state().version(), 7);
  EXPECT_EQ(listing.damage_reports.size(), 3);
}

TEST_F(CheckpointFilesTest, FileWithAnotherHeaderIsNotRead) {
  wire::CheckpointHeader other = header_;
  other.set_digest(1);
  EXPECT_TRUE(absl::IsDataLoss(ReadChunks(disk_, other).status()));
}

TEST_F(CheckpointFilesTest, NewerFormatIsRefusedAndLeftAsItIs) {
  SetNewerFormat(disk_, name_, kCheckpointFormatVersion);
  const SimulatedDisk::Image image = disk_.CopyImage();
  EXPECT_TRUE(absl::IsUnimplemented(ScanCheckpoints(disk_).status()));
  EXPECT_EQ(disk_.CopyImage(), image);
}

TEST_F(CheckpointFilesTest, CrashLeavesTheWholeFileOrNothing) {
  VisitCrashes(
      {}, [&](SimulatedDisk& disk) { return WriteCheckpoint(disk, header_); },
      [&](SimulatedDisk& disk, bool has_succeeded) {
        const CheckpointListing listing = ScanCheckpoints(disk).value();
        EXPECT_THAT(listing.damage_reports, IsEmpty());
        EXPECT_EQ(disk.CopyImage().size(), listing.headers.size());
        if (has_succeeded || !listing.headers.empty()) {
          EXPECT_THAT(ReadChunks(disk, header_).value(), ElementsAre("first", "last"));
        }
      });
}

TEST_F(CheckpointFilesTest, FailedRewriteKeepsTheOldFile) {
  const SimulatedDisk::Image image = disk_.CopyImage();
  CheckpointFileWriter writer(disk_, header_, 2);
  ASSERT_TRUE(writer.AppendChunk("other", false).ok());
  disk_.set_full(true);
  EXPECT_FALSE(writer.AppendChunk("other", true).ok());
  EXPECT_TRUE(writer.Discard().ok());
  EXPECT_EQ(disk_.CopyImage(), image);
}

}  // namespace
}  // namespace neurocut::storage
