#include "replication/row_key_page.h"

#include <gmock/gmock.h>

#include "base/random.h"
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
