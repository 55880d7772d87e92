#include "protocol/controller/ledger.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "base/random.h"
#include "protocol/controller/ledger_admission.h"
#include "runtime/gateway_service.h"

namespace neurocut {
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

void ApplyStep(Ledger& ledger, const std::vector<wire::Batch>& batches, Duration elapsed = {},
               const std::vector<uint32_t>& rejected_indices = {}) {
  wire::Segment segment;
  for (const wire::Batch& batch : batches) *segment.add_batches() = batch;
  wire::Record record;
  record.set_version(ledger.version().GetNext().value());
  record.set_elapsed_ms(elapsed / 1ms);
  wire::SegmentReference& reference = *record.add_segments();
  for (const uint32_t index : rejected_indices) reference.add_rejected_batches(index);
  ledger.ApplyRecord(record, std::array{&std::as_const(segment)});
}

Status CheckLimits(const Ledger& ledger, const wire::Batch& batch) {
  return LedgerAdmission(ledger).AdmitBatch(batch).status();
}

// Returns the batches that one step may take.
std::vector<wire::Batch> AdmitBatches(const Ledger& ledger, std::vector<wire::Batch> batches) {
  LedgerAdmission admission(ledger);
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

Ledger RestoreLedger(const Ledger& ledger) {
  wire::LedgerSnapshot snapshot = ledger.MakeSnapshot();
  for (const auto& page : ledger.pages()) snapshot.add_pages()->assign(page->bytes());
  return Ledger::FromSnapshot(snapshot).value();
}

RC_GTEST_PROP(LedgerTest, RangesAreTheFewestThatCoverTheAppliedSequences, (uint64_t seed)) {
  Random random(seed);
  Ledger ledger{Version()};
  const uint64_t base = random.DrawBool(0.5) ? 0 : kMaxSequence - 39;
  std::set<uint64_t> applied;
  for (uint64_t count = random.DrawBelow(100); count > 0; --count) {
    const uint64_t sequence = base + random.DrawBelow(40);
    if (applied.insert(sequence).second) ApplyStep(ledger, {MakeBatch(sequence)});
  }
  if (random.DrawBool(0.5)) ledger = Ledger::FromSnapshot(ledger.MakeSnapshot()).value();

  for (uint64_t sequence = base; sequence < base + 40; ++sequence) {
    RC_ASSERT(ledger.IsApplied(MakeBatch(sequence)) == applied.contains(sequence));
    RC_ASSERT(!ledger.IsApplied(MakeBatch(sequence, "other")));
  }
  std::set<uint64_t> listed;
  const wire::ProducerState producer = ledger.GetProducer("producer");
  for (const wire::SequenceRange& range : producer.ranges()) {
    RC_ASSERT(!listed.contains(range.first()) && !listed.contains(range.first() - 1));
    for (uint64_t sequence = range.first(); sequence <= range.last(); ++sequence) {
      listed.insert(sequence);
    }
  }
  RC_ASSERT(listed == applied);
}

TEST(LedgerTest, RejectedBatchIsNotApplied) {
  Ledger ledger{Version(5)};
  ApplyStep(ledger, MakeBatches(0, 3), {}, {1});
  EXPECT_FALSE(ledger.IsApplied(MakeBatch(1)));
  EXPECT_EQ(ledger.FindReceipt(MakeBatch(1)), nullptr);
  const Ledger::Receipt* receipt = ledger.FindReceipt(MakeBatch(2));
  ASSERT_NE(receipt, nullptr);
  EXPECT_EQ(receipt->version, 6);
  EXPECT_EQ(receipt->content_hash, MakeBatch(2).content_hash());
}

TEST(LedgerTest, RangeLimitRefusesOnlyNewGaps) {
  Ledger ledger{Version()};
  ApplyStep(ledger, MakeBatches(10, kMaxRangesPerProducer, 4));
  for (const uint64_t sequence : {uint64_t{0}, uint64_t{12}, kMaxSequence}) {
    EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(ledger, MakeBatch(sequence)))) << sequence;
  }
  for (const uint64_t sequence : {9, 11, 13}) {
    EXPECT_TRUE(CheckLimits(ledger, MakeBatch(sequence)).ok()) << sequence;
  }
  EXPECT_TRUE(CheckLimits(ledger, MakeBatch(0, "other")).ok());
  ApplyStep(ledger, MakeBatches(11, 3));
  EXPECT_TRUE(CheckLimits(ledger, MakeBatch(0)).ok());
}

