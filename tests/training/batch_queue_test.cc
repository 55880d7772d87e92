#include "training/batch_queue.h"

#include <gtest/gtest.h>

#include "base/random.h"
#include "consensus/register_client.h"
#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

wire::Batch& AddBatch(wire::Submissions& submissions) {
  wire::Submission& submission = *submissions.add_submissions();
  submission.set_last_version(runtime::Tuning().steps.segment_lifetime_versions);
  return *submission.mutable_batch();
}

class BatchQueueTest : public testing::Test {
 protected:
  static constexpr uint64_t kMaxWaitingRows = 1000;

  // Offers 30,000 rows, and returns the waiting row count.
  uint64_t FillQueue() {
    wire::Submissions submissions;
    for (int index = 0; index < 300; ++index) {
      wire::Batch& batch = AddBatch(submissions);
      batch.set_producer_id("producer");
      batch.set_sequence(next_sequence_++);
      batch.set_row_count(100);
    }
    queue_.Submit(NodeId(), submissions, kMaxWaitingRows);
    return queue_.waiting_row_count();
  }

  void SubmitSingleRowBatches(uint64_t batch_count, uint64_t max_waiting_size) {
    wire::Submissions submissions;
    for (uint64_t sequence = 0; sequence < batch_count; ++sequence) {
      wire::Batch& batch = AddBatch(submissions);
      batch.set_producer_id("producer");
      batch.set_sequence(sequence);
      batch.set_row_count(1);
    }
    queue_.Submit(NodeId(), submissions, max_waiting_size);
  }

  void SubmitBatch(const std::string& producer_id, uint64_t connection_id, uint32_t row_count,
                   uint64_t max_waiting_size = kMaxWaitingRows) {
    wire::Submissions submissions;
    wire::Batch& batch = AddBatch(submissions);
    batch.set_producer_id(producer_id);
    batch.set_sequence(next_sequence_++);
    batch.set_row_count(row_count);
    submissions.mutable_submissions(0)->set_connection_id(connection_id);
    queue_.Submit(NodeId(), submissions, max_waiting_size);
  }

  static int64_t CountBatches(std::span<const LoggedBatch> batches, std::string_view producer_id) {
    return std::ranges::count_if(batches, [&](const LoggedBatch& batch) {
      return batch.header.producer_id() == producer_id;
    });
  }

  FakeEnvironment environment_{runtime::Topology(), NodeId()};
  replication::AppliedBatchTable applied_batch_table_{Version()};
  const dataflow::WorkEstimator estimator_{environment_.tuning()};
  BatchQueue queue_{environment_, applied_batch_table_, estimator_};
  uint64_t next_sequence_ = 0;
};

