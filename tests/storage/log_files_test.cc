#include "storage/log_files.h"

#include <gmock/gmock.h>

#include "tests/storage/damage.h"

namespace neurocut::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr const char* kFirstLogName = "log-000000000001";

LogBlock MakeRecordBlock(uint64_t version) {
  wire::Record record;
  record.set_version(version);
  return {BlockType::kRecord, Version(version), record.SerializeAsString()};
}

LogBlock MakeSegmentBlock(uint64_t version) {
  wire::Segment segment;
  segment.set_last_version(version);
  segment.add_batches()->set_producer_id("producer");
  segment.mutable_batches(0)->set_rows("rows");
  return {BlockType::kSegment, Version(version), segment.SerializeAsString()};
}

wire::AppliedBatchTableSnapshot MakeAppliedBatchTable(uint64_t version) {
  wire::AppliedBatchTableSnapshot applied_batch_table;
  applied_batch_table.set_version(version);
  return applied_batch_table;
}

// Appends one record as a new process would.
Status AppendRecord(SimulatedDisk& disk, uint64_t version) {
  LogFiles files(disk);
  RETURN_IF_ERROR(files.Open().status());
  return files.Append(std::array{MakeRecordBlock(version)}).status();
}

std::vector<uint64_t> ListVersions(SimulatedDisk& disk) {
  const LogContents contents = LogFiles(disk).Open().value();
  std::vector<uint64_t> versions;
  versions.reserve(contents.records.size());
  for (const wire::Record& record : contents.records) versions.push_back(record.version());
  return versions;
}

class LogFilesTest : public testing::Test {
 protected:
  void SetUp() override {
    ASSERT_TRUE(files_.Open().ok());
    locations_ =
        files_.Append(std::array{MakeRecordBlock(1), MakeSegmentBlock(2), MakeRecordBlock(2)})
            .value();
    ASSERT_TRUE(
        files_.StoreAppliedBatchTable(MakeAppliedBatchTable(1).SerializeAsString(), {}).ok());
  }

  LogContents Reopen() { return LogFiles(disk_).Open().value(); }

  SimulatedDisk disk_;
  LogFiles files_{disk_};
  std::vector<LogLocation> locations_;
};

TEST_F(LogFilesTest, ReadsBackWhatWasWritten) {
  const LogContents contents = Reopen();
  EXPECT_THAT(contents.damage_reports, IsEmpty());
  EXPECT_THAT(ListVersions(disk_), ElementsAre(1, 2));
  EXPECT_EQ(contents.applied_batch_table.value().version(), 1);
  ASSERT_EQ(contents.segments.size(), 1);
  const auto& [header, location] = contents.segments.front();
  EXPECT_EQ(header.batches(0).producer_id(), "producer");
  EXPECT_EQ(header.batches(0).rows(), "");
  EXPECT_EQ(files_.ReadSegment(location).value().batches(0).rows(), "rows");
  EXPECT_TRUE(absl::IsDataLoss(files_.ReadSegment(locations_[0]).status()));
}

TEST_F(LogFilesTest, EveryFlippedBitIsReportedAndCostsAtMostOneBlock) {
  const size_t size = ReadContent(disk_, kFirstLogName).size();
  for (uint64_t offset = 0; offset < size; ++offset) {
    disk_.FlipBit(kFirstLogName, offset);
    const LogContents contents = Reopen();
    const bool is_in_segment = offset >= locations_[1].offset && offset < locations_[2].offset;
    EXPECT_EQ(contents.damage_reports.size(), 1);
    EXPECT_EQ(contents.segments.empty(), is_in_segment);
    EXPECT_EQ(contents.records.size(), is_in_segment || offset < kFirstBlockOffset ? 2 : 1);
    EXPECT_EQ(absl::IsDataLoss(files_.ReadSegment(locations_[1]).status()), is_in_segment);
    disk_.FlipBit(kFirstLogName, offset);
  }
}