TEST(LedgerTest, TotalRangeLimitRefusesOnlyNewGapsOfProducersWithMany) {
  Ledger ledger{Version()};
  std::vector<wire::Batch> batches = MakeBatches(0, 1000, 2);
  for (size_t index = 0; index < kMaxTotalRangeCount / batches.size(); ++index) {
    ApplyStep(ledger, batches);
    for (wire::Batch& batch : batches) batch.set_producer_id(std::to_string(index));
  }
  const wire::Batch gap_batch = MakeBatch(kMaxSequence);
  EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(ledger, gap_batch)));
  EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(RestoreLedger(ledger), gap_batch)));
  EXPECT_TRUE(CheckLimits(ledger, MakeBatch(1)).ok());
  ApplyStep(ledger, {MakeBatch(1)});
  EXPECT_TRUE(CheckLimits(ledger, gap_batch).ok());
  ApplyStep(ledger, {MakeBatch(0, "other")});
  EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(ledger, gap_batch)));
  EXPECT_TRUE(CheckLimits(ledger, MakeBatch(5, "other")).ok());
}

TEST(LedgerTest, RangeLimitHoldsWhicheverBatchesAStepRejects) {
  Ledger ledger{Version()};
  const std::vector<wire::Batch> batches = AdmitBatches(ledger, MakeBatches(0, 13'000));
  std::vector<uint32_t> odd_indices;
  for (uint32_t index = 1; index < batches.size(); index += 2) odd_indices.push_back(index);
  ApplyStep(ledger, batches, {}, odd_indices);
  EXPECT_LE(ledger.resident_range_count(), kMaxRangesPerProducer);
  ApplyStep(ledger, AdmitBatches(ledger, MakeBatches(20'000, 6500, 2)));
  EXPECT_EQ(ledger.resident_range_count(), kMaxRangesPerProducer);
}

TEST(LedgerTest, ProducerLimitRefusesOnlyNewProducers) {
  wire::LedgerSnapshot snapshot;
  snapshot.add_producers()->set_index(kMaxProducerCount - 3);
  Ledger ledger = Ledger::FromSnapshot(snapshot).value();
  ApplyStep(ledger, AdmitBatches(ledger, MakeProducerBatches(0, 10)));
  EXPECT_EQ(ledger.producer_count(), kMaxProducerCount);
  EXPECT_TRUE(absl::IsOutOfRange(CheckLimits(ledger, MakeBatch(0, "other"))));
  EXPECT_TRUE(CheckLimits(ledger, MakeBatch(1, "0")).ok());
}

TEST(LedgerTest, ReturningProducersLeaveCapacityForNewOnes) {
  Ledger ledger{Version()};
  ApplyStep(ledger, AdmitBatches(ledger, MakeProducerBatches(0, kMaxResidentProducerCount + 9)));
  EXPECT_EQ(ledger.producer_count(), kMaxResidentProducerCount);
  while (ledger.resident_producer_count() >= kReservedNewProducerCount) ApplyStep(ledger, {});
  ApplyStep(ledger, AdmitBatches(ledger, MakeProducerBatches(0, kMaxResidentProducerCount, 1)));
  EXPECT_EQ(ledger.resident_producer_count(),
            kMaxResidentProducerCount - kReservedNewProducerCount);
  for (int step = 0; step < 10; ++step) {
    const auto batches = AdmitBatches(ledger, MakeProducerBatches(ledger.producer_count(), 5000));
    ASSERT_EQ(batches.size(), 5000);
    ApplyStep(ledger, batches);
  }
}

TEST(LedgerTest, ArchiveKeepsEveryAnswerAndBoundsTheSnapshot) {
  constexpr size_t kProducerCount = 150'000;
  constexpr uint64_t kSequenceCount = 4;
  Random random(1);
  Ledger ledger{Version()};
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
    ApplyStep(ledger, AdmitBatches(ledger, batches));
    if (random.DrawBool(0.03)) ledger = RestoreLedger(ledger);
  }
  EXPECT_EQ(ledger.producer_count(), kProducerCount);
  EXPECT_LT(ledger.MakeSnapshot().producers_size(),
            kReservedNewProducerCount + later_batches.size());
  EXPECT_EQ(ledger.resident_range_count(), RestoreLedger(ledger).resident_range_count());
  for (size_t index = 0; index < kProducerCount; ++index) {
    wire::Batch batch = MakeProducerBatches(index, 1).front();
    ASSERT_EQ(ledger.GetProducer(batch.producer_id()).metadata(), batch.producer_metadata());
    ASSERT_FALSE(ledger.HasProducer(std::to_string(kProducerCount + index)));
    for (uint64_t sequence = 0; sequence < kSequenceCount; ++sequence) {
      batch.set_sequence(sequence);
      const bool is_applied = sequence == 0 || later_batches.contains({index, sequence});
      ASSERT_EQ(ledger.IsApplied(batch), is_applied);
      ASSERT_EQ(ledger.FindReceipt(batch) != nullptr, is_applied);
    }
  }
  EXPECT_TRUE(absl::IsDataLoss(Ledger::FromSnapshot(ledger.MakeSnapshot()).status()));
}

TEST(LedgerTest, FullSnapshotOfFormat1IsArchivedAndAcceptsNewProducers) {
  constexpr uint32_t kProducerCount = 102'000;
  const auto get_id = [](uint32_t index) {
    return fmt::format("{}{}", index == 0 ? "user" : kBenchProducerPrefix, index);
  };
  wire::LedgerSnapshot snapshot;
  for (uint32_t index = 0; index < kProducerCount; ++index) {
    wire::ProducerState& producer = *snapshot.add_producers();
    producer.set_producer_id(get_id(index));
    producer.add_ranges()->set_last(index);
    AppendValue(*snapshot.mutable_receipts(),
                Ledger::Receipt{.sequence = index, .producer_index = index});
  }
  Ledger ledger = Ledger::FromSnapshot(snapshot).value();
  EXPECT_TRUE(CheckLimits(ledger, MakeBatch(0)).ok());
  for (int step = 0; step < 10; ++step) ApplyStep(ledger, {});
  ledger = RestoreLedger(ledger);
  EXPECT_EQ(ledger.pages().size(), 5);
  EXPECT_TRUE(ledger.has_user_batches());
  for (uint32_t index = 0; index < kProducerCount; ++index) {
    ASSERT_TRUE(ledger.IsApplied(MakeBatch(index, get_id(index))));
    ASSERT_NE(ledger.FindReceipt(MakeBatch(index, get_id(index))), nullptr);
    ASSERT_FALSE(ledger.IsApplied(MakeBatch(index + 1, get_id(index))));
  }
}

TEST(LedgerTest, ReceiptsLastFiveMinutesAndIdsForEver) {
  constexpr uint64_t kBatchCount = 100'000;
  Ledger ledger{Version()};
  ApplyStep(ledger, MakeBatches(0, kBatchCount), 999ms);
  ApplyStep(ledger, {}, 999ms + 300s);
  EXPECT_NE(ledger.FindReceipt(MakeBatch(0)), nullptr);
  ApplyStep(ledger, {}, 302s);
  for (const Ledger& copy : {ledger, Ledger::FromSnapshot(ledger.MakeSnapshot()).value()}) {
    EXPECT_EQ(copy.FindReceipt(MakeBatch(0)), nullptr);
    EXPECT_TRUE(copy.IsApplied(MakeBatch(0)));
    const Ledger::Receipt* newest = copy.FindReceipt(MakeBatch(kBatchCount - 1));
    ASSERT_NE(newest, nullptr);
    EXPECT_EQ(newest->sequence, kBatchCount - 1);
  }
}

TEST(LedgerTest, AtMostTwoMillionReceiptsAreKept) {
  Ledger ledger{Version()};
  for (uint64_t first = 0; first < 2'000'000; first += 100'000) {
    ApplyStep(ledger, MakeBatches(first, 100'000));
  }
  EXPECT_NE(ledger.FindReceipt(MakeBatch(0)), nullptr);
  ApplyStep(ledger, {MakeBatch(2'000'000)});
  EXPECT_EQ(ledger.FindReceipt(MakeBatch(0)), nullptr);
  EXPECT_NE(ledger.FindReceipt(MakeBatch(1)), nullptr);
}

TEST(LedgerTest, RestoredLedgerStaysEqualToTheOriginal) {
  Ledger original{Version()};
  ApplyStep(original, {MakeBatch(4, "b"), MakeBatch(1, "a"), MakeBatch(9, "b")}, 3s);
  Ledger restored = Ledger::FromSnapshot(original.MakeSnapshot()).value();
  for (Ledger* ledger : {&original, &restored}) {
    ApplyStep(*ledger, {MakeBatch(2, "a"), MakeBatch(0, "c")}, 4s);
  }
  EXPECT_EQ(restored.version(), Version(2));
  EXPECT_EQ(restored.MakeSnapshot().SerializeAsString(),
            original.MakeSnapshot().SerializeAsString());
}

TEST(LedgerTest, MalformedSnapshotIsRefused) {
  Ledger ledger{Version()};
  ApplyStep(ledger, MakeBatches(0, 2, 5));
  wire::LedgerSnapshot snapshot = ledger.MakeSnapshot();
  snapshot.mutable_producers(0)->mutable_ranges()->SwapElements(0, 1);
  EXPECT_TRUE(absl::IsDataLoss(Ledger::FromSnapshot(snapshot).status()));
  snapshot = ledger.MakeSnapshot();
  snapshot.mutable_receipts()->pop_back();
  EXPECT_TRUE(absl::IsDataLoss(Ledger::FromSnapshot(snapshot).status()));
}

}  // namespace
}  // namespace neurocut
