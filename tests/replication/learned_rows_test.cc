#include "replication/learned_rows.h"

#include <gmock/gmock.h>

#include "base/bytes.h"
#include "base/random.h"
#include "replication/applied_batch_table_admission.h"
#include "tests/replication/applied_steps.h"

namespace neurocut::replication {
namespace {

constexpr uint64_t kKeysPerPage = LearnedRowLimits().keys_per_page;

// Has the ids MixBits(first_index) and the following ones.
wire::Batch MakeFileBatch(uint64_t run, uint64_t first_index, uint64_t row_count,
                          uint64_t searched_version = 0) {
  wire::Batch batch = MakeHeader(std::to_string(run), first_index);
  wire::FileRows& rows = *batch.mutable_file_rows();
  rows.set_run(run);
  rows.set_source(run);
  rows.set_searched_version(searched_version);
  rows.set_last_sequence(first_index + row_count - 1);
  rows.set_id_column("id");
  for (uint64_t index = first_index; index < first_index + row_count; ++index) {
    rows.add_id_keys(MixBits(index));
    rows.add_content_keys(index);
  }
  return batch;
}

std::vector<int> FindMatches(const AppliedBatchTable& table, const std::vector<uint64_t>& indices) {
  wire::LearnedRowsQuery query;
  for (const uint64_t index : indices) {
    query.add_id_keys(MixBits(index));
    query.add_content_keys(index);
  }
  const std::string matches = table.QueryLearnedRows(query).matches();
  return {matches.begin(), matches.end()};
}

TEST(LearnedRowsTest, QueryFindsTheRowsThatAreNotUndone) {
  for (const uint64_t row_count : {uint64_t{10}, kKeysPerPage / 2, kKeysPerPage}) {
    AppliedBatchTable table{Version()};
    for (uint64_t run = 1; run <= 3; ++run)
      CommitBatches(table, {MakeFileBatch(run, run, row_count)});
    const std::vector<uint64_t> indices = {3, row_count + 1, row_count + 2, row_count + 3};
    EXPECT_THAT(FindMatches(table, indices), testing::ElementsAre(4, 4, 4, 0));
    CommitRollback(table, /*restored_version=*/1);
    EXPECT_THAT(FindMatches(table, indices), testing::ElementsAre(4, 0, 0, 0));
    AppliedBatchTable reloaded = ReloadTable(table);
    for (AppliedBatchTable* copy : {&table, &reloaded}) {
      CommitBatches(*copy, {MakeFileBatch(/*run=*/4, /*first_index=*/2, row_count)});
      EXPECT_THAT(FindMatches(*copy, indices), testing::ElementsAre(4, 4, 0, 0));
    }
    EXPECT_TRUE(reloaded.MakeSnapshot().SerializeAsString() ==
                table.MakeSnapshot().SerializeAsString());
  }
}

TEST(LearnedRowsTest, IdConflictsOnlyWithOtherRunsAfterTheSearch) {
  for (const uint64_t row_count : {uint64_t{10}, kKeysPerPage / 2, kKeysPerPage}) {
    AppliedBatchTable table{Version()};
    for (uint64_t run = 1; run <= 2; ++run)
      CommitBatches(table, {MakeFileBatch(run, run, row_count)});
    const auto has_conflict = [&table](uint64_t run, uint64_t index, uint64_t searched_version) {
      const wire::Batch batch = MakeFileBatch(run, index, /*row_count=*/1, searched_version);
      return absl::IsAlreadyExists(AppliedBatchTableAdmission(table).AdmitBatch(batch).status());
    };
    EXPECT_TRUE(has_conflict(/*run=*/3, /*index=*/1, /*searched_version=*/0));
    EXPECT_FALSE(has_conflict(/*run=*/3, /*index=*/1, /*searched_version=*/1));
    EXPECT_FALSE(has_conflict(/*run=*/1, /*index=*/1, /*searched_version=*/0));
    EXPECT_FALSE(has_conflict(/*run=*/3, /*index=*/0, /*searched_version=*/0));
    EXPECT_TRUE(has_conflict(/*run=*/1, /*index=*/2, /*searched_version=*/0));
    CommitRollback(table, /*restored_version=*/1);
    EXPECT_TRUE(has_conflict(/*run=*/3, /*index=*/0, /*searched_version=*/2));
    EXPECT_FALSE(has_conflict(/*run=*/3, /*index=*/0, /*searched_version=*/3));
  }
}

TEST(LearnedRowsTest, BatchesThatMayOverlapShareNoStep) {
  const AppliedBatchTable table{Version()};
  AppliedBatchTableAdmission admission(table);
  EXPECT_TRUE(admission.AdmitBatch(MakeFileBatch(/*run=*/1, 0, 5)).value());
  EXPECT_TRUE(admission.AdmitBatch(MakeFileBatch(/*run=*/1, 5, 5)).value());
  EXPECT_FALSE(admission.AdmitBatch(MakeFileBatch(/*run=*/2, 9, 5)).value());
  wire::Batch batch = MakeFileBatch(/*run=*/2, 10, 5);
  batch.mutable_file_rows()->set_source(1);
  EXPECT_FALSE(admission.AdmitBatch(batch).value());
  batch.mutable_file_rows()->set_source(2);
  batch.mutable_file_rows()->set_id_column("other");
  EXPECT_FALSE(admission.AdmitBatch(batch).value());
  batch.mutable_file_rows()->set_has_statement(true);
  EXPECT_TRUE(admission.AdmitBatch(batch).value());
}

TEST(LearnedRowsTest, SequenceRangesOfFileBatchesMerge) {
  AppliedBatchTable table{Version()};
  for (const auto& [first, count] : {std::pair(20, 5), {30, 5}, {0, 5}, {10, 22}, {50, 1}}) {
    CommitBatches(table, {MakeFileBatch(/*run=*/1, first, count)});
  }
  std::vector<uint64_t> bounds;
  const wire::ProducerState state = ReloadTable(table).GetProducer("1");
  for (const auto& range : state.ranges())
    bounds.insert(bounds.end(), {range.first(), range.last()});
  EXPECT_THAT(bounds, testing::ElementsAre(0, 4, 10, 34, 50, 50));
}

TEST(LearnedRowsTest, RowKeysOfFormat4AreNoIdsAndItsAnchorsRemainProducers) {
  AppliedBatchTable table{Version()};
  wire::Batch batch = MakeHeader("file", 0);
  batch.add_format_4_anchors()->set_producer_id("anchor");
  CommitBatches(table, {batch});
  wire::AppliedBatchTableSnapshot snapshot = table.MakeSnapshot();
  snapshot.clear_learned_rows();
  // No producer, one batch and one key; the batch's version and tag; the key; its batch index.
  const std::string page =
      std::string(ViewBytes(std::array<uint64_t, 5>{0, 0x1'0000'0001, 1, 7, MixBits(1)})) +
      std::string(2, '\0');
  snapshot.add_pages(page);
  snapshot.add_page_hashes(HashBytes(page));
  table = AppliedBatchTable::FromSnapshot(snapshot).value();
  EXPECT_TRUE(table.HasProducer("anchor"));
  EXPECT_THAT(table.pages(), testing::IsEmpty());
  EXPECT_THAT(FindMatches(table, {1}), testing::ElementsAre(0));
  wire::LearnedRowsQuery query;
  query.mutable_horizon()->set_id_column("id");
  EXPECT_TRUE(ReloadTable(table).QueryLearnedRows(query).horizon().has_untimed_stream_rows());
}

TEST(LearnedRowsTest, TruncatedPagesAndSnapshotsAreRefused) {
  const std::string page =
      EncodeRowKeyPage(std::array{RowGroup{.key_count = 1}}, std::array{runtime::RowKey{1, 2}});
  EXPECT_TRUE(AppliedBatchTablePage::FromBytes(page).value()->has_row_keys());
  for (size_t size = 0; size < page.size(); ++size) {
    EXPECT_FALSE(RowKeyPageView::Parse(std::string_view(page).substr(0, size)));
  }
  AppliedBatchTable table{Version()};
  CommitBatches(table, {MakeFileBatch(/*run=*/1, 0, 5)});
  wire::AppliedBatchTableSnapshot snapshot = table.MakeSnapshot();
  snapshot.mutable_learned_rows()->mutable_unpaged_keys()->Truncate(8);
  EXPECT_TRUE(absl::IsDataLoss(AppliedBatchTable::FromSnapshot(snapshot).status()));
}

}  // namespace
}  // namespace neurocut::replication
