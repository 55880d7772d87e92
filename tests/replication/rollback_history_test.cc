#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>
#include <set>

#include "base/random.h"
#include "tests/replication/applied_steps.h"

namespace neurocut::replication {
namespace {

using wire::ProducerState;

// The versions with batches that a model has learned.
using VersionSet = std::set<uint64_t>;

ProducerState::RolledBack ClassifyVersions(const VersionSet& applied, const VersionSet& learned) {
  const size_t learned_count =
      std::ranges::count_if(applied, [&](uint64_t version) { return learned.contains(version); });
  if (learned_count == applied.size()) return ProducerState::NONE;
  return learned_count == 0 ? ProducerState::ALL : ProducerState::SOME;
}

RC_GTEST_PROP(RollbackHistoryTest, ProducerQueryMatchesTheBatchesInTheModel, (uint64_t seed)) {
  Random random(seed);
  AppliedBatchTable table{Version()};
  std::vector<VersionSet> models(1);  // By version.
  std::map<std::string, VersionSet> applied_versions;
  int rollback_count = 0;
  for (uint64_t version = 1; version < 60; ++version) {
    if (random.DrawBool(0.15)) {
      const uint64_t restored_version = random.DrawBelow(version);
      models.push_back(VersionSet(models[restored_version]));
      CommitRollback(table, restored_version);
      ++rollback_count;
    } else {
      const std::string producer_id = std::to_string(version / 10 + random.DrawBelow(4));
      models.push_back(VersionSet(models.back()));
      models.back().insert(version);
      applied_versions[producer_id].insert(version);
      CommitBatches(table, {MakeHeader(producer_id, version)});
    }
    if (random.DrawBool(0.1)) table = ReloadTable(table);
    RC_PRE(rollback_count < 16);
    for (const auto& [producer_id, versions] : applied_versions) {
      RC_ASSERT(table.GetProducer(producer_id).rolled_back() ==
                ClassifyVersions(versions, models.back()));
      for (const uint64_t applied : versions) {
        RC_ASSERT(table.rollback_history().IsUndone(applied) != models.back().contains(applied));
      }
    }
  }
}

TEST(RollbackHistoryTest, ProducerThatOutlastsManyRollbacksStaysSmallAndIsNotMisreported) {
  AppliedBatchTable table{Version()};
  for (uint64_t sequence = 0; sequence < 100; ++sequence) {
    CommitBatches(table, {MakeHeader("feed", sequence)});
    CommitRollback(table, table.version().value());
  }
  EXPECT_LE(table.GetProducer("feed").version_bounds_size(), 32);
  EXPECT_EQ(table.GetProducer("feed").rolled_back(), ProducerState::UNKNOWN);
  CommitRollback(table, 0);
  EXPECT_EQ(table.GetProducer("feed").rolled_back(), ProducerState::ALL);
}

TEST(RollbackHistoryTest, ArchivedProducerKeepsItsVersionsAndMetadata) {
  AppliedBatchTable table{Version()};
  wire::Batch batch = MakeHeader("file", 0);
  batch.set_producer_metadata(std::string(64, 'm'));
  CommitBatches(table, {batch});
  CommitBatches(table, {MakeHeader("file", 1)});
  ExpireIdempotencyRecords(table);
  ASSERT_EQ(table.pages().size(), 1);
  CommitRollback(table, 1);
  const ProducerState state = ReloadTable(table).GetProducer("file");
  EXPECT_EQ(state.rolled_back(), ProducerState::SOME);
  EXPECT_EQ(state.metadata(), batch.producer_metadata());
}

}  // namespace
}  // namespace neurocut::replication
