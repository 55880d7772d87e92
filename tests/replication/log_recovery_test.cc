// A controller recovers from damaged pages and a full disk.
#include <gtest/gtest.h>

#include "model/arithmetic.h"
#include "replication/log_repairer.h"
#include "tests/replication/applied_steps.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/simulated_disk.h"

namespace neurocut::replication {
namespace {

using simulation::SimulatedDisk;

wire::Record MakeRecord(uint64_t version, uint64_t fallback_version) {
  wire::Record record;
  record.set_version(version);
  record.set_arithmetic_version(model::kArithmeticVersion);
  record.mutable_previous_checkpoint()->set_version(fallback_version);
  return record;
}

// A controller's process.
struct Controller {
  explicit Controller(SimulatedDisk& disk) : log(environment, disk, AppliedBatchTable(Version())) {
    environment.RunAllJobs();
  }

  void WriteFiles() {
    for (int count = 0; count < 10 && environment.halt_error().ok(); ++count) {
      log.Advance();
      environment.RunAllJobs();
    }
  }

  void RepairFrom(Controller& source) {
    source.repairer.HandleRequest(NodeId(0), log.ListMissing());
    source.environment.RunAllJobs();
    repairer.HandleReply(source.environment.TakeMessages().at(0).message.log_reply());
  }

