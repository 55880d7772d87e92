#include "replication/applied_batch_table.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "base/bytes.h"
#include "base/random.h"
#include "replication/applied_batch_table_admission.h"
#include "runtime/gateway_service.h"

namespace neurocut::replication {
namespace {

wire::Batch MakeBatch(uint64_t sequence, const std::string& producer_id = "producer") {
  wire::Batch batch;
  batch.set_producer_id(producer_id);
  batch.set_sequence(sequence);
  batch.set_content_hash(MixBits(sequence));
  return batch;
}

std::vector<wire::Batch> MakeBatches(uint64_t first_sequence, uint64_t count, uint64_t stride = 1) {
  std::vector<wire::Batch> batches(count);
  for (uint64_t index = 0; index < count; ++index) {
    batches[index] = MakeBatch(first_sequence + index * stride);
  }
  return batches;
}

void ApplyStep(AppliedBatchTable& applied_batch_table, const std::vector<wire::Batch>& batches,
               Duration elapsed = {}, const std::vector<uint32_t>& rejected_indices = {}) {
  wire::Segment segment;
  for (const wire::Batch& batch : batches) *segment.add_batches() = batch;
  wire::Record record;
  record.set_version(applied_batch_table.version().GetNext().value());
  record.set_elapsed_ms(elapsed / 1ms);
  wire::SegmentReference& reference = *record.add_segments();
  for (const uint32_t index : rejected_indices) reference.add_rejected_batches(index);
  applied_batch_table.ApplyRecord(record, std::array{&std::as_const(segment)});
}

Status CheckLimits(const AppliedBatchTable& applied_batch_table, const wire::Batch& batch) {
  return AppliedBatchTableAdmission(applied_batch_table).AdmitBatch(batch).status();
}

// Returns the batches that one step may take.
std::vector<wire::Batch> AdmitBatches(const AppliedBatchTable& applied_batch_table,
                                      std::vector<wire::Batch> batches) {
  AppliedBatchTableAdmission admission(applied_batch_table);
  std::erase_if(batches, [&](const wire::Batch& batch) {
    return !admission.AdmitBatch(batch).value_or(false);
  });
  return batches;
}

// One batch for each of `count` producers, whose ids are the numbers from `first_index` on.
std::vector<wire::Batch> MakeProducerBatches(size_t first_index, size_t count,
                                             uint64_t sequence = 0) {
  std::vector<wire::Batch> batches;
  for (size_t index = first_index; index < first_index + count; ++index) {
    batches.push_back(MakeBatch(sequence, std::to_string(index)));
    batches.back().set_producer_metadata(fmt::format("{:08}{:08}", index, sequence));
  }
  return batches;
}

AppliedBatchTable RestoreAppliedBatchTable(const AppliedBatchTable& applied_batch_table) {
  wire::AppliedBatchTableSnapshot snapshot = applied_batch_table.MakeSnapshot();
  for (const auto& page : applied_batch_table.pages()) snapshot.add_pages()->assign(page->bytes());
  return AppliedBatchTable::FromSnapshot(snapshot).value();
}

RC_GTEST_PROP(AppliedBatchTableTest, RangesAreTheFewestThatCoverTheAppliedSequences,
              (uint64_t seed)) {
  Random random(seed);
  AppliedBatchTable applied_batch_table{Version()};
  const uint64_t base = random.DrawBool(0.5) ? 0 : runtime::kMaxSequence - 39;
  std::set<uint64_t> applied;
  for (uint64_t count = random.DrawBelow(100); count > 0; --count) {
    const uint64_t sequence = base + random.DrawBelow(40);
    if (applied.insert(sequence).second) ApplyStep(applied_batch_table, {MakeBatch(sequence)});
  }
  if (random.DrawBool(0.5))
    applied_batch_table =
        AppliedBatchTable::FromSnapshot(applied_batch_table.MakeSnapshot()).value();

  for (uint64_t sequence = base; sequence < base + 40; ++sequence) {
    RC_ASSERT(applied_batch_table.IsApplied(MakeBatch(sequence)) == applied.contains(sequence));
    RC_ASSERT(!applied_batch_table.IsApplied(MakeBatch(sequence, "other")));
  }
  std::set<uint64_t> listed;
  const wire::ProducerState producer = applied_batch_table.GetProducer("producer");
  for (const wire::SequenceRange& range : producer.ranges()) {
    RC_ASSERT(!listed.contains(range.first()) && !listed.contains(range.first() - 1));
    for (uint64_t sequence = range.first(); sequence <= range.last(); ++sequence) {
      listed.insert(sequence);
    }
  }
  RC_ASSERT(listed == applied);
}

TEST(AppliedBatchTableTest, RejectedBatchIsNotApplied) {
  AppliedBatchTable applied_batch_table{Version(5)};
  ApplyStep(applied_batch_table, MakeBatches(0, 3), {}, {1});
  EXPECT_FALSE(applied_batch_table.IsApplied(MakeBatch(1)));
  EXPECT_EQ(applied_batch_table.FindIdempotencyRecord(MakeBatch(1)), nullptr);
  const AppliedBatchTable::IdempotencyRecord* idempotency_record =
      applied_batch_table.FindIdempotencyRecord(MakeBatch(2));
  ASSERT_NE(idempotency_record, nullptr);
  EXPECT_EQ(idempotency_record->version, 6);
  EXPECT_EQ(idempotency_record->content_hash, MakeBatch(2).content_hash());
}

TEST(AppliedBatchTableTest, OnlyTheHighestRangeOfSequencesReplacesMetadata) {
  AppliedBatchTable table(Version(0));
  const auto apply_batch = [&table](uint64_t sequence, bool is_range, const char* metadata) {
    wire::Batch batch = MakeBatch(sequence);
    if (is_range) batch.set_last_sequence(sequence + 9);
    batch.set_producer_metadata(metadata);
    ApplyStep(table, {batch});
    return table.GetProducer(batch.producer_id()).metadata();
  };
  EXPECT_EQ(apply_batch(0, true, "first"), "first");
  EXPECT_EQ(apply_batch(20, true, "highest"), "highest");
  EXPECT_EQ(apply_batch(10, true, "lower"), "highest");
  EXPECT_EQ(apply_batch(30, true, ""), "highest");
  EXPECT_EQ(apply_batch(40, false, "single"), "highest");
}

TEST(AppliedBatchTableTest, RangeLimitRefusesOnlyNewGaps) {
  AppliedBatchTable applied_batch_table{Version()};
  ApplyStep(applied_batch_table, MakeBatches(10, kMaxRangesPerProducer, 4));
  for (const uint64_t sequence : {uint64_t{0}, uint64_t{12}, runtime::kMaxSequence}) {
    EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(applied_batch_table, MakeBatch(sequence))))
        << sequence;
  }
  for (const uint64_t sequence : {9, 11, 13}) {
    EXPECT_TRUE(CheckLimits(applied_batch_table, MakeBatch(sequence)).ok()) << sequence;
  }
  EXPECT_TRUE(CheckLimits(applied_batch_table, MakeBatch(0, "other")).ok());
  ApplyStep(applied_batch_table, MakeBatches(11, 3));
  EXPECT_TRUE(CheckLimits(applied_batch_table, MakeBatch(0)).ok());
}