TEST_F(LogFilesTest, TornTailIsNeitherTruncatedNorAppendedTo) {
  const std::string torn = ReadContent(disk_, kFirstLogName).substr(0, locations_[2].offset + 5);
  ReplaceContent(disk_, kFirstLogName, torn);
  ASSERT_TRUE(AppendRecord(disk_, 3).ok());
  EXPECT_THAT(ListVersions(disk_), ElementsAre(1, 3));
  EXPECT_EQ(ReadContent(disk_, kFirstLogName), torn);
}

TEST_F(LogFilesTest, EmptyFileAndForeignBlockAreReported) {
  ASSERT_TRUE(
      files_.Append(std::array{LogBlock{BlockType::kAppliedBatchTable, Version(2), ""}}).ok());
  ReplaceContent(disk_, "log-000000000002", "");
  EXPECT_EQ(Reopen().damage_reports.size(), 2);
  EXPECT_THAT(ListVersions(disk_), ElementsAre(1, 2));
}

TEST_F(LogFilesTest, AppendThatSucceededSurvivesPowerLoss) {
  VisitCrashes(disk_.CopyImage(), std::bind(AppendRecord, std::placeholders::_1, 3),
               [](SimulatedDisk& disk, bool has_succeeded) {
                 std::vector<uint64_t> versions = ListVersions(disk);
                 if (!has_succeeded) versions.resize(3, 3);
                 EXPECT_THAT(versions, ElementsAre(1, 2, 3));
               });
}

TEST_F(LogFilesTest, OpenMakesTheWritesOfAKilledProcessDurable) {
  disk_.set_ignores_syncs(true);
  ASSERT_TRUE(AppendRecord(disk_, 3).ok());
  disk_.set_ignores_syncs(false);
  EXPECT_THAT(ListVersions(disk_), ElementsAre(1, 2, 3));
  Random random(1);
  disk_.LosePower(random);
  EXPECT_THAT(ListVersions(disk_), ElementsAre(1, 2, 3));
}

TEST_F(LogFilesTest, FullDiskFailsTheWriteAndKeepsEarlierOnes) {
  disk_.set_full(true);
  EXPECT_FALSE(files_.Append(std::array{MakeRecordBlock(3)}).ok());
  EXPECT_FALSE(LogFiles(disk_)
                   .StoreAppliedBatchTable(MakeAppliedBatchTable(2).SerializeAsString(), {})
                   .ok());
  EXPECT_THAT(ListVersions(disk_), ElementsAre(1, 2));
  EXPECT_EQ(Reopen().applied_batch_table.value().version(), 1);
}

TEST_F(LogFilesTest, RemovesOnlyFilesWithNothingNeeded) {
  ASSERT_TRUE(files_.RemoveBefore(Version(2)).ok());
  ASSERT_TRUE(files_.Append(std::array{MakeRecordBlock(3)}).ok());
  EXPECT_THAT(ListVersions(disk_), ElementsAre(1, 2, 3));
  ASSERT_TRUE(files_.RemoveBefore(Version(3)).ok());
  EXPECT_THAT(ListVersions(disk_), ElementsAre(3));
}

TEST_F(LogFilesTest, NewerFormatIsRefusedAndLeftAsItIs) {
  const SimulatedDisk::Image original = disk_.CopyImage();
  for (const auto& [name, version] : {std::pair(kFirstLogName, kLogFormatVersion),
                                      std::pair("ledger", kAppliedBatchTableFormatVersion)}) {
    disk_.RestoreImage(original);
    SetNewerFormat(disk_, name, version);
    const SimulatedDisk::Image image = disk_.CopyImage();
    EXPECT_TRUE(absl::IsUnimplemented(LogFiles(disk_).Open().status()));
    EXPECT_EQ(disk_.CopyImage(), image);
  }
}

