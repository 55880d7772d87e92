#include "storage/delta_log_files.h"

#include <gmock/gmock.h>

#include "runtime/identifiers.h"
#include "tests/storage/damage.h"

namespace neurocut::storage {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

constexpr PartitionId kPartition(3);

wire::StateId MakeState(uint64_t version) {
  wire::StateId state;
  state.set_version(version);
  state.mutable_attempt()->set_number(100 + version);
  return state;
}

// The steps from `base_version` to `end_version`. Each advances the version by 2.
std::vector<wire::DeltaReply> MakeSteps(uint64_t base_version, uint64_t end_version) {
  std::vector<wire::DeltaReply> steps;
  for (uint64_t version = base_version; version < end_version; version += 2) {
    wire::DeltaReply& step = steps.emplace_back();
    *step.mutable_after() = MakeState(version);
    *step.mutable_state() = MakeState(version + 2);
    step.add_deltas(fmt::format("delta {}", version + 2));
  }
  return steps;
}

// The files of versions 10 and 16, up to version 20.
Status WriteLog(SimulatedDisk& disk) {
  DeltaLogWriter writer(disk, kPartition);
  RETURN_IF_ERROR(writer.AppendSteps(Version(10), MakeSteps(10, 14)).status());
  RETURN_IF_ERROR(writer.AppendSteps(Version(10), MakeSteps(14, 16)).status());
  return writer.AppendSteps(Version(16), MakeSteps(16, 20)).status();
}

// Follows the log from `version` as far as it is readable, checks each step, and returns the last
// version.
uint64_t FollowLog(SimulatedDisk& disk, uint64_t version) {
  const DeltaLogListing listing = ScanDeltaLog(disk, kPartition).value();
  const auto& files = listing.byte_counts;
  while (version < listing.last_state.version()) {
    const auto next_file = files.upper_bound(Version(version));
    if (next_file == files.begin()) break;
    const auto steps = ReadDeltaLogSteps(
        disk, GetDeltaLogName(kPartition, std::prev(next_file)->first), MakeState(version),
        next_file == files.end() ? Version(listing.last_state.version()) : next_file->first);
    if (!steps.ok() || steps->empty()) break;
    for (const wire::DeltaReply& step : *steps) {
      EXPECT_EQ(step.SerializeAsString(), MakeSteps(version, version + 2)[0].SerializeAsString());
      version += 2;
    }
  }
  return version;
}

class DeltaLogFilesTest : public testing::Test {
 protected:
  void SetUp() override { ASSERT_TRUE(WriteLog(disk_).ok()); }

  SimulatedDisk disk_;
  const std::string first_name_ = GetDeltaLogName(kPartition, Version(10));
  const std::string last_name_ = GetDeltaLogName(kPartition, Version(16));
};

TEST_F(DeltaLogFilesTest, EveryStateLeadsToTheLast) {
  EXPECT_EQ(ScanDeltaLog(disk_, kPartition)->last_state, MakeState(20));
  for (uint64_t version = 10; version <= 20; version += 2) EXPECT_EQ(FollowLog(disk_, version), 20);
}

TEST_F(DeltaLogFilesTest, StateOfAnotherHistoryGetsNoStep) {
  wire::StateId state = MakeState(12);
  state.mutable_attempt()->set_epoch(1);
  EXPECT_THAT(ReadDeltaLogSteps(disk_, first_name_, state, Version(16)).value(), IsEmpty());
  EXPECT_THAT(ReadDeltaLogSteps(disk_, first_name_, MakeState(13), Version(16)).value(), IsEmpty());
}

TEST_F(DeltaLogFilesTest, EveryFlippedBitAndTruncationEndsTheLogBeforeIt) {
  const SimulatedDisk::Image image = disk_.CopyImage();
  for (const auto& [name, content] : image) {
    const uint64_t end_version = name == first_name_ ? 16 : 20;
    for (size_t offset = 0; offset < content.size(); ++offset) {
      disk_.RestoreImage(image);
      disk_.FlipBit(name, offset);
      EXPECT_LT(FollowLog(disk_, 10), end_version) << name << " at " << offset;
      disk_.RestoreImage(image);
      ReplaceContent(disk_, name, content.substr(0, offset));
      EXPECT_LT(FollowLog(disk_, 10), end_version) << name << " at " << offset;
    }
  }
}

TEST_F(DeltaLogFilesTest, MissingFileIsAnErrorOfItsPredecessor) {
  ASSERT_TRUE(DeltaLogWriter(disk_, kPartition).AppendSteps(Version(20), MakeSteps(20, 22)).ok());
  ASSERT_TRUE(disk_.RemoveFile(last_name_).ok());
  EXPECT_EQ(FollowLog(disk_, 10), 16);
  EXPECT_TRUE(
      absl::IsDataLoss(ReadDeltaLogSteps(disk_, first_name_, MakeState(16), Version(20)).status()));
}

TEST_F(DeltaLogFilesTest, RepeatedStepIsNotReturned) {
  DeltaLogWriter writer(disk_, kPartition);
  ASSERT_TRUE(writer.AppendSteps(Version(20), MakeSteps(20, 24)).ok());
  ASSERT_TRUE(writer.AppendSteps(Version(20), MakeSteps(22, 26)).ok());
  EXPECT_EQ(FollowLog(disk_, 10), 24);
}

TEST_F(DeltaLogFilesTest, ScanRemovesMisnamedFilesAndThoseOfOtherPartitions) {
  ASSERT_TRUE(disk_.RenameFile(last_name_, GetDeltaLogName(kPartition, Version(18))).ok());
  ASSERT_TRUE(
      DeltaLogWriter(disk_, PartitionId(4)).AppendSteps(Version(16), MakeSteps(16, 18)).ok());
  EXPECT_EQ(FollowLog(disk_, 10), 16);
  EXPECT_THAT(disk_.ListFiles().value(), ElementsAre(first_name_));
}

TEST_F(DeltaLogFilesTest, NewerFormatIsRefusedAndKept) {
  SetNewerFormat(disk_, last_name_, kDeltaLogFormatVersion);
  EXPECT_TRUE(absl::IsUnimplemented(ScanDeltaLog(disk_, kPartition).status()));
  EXPECT_THAT(disk_.ListFiles().value(), ElementsAre(first_name_, last_name_));
}

TEST(DeltaLogCrashTest, PowerLossAtEveryWriteLeavesOnlyCorrectSteps) {
  std::set<uint64_t> last_versions;
  VisitCrashes({}, WriteLog, [&](SimulatedDisk& disk, bool /*has_succeeded*/) {
    last_versions.insert(FollowLog(disk, 10));
    // A restarted server continues the log in a new file.
    const DeltaLogListing listing = ScanDeltaLog(disk, kPartition).value();
    if (listing.byte_counts.empty()) return;
    const uint64_t version = listing.last_state.version();
    ASSERT_TRUE(DeltaLogWriter(disk, kPartition)
                    .AppendSteps(Version(version), MakeSteps(version, 30))
                    .ok());
    EXPECT_EQ(FollowLog(disk, version), 30);
  });
  EXPECT_THAT(last_versions, testing::IsSupersetOf({10, 12, 14}));
}

}  // namespace
}  // namespace neurocut::storage
