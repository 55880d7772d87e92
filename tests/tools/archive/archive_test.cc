#include "tools/archive/archive.h"

#include <gmock/gmock.h>

#include "base/files.h"
#include "model/load_network.h"
#include "replication/lineage.h"
#include "tests/support/temporary_directory.h"
#include "tools/archive/archived_scores.h"
#include "tools/archive/log_copier.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;
using testing::EndsWith;
using testing::HasSubstr;

constexpr char kModelText[] = "[network]\nneurons = 1000\n";
constexpr char kMiddleFileName[] = "steps-000000000005-000000000008";

// A log of versions 1 to 12, in which versions 2, 6 and 10 each apply one of two logged batches.
class ArchiveTest : public testing::Test {
 protected:
  void SetUp() override {
    const auto network =
        model::ParseGeneratedNetwork(kModelText, model::kFirstDefaultsVersion).value();
    manifest_.set_cluster_id("first");
    manifest_.set_fingerprint(fmt::format("{:016x}", network->GetFingerprint()));
    manifest_.set_generated_model_text(kModelText);
    ASSERT_EQ(Archive::EnsureCreated(path(), manifest_), OkStatus());
    ThreadPool threads(1);
    reference::Reference reference(*network, threads);
    for (uint32_t version = 1; version <= 12; ++version) {
      wire::Record record = records_[version - 1];
      record.set_previous_record_hash(replication::HashRecord(record));
      record.set_version(version);
      record.set_arithmetic_version(model::kArithmeticVersion);
      record.clear_segments();
      if (version % 4 == 2) AddBatch(reference, record);
      record.set_digest(reference.GetDigest());
      records_[version] = record;
    }
  }

  void AddBatch(reference::Reference& reference, wire::Record& record) {
    model::LabelledRows batch{.labels = {1}};
    std::vector<model::Input> inputs = {{static_cast<model::NeuronId>(record.version()), 1}};
    ASSERT_TRUE(batch.rows.AppendRow(inputs, 100).ok());
    reference.ApplyStep({&batch, 1});
    wire::Segment& segment = segments_[record.version()];
    segment.set_number(record.version());
    segment.set_last_version(record.version());
    segment.add_batches()->set_rows(batch.rows.Encode());
    segment.mutable_batches(0)->set_labels("\1");
    *segment.add_batches() = segment.batches(0);
    record.add_segments()->set_number(segment.number());
    record.mutable_segments(0)->add_rejected_batches(0);
    record.mutable_state()->set_version(record.version());
  }

  const fs::path& path() const { return directory_.path(); }

  // Controller `index` lacks missing_records_[index] and missing_segments_[index].
  Status CopyLog(uint64_t last_version, uint32_t controller_count = 1) {
    ASSIGN_OR_RETURN(Archive archive, Archive::Open(path()));
    LogCopier copier(archive, [&](const wire::LogRead& read) {
      wire::LogReadReply reply;
      const uint64_t version = read.cursor().offset() + 1;
      if (missing_records_[read.controller_index()] != version) {
        reply.add_records(records_[version].SerializeAsString());
      }
      if (missing_segments_[read.controller_index()] != version && segments_.contains(version)) {
        reply.add_segments(segments_[version].SerializeAsString());
      }
      reply.mutable_cursor()->set_offset(version);
      reply.set_durable_version(last_version);
      reply.set_is_at_end(version == last_version);
      return reply;
    });
    RETURN_IF_ERROR(copier.ReadNewestRecord());
    for (uint32_t index = 0; index < controller_count; ++index) {
      RETURN_IF_ERROR(copier.CopySteps(index, last_version).status());
    }
    has_searched_two_controllers_ = copier.HasSearchedControllers(2);
    return copier.PublishSteps();
  }

  // Returns the content of the middle one.
  std::string WriteThreeFiles() {
    for (const uint64_t version : {4, 8, 12}) EXPECT_EQ(CopyLog(version), OkStatus());
    return ReadWholeFile(path() / kMiddleFileName).value();
  }

  Status ReplayVersion(uint64_t version) const {
    ASSIGN_OR_RETURN(const Archive archive, Archive::Open(path()));
    ASSIGN_OR_RETURN(const auto replayed, ArchivedVersion::Replay(archive, version));
    EXPECT_EQ(replayed->reference().GetDigest(), records_.at(version).digest());
    return OkStatus();
  }

  std::string DescribeIntactVersions() const {
    Archive archive = Archive::Open(path()).value();
    archive.ExcludeDamage();
    return archive.DescribeVersions(12);
  }

  Status ReadMiddleFile() const {
    return VisitSteps(*Archive::Open(path()).value().directory, "first", {{5, 8}}, 8,
                      [](const archive::Step&) { return OkStatus(); });
  }

  const TemporaryDirectory directory_;
  archive::Manifest manifest_;
  std::map<uint64_t, wire::Record> records_;
  std::map<uint64_t, wire::Segment> segments_;
  std::map<uint32_t, uint64_t> missing_records_;
  std::map<uint32_t, uint64_t> missing_segments_;
  bool has_searched_two_controllers_ = false;
};

TEST_F(ArchiveTest, AnotherControllerFillsTheHolesOfTheFirst) {
  missing_records_ = {{0, 3}, {1, 10}};
  missing_segments_ = {{0, 6}, {1, 2}};
  ASSERT_EQ(CopyLog(12), OkStatus());
  EXPECT_THAT(DescribeIntactVersions(), EndsWith("0-2\nMissing versions: 3-12"));
  EXPECT_FALSE(has_searched_two_controllers_);
  ASSERT_EQ(CopyLog(12, 2), OkStatus());
  EXPECT_TRUE(has_searched_two_controllers_);
  for (uint64_t version = 1; version <= 12; ++version)
    EXPECT_EQ(ReplayVersion(version), OkStatus());
}