TEST_F(LogFilesTest, DamagedOrShortAppliedBatchTableIsReportedAndNotUsed) {
  const std::string content = ReadContent(disk_, "ledger");
  for (size_t offset = 0; offset < content.size(); ++offset) {
    ReplaceContent(disk_, "ledger", content);
    disk_.FlipBit("ledger", offset);
    EXPECT_EQ(Reopen().applied_batch_table.has_value(), offset < kFirstBlockOffset);
    EXPECT_EQ(Reopen().damage_reports.size(), 1);
    ReplaceContent(disk_, "ledger", content.substr(0, offset));
    EXPECT_FALSE(Reopen().applied_batch_table.has_value());
    EXPECT_FALSE(Reopen().damage_reports.empty());
  }
}

Status StoreAppliedBatchTableWithPage(LogFiles& files, uint64_t version) {
  const std::string page = std::to_string(version);
  RETURN_IF_ERROR(files.StoreAppliedBatchTablePage(page));
  wire::AppliedBatchTableSnapshot applied_batch_table = MakeAppliedBatchTable(version);
  applied_batch_table.add_page_hashes(HashBytes(page));
  return files.StoreAppliedBatchTable(applied_batch_table.SerializeAsString(),
                                      std::array{HashBytes(page)});
}

TEST_F(LogFilesTest, AppliedBatchTableWithADamagedOrMissingPageIsReportedAndNotUsed) {
  const std::string page_name = fmt::format("ledger-page-{:016x}", HashBytes("2"));
  for (const bool is_removed : {false, true}) {
    LogFiles files(disk_);
    ASSERT_TRUE(files.Open().ok());
    ASSERT_TRUE(StoreAppliedBatchTableWithPage(files, 2).ok());
    EXPECT_THAT(Reopen().applied_batch_table.value().pages(), ElementsAre("2"));
    disk_.FlipBit(page_name, disk_.GetFileSize(page_name).value() - 1);
    ASSERT_TRUE(!is_removed || disk_.RemoveFile(page_name).ok());
    EXPECT_FALSE(Reopen().applied_batch_table.has_value());
    EXPECT_THAT(Reopen().damage_reports, ElementsAre(testing::HasSubstr(page_name)));
  }
}

TEST_F(LogFilesTest, AppliedBatchTableAndItsPagesAreReplacedAtomically) {
  ASSERT_TRUE(StoreAppliedBatchTableWithPage(files_, 2).ok());
  VisitCrashes(
      disk_.CopyImage(),
      [](SimulatedDisk& disk) {
        LogFiles files(disk);
        return StoreAppliedBatchTableWithPage(files, 3);
      },
      [](SimulatedDisk& disk, bool has_succeeded) {
        const wire::AppliedBatchTableSnapshot applied_batch_table =
            LogFiles(disk).Open().value().applied_batch_table.value();
        EXPECT_GE(applied_batch_table.version(), has_succeeded ? 3 : 2);
        EXPECT_THAT(applied_batch_table.pages(),
                    ElementsAre(std::to_string(applied_batch_table.version())));
      });
  const size_t file_count = disk_.ListFiles()->size();
  ASSERT_TRUE(StoreAppliedBatchTableWithPage(files_, 3).ok());
  EXPECT_EQ(disk_.ListFiles()->size(), file_count);
}

TEST_F(LogFilesTest, AppliedBatchTableIsReplacedAtomically) {
  VisitCrashes(
      disk_.CopyImage(),
      [](SimulatedDisk& disk) {
        return LogFiles(disk).StoreAppliedBatchTable(MakeAppliedBatchTable(2).SerializeAsString(),
                                                     {});
      },
      [](SimulatedDisk& disk, bool has_succeeded) {
        EXPECT_GE(LogFiles(disk).Open().value().applied_batch_table.value().version(),
                  has_succeeded ? 2 : 1);
      });
}

}  // namespace
}  // namespace neurocut::storage
