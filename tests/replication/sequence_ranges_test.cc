// Batches with ranges of sequences, and the ranges that rollbacks undo.
#include <gtest/gtest.h>

#include <map>
#include <set>

#include "base/random.h"
#include "replication/applied_batch_table_admission.h"
#include "runtime/cluster_version.h"
#include "runtime/gateway_service.h"
#include "tests/replication/applied_steps.h"

namespace neurocut::replication {
namespace {

std::set<uint64_t> ListSequences(const auto& ranges) {
  std::set<uint64_t> sequences;
  for (const wire::SequenceRange& range : ranges) {
    EXPECT_FALSE(sequences.contains(range.first() - 1)) << "adjacent ranges were not merged";
    for (uint64_t sequence = range.first(); sequence <= range.last(); ++sequence) {
      EXPECT_TRUE(sequences.insert(sequence).second);
    }
  }
  return sequences;
}

// Commits records as a coordinator does. The oracle is the set of sequences in each version's
// model.
class OracleCluster {
 public:
  const AppliedBatchTable& table() const { return table_; }
  uint64_t version() const { return head_.version(); }
  std::vector<uint64_t> ListRollbackTargets() const {
    std::vector<uint64_t> versions = {0};
    for (const wire::Snapshot& snapshot : table_.admin_state().snapshots()) {
      versions.push_back(snapshot.record().version());
    }
    return versions;
  }
  bool IsApplied(SequenceRange range) const {
    const auto found = applied_.lower_bound(range.first);
    return found != applied_.end() && *found <= range.last;
  }

  // As in a release, the records then lack the rollback candidates.
  void set_is_release(bool is_release) { is_release_ = is_release; }
  void set_cluster_version(uint32_t version) { head_.set_cluster_version(version); }
  void ReloadSnapshot() { table_ = ReloadTable(table_); }

  void CommitStep(const std::vector<wire::Batch>& batches) {
    std::set<uint64_t> model = models_.back();
    for (const wire::Batch& batch : batches) {
      for (uint64_t sequence = batch.sequence();
           batch.producer_id() == kId && sequence <= GetClaimedSequences(batch).last; ++sequence) {
        EXPECT_TRUE(applied_.insert(sequence).second) << sequence;
        model.insert(sequence);
      }
    }
    CommitRecord(std::nullopt, batches, std::move(model));
  }

  // It may start while the record after its version is being committed.
  void StartCheckpoint(bool is_late) {
    const uint64_t started_version = version();
    if (is_late) CommitStep({MakeRangeHeader(kId, next_late_sequence_, next_late_sequence_)});
    ++next_late_sequence_;
    target_version_ = started_version;
  }

  void CompleteCheckpoint() {
    if (target_version_ <= head_.checkpoint().version()) return;
    *head_.mutable_previous_checkpoint() = head_.checkpoint();
    head_.mutable_checkpoint()->set_version(target_version_);
    CommitStep({});
  }

  void CreateSnapshot(size_t max_count, Random& random) {
    wire::AdminState state = table_.admin_state();
    state.clear_actions();
    state.add_snapshots()->mutable_record()->set_version(head_.checkpoint().version());
    if (std::cmp_greater(state.snapshots_size(), max_count)) {
      state.mutable_snapshots()->DeleteSubrange(random.DrawBelow(max_count), 1);
    }
    CommitRecord(state, {}, models_.back());
  }

  void DeleteSnapshots() { CommitRecord(wire::AdminState(), {}, models_.back()); }

  void RollBack(uint64_t restored_version) {
    wire::AdminState state = table_.admin_state();
    state.clear_actions();
    *state.add_actions() = MakeRollbackAction(version() + 1, restored_version);
    head_.mutable_checkpoint()->set_version(version() + 1);
    *head_.mutable_previous_checkpoint() = head_.checkpoint();
    target_version_ = 0;
    CommitRecord(state, {}, models_[restored_version]);
  }

