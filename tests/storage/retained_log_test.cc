#include <gmock/gmock.h>

#include "storage/log_files.h"
#include "tests/storage/bad_sector_directory.h"
#include "tests/storage/damage.h"

namespace neurocut::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using testing::SizeIs;

constexpr uint64_t kSmallFileCharge = 4 << 10;
constexpr uint64_t kLimitFileCount = 256;
constexpr uint64_t kLimit = kLimitFileCount * kSmallFileCharge;

// Returns the versions of the records from `first_version` on.
std::vector<uint64_t> ReadVersions(LogFiles& files, uint64_t retained_file_count,
                                   uint64_t first_version = 0) {
  EXPECT_EQ(files.SetRetentionLimit(retained_file_count * kSmallFileCharge), OkStatus());
  wire::LogRead read;
  read.add_versions()->set_first(first_version);
  read.mutable_versions(0)->set_last(UINT64_MAX);
  std::vector<uint64_t> versions;
  for (wire::LogReadReply reply; !reply.is_at_end(); *read.mutable_cursor() = reply.cursor()) {
    reply = files.ReadBlocks(files.PrepareRead(read).value(), read).value();
    for (wire::Record record; const std::string& bytes : reply.records()) {
      EXPECT_TRUE(record.ParseFromString(bytes));
      versions.push_back(record.version());
    }
  }
  return versions;
}

LogBlock MakeRecordBlock(uint64_t version) {
  wire::Record record;
  record.set_version(version);
  return {BlockType::kRecord, Version(version), record.SerializeAsString()};
}

