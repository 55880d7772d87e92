#include "protocol/controller/ledger.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "base/random.h"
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
    EXPECT_TRUE(absl::IsOutOfRange(ledger.CheckLimits(MakeBatch(sequence)))) << sequence;
  }
  for (const uint64_t sequence : {9, 11, 13}) {
    EXPECT_TRUE(ledger.CheckLimits(MakeBatch(sequence)).ok()) << sequence;
  }
  EXPECT_TRUE(ledger.CheckLimits(MakeBatch(0, "other")).ok());
  ApplyStep(ledger, MakeBatches(11, 3));
  EXPECT_TRUE(ledger.CheckLimits(MakeBatch(0)).ok());
}

TEST(LedgerTest, TotalRangeLimitRefusesOnlyNewGapsOfProducersWithMany) {
  Ledger ledger{Version()};
  std::vector<wire::Batch> batches = MakeBatches(0, 1000, 2);
  for (size_t index = 0; index < kMaxTotalRangeCount / batches.size(); ++index) {
    ApplyStep(ledger, batches);
    for (wire::Batch& batch : batches) batch.set_producer_id(std::to_string(index));
  }
  const wire::Batch gap_batch = MakeBatch(kMaxSequence);
  EXPECT_TRUE(absl::IsOutOfRange(ledger.CheckLimits(gap_batch)));
  EXPECT_TRUE(
      absl::IsOutOfRange(Ledger::FromSnapshot(ledger.MakeSnapshot())->CheckLimits(gap_batch)));
  EXPECT_TRUE(ledger.CheckLimits(MakeBatch(1)).ok());
  ApplyStep(ledger, {MakeBatch(1)});
  EXPECT_TRUE(ledger.CheckLimits(gap_batch).ok());
  ApplyStep(ledger, {MakeBatch(0, "other")});
  EXPECT_TRUE(absl::IsOutOfRange(ledger.CheckLimits(gap_batch)));
  EXPECT_TRUE(ledger.CheckLimits(MakeBatch(5, "other")).ok());
}

TEST(LedgerTest, ProducerLimitRefusesOnlyNewProducers) {
  Ledger ledger{Version()};
  std::vector<wire::Batch> batches;
  while (batches.size() < kMaxProducerCount - 1) {
    batches.push_back(MakeBatch(0, std::to_string(batches.size())));
  }
  ApplyStep(ledger, batches);
  EXPECT_TRUE(ledger.CheckLimits(MakeBatch(0)).ok());
  ApplyStep(ledger, {MakeBatch(0)});
  EXPECT_TRUE(absl::IsOutOfRange(ledger.CheckLimits(MakeBatch(0, "other"))));
  EXPECT_TRUE(ledger.CheckLimits(MakeBatch(1)).ok());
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
