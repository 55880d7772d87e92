// One sector of a file gives an I/O error.
#include <gtest/gtest.h>

#include "storage/checkpoint_files.h"
#include "storage/log_files.h"
#include "tests/storage/bad_sector_directory.h"

namespace neurocut::storage {
namespace {

TEST(UnreadableSectorTest, LogLosesOnlyTheBlocksOfThatSector) {
  constexpr size_t kRecordCount = 10;
  BadSectorDirectory directory;
  LogFiles files(directory);
  ASSERT_TRUE(files.Open().ok());
  for (uint64_t version = 1; version <= kRecordCount; ++version) {
    wire::Record record;
    record.set_version(version);
    record.set_view(std::string(1000, 'v'));
    const LogBlock block{BlockType::kRecord, Version(version), record.SerializeAsString()};
    ASSERT_TRUE(files.Append({&block, 1}).ok());
  }
  for (directory.bad_offset = 0; *directory.bad_offset < 10'000; *directory.bad_offset += 512) {
    const StatusOr<LogContents> contents = LogFiles(directory).Open();
    ASSERT_TRUE(contents.ok()) << contents.status();
    EXPECT_GE(contents->records.size(), kRecordCount - 2);
    EXPECT_FALSE(contents->damage_reports.empty());
  }
}

TEST(UnreadableSectorTest, TrimKeepsALogFileWithAnUnreadableBlock) {
  BadSectorDirectory directory;
  wire::Record record;
  record.set_version(10);
  const LogBlock block{BlockType::kRecord, Version(10), record.SerializeAsString()};
  ASSERT_TRUE(LogFiles(directory).Append({&block, 1}).ok());

  directory.bad_offset = 0;
  LogFiles files(directory);
  EXPECT_TRUE(files.Open().value().has_read_error);
  EXPECT_EQ(files.RemoveBefore(Version(5)), OkStatus());
  EXPECT_EQ(files.CheckUnreadableBlocks(), OkStatus());
  directory.bad_offset.reset();
  EXPECT_EQ(files.CheckUnreadableBlocks().code(), StatusCode::kUnavailable);
  EXPECT_EQ(LogFiles(directory).Open().value().records.size(), 1);
}

TEST(UnreadableSectorTest, LogReadIncludesAFileThatWasUnreadableAtTheStart) {
  BadSectorDirectory directory;
  wire::Record record;
  record.set_version(10);
  const LogBlock block{BlockType::kRecord, Version(10), record.SerializeAsString()};
  ASSERT_TRUE(LogFiles(directory).Append({&block, 1}).ok());
  wire::LogRead read;
  read.add_versions()->set_last(10);

  directory.bad_offset = 0;
  LogFiles files(directory);
  ASSERT_TRUE(files.Open().ok());
  const LogFileSummaries needed_files = files.PrepareRead(read).value();
  EXPECT_TRUE(files.ReadBlocks(needed_files, read).value().has_durable_version());
  directory.bad_offset.reset();
  const wire::LogReadReply reply = files.ReadBlocks(needed_files, read).value();
  EXPECT_FALSE(reply.has_durable_version());
  EXPECT_EQ(reply.records_size(), 1);
}

TEST(UnreadableSectorTest, ReadErrorAfterADamagedBlockIsNotTakenForDamage) {
  wire::Record record;
  record.set_version(10);
  const std::vector<LogBlock> blocks = {
      {.payload = std::string(2000, 'x')},
      {BlockType::kRecord, Version(10), record.SerializeAsString()}};
  simulation::SimulatedDisk disk;
  const uint64_t record_offset = LogFiles(disk).Append(blocks).value().back().offset;
  const std::string name = disk.ListFiles().value().at(0);
  disk.FlipBit(name, kFirstBlockOffset);
  BadSectorDirectory directory;
  ASSERT_EQ(directory.CreateFile(name).value()->Append(disk.CopyImage().at(name)), OkStatus());
  wire::LogRead read;
  read.add_versions()->set_last(10);

  directory.bad_offset = record_offset / 512 * 512;
  LogFiles files(directory);
  EXPECT_TRUE(files.Open().value().has_read_error);
  EXPECT_TRUE(
      files.ReadBlocks(files.PrepareRead(read).value(), read).value().has_durable_version());
  EXPECT_EQ(files.RemoveBefore(Version(5)), OkStatus());
  EXPECT_EQ(files.CheckUnreadableBlocks(Version(9)), OkStatus());
  directory.bad_offset.reset();
  EXPECT_EQ(files.CheckUnreadableBlocks(Version(9)).code(), StatusCode::kUnavailable);
  EXPECT_EQ(LogFiles(directory).Open().value().records.size(), 1);
}

TEST(UnreadableSectorTest, CheckpointIsNotOfferedAndNotDeleted) {
  BadSectorDirectory directory;
  ASSERT_TRUE(CheckpointFileWriter(directory, {}, 1).AppendChunk("chunk", true).ok());
  directory.bad_offset = 0;
  EXPECT_TRUE(ScanCheckpoints(directory).value().headers.empty());
  directory.bad_offset.reset();
  EXPECT_EQ(ScanCheckpoints(directory).value().headers.size(), 1);
}

}  // namespace
}  // namespace neurocut::storage