// Each step has a segment of 20 kB.
std::vector<LogBlock> MakeSteps(uint64_t first_version, uint64_t last_version) {
  std::vector<LogBlock> blocks;
  for (uint64_t version = first_version; version <= last_version; ++version) {
    wire::Segment segment;
    segment.set_last_version(version + 128);
    segment.add_batches()->set_rows(std::string(20'000, 'x'));
    blocks.push_back(MakeRecordBlock(version));
    blocks.push_back(
        {BlockType::kSegment, Version(segment.last_version()), segment.SerializeAsString()});
  }
  return blocks;
}

void AppendSteps(LogFiles& files, uint64_t first_version, uint64_t last_version) {
  for (uint64_t version = first_version; version <= last_version; ++version) {
    ASSERT_TRUE(files.Append(MakeSteps(version, version), files.GetRetentionLimit()).ok());
  }
}

// Each record gets a file of its own.
Status AppendAndTrim(LogFiles& files, uint64_t first_version, uint64_t last_version) {
  for (uint64_t version = first_version; version <= last_version; ++version) {
    const LogBlock block = MakeRecordBlock(version);
    RETURN_IF_ERROR(files.Append({&block, 1}).status());
    RETURN_IF_ERROR(files.RemoveBefore(Version(version)));
  }
  return OkStatus();
}

void StageRecord(LogFiles& files, uint64_t version) {
  const LogBlock block = MakeRecordBlock(version);
  ASSERT_EQ(files.StageCopies({&block, 1}), OkStatus());
}

class RetainedLogTest : public testing::Test {
 protected:
  void WriteLog(uint64_t retained_file_count, uint64_t last_version) {
    ASSERT_TRUE(files_.Open().ok());
    ReadVersions(files_, retained_file_count);
    ASSERT_TRUE(AppendAndTrim(files_, 1, last_version).ok());
  }

  SimulatedDisk disk_;
  LogFiles files_{disk_};
};

TEST_F(RetainedLogTest, NothingIsRetainedByDefault) {
  WriteLog(0, 5);
  EXPECT_THAT(disk_.ListFiles().value(), ElementsAre("log-000000000005"));
}

TEST_F(RetainedLogTest, TheLimitSurvivesARestartAndCanBeLowered) {
  WriteLog(3, 5);
  LogFiles restarted(disk_);
  EXPECT_THAT(restarted.Open().value().records, SizeIs(1));
  ASSERT_TRUE(AppendAndTrim(restarted, 6, 6).ok());
  EXPECT_THAT(ReadVersions(restarted, 3), ElementsAre(3, 4, 5, 6));
  EXPECT_THAT(ReadVersions(restarted, 3, 5), ElementsAre(5, 6));
  EXPECT_THAT(ReadVersions(restarted, 3, 7), IsEmpty());
  EXPECT_THAT(ReadVersions(restarted, 0), ElementsAre(6));
}

// An idle cluster writes about 30 kB between two checkpoints.
TEST_F(RetainedLogTest, SmallFilesAreKeptWhileTheyFitTheLimit) {
  ASSERT_TRUE(files_.Open().ok());
  ASSERT_EQ(files_.SetRetentionLimit(kBytesPerMegabyte), OkStatus());
  for (uint64_t version = 1; version <= 30; ++version) {
    const LogBlock block{BlockType::kRecord, Version(version), std::string(30'000, 'x')};
    ASSERT_TRUE(files_.Append({&block, 1}).ok());
    ASSERT_EQ(files_.RemoveBefore(Version(version + 1)), OkStatus());
  }
  EXPECT_THAT(disk_.ListFiles().value(),
              testing::Contains(testing::StartsWith("retained-")).Times(30));
}

TEST_F(RetainedLogTest, NewestStepsAreKeptIfOneTrimExceedsTheLimit) {
  ASSERT_TRUE(files_.Open().ok());
  ASSERT_EQ(files_.SetRetentionLimit(kLimit), OkStatus());
  // 100 steps have 20 kB each, in segments whose lifetime outlasts the 20 empty steps after them.
  for (uint64_t version = 1; version <= 120; ++version) {
    wire::Record record;
    record.set_version(version);
    std::vector<LogBlock> blocks = {
        {BlockType::kRecord, Version(version), record.SerializeAsString()}};
    if (version <= 100)
      blocks.push_back({BlockType::kSegment, Version(version + 128), std::string(20'000, 'x')});
    ASSERT_TRUE(files_.Append(blocks, kLimit).ok());
    if (version == 110) {
      ASSERT_EQ(files_.RemoveBefore(Version(1)), OkStatus());
    }
  }
  ASSERT_EQ(files_.RemoveBefore(Version(1000)), OkStatus());
  EXPECT_THAT(ReadVersions(files_, kLimitFileCount, 53), SizeIs(68));
}

TEST_F(RetainedLogTest, FilesOfAnEarlierProcessExpireFirst) {
  for (const uint64_t trim_version : {0, 1000}) {
    SimulatedDisk disk;
    LogFiles files(disk);
    ASSERT_TRUE(files.Open().ok());
    ASSERT_EQ(files.SetRetentionLimit(kLimit), OkStatus());
    AppendSteps(files, 1, 48);
    ASSERT_EQ(files.RemoveBefore(Version(trim_version)), OkStatus());
    LogFiles restarted(disk);
    ASSERT_TRUE(restarted.Open().ok());
    AppendSteps(restarted, 49, 60);
    ASSERT_EQ(restarted.RemoveBefore(Version(1000)), OkStatus());
    EXPECT_THAT(ReadVersions(restarted, kLimitFileCount, 13), SizeIs(48)) << trim_version;
  }
}

TEST_F(RetainedLogTest, FilesWithoutAStoredHeadVersionAreReadAndExpireFirst) {
  WriteLog(2, 3);
  ASSERT_EQ(disk_.RenameFile(disk_.ListFiles()->at(1), "retained-000000000001-1-129"), OkStatus());
  LogFiles restarted(disk_);
  ASSERT_TRUE(restarted.Open().ok());
  EXPECT_THAT(ReadVersions(restarted, 2), ElementsAre(1, 2, 3));
  EXPECT_THAT(ReadVersions(restarted, 1), ElementsAre(2, 3));
}

TEST_F(RetainedLogTest, FileWithoutARecordExpiresInOrder) {
  WriteLog(6, 0);
  ASSERT_TRUE(files_.Append(std::array{MakeSteps(1, 1).back()}).ok());
  ASSERT_EQ(files_.RemoveBefore(Version(0)), OkStatus());
  ASSERT_TRUE(AppendAndTrim(files_, 1, 6).ok());
  ASSERT_EQ(files_.RemoveBefore(Version(1000)), OkStatus());
  EXPECT_THAT(ReadVersions(files_, 6), SizeIs(6));
}

TEST_F(RetainedLogTest, FileAboveALoweredLimitStaysUntilNewerFilesFillTheLimit) {
  WriteLog(1000 * kLimitFileCount, 0);
  AppendSteps(files_, 1, 100);
  ASSERT_EQ(files_.SetRetentionLimit(kLimit), OkStatus());
  ASSERT_EQ(files_.RemoveBefore(Version(1000)), OkStatus());
  EXPECT_THAT(ReadVersions(files_, kLimitFileCount), SizeIs(100));
  AppendSteps(files_, 101, 150);
  ASSERT_EQ(files_.RemoveBefore(Version(1000)), OkStatus());
  EXPECT_THAT(ReadVersions(files_, kLimitFileCount), SizeIs(50));
}

TEST_F(RetainedLogTest, NearlyFullDiskKeepsALargeFileUntilTheLimitIsZero) {
  disk_.set_capacity(100 * kBytesPerMegabyte);
  WriteLog(1000 * kLimitFileCount, 0);
  AppendSteps(files_, 1, 100);
  ASSERT_EQ(files_.RemoveBefore(Version(1000)), OkStatus());
  EXPECT_THAT(ReadVersions(files_, kLimitFileCount), SizeIs(100));
  EXPECT_THAT(ReadVersions(files_, 0), IsEmpty());
}

TEST_F(RetainedLogTest, LargeCopyExpiresInParts) {
  WriteLog(kLimitFileCount, 0);
  ASSERT_EQ(files_.StageCopies(MakeSteps(1, 48)), OkStatus());
  ASSERT_EQ(files_.RetainCopies(), OkStatus());
  AppendSteps(files_, 49, 60);
  ASSERT_EQ(files_.RemoveBefore(Version(1000)), OkStatus());
  EXPECT_THAT(ReadVersions(files_, kLimitFileCount, 13), SizeIs(48));
  EXPECT_LT(disk_.CountBytes(), kLimit + 21'000);
}

TEST_F(RetainedLogTest, ReadErrorDoesNotLowerTheStoredLimit) {
  BadSectorDirectory directory;
  LogFiles files(directory);
  ASSERT_TRUE(files.Open().ok());
  ASSERT_EQ(files.SetRetentionLimit(kLimit), OkStatus());
  directory.bad_offset = 0;
  LogFiles restarted(directory);
  ASSERT_TRUE(restarted.Open().ok());
  ASSERT_TRUE(AppendAndTrim(restarted, 1, 3).ok());
  EXPECT_FALSE(restarted.PrepareRead({}).ok());
  directory.bad_offset.reset();
  EXPECT_TRUE(restarted.PrepareRead({}).ok());
  EXPECT_EQ(restarted.GetRetentionLimit(), kLimit);
  EXPECT_THAT(ReadVersions(restarted, kLimitFileCount), ElementsAre(1, 2, 3));
}

TEST_F(RetainedLogTest, StagedCopiesCountTowardTheLimit) {
  WriteLog(3, 4);
  const size_t file_count = disk_.ListFiles().value().size();
  for (const uint64_t version : {11, 12, 13, 14, 5}) {
    StageRecord(files_, version);
    EXPECT_THAT(disk_.ListFiles().value(), SizeIs(file_count)) << version;
  }
  ASSERT_EQ(files_.RetainCopies(), OkStatus());
  EXPECT_THAT(ReadVersions(files_, 3), ElementsAre(4, 12, 13, 14));
}

TEST_F(RetainedLogTest, CopiesCountOnceRetainedAndExpireByTheirVersions) {
  ASSERT_TRUE(files_.Open().ok());
  ReadVersions(files_, 10);
  ASSERT_TRUE(AppendAndTrim(files_, 5, 6).ok());
  StageRecord(files_, 1);
  EXPECT_THAT(ReadVersions(files_, 10), ElementsAre(5, 6));

  LogFiles restarted(disk_);
  ASSERT_TRUE(restarted.Open().ok());
  EXPECT_THAT(disk_.ListFiles().value(), SizeIs(3));
  for (const uint64_t version : {3, 4}) StageRecord(restarted, version);
  ASSERT_EQ(restarted.RetainCopies(), OkStatus());
  ASSERT_TRUE(AppendAndTrim(restarted, 7, 7).ok());
  EXPECT_THAT(ReadVersions(restarted, 10), ElementsAre(5, 6, 3, 4, 7));
  EXPECT_THAT(ReadVersions(restarted, 3), ElementsAre(5, 6, 4, 7));
}

TEST_F(RetainedLogTest, ReadsContinueOverManyFiles) {
  WriteLog(1000, 3 * kMaxFilesPerLogRead);
  EXPECT_THAT(ReadVersions(files_, 1000), SizeIs(3 * kMaxFilesPerLogRead));
}

TEST_F(RetainedLogTest, DamageLosesOnlyTheDamagedBlock) {
  WriteLog(10, 4);
  ReplaceContent(disk_, "retention", "damaged");
  ReplaceContent(disk_, "retained-000000000002-2-2-2", std::string(100, 'x'));
  LogFiles restarted(disk_);
  EXPECT_THAT(restarted.Open().value().damage_reports, SizeIs(1));
  EXPECT_THAT(ReadVersions(restarted, 10), ElementsAre(1, 3, 4));
}

TEST_F(RetainedLogTest, APowerLossDuringATrimLosesNoRecord) {
  WriteLog(10, 3);
  const auto trim_log = [](SimulatedDisk& disk) -> Status {
    LogFiles files(disk);
    RETURN_IF_ERROR(files.Open().status());
    return files.RemoveBefore(Version(4));
  };
  VisitCrashes(disk_.CopyImage(), trim_log, [](SimulatedDisk& disk, bool) {
    LogFiles files(disk);
    ASSERT_TRUE(files.Open().ok());
    ASSERT_TRUE(AppendAndTrim(files, 4, 5).ok());
    ASSERT_THAT(ReadVersions(files, 10), ElementsAre(1, 2, 3, 4, 5));
  });
}

}  // namespace
}  // namespace neurocut::storage