TEST(AppliedBatchTableTest, TotalRangeLimitRefusesOnlyNewGapsOfProducersWithMany) {
  AppliedBatchTable applied_batch_table{Version()};
  std::vector<wire::Batch> batches = MakeBatches(0, 1000, 2);
  for (size_t index = 0; index < kMaxTotalRangeCount / batches.size(); ++index) {
    ApplyStep(applied_batch_table, batches);
    for (wire::Batch& batch : batches) batch.set_producer_id(std::to_string(index));
  }
  const wire::Batch gap_batch = MakeBatch(runtime::kMaxSequence);
  EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(applied_batch_table, gap_batch)));
  EXPECT_TRUE(
      absl::IsOutOfRange(CheckLimits(RestoreAppliedBatchTable(applied_batch_table), gap_batch)));
  EXPECT_TRUE(CheckLimits(applied_batch_table, MakeBatch(1)).ok());
  ApplyStep(applied_batch_table, {MakeBatch(1)});
  EXPECT_TRUE(CheckLimits(applied_batch_table, gap_batch).ok());
  ApplyStep(applied_batch_table, {MakeBatch(0, "other")});
  EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(applied_batch_table, gap_batch)));
  EXPECT_TRUE(CheckLimits(applied_batch_table, MakeBatch(5, "other")).ok());
}