  // Returns the sequences about which the table is uncertain.
  std::set<uint64_t> CheckQuery() const {
    const wire::ProducerState state = table_.GetProducer(kId);
    EXPECT_EQ(ListSequences(state.ranges()), applied_);
    const std::set<uint64_t> uncertain = ListSequences(state.possibly_rolled_back_ranges());
    std::set<uint64_t> expected;
    for (const uint64_t sequence : applied_) {
      if (!models_.back().contains(sequence) && !uncertain.contains(sequence)) {
        expected.insert(sequence);
      }
    }
    EXPECT_EQ(ListSequences(state.rolled_back_ranges()), expected);
    if (uncertain.empty()) {
      const auto kind =
          models_.back().empty() ? wire::ProducerState::ALL : wire::ProducerState::SOME;
      EXPECT_EQ(state.rolled_back(), expected.empty() ? wire::ProducerState::NONE : kind);
    }
    return uncertain;
  }

  static inline const std::string kId = "stream";

 private:
  void CommitRecord(const std::optional<wire::AdminState>& state,
                    const std::vector<wire::Batch>& batches, std::set<uint64_t> model) {
    head_.set_version(version() + 1);
    wire::Record record = head_;
    if (!is_release_) {
      record.mutable_rollback_candidates()->set_checkpoint_target_version(target_version_);
    }
    if (state) *record.mutable_admin_state() = *state;
    wire::Segment segment;
    segment.mutable_batches()->Assign(batches.begin(), batches.end());
    record.add_segments();
    table_.ApplyRecord(record, std::array{&std::as_const(segment)});
    models_.push_back(std::move(model));
  }

