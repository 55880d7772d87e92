#include "replication/row_key_page.h"

#include <gmock/gmock.h>

#include "base/random.h"
#include "replication/applied_batch_table_admission.h"
#include "tests/replication/applied_steps.h"

namespace neurocut::replication {
namespace {

using testing::ElementsAre;

// Commits one batch with the keys MixBits(first_index) and the following ones.
void CommitKeys(AppliedBatchTable& table, uint64_t tag, uint64_t first_index, uint64_t key_count) {
  wire::Batch batch = MakeHeader("file", table.version().value());
  batch.mutable_row_keys()->set_tag(tag);
  for (uint64_t index = first_index; index < first_index + key_count; ++index) {
    batch.mutable_row_keys()->add_keys(MixBits(index));
  }
  CommitBatches(table, {batch});
}

std::vector<uint64_t> FindTags(const AppliedBatchTable& table, std::vector<uint64_t> indices) {
  for (uint64_t& index : indices) index = MixBits(index);
  return table.FindRowTags(indices);
}

TEST(RowKeyPageTest, QueryReturnsTheOldestBatchThatIsNotUndone) {
  for (const uint64_t key_count : {uint64_t{10}, kRowKeysPerPage / 2, kRowKeysPerPage}) {
    AppliedBatchTable table{Version()};
    for (uint64_t tag = 1; tag <= 3; ++tag) CommitKeys(table, tag, tag, key_count);
    const std::vector<uint64_t> indices = {3, key_count + 1, key_count + 2, key_count + 3};
    EXPECT_THAT(FindTags(table, indices), ElementsAre(1, 2, 3, 0));
    CommitRollback(table, /*restored_version=*/1);
    EXPECT_THAT(FindTags(table, indices), ElementsAre(1, 0, 0, 0));
    AppliedBatchTable reloaded = ReloadTable(table);
    for (AppliedBatchTable* copy : {&table, &reloaded}) {
      CommitKeys(*copy, /*tag=*/4, /*first_index=*/2, key_count);
      EXPECT_THAT(FindTags(*copy, indices), ElementsAre(1, 4, 0, 0));
    }
    EXPECT_TRUE(reloaded.MakeSnapshot().SerializeAsString() ==
                table.MakeSnapshot().SerializeAsString());
  }
}

// The second key is not unique.
wire::Batch MakeUniqueBatch(uint64_t tag, uint64_t index, uint64_t after_version) {
  wire::Batch batch = MakeHeader(std::to_string(tag), index);
  wire::RowKeys& row_keys = *batch.mutable_row_keys();
  row_keys.set_tag(tag);
  row_keys.add_keys(MixBits(index));
  row_keys.add_keys(MixBits(5));
  row_keys.set_unique_key_count(1);
  row_keys.set_unique_after_version(after_version);
  return batch;
}

TEST(RowKeyPageTest, UniqueKeyConflictsWithLaterBatchesOfOtherTags) {
  for (const uint64_t key_count : {uint64_t{10}, kRowKeysPerPage / 2, kRowKeysPerPage}) {
    AppliedBatchTable table{Version()};
    for (uint64_t tag = 1; tag <= 2; ++tag) CommitKeys(table, tag, /*first_index=*/tag, key_count);
    const auto has_conflict = [&table](uint64_t tag, uint64_t index, uint64_t after_version) {
      const wire::Batch batch = MakeUniqueBatch(tag, index, after_version);
      return absl::IsAlreadyExists(AppliedBatchTableAdmission(table).AdmitBatch(batch).status());
    };
    EXPECT_TRUE(has_conflict(/*tag=*/3, /*index=*/1, /*after_version=*/0));
    EXPECT_FALSE(has_conflict(/*tag=*/3, /*index=*/1, /*after_version=*/1));
    EXPECT_FALSE(has_conflict(/*tag=*/1, /*index=*/1, /*after_version=*/0));
    EXPECT_FALSE(has_conflict(/*tag=*/3, /*index=*/0, /*after_version=*/0));
    // The oldest batch with this key has the same tag.
    EXPECT_TRUE(has_conflict(/*tag=*/1, /*index=*/2, /*after_version=*/0));
    CommitRollback(table, /*restored_version=*/1);
    EXPECT_FALSE(has_conflict(/*tag=*/1, /*index=*/2, /*after_version=*/0));
  }
}

TEST(RowKeyPageTest, BatchesOfOtherTagsWithOneUniqueKeyShareNoStep) {
  const AppliedBatchTable table{Version()};
  AppliedBatchTableAdmission admission(table);
  const auto admit_batch = [&admission](uint64_t tag, uint64_t index) {
    return admission.AdmitBatch(MakeUniqueBatch(tag, index, /*after_version=*/0)).value();
  };
  EXPECT_TRUE(admit_batch(/*tag=*/1, /*index=*/1));
  EXPECT_TRUE(admit_batch(/*tag=*/1, /*index=*/5));
  EXPECT_FALSE(admit_batch(/*tag=*/2, /*index=*/1));
  EXPECT_TRUE(admit_batch(/*tag=*/2, /*index=*/2));
}

TEST(RowKeyPageTest, TruncatedPageHasNoKeys) {
  RowKeyGroups groups;
  groups.Add()->add_keys(1);
  const std::string page = EncodeRowKeyPage(groups);
  EXPECT_TRUE(RowKeyPageView::Parse(page));
  for (size_t size = 0; size < page.size(); ++size) {
    EXPECT_FALSE(RowKeyPageView::Parse(std::string_view(page).substr(0, size)));
  }
}

}  // namespace
}  // namespace neurocut::replication
