#include "replication/applied_batch_table_migration.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "tests/replication/applied_steps.h"

namespace neurocut::replication {
namespace {

using wire::ProducerState;

// A snapshot of format 3 at version 100. Each producer has the sequences 0 and 1.
class AppliedBatchTableMigrationTest : public testing::Test {
 protected:
  AppliedBatchTableMigrationTest() {
    snapshot_.set_version(100);
    std::string& page = *snapshot_.add_pages();
    AppendValue(page, HashBytes128("archived"));
    AppendValue(page, uint64_t{0});
    AppendValue(page, std::array<uint32_t, 2>{1, 0});
    page += "0123456789abcdef";
    snapshot_.add_page_hashes(HashBytes(page));
    for (const char* producer_id : {"expired", "recent"}) {
      ProducerState& state = *snapshot_.add_producers();
      state.set_producer_id(producer_id);
      state.set_index(snapshot_.producers_size());
      state.add_ranges()->set_last(1);
    }
    for (const IdempotencyRecord& record :
         {IdempotencyRecord{1, 11, 50, 0}, {0, 30, 70, 2}, {1, 31, 71, 2}}) {
      AppendValue(*snapshot_.mutable_idempotency_records(), record);
    }
  }

  void AddRollback(uint64_t version, uint64_t restored_version) {
    snapshot_.mutable_admin_state()->set_last_rollback_version(version);
    *snapshot_.mutable_admin_state()->add_actions() = MakeRollbackAction(version, restored_version);
  }

  AppliedBatchTable Migrate(const AppliedBatchTable& initial_table = AppliedBatchTable(Version())) {
    EXPECT_TRUE(MigrateSnapshot(snapshot_, &initial_table).ok());
    return ReloadTable(AppliedBatchTable::FromSnapshot(snapshot_).value());
  }

  static std::vector<ProducerState::RolledBack> ClassifyProducers(const AppliedBatchTable& table) {
    return {table.GetProducer("archived").rolled_back(), table.GetProducer("expired").rolled_back(),
            table.GetProducer("recent").rolled_back()};
  }

  wire::AppliedBatchTableSnapshot snapshot_;
};

TEST_F(AppliedBatchTableMigrationTest, KeepsIdsAndMetadataAndTheLastHashesForEver) {
  AppliedBatchTable table = Migrate();
  ExpireIdempotencyRecords(table);
  EXPECT_EQ(ClassifyProducers(table), std::vector(3, ProducerState::NONE));
  EXPECT_EQ(table.GetProducer("archived").metadata(), "0123456789abcdef");
  for (const char* producer_id : {"archived", "expired", "recent"}) {
    EXPECT_TRUE(table.IsApplied(MakeHeader(producer_id, 0)));
    EXPECT_FALSE(table.FindAppliedContent(MakeHeader(producer_id, 0)));
  }
  EXPECT_FALSE(table.FindAppliedContent(MakeHeader("expired", 1)));
  EXPECT_EQ(table.FindAppliedContent(MakeHeader("archived", 1)).value().content_hash, 11);
  EXPECT_EQ(table.FindAppliedContent(MakeHeader("recent", 1)).value().version, 71);
}

TEST_F(AppliedBatchTableMigrationTest, RecoversRollbacksFromTheAdminActions) {
  AddRollback(80, 60);
  AppliedBatchTable table = Migrate();
  EXPECT_EQ(ClassifyProducers(table),
            std::vector({ProducerState::NONE, ProducerState::NONE, ProducerState::ALL}));
  CommitRollback(table, 20);
  EXPECT_EQ(ClassifyProducers(table),
            std::vector({ProducerState::UNKNOWN, ProducerState::UNKNOWN, ProducerState::ALL}));
  CommitRollback(table, 75);
  EXPECT_EQ(ClassifyProducers(table), std::vector(3, ProducerState::NONE));
}

TEST_F(AppliedBatchTableMigrationTest, FullListOfActionsMayLackARollback) {
  snapshot_.mutable_admin_state()->set_last_rollback_version(60);
  for (int count = 0; count < 128; ++count) {
    wire::AdminAction& action = *snapshot_.mutable_admin_state()->add_actions();
    action.mutable_request()->set_request_id("manual");
    action.set_version(90);
  }
  EXPECT_EQ(
      ClassifyProducers(Migrate()),
      std::vector({ProducerState::UNRECORDED, ProducerState::UNRECORDED, ProducerState::NONE}));
}

TEST_F(AppliedBatchTableMigrationTest, OnlyProducersOfAnExportAreUnrecorded) {
  EXPECT_EQ(ClassifyProducers(AppliedBatchTable::FromSnapshot(snapshot_).value()),
            std::vector(3, ProducerState::UNRECORDED));
  wire::AppliedBatchTableSnapshot exported;
  exported.set_version(10);
  exported.add_producers()->set_index(0);
  EXPECT_EQ(ClassifyProducers(Migrate(AppliedBatchTable::FromSnapshot(exported).value())),
            std::vector({ProducerState::UNRECORDED, ProducerState::NONE, ProducerState::NONE}));
}

// Open bug: journal/bug-migrated-pages-differ.md. Invert the test once it is fixed.
TEST_F(AppliedBatchTableMigrationTest, KnownIssueControllersMigrateOnePageToDifferentPages) {
  const wire::AppliedBatchTableSnapshot original = snapshot_;
  Migrate();
  const uint64_t page_hash = snapshot_.page_hashes(0);
  // Another controller stored its table after the oldest idempotency record had expired.
  snapshot_ = original;
  snapshot_.set_version(200);
  snapshot_.mutable_idempotency_records()->erase(0, sizeof(IdempotencyRecord));
  EXPECT_EQ(Migrate().FindPage(page_hash), nullptr);
}

}  // namespace
}  // namespace neurocut::replication
