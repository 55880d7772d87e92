#include "training/batch_queue.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

wire::Batch& AddBatch(wire::Submissions& submissions) {
  wire::Submission& submission = *submissions.add_submissions();
  submission.set_last_version(runtime::Tuning().segment_lifetime_versions);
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