TEST_F(ArchiveTest, IdleRecordSuppliesTheVersionsThatItSupersedes) {
  ASSERT_EQ(CopyLog(6), OkStatus());
  records_[9].set_first_idle_version(7);
  records_[7] = records_[8] = records_[6];
  records_[10].set_previous_record_hash(replication::HashRecord(records_[9]));
  records_[11].set_previous_record_hash(replication::HashRecord(records_[10]));
  ASSERT_EQ(CopyLog(11), OkStatus());
  for (uint64_t version = 1; version <= 11; ++version) {
    EXPECT_EQ(ReplayVersion(version), OkStatus());
  }
}

TEST_F(ArchiveTest, AHistoryWithLostCommitsIsRefused) {
  ASSERT_EQ(CopyLog(8), OkStatus());
  EXPECT_THAT(CopyLog(5).ToString(), HasSubstr("lost commits"));
  records_[9].set_previous_record_hash(1);
  EXPECT_THAT(CopyLog(12).ToString(), HasSubstr("lost commits"));
  EXPECT_THAT(DescribeIntactVersions(), EndsWith("0-8\nMissing versions: 9-12"));
}

TEST_F(ArchiveTest, AnotherClusterOrModelAndAForeignDirectoryAreRefused) {
  manifest_.set_fingerprint("other");
  EXPECT_THAT(Archive::EnsureCreated(path(), manifest_).ToString(), HasSubstr("resize"));
  manifest_.set_cluster_id("second");
  EXPECT_THAT(Archive::EnsureCreated(path(), manifest_).ToString(), HasSubstr("of cluster first"));
  fs::rename(path() / "manifest", path() / "notes");
  EXPECT_THAT(Archive::EnsureCreated(path(), manifest_).ToString(), HasSubstr("not an archive"));
}

TEST_F(ArchiveTest, AMissingFileIsReportedAndCopiedAgain) {
  WriteThreeFiles();
  fs::rename(path() / kMiddleFileName, path() / "incomplete-steps");
  EXPECT_THAT(ReplayVersion(9).ToString(), EndsWith("0-4\nMissing versions: 5-12"));
  ASSERT_EQ(CopyLog(12), OkStatus());
  EXPECT_EQ(ReplayVersion(12), OkStatus());
}

TEST_F(ArchiveTest, EveryChangedByteAndEveryTruncationIsDetected) {
  const std::string content = WriteThreeFiles();
  ASSERT_EQ(ReadMiddleFile(), OkStatus());
  for (size_t offset = 0; offset < content.size(); ++offset) {
    std::string changed = content;
    changed[offset] ^= 4;
    for (const std::string& damaged : {changed, content.substr(0, offset)}) {
      fs::remove(path() / kMiddleFileName);
      directory_.WriteFile(kMiddleFileName, damaged);
      ASSERT_TRUE(absl::IsDataLoss(ReadMiddleFile())) << offset;
    }
  }
  EXPECT_THAT(DescribeIntactVersions(), EndsWith("0-6\nMissing versions: 7-12"));
  EXPECT_EQ(ReplayVersion(6), OkStatus());
  EXPECT_THAT(ReplayVersion(7).ToString(), HasSubstr(kMiddleFileName));
}

TEST_F(ArchiveTest, MisnamedAndOverlappingFilesAreDetected) {
  WriteThreeFiles();
  for (const auto& [name, expected_error] :
       {std::pair("steps-000000000005-000000000008-restores-1", "does not match its name"),
        std::pair("steps-000000000004-000000000008", "overlaps")}) {
    fs::rename(path() / kMiddleFileName, path() / name);
    EXPECT_THAT(ReplayVersion(8).ToString(), HasSubstr(expected_error));
    fs::rename(path() / name, path() / kMiddleFileName);
  }
}

TEST_F(ArchiveTest, AFileOfAnotherClusterIsDetected) {
  WriteThreeFiles();
  Archive archive = Archive::Open(path()).value();
  archive.manifest.set_cluster_id("second");
  EXPECT_THAT(ArchivedVersion::Replay(archive, 1).status().ToString(),
              HasSubstr("belongs to cluster"));
}

TEST_F(ArchiveTest, NewerFormatsAndADamagedManifestAreRefused) {
  records_[10].set_arithmetic_version(model::kArithmeticVersion + 1);
  ASSERT_EQ(CopyLog(10), OkStatus());
  EXPECT_THAT(ReplayVersion(10).ToString(), HasSubstr("arithmetic version"));
  const std::array<uint32_t, 2> fields = {kArchiveFormatVersion + 1, ~(kArchiveFormatVersion + 1)};
  for (const std::string name : {"steps-000000000001-000000000010", "manifest"}) {
    directory_.WriteFile(name,
                         ReadWholeFile(path() / name).value().replace(8, 8, ViewBytes(fields)));
    EXPECT_THAT(ReplayVersion(1).ToString(),
                HasSubstr(fmt::format("{} has format version {}", name, fields[0])));
  }
  directory_.WriteFile("manifest", "");
  EXPECT_TRUE(absl::IsDataLoss(ReplayVersion(1)));
}

TEST_F(ArchiveTest, OnlyVersionsWithAWrongDigestFail) {
  records_[6].set_digest(1);
  for (uint64_t version = 7; version <= 12; ++version) {
    records_[version].set_previous_record_hash(replication::HashRecord(records_[version - 1]));
  }
  ASSERT_EQ(CopyLog(12), OkStatus());
  EXPECT_THAT(ReplayVersion(6).ToString(), HasSubstr("but 0000000000000001 was committed"));
  EXPECT_EQ(ReplayVersion(10), OkStatus());
}

}  // namespace
}  // namespace neurocut::tools