TEST(AppliedBatchTableTest, RangeLimitHoldsWhicheverBatchesAStepRejects) {
  AppliedBatchTable applied_batch_table{Version()};
  const std::vector<wire::Batch> batches =
      AdmitBatches(applied_batch_table, MakeBatches(0, 13'000));
  std::vector<uint32_t> odd_indices;
  for (uint32_t index = 1; index < batches.size(); index += 2) odd_indices.push_back(index);
  ApplyStep(applied_batch_table, batches, {}, odd_indices);
  EXPECT_LE(applied_batch_table.resident_range_count(), kMaxRangesPerProducer);
  ApplyStep(applied_batch_table, AdmitBatches(applied_batch_table, MakeBatches(20'000, 6500, 2)));
  EXPECT_EQ(applied_batch_table.resident_range_count(), kMaxRangesPerProducer);
}

TEST(AppliedBatchTableTest, ProducerLimitRefusesOnlyNewProducers) {
  wire::AppliedBatchTableSnapshot snapshot;
  snapshot.add_producers()->set_index(kMaxProducerCount - 3);
  AppliedBatchTable applied_batch_table = AppliedBatchTable::FromSnapshot(snapshot).value();
  ApplyStep(applied_batch_table, AdmitBatches(applied_batch_table, MakeProducerBatches(0, 10)));
  EXPECT_EQ(applied_batch_table.producer_count(), kMaxProducerCount);
  EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(applied_batch_table, MakeBatch(0, "other"))));
  EXPECT_TRUE(CheckLimits(applied_batch_table, MakeBatch(1, "0")).ok());
}

TEST(AppliedBatchTableTest, ReturningProducersLeaveCapacityForNewOnes) {
  AppliedBatchTable applied_batch_table{Version()};
  ApplyStep(
      applied_batch_table,
      AdmitBatches(applied_batch_table, MakeProducerBatches(0, kMaxResidentProducerCount + 9)));
  EXPECT_EQ(applied_batch_table.producer_count(), kMaxResidentProducerCount);
  while (applied_batch_table.resident_producer_count() >= kReservedNewProducerCount)
    ApplyStep(applied_batch_table, {});
  ApplyStep(
      applied_batch_table,
      AdmitBatches(applied_batch_table, MakeProducerBatches(0, kMaxResidentProducerCount, 1)));
  EXPECT_EQ(applied_batch_table.resident_producer_count(),
            kMaxResidentProducerCount - kReservedNewProducerCount);
  for (int step = 0; step < 10; ++step) {
    const auto batches = AdmitBatches(
        applied_batch_table, MakeProducerBatches(applied_batch_table.producer_count(), 5000));
    ASSERT_EQ(batches.size(), 5000);
    ApplyStep(applied_batch_table, batches);
  }
}

TEST(AppliedBatchTableTest, ArchiveKeepsEveryAnswerAndBoundsTheSnapshot) {
  constexpr size_t kProducerCount = 150'000;
  constexpr uint64_t kSequenceCount = 4;
  Random random(1);
  AppliedBatchTable applied_batch_table{Version()};
  std::set<std::pair<size_t, uint64_t>> later_batches;
  for (size_t first_index = 0; first_index < kProducerCount; first_index += 1000) {
    std::vector<wire::Batch> batches = MakeProducerBatches(first_index, 1000);
    for (int count = 0; count < 20; ++count) {
      const size_t index = random.DrawBelow(first_index + 1000);
      const uint64_t sequence = 1 + random.DrawBelow(kSequenceCount - 1);
      if (later_batches.emplace(index, sequence).second) {
        batches.push_back(MakeProducerBatches(index, 1, sequence).front());
      }
    }
    ApplyStep(applied_batch_table, AdmitBatches(applied_batch_table, batches));
    if (random.DrawBool(0.03)) applied_batch_table = RestoreAppliedBatchTable(applied_batch_table);
  }
  EXPECT_EQ(applied_batch_table.producer_count(), kProducerCount);
  EXPECT_LT(applied_batch_table.MakeSnapshot().producers_size(),
            kReservedNewProducerCount + later_batches.size());
  EXPECT_EQ(applied_batch_table.resident_range_count(),
            RestoreAppliedBatchTable(applied_batch_table).resident_range_count());
  for (size_t index = 0; index < kProducerCount; ++index) {
    wire::Batch batch = MakeProducerBatches(index, 1).front();
    ASSERT_EQ(applied_batch_table.GetProducer(batch.producer_id()).metadata(),
              batch.producer_metadata());
    ASSERT_FALSE(applied_batch_table.HasProducer(std::to_string(kProducerCount + index)));
    for (uint64_t sequence = 0; sequence < kSequenceCount; ++sequence) {
      batch.set_sequence(sequence);
      const bool is_applied = sequence == 0 || later_batches.contains({index, sequence});
      ASSERT_EQ(applied_batch_table.IsApplied(batch), is_applied);
      ASSERT_EQ(applied_batch_table.FindIdempotencyRecord(batch) != nullptr, is_applied);
    }
  }
  EXPECT_TRUE(absl::IsDataLoss(
      AppliedBatchTable::FromSnapshot(applied_batch_table.MakeSnapshot()).status()));
}

TEST(AppliedBatchTableTest, FullSnapshotOfFormat1IsArchivedAndAcceptsNewProducers) {
  constexpr uint32_t kProducerCount = 102'000;
  const auto get_id = [](uint32_t index) {
    return fmt::format("{}{}", index == 0 ? "user" : runtime::kBenchProducerPrefix, index);
  };
  wire::AppliedBatchTableSnapshot snapshot;
  for (uint32_t index = 0; index < kProducerCount; ++index) {
    wire::ProducerState& producer = *snapshot.add_producers();
    producer.set_producer_id(get_id(index));
    producer.add_ranges()->set_last(index);
    AppendValue(*snapshot.mutable_idempotency_records(),
                AppliedBatchTable::IdempotencyRecord{.sequence = index, .producer_index = index});
  }
  AppliedBatchTable applied_batch_table = AppliedBatchTable::FromSnapshot(snapshot).value();
  EXPECT_TRUE(CheckLimits(applied_batch_table, MakeBatch(0)).ok());
  for (int step = 0; step < 10; ++step) ApplyStep(applied_batch_table, {});
  applied_batch_table = RestoreAppliedBatchTable(applied_batch_table);
  EXPECT_EQ(applied_batch_table.pages().size(), 5);
  EXPECT_TRUE(applied_batch_table.has_user_batches());
  for (uint32_t index = 0; index < kProducerCount; ++index) {
    ASSERT_TRUE(applied_batch_table.IsApplied(MakeBatch(index, get_id(index))));
    ASSERT_NE(applied_batch_table.FindIdempotencyRecord(MakeBatch(index, get_id(index))), nullptr);
    ASSERT_FALSE(applied_batch_table.IsApplied(MakeBatch(index + 1, get_id(index))));
  }
}

TEST(AppliedBatchTableTest, IdempotencyRecordsLastFiveMinutesAndIdsForEver) {
  constexpr uint64_t kBatchCount = 100'000;
  AppliedBatchTable applied_batch_table{Version()};
  ApplyStep(applied_batch_table, MakeBatches(0, kBatchCount), 999ms);
  ApplyStep(applied_batch_table, {}, 999ms + 300s);
  EXPECT_NE(applied_batch_table.FindIdempotencyRecord(MakeBatch(0)), nullptr);
  ApplyStep(applied_batch_table, {}, 302s);
  for (const AppliedBatchTable& copy :
       {applied_batch_table,
        AppliedBatchTable::FromSnapshot(applied_batch_table.MakeSnapshot()).value()}) {
    EXPECT_EQ(copy.FindIdempotencyRecord(MakeBatch(0)), nullptr);
    EXPECT_TRUE(copy.IsApplied(MakeBatch(0)));
    const AppliedBatchTable::IdempotencyRecord* newest =
        copy.FindIdempotencyRecord(MakeBatch(kBatchCount - 1));
    ASSERT_NE(newest, nullptr);
    EXPECT_EQ(newest->sequence, kBatchCount - 1);
  }
}

TEST(AppliedBatchTableTest, AtMostTwoMillionIdempotencyRecordsAreKept) {
  AppliedBatchTable applied_batch_table{Version()};
  for (uint64_t first = 0; first < 2'000'000; first += 100'000) {
    ApplyStep(applied_batch_table, MakeBatches(first, 100'000));
  }
  EXPECT_NE(applied_batch_table.FindIdempotencyRecord(MakeBatch(0)), nullptr);
  ApplyStep(applied_batch_table, {MakeBatch(2'000'000)});
  EXPECT_EQ(applied_batch_table.FindIdempotencyRecord(MakeBatch(0)), nullptr);
  EXPECT_NE(applied_batch_table.FindIdempotencyRecord(MakeBatch(1)), nullptr);
}

TEST(AppliedBatchTableTest, RestoredAppliedBatchTableStaysEqualToTheOriginal) {
  AppliedBatchTable original{Version()};
  ApplyStep(original, {MakeBatch(4, "b"), MakeBatch(1, "a"), MakeBatch(9, "b")}, 3s);
  AppliedBatchTable restored = AppliedBatchTable::FromSnapshot(original.MakeSnapshot()).value();
  for (AppliedBatchTable* applied_batch_table : {&original, &restored}) {
    ApplyStep(*applied_batch_table, {MakeBatch(2, "a"), MakeBatch(0, "c")}, 4s);
  }
  EXPECT_EQ(restored.version(), Version(2));
  EXPECT_EQ(restored.MakeSnapshot().SerializeAsString(),
            original.MakeSnapshot().SerializeAsString());
}

TEST(AppliedBatchTableTest, MalformedSnapshotIsRefused) {
  AppliedBatchTable applied_batch_table{Version()};
  ApplyStep(applied_batch_table, MakeBatches(0, 2, 5));
  wire::AppliedBatchTableSnapshot snapshot = applied_batch_table.MakeSnapshot();
  snapshot.mutable_producers(0)->mutable_ranges()->SwapElements(0, 1);
  EXPECT_TRUE(absl::IsDataLoss(AppliedBatchTable::FromSnapshot(snapshot).status()));
  snapshot = applied_batch_table.MakeSnapshot();
  snapshot.mutable_idempotency_records()->pop_back();
  EXPECT_TRUE(absl::IsDataLoss(AppliedBatchTable::FromSnapshot(snapshot).status()));
}

}  // namespace
}  // namespace neurocut::replication