TEST_F(BatchQueueTest, OnlyABurstMayExceedMaxWaitingRows) {
  EXPECT_EQ(FillQueue(), 20'000);
  environment_.AdvanceTime(3s);
  EXPECT_EQ(queue_.TakeBatches(19'500).size(), 195);
  EXPECT_EQ(FillQueue(), kMaxWaitingRows);
  EXPECT_EQ(queue_.TakeBatches(kMaxWaitingRows).size(), 10);
  EXPECT_EQ(FillQueue(), 20'000);
}

TEST_F(BatchQueueTest, ProducerOfAFailingBatchIsRefusedForTenSeconds) {
  const auto take_batches = [this] {
    for (const char* producer_id : {"failing", "other"}) SubmitBatch(producer_id, 0, 1);
    return queue_.TakeBatches(kMaxWaitingRows);
  };
  SubmitBatch("failing", 0, 1);
  queue_.ReturnBatches(queue_.TakeBatches(kMaxWaitingRows));
  queue_.BisectFailedBatches(1, "the servers have failed");
  queue_.AssignAnswers(Version(1));
  environment_.AdvanceTime(9900ms);
  const std::vector<LoggedBatch> batches = take_batches();
  EXPECT_EQ(CountBatches(batches, "failing"), 0);
  EXPECT_EQ(CountBatches(batches, "other"), 1);
  environment_.AdvanceTime(200ms);
  EXPECT_EQ(CountBatches(take_batches(), "failing"), 1);
}

TEST_F(BatchQueueTest, ProducerOfARejectedBatchHasOneBatchInEachStepForTenSeconds) {
  SubmitBatch("costly", 0, 1);
  LoggedBatch rejected_batch = queue_.TakeBatches(kMaxWaitingRows).at(0);
  rejected_batch.rejection = "a row exceeds the work limit";
  queue_.AssignAnswers(Version(1));
  queue_.AnswerBatch(rejected_batch);
  environment_.AdvanceTime(9900ms);
  for (int index = 0; index < 6; ++index) SubmitBatch("costly", 0, 1);
  EXPECT_EQ(queue_.waiting_row_count(), 4);
  EXPECT_EQ(queue_.TakeBatches(kMaxWaitingRows).size(), 1);
  environment_.AdvanceTime(200ms);
  EXPECT_EQ(queue_.TakeBatches(kMaxWaitingRows).size(), 3);
}

TEST_F(BatchQueueTest, AnswersNameTheLastRollbackOnlyFromACurrentTable) {
  for (const Version version : {applied_batch_table_.version(), Version(1)}) {
    SubmitSingleRowBatches(1, kMaxWaitingRows);
    const std::vector<LoggedBatch> batches = queue_.TakeBatches(kMaxWaitingRows);
    queue_.AssignAnswers(version);
    queue_.AnswerBatch(batches.at(0));
    queue_.ReleaseAnswers([](Version /*version*/) { return true; });
    EXPECT_EQ(environment_.TakeMessages().at(0).message.outcomes().has_last_rollback_version(),
              version == applied_batch_table_.version());
  }
}

TEST_F(BatchQueueTest, RecordOfAStepWithASegmentForEachBatchFitsTheRegister) {
  SubmitSingleRowBatches(70'000, model::kMaxRowsPerStep);
  wire::Record record;
  for (size_t count = queue_.TakeBatches(model::kMaxRowsPerStep).size(); count != 0; --count) {
    wire::SegmentReference& reference = *record.add_segments();
    runtime::SetSegmentKey(reference, {UINT64_MAX, uint64_t{1} << 40});
    reference.mutable_batch_ranges()->Resize(2, 1000);
    reference.add_rejected_batches(1000);
  }
  EXPECT_GT(record.segments_size(), 0);
  // The rest is for the thresholds and rates of the deepest model.
  EXPECT_LT(record.ByteSizeLong(), consensus::RegisterClient::kMaxValueBytes * 3 / 4);
}

TEST_F(BatchQueueTest, BoundsTheBatchCountOfTheBacklogAndOfAStep) {
  SubmitSingleRowBatches(50'000, /*max_waiting_size=*/200'000);
  EXPECT_EQ(queue_.waiting_row_count(), 32'768);
  SubmitBatch("second", /*connection_id=*/0, /*row_count=*/1, /*max_waiting_size=*/200'000);
  EXPECT_EQ(queue_.waiting_row_count(), 32'769);
  for (int index = 0; index < 9000; ++index) {
    SubmitBatch(fmt::format("producer-{}", index), 0, 1, 200'000);
  }
  EXPECT_EQ(queue_.TakeBatches(200'000).size(), 8192);
}

TEST_F(BatchQueueTest, ManyProducerIdsOnOneConnectionHaveOneShare) {
  for (int index = 0; index < 300; ++index) SubmitBatch(fmt::format("backfill-{}", index), 1, 100);
  EXPECT_EQ(queue_.waiting_row_count(), 20'000);
  environment_.AdvanceTime(3s);
  for (int index = 0; index < 10; ++index) SubmitBatch("live", 2, 100);
  EXPECT_EQ(queue_.waiting_row_count(), 20'000 + kMaxWaitingRows / 2);
  EXPECT_EQ(CountBatches(queue_.TakeBatches(1000), "live"), 5);
}

TEST_F(BatchQueueTest, OneProducerIdOnManyConnectionsHasOneShare) {
  for (uint64_t index = 0; index < 300; ++index) SubmitBatch("backfill", 10 + index, 100);
  environment_.AdvanceTime(3s);
  for (int index = 0; index < 10; ++index) SubmitBatch("live", 2, 100);
  EXPECT_EQ(queue_.waiting_row_count(), 20'000 + kMaxWaitingRows / 2);
  EXPECT_EQ(CountBatches(queue_.TakeBatches(1000), "live"), 5);
}

TEST_F(BatchQueueTest, RefusesBatchesThatWouldTimeOutExceptEachProducersFirst) {
  for (int index = 0; index < 10; ++index) SubmitBatch("backfill", 1, 100, 1'000'000);
  SubmitBatch("large", 2, 10'000, 1'000'000);
  environment_.AdvanceTime(7s);
  SubmitBatch("backfill", 1, 100, 1'000'000);
  EXPECT_EQ(queue_.TakeBatches(100).size(), 1);
  EXPECT_FALSE(queue_.has_unassigned_answers());
  environment_.AdvanceTime(1s);
  EXPECT_EQ(queue_.TakeBatches(100).size(), 1);
  EXPECT_EQ(queue_.waiting_row_count(), 10'200);
  queue_.AssignAnswers(Version(1));
  queue_.ReleaseAnswers([](Version /*version*/) { return true; });
  const wire::Outcomes outcomes = environment_.TakeMessages().at(0).message.outcomes();
  EXPECT_EQ(
      std::ranges::count(outcomes.outcomes(), wire::Outcome::OVERLOADED, &wire::Outcome::kind), 7);
}

// As in a new cluster, the first step has 2,000 rows, and each later one twice as many.
TEST(NewClusterTest, RefusesNoBatchWhileTheStepsGrowToTheLoad) {
  FakeEnvironment environment({.groups = {40, 10}}, NodeId());
  const replication::AppliedBatchTable table{Version()};
  const dataflow::WorkEstimator estimator(environment.tuning());
  BatchQueue queue(environment, table, estimator);
  uint64_t sequence = 0;
  for (uint64_t step_size = 2000; step_size <= 64'000; step_size *= 2) {
    for (int count = 0; count < 240; ++count) {  // 40,000 rows a second for 600 ms.
      wire::Submissions submissions;
      wire::Batch& batch = AddBatch(submissions);
      batch.set_producer_id("ledger");
      batch.set_sequence(sequence++);
      batch.set_row_count(100);
      queue.Submit(NodeId(), submissions, /*max_waiting_size=*/2 * step_size);
      environment.AdvanceTime(2500us);
    }
    queue.TakeBatches(step_size);
  }
  EXPECT_EQ(environment.TakeMessages().size(), 0);
}

TEST_F(BatchQueueTest, SecondProducerEntersAFullQueueNearItsFront) {
  EXPECT_EQ(FillQueue(), 20'000);
  environment_.AdvanceTime(3s);
  wire::Submissions submissions;
  for (uint64_t sequence = 0; sequence < 10; ++sequence) {
    wire::Batch& batch = AddBatch(submissions);
    batch.set_producer_id("second");
    batch.set_sequence(sequence);
    batch.set_row_count(100);
  }
  queue_.Submit(NodeId(), submissions, kMaxWaitingRows);
  EXPECT_EQ(FillQueue(), 20'000 + kMaxWaitingRows / 2);
  EXPECT_EQ(std::ranges::count_if(
                queue_.TakeBatches(1000),
                [](const LoggedBatch& batch) { return batch.header.producer_id() == "second"; }),
            5);
}

TEST_F(BatchQueueTest, EachStepTakesTheLongestPrefixWithinEachProducersMaxStepRows) {
  const std::map<std::string, uint32_t> limits = {{"none", 0}, {"tiny", 1}, {"some", 250}};
  std::map<std::string, std::deque<wire::Batch>> waiting;
  Random random(1);
  for (int step = 0; step < 40; ++step) {
    wire::Submissions submissions;
    std::map<std::string, std::vector<uint64_t>> expected_sequences;
    for (const auto& [producer_id, limit] : limits) {
      std::deque<wire::Batch>& batches = waiting[producer_id];
      for (uint64_t count = random.DrawBelow(8); count > 0; --count) {
        wire::Batch& batch = AddBatch(submissions);
        submissions.mutable_submissions()->rbegin()->set_max_step_rows(limit);
        batch.set_producer_id(producer_id);
        batch.set_sequence(next_sequence_++);
        batch.set_row_count(1 + random.DrawBelow(150));
        batches.push_back(batch);
      }
      for (uint64_t row_count = 0; !batches.empty(); batches.pop_front()) {
        if (limit != 0 && row_count != 0 && row_count + batches.front().row_count() > limit) break;
        row_count += batches.front().row_count();
        expected_sequences[producer_id].push_back(batches.front().sequence());
      }
    }
    queue_.Submit(NodeId(), submissions, kMaxWaitingRows);
    std::map<std::string, std::vector<uint64_t>> sequences;
    for (const LoggedBatch& batch : queue_.TakeBatches(10'000)) {
      sequences[batch.header.producer_id()].push_back(batch.header.sequence());
    }
    ASSERT_EQ(sequences, expected_sequences) << step;
  }
}

TEST_F(BatchQueueTest, StepStaysWithinTheRangeLimit) {
  wire::Submissions submissions;
  for (uint64_t index = 0; index < 6500; ++index) {
    wire::Batch& batch = AddBatch(submissions);
    batch.set_producer_id("producer");
    batch.set_sequence(2 * index);
    batch.set_row_count(1);
  }
  queue_.Submit(NodeId(), submissions, kMaxWaitingRows);
  EXPECT_EQ(queue_.TakeBatches(10'000).size(), 4096);
  EXPECT_EQ(queue_.waiting_row_count(), 6500 - 4096);
}

}  // namespace
}  // namespace neurocut::training
