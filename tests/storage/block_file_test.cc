#include "storage/block_file.h"

#include <gmock/gmock.h>

#include "tests/storage/damage.h"

namespace neurocut::storage {
namespace {

constexpr const char* kName = "file";

class BlockFileTest : public testing::Test {
 protected:
  BlockFileTest() {
    BlockWriter writer = BlockWriter::Create(disk_, kName).value();
    for (const std::string& payload : payloads_) {
      offsets_.push_back(writer.Append(BlockType::kRecord, payload).value());
    }
    offsets_.push_back(writer.size());
  }

  bool IsIntact(size_t index) {
    const StatusOr<Block> block = ReadBlock(disk_, kName, offsets_[index]);
    if (!block.ok()) {
      EXPECT_TRUE(absl::IsDataLoss(block.status()));
      return false;
    }
    EXPECT_EQ(block->type, BlockType::kRecord);
    EXPECT_EQ(block->payload, payloads_[index]);
    EXPECT_EQ(block->next_offset, offsets_[index + 1]);
    return true;
  }

  SimulatedDisk disk_;
  const std::vector<std::string> payloads_ = {"first", "", "third"};
  std::vector<uint64_t> offsets_;  // Of each block, and then of the end.
};

TEST_F(BlockFileTest, EveryFlippedBitDamagesOnlyItsOwnBlock) {
  for (uint64_t offset = 0; offset < offsets_.back(); ++offset) {
    disk_.FlipBit(kName, offset);
    EXPECT_EQ(CheckFileHeader(disk_, kName).code(),
              offset < kFirstBlockOffset ? StatusCode::kDataLoss : StatusCode::kOk);
    for (size_t index = 0; index < payloads_.size(); ++index) {
      EXPECT_EQ(IsIntact(index), offset < offsets_[index] || offset >= offsets_[index + 1]);
    }
    disk_.FlipBit(kName, offset);
  }
}

TEST_F(BlockFileTest, EveryTruncationKeepsOnlyWholeBlocks) {
  const std::string content = ReadContent(disk_, kName);
  for (size_t size = 0; size <= content.size(); ++size) {
    ReplaceContent(disk_, kName, content.substr(0, size));
    EXPECT_EQ(CheckFileHeader(disk_, kName).ok(), size >= kFirstBlockOffset);
    for (size_t index = 0; index < payloads_.size(); ++index) {
      EXPECT_EQ(IsIntact(index), size >= offsets_[index + 1]);
    }
  }
}

TEST_F(BlockFileTest, BlockAtAnotherOffsetIsRefused) {
  std::string content = ReadContent(disk_, kName);
  const size_t size = offsets_[1] - offsets_[0];
  ReplaceContent(disk_, kName,
                 content.replace(offsets_[2], size, content.substr(offsets_[0], size)));
  EXPECT_FALSE(IsIntact(2));
}

TEST_F(BlockFileTest, ZerosAreNotBlocks) {
  ReplaceContent(disk_, kName, ReadContent(disk_, kName) + std::string(100, '\0'));
  EXPECT_TRUE(absl::IsDataLoss(ReadBlock(disk_, kName, offsets_.back()).status()));
  EXPECT_EQ(FindNextBlock(disk_, kName, offsets_.back(), offsets_.back() + 100).value(),
            offsets_.back() + 100);
}

TEST_F(BlockFileTest, NewerFormatIsRefusedByVersion) {
  SetNewerFormat(disk_, kName);
  const Status status = CheckFileHeader(disk_, kName);
  EXPECT_TRUE(absl::IsUnimplemented(status));
  EXPECT_THAT(GetMessage(status), testing::HasSubstr("format version 2"));
}

TEST_F(BlockFileTest, FindsTheNextBlockAcrossTheEndOfASearchWindow) {
  for (size_t size = (1 << 20) - 50; size < (1 << 20); size += 7) {
    BlockWriter writer = BlockWriter::Create(disk_, kName).value();
    ASSERT_TRUE(writer.Append(BlockType::kSegment, std::string(size, 'x')).ok());
    const uint64_t offset = writer.Append(BlockType::kRecord, "next").value();
    EXPECT_EQ(FindNextBlock(disk_, kName, kFirstBlockOffset, writer.size()).value(), offset);
  }
}

TEST_F(BlockFileTest, PublishLeavesTheOldFileOrTheWholeNewOne) {
  const auto publish = [](SimulatedDisk& disk) -> Status {
    ASSIGN_OR_RETURN(BlockWriter writer, BlockWriter::Create(disk, "temporary"));
    RETURN_IF_ERROR(writer.Append(BlockType::kRecord, "new").status());
    return writer.Publish(kName);
  };
  VisitCrashes(disk_.CopyImage(), publish, [](SimulatedDisk& disk, bool has_succeeded) {
    EXPECT_THAT(ReadBlock(disk, kName, kFirstBlockOffset).value().payload,
                testing::AnyOf("new", has_succeeded ? "new" : "first"));
  });
}

}  // namespace
}  // namespace neurocut::storage