  AppliedBatchTable table_{Version()};
  wire::Record head_;
  bool is_release_ = false;
  uint64_t target_version_ = 0;
  uint64_t next_late_sequence_ = 100'000;
  std::set<uint64_t> applied_;
  std::vector<std::set<uint64_t>> models_{1};
};

void CommitRandomStep(OracleCluster& cluster, Random& random) {
  AppliedBatchTableAdmission admission(cluster.table());
  std::vector<wire::Batch> batches;
  for (uint64_t count = random.DrawBelow(5); count > 0; --count) {
    const uint64_t first = cluster.version() + random.DrawBelow(20);
    const SequenceRange range{first, first + random.DrawBelow(4)};
    const wire::Batch batch = range.first == range.last
                                  ? MakeHeader(OracleCluster::kId, first)
                                  : MakeRangeHeader(OracleCluster::kId, first, range.last);
    ASSERT_EQ(cluster.table().IsApplied(batch), cluster.IsApplied(range));
    if (cluster.IsApplied(range)) continue;
    const bool overlaps = std::ranges::any_of(batches, [&](const wire::Batch& other) {
      return other.sequence() <= range.last && range.first <= GetClaimedSequences(other).last;
    });
    ASSERT_EQ(admission.AdmitBatch(batch).value(), !overlaps);
    if (!overlaps) batches.push_back(batch);
  }
  cluster.CommitStep(batches);
}

void RunRandomAction(OracleCluster& cluster, Random& random) {
  switch (random.DrawBelow(12)) {
    case 0:
    case 1:
      return cluster.StartCheckpoint(random.DrawBool(0.5));
    case 2:
    case 3:
      return cluster.CompleteCheckpoint();
    case 4:
      return cluster.CreateSnapshot(/*max_count=*/4, random);
    case 5: {
      const std::vector<uint64_t> targets = cluster.ListRollbackTargets();
      return cluster.RollBack(targets[random.DrawBelow(targets.size())]);
    }
    case 6:
      return cluster.ReloadSnapshot();
    default:
      return CommitRandomStep(cluster, random);
  }
}

TEST(SequenceRangesTest, RolledBackRangesEqualTheOracle) {
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    OracleCluster cluster;
    for (int index = 0; index < 400 && !HasFailure(); ++index) {
      RunRandomAction(cluster, random);
      EXPECT_EQ(cluster.CheckQuery(), std::set<uint64_t>());
    }
  }
}

TEST(SequenceRangesTest, OnlySequencesOfAReleaseAreUncertain) {
  size_t uncertain_count = 0;
  for (uint64_t seed = 1; seed <= 40 && !HasFailure(); ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    OracleCluster cluster;
    cluster.set_is_release(true);
    for (int index = 0; index < 60; ++index) RunRandomAction(cluster, random);
    const auto released = ListSequences(cluster.table().GetProducer(OracleCluster::kId).ranges());
    cluster.set_is_release(false);
    for (int index = 0; index < 100 && !HasFailure(); ++index) {
      RunRandomAction(cluster, random);
      const std::set<uint64_t> uncertain = cluster.CheckQuery();
      EXPECT_TRUE(std::ranges::includes(released, uncertain));
      uncertain_count += uncertain.size();
    }
  }
  EXPECT_GT(uncertain_count, 0);
}

TEST(SequenceRangesTest, HistoryOfAnOrderedStreamFollowsTheSnapshots) {
  OracleCluster cluster;
  Random random(1);
  for (uint64_t sequence = 0; sequence < 1000; ++sequence) {
    cluster.CommitStep({MakeRangeHeader(OracleCluster::kId, sequence, sequence)});
    if (sequence % 10 == 3) cluster.StartCheckpoint(/*is_late=*/false);
    if (sequence % 10 == 6) cluster.CompleteCheckpoint();
    if (sequence % 50 == 8) cluster.CreateSnapshot(/*max_count=*/4, random);
    ASSERT_LE(cluster.table().MakeSnapshot().producers(0).sequence_groups_size(), 4 + 5);
  }
}

TEST(SequenceRangesTest, FullHistoryForgetsItsOldestGroupsAndSaysSo) {
  OracleCluster cluster;
  Random random(1);
  cluster.CommitStep({MakeHeader(OracleCluster::kId, 99'999)});
  // Each group has 3,000 ranges, so only two fit.
  for (uint64_t remainder = 0; remainder < 4; ++remainder) {
    cluster.StartCheckpoint(/*is_late=*/false);
    cluster.CompleteCheckpoint();
    cluster.CreateSnapshot(/*max_count=*/10, random);
    std::vector<wire::Batch> batches(3000);
    for (size_t index = 0; index < batches.size(); ++index) {
      batches[index] = MakeHeader(OracleCluster::kId, 4 * index + remainder);
    }
    cluster.CommitStep(batches);
  }
  const std::vector<uint64_t> targets = cluster.ListRollbackTargets();
  cluster.RollBack(targets[3]);
  EXPECT_EQ(cluster.CheckQuery().size(), 0);
  cluster.RollBack(targets[2]);
  EXPECT_EQ(cluster.CheckQuery().size(), 6001);
}

// Returns how many sequences of a new producer a rollback leaves uncertain.
size_t CountUncertainSequencesBesideIdleProducers(uint32_t cluster_version) {
  OracleCluster cluster;
  cluster.set_cluster_version(cluster_version);
  Random random(1);
  const auto commit_with_snapshot = [&](const std::vector<wire::Batch>& batches) {
    cluster.CommitStep(batches);
    cluster.StartCheckpoint(/*is_late=*/false);
    cluster.CompleteCheckpoint();
    cluster.CreateSnapshot(/*max_count=*/64, random);
  };
  std::vector<wire::Batch> batches(25'000);
  for (uint64_t sequence = 0; sequence < 42; ++sequence) {
    for (size_t index = 0; index < batches.size(); ++index) {
      batches[index] = MakeRangeHeader(std::to_string(index), sequence, sequence);
    }
    commit_with_snapshot(batches);
  }
  cluster.DeleteSnapshots();
  for (uint64_t sequence = 0; sequence < 12; ++sequence) {
    commit_with_snapshot({MakeRangeHeader(OracleCluster::kId, sequence, sequence)});
  }
  cluster.RollBack(cluster.ListRollbackTargets()[2]);
  return cluster.CheckQuery().size();
}

TEST(SequenceRangesTest, IdleProducersMakeNoRollbackUncertainFromClusterVersion5) {
  EXPECT_EQ(CountUncertainSequencesBesideIdleProducers(runtime::kClusterVersion5), 0);
  // Controllers of both releases must compute the same table.
  EXPECT_GT(CountUncertainSequencesBesideIdleProducers(runtime::kFirstClusterVersion), 0);
}

TEST(SequenceRangesTest, ArchivedProducerKeepsItsHistoryAndRefusesOverlaps) {
  OracleCluster cluster;
  Random random(1);
  cluster.CommitStep({MakeRangeHeader(OracleCluster::kId, 0, 9)});
  cluster.StartCheckpoint(/*is_late=*/false);
  cluster.CommitStep({MakeRangeHeader(OracleCluster::kId, 10, 19)});
  cluster.CompleteCheckpoint();
  cluster.CreateSnapshot(/*max_count=*/4, random);
  std::vector<wire::Batch> batches(size_t{2} * kProducersPerPage);
  for (size_t index = 0; index < batches.size(); ++index) {
    batches[index] = MakeHeader(std::to_string(index), 0);
  }
  cluster.CommitStep(batches);
  ASSERT_EQ(cluster.table().resident_producer_count(), kProducersPerPage + 1);
  cluster.RollBack(1);
  cluster.ReloadSnapshot();
  EXPECT_EQ(cluster.CheckQuery().size(), 0);
  EXPECT_TRUE(cluster.table().IsApplied(MakeRangeHeader(OracleCluster::kId, 19, 30)));
  cluster.CommitStep({MakeRangeHeader(OracleCluster::kId, 20, 30)});
  EXPECT_EQ(cluster.CheckQuery().size(), 0);
}

TEST(SequenceRangesTest, RangeThatAdjoinsEitherEndOpensNoGap) {
  AppliedBatchTable table{Version()};
  std::vector<wire::Batch> batches(kMaxRangesPerProducer);
  for (size_t index = 0; index < batches.size(); ++index) {
    batches[index] = MakeRangeHeader("stream", 10 * index, 10 * index + 2);
  }
  CommitBatches(table, batches);
  const auto admit_range = [&table](uint64_t first, uint64_t last) {
    return AppliedBatchTableAdmission(table).AdmitBatch(MakeRangeHeader("stream", first, last));
  };
  EXPECT_TRUE(absl::IsOutOfRange(admit_range(4, 8).status()));
  EXPECT_TRUE(admit_range(3, 8).value());
  EXPECT_TRUE(admit_range(4, 9).value());
  EXPECT_TRUE(admit_range(10 * batches.size() - 7, runtime::kMaxSequence).value());
}

TEST(SequenceRangesTest, OmittedRangeIsFreeAgainAndItsResendIsNoDuplicate) {
  AppliedBatchTable table{Version()};
  const wire::Batch omitted = MakeRangeHeader("stream", 5, 9, /*content_hash=*/77);
  CommitBatches(table, {MakeRangeHeader("stream", 0, 2), omitted});
  wire::Record correction;
  correction.set_version(2);
  *correction.add_omitted_batches() = omitted;
  table.ApplyRecord(correction, {});
  EXPECT_FALSE(table.IsApplied(omitted));
  CommitBatches(table, {MakeRangeHeader("stream", 3, 9)});
  EXPECT_NE(table.FindAppliedContent(omitted).value().content_hash, 77);
}

TEST(SequenceRangesTest, OnlyARangeWithRowsCountsAsStreamRows) {
  AppliedBatchTable table{Version()};
  wire::LearnedRowsQuery query;
  query.mutable_horizon();
  for (const uint32_t row_count : {0, 1}) {
    wire::Batch batch = MakeRangeHeader("stream", row_count, row_count);
    batch.set_row_count(row_count);
    CommitBatches(table, {batch});
    EXPECT_EQ(table.QueryLearnedRows(query).horizon().has_untimed_stream_rows(), row_count != 0);
  }
}

}  // namespace
}  // namespace neurocut::replication