  FakeEnvironment environment{{}, NodeId(0)};
  LogReplica log;
  PeerTracker peers{environment};
  LogRepairer repairer{environment, log, peers};
};

wire::Segment MakeSegment(uint64_t number, size_t byte_count) {
  wire::Segment segment;
  segment.set_number(number);
  segment.set_last_version(100);
  segment.add_batches()->mutable_rows()->resize(byte_count, 'x');
  return segment;
}

TEST(LargeSegmentTest, LaterBlocksOvertakeItAndAllSurviveARestart) {
  SimulatedDisk disk;
  const std::array segments = {MakeSegment(0, 20 << 20), MakeSegment(1, 1), MakeSegment(2, 1)};
  const std::vector<runtime::SegmentKey> keys = {{0, 0}, {0, 1}, {0, 2}};
  {
    Controller controller(disk);
    controller.log.AddSegment(segments[0], std::nullopt);
    controller.log.Advance();
    controller.log.AddSegment(segments[1], std::nullopt);
    controller.environment.RunAllJobs();
    controller.log.Advance();
    controller.environment.RunAllJobs();
    EXPECT_TRUE(controller.log.IsSegmentDurable(keys[1]));
    EXPECT_FALSE(controller.log.IsSegmentDurable(keys[0]));
    controller.WriteFiles();
    EXPECT_TRUE(controller.log.IsSegmentDurable(keys[0]));
    controller.log.AddSegment(segments[2], std::nullopt);
    controller.WriteFiles();
    // The process ends during this write.
    controller.log.AddSegment(MakeSegment(3, 20 << 20), std::nullopt);
    controller.log.Advance();
    controller.environment.RunAllJobs();
  }
  Controller controller(disk);
  EXPECT_FALSE(controller.log.IsSegmentDurable({0, 3}));
  const std::vector<std::string> names = disk.ListFiles().value();
  for (const std::string& name : names) EXPECT_FALSE(name.ends_with(".tmp"));
  std::vector<wire::Segment> stored_segments;
  controller.log.ReadSegments(
      keys, [&](std::vector<wire::Segment> result) { stored_segments = std::move(result); });
  controller.environment.RunAllJobs();
  ASSERT_EQ(stored_segments.size(), segments.size());
  for (size_t index = 0; index < segments.size(); ++index) {
    EXPECT_TRUE(stored_segments[index].SerializeAsString() == segments[index].SerializeAsString());
  }
}

TEST(RowKeyStorageTest, ControllerAtThePageLimitReplacesItsOldestPages) {
  constexpr LearnedRowLimits kLimits;
  // Page i has only the id key i.
  wire::AppliedBatchTableSnapshot snapshot = AppliedBatchTable(Version(1)).MakeSnapshot();
  for (uint64_t key = 0; key < kLimits.max_page_count; ++key) {
    const AppliedBatchTablePage page(std::array{RowGroup{.last_version = 1, .key_count = 1}},
                                     std::array{runtime::RowKey{.id = key}});
    snapshot.add_page_hashes(page.hash());
    snapshot.add_pages()->assign(page.bytes());
  }
  SimulatedDisk disk;
  Controller controller(disk);
  controller.log.InstallAppliedBatchTable(snapshot);
  controller.log.AddRecord(MakeRecord(1, 1));
  for (uint64_t version = 2; version <= 3; ++version) {
    wire::Segment segment;
    segment.set_number(version);
    segment.set_last_version(version);
    wire::FileRows& rows =
        *(*segment.add_batches() = MakeHeader("file", version)).mutable_file_rows();
    rows.mutable_id_keys()->Resize(kLimits.keys_per_page, 1000 * version);
    rows.mutable_content_keys()->Resize(kLimits.keys_per_page, 0);
    wire::Record record = MakeRecord(version, version);
    record.set_previous_record_hash(controller.log.FindHash(Version(version - 1)).value());
    record.add_segments()->set_number(version);
    controller.log.AddSegment(segment, std::nullopt);
    controller.log.AddRecord(record);
    for (size_t count = 0; count < kLimits.max_page_count; ++count) controller.WriteFiles();
  }
  EXPECT_TRUE(controller.log.FindAppliedBatchTablePage(snapshot.page_hashes(0)));

  const Controller restarted(disk);
  const AppliedBatchTable& table = restarted.log.applied_batch_table();
  EXPECT_EQ(table.pages().size(), kLimits.max_page_count);
  EXPECT_EQ(table.dropped_page_count(), 0);
  wire::LearnedRowsQuery query;
  for (const uint64_t key : {0, 1, 2, 2000, 3000}) {
    query.add_id_keys(key);
    query.add_content_keys(0);
  }
  EXPECT_EQ(table.QueryLearnedRows(query).matches(), std::string({0, 0, 4, 4, 4}));
}

TEST(TablePageRepairTest, ControllersThatEachLackAnotherPageRepairEachOther) {
  AppliedBatchTable table{Version()};
  ExpireIdempotencyRecords(table);
  while (table.pages().size() < 2) CommitBatches(table, {});
  const wire::Record head = MakeRecord(table.version().value(), table.version().value());
  std::array<SimulatedDisk, 2> disks;
  for (size_t index = 0; index < disks.size(); ++index) {
    Controller controller(disks[index]);
    wire::AppliedBatchTableSnapshot snapshot = table.MakeSnapshot();
    for (const auto& page : table.pages()) snapshot.add_pages()->assign(page->bytes());
    controller.log.AddRecord(head);
    controller.log.InstallAppliedBatchTable(snapshot);
    controller.WriteFiles();
    disks[index].FlipBit(fmt::format("ledger-page-{:016x}", table.pages()[index]->hash()), 1000);
  }

  Controller first(disks[0]);
  Controller second(disks[1]);
  first.RepairFrom(second);
  second.RepairFrom(first);
  for (Controller* controller : {&first, &second}) {
    EXPECT_EQ(controller->log.applied_batch_table().version(), table.version());
    controller->log.AddRecord(head);
    controller->WriteFiles();
  }
  for (SimulatedDisk& disk : disks) {
    EXPECT_EQ(Controller(disk).log.applied_batch_table().producer_count(), table.producer_count());
  }
}

TEST(TableSnapshotTest, IsBuiltByAJobFromTheVersionOfTheRequest) {
  SimulatedDisk disk;
  AppliedBatchTable table{Version()};
  CommitBatches(table, {MakeHeader("feed", 0)});
  const auto make_snapshot = table.CaptureSnapshot();
  const std::string expected = table.MakeSnapshot().SerializeAsString();
  CommitBatches(table, {MakeHeader("feed", 1), MakeHeader("other", 0)});
  ExpireIdempotencyRecords(table);
  EXPECT_EQ(make_snapshot().SerializeAsString(), expected);

  Controller source(disk);
  source.log.InstallAppliedBatchTable(make_snapshot());
  wire::LogRequest request;
  request.set_min_applied_batch_table_version(1);
  for (int count = 0; count < 2; ++count) source.repairer.HandleRequest(NodeId(1), request);
  EXPECT_TRUE(source.environment.TakeMessages().empty());
  source.environment.RunAllJobs();
  const auto messages = source.environment.TakeMessages();
  ASSERT_EQ(messages.size(), 1);
  EXPECT_EQ(messages[0].message.log_reply().applied_batch_table(), expected);
}

TEST(FullDiskTest, ControllerFreesItsLogOnlyOnceNoRecoveryNeedsIt) {
  SimulatedDisk disk;
  {
    Controller controller(disk);
    controller.log.AddRecord(MakeRecord(10, 0));
    controller.WriteFiles();
  }
  disk.set_full(true);
  for (const uint64_t fallback_version : {10, 11}) {
    Controller controller(disk);
    wire::Segment segment;
    segment.set_last_version(200);
    controller.log.AddSegment(segment, std::nullopt);
    controller.WriteFiles();
    controller.log.AddRecord(MakeRecord(100, fallback_version));
    controller.WriteFiles();
    EXPECT_FALSE(controller.environment.halt_error().ok());
    EXPECT_EQ(Controller(disk).log.FindRecord(Version(10)) != nullptr, fallback_version == 10);
  }
}

// A rollback's record names its own version as the fallback.
TEST(FullDiskTest, ControllerKeepsItsLogUntilAMajorityHasStoredARollback) {
  SimulatedDisk disk;
  {
    Controller controller(disk);
    controller.log.AddRecord(MakeRecord(10, 0));
    controller.WriteFiles();
  }
  disk.set_full(true);
  for (const uint64_t head_version : {11, 12}) {
    Controller controller(disk);
    wire::Record head = MakeRecord(head_version, /*fallback_version=*/11);
    head.set_previous_record_hash(controller.log.FindHash(Version(head_version - 1)).value_or(0));
    controller.log.AddRecord(head);
    controller.WriteFiles();
    EXPECT_FALSE(controller.environment.halt_error().ok());
    EXPECT_EQ(Controller(disk).log.FindRecord(Version(10)) != nullptr, head_version == 11);
  }
}

}  // namespace
}  // namespace neurocut::replication
