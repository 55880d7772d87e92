// What the coordinator answers for a batch id that is applied, or a producer that has a batch.
#include <gtest/gtest.h>

#include "tests/replication/applied_steps.h"
#include "tests/simulation/fake_environment.h"
#include "training/batch_queue.h"

namespace neurocut::training {
namespace {

using replication::MakeHeader;
using replication::MakeRangeHeader;
using wire::Outcome;

class ResentBatchTest : public testing::Test {
 protected:
  void SubmitBatch(const wire::Batch& batch, Version head_version = {}) {
    wire::Submissions submissions;
    wire::Submission& submission = *submissions.add_submissions();
    submission.set_request_id(++request_count_);
    submission.set_last_version(1000);
    submission.set_encoded_content_hash(kEncodedContentHash);
    *submission.mutable_batch() = batch;
    queue_.Submit(NodeId(), submissions, /*max_waiting_size=*/1000, head_version);
  }

  // Commits one step, and returns the kinds of its answers.
  std::vector<Outcome::Kind> RunStep() {
    const std::vector<LoggedBatch> batches = queue_.TakeBatches(1000);
    std::vector<wire::Batch> headers;
    std::ranges::transform(batches, std::back_inserter(headers), &LoggedBatch::header);
    CommitBatches(table_, headers);
    queue_.AssignAnswers(table_.version());
    for (const LoggedBatch& batch : batches) queue_.AnswerBatch(batch);
    queue_.ReleaseAnswers([](Version /*version*/) { return true; });
    std::vector<Outcome::Kind> kinds;
    for (const auto& [receiver, message] : environment_.TakeMessages()) {
      for (const Outcome& outcome : message.outcomes().outcomes()) kinds.push_back(outcome.kind());
    }
    return kinds;
  }

  Outcome::Kind SendBatch(uint64_t sequence, uint64_t content_hash) {
    SubmitBatch(MakeHeader("ledger", sequence, content_hash));
    return RunStep().at(0);
  }

  static constexpr uint64_t kEncodedContentHash = 999;

  FakeEnvironment environment_{runtime::Topology(), NodeId()};
  replication::AppliedBatchTable table_{Version()};
  const dataflow::WorkEstimator estimator_{environment_.tuning()};
  BatchQueue queue_{environment_, table_, estimator_};
  uint64_t request_count_ = 0;
};

TEST_F(ResentBatchTest, ExpiredContentIsNeverAcknowledged) {
  ASSERT_EQ(SendBatch(0, 10), Outcome::APPLIED);
  ASSERT_EQ(SendBatch(1, 11), Outcome::APPLIED);
  ExpireIdempotencyRecords(table_);
  table_ = ReloadTable(table_);
  EXPECT_EQ(SendBatch(0, 12), Outcome::CONTENT_UNKNOWN);
  EXPECT_EQ(SendBatch(0, 10), Outcome::CONTENT_UNKNOWN);
  EXPECT_EQ(SendBatch(1, 12), Outcome::CONFLICT);
  EXPECT_EQ(SendBatch(1, 11), Outcome::DUPLICATE);
}

TEST_F(ResentBatchTest, OverlappingRangesShareNoStep) {
  SubmitBatch(MakeRangeHeader("ledger", 0, 9));
  SubmitBatch(MakeRangeHeader("ledger", 9, 19));
  SubmitBatch(MakeHeader("ledger", 5));
  SubmitBatch(MakeRangeHeader("ledger", 10, 14));
  EXPECT_EQ(RunStep(), std::vector(2, Outcome::APPLIED));
  EXPECT_EQ(RunStep(), std::vector(2, Outcome::CONFLICT));
}

TEST_F(ResentBatchTest, ConflictOfARangeDoesNotRefuseAShorterOneWithItsSequence) {
  SubmitBatch(MakeRangeHeader("ledger", 5, 9, 1));
  SubmitBatch(MakeRangeHeader("ledger", 0, 7, 2));
  SubmitBatch(MakeRangeHeader("ledger", 0, 4, 3));
  EXPECT_EQ(RunStep(), std::vector{Outcome::APPLIED});
  EXPECT_EQ(RunStep(), (std::vector{Outcome::CONFLICT, Outcome::OVERLOADED}));
}

TEST_F(ResentBatchTest, ExpiredRangeIsNeverAppliedAgain) {
  CommitBatches(table_, {MakeRangeHeader("ledger", 0, 9, 1), MakeRangeHeader("ledger", 10, 19, 2)});
  ExpireIdempotencyRecords(table_);
  table_ = ReloadTable(table_);
  for (const auto& [batch, expected] :
       {std::pair(MakeRangeHeader("ledger", 0, 9, 1), Outcome::CONTENT_UNKNOWN),
        {MakeRangeHeader("ledger", 5, 15, 3), Outcome::CONTENT_UNKNOWN},
        {MakeRangeHeader("ledger", 5, 20, 3), Outcome::CONFLICT},
        {MakeRangeHeader("ledger", 10, 19, 2), Outcome::DUPLICATE}}) {
    SubmitBatch(batch);
    EXPECT_EQ(RunStep(), std::vector{expected});
  }
}

TEST_F(ResentBatchTest, RollbackRefusesAWaitingBatchThatForbidsIt) {
  wire::Batch batch = MakeHeader("ledger", 0);
  batch.set_no_rollback_after(0);
  SubmitBatch(batch);
  CommitRollback(table_, 0);
  EXPECT_EQ(RunStep(), std::vector{Outcome::SEARCH_OUTDATED});
  batch.set_no_rollback_after(1);
  SubmitBatch(batch);
  EXPECT_EQ(RunStep(), std::vector{Outcome::APPLIED});
}

TEST_F(ResentBatchTest, HashOfAnEarlierFormatIsRecognized) {
  CommitBatches(table_, {MakeHeader("ledger", 0, kEncodedContentHash)});
  EXPECT_EQ(SendBatch(0, 10), Outcome::DUPLICATE);
}

TEST_F(ResentBatchTest, UndoneBatchIsNotAcknowledgedUntilItIsRestored) {
  ASSERT_EQ(SendBatch(0, 10), Outcome::APPLIED);
  // The table does not yet have the rollback, which is the next version.
  SubmitBatch(MakeHeader("ledger", 0, 10), table_.version().GetNext());
  CommitRollback(table_, 0);
  EXPECT_EQ(RunStep(), std::vector{Outcome::ROLLED_BACK});
  EXPECT_EQ(SendBatch(0, 11), Outcome::CONFLICT);
  CommitRollback(table_, 1);
  EXPECT_EQ(SendBatch(0, 10), Outcome::DUPLICATE);
}

TEST_F(ResentBatchTest, RollbackBeforeTheAnswerCounts) {
  ASSERT_EQ(SendBatch(0, 10), Outcome::APPLIED);
  SubmitBatch(MakeHeader("ledger", 0, 10));
  CommitRollback(table_, 0);
  EXPECT_EQ(RunStep(), std::vector{Outcome::ROLLED_BACK});
}

TEST_F(ResentBatchTest, OnlyIfFirstBatchSharesNoStepWithItsProducersOthers) {
  for (const auto& [is_first_conditional, is_second_conditional] :
       {std::pair(false, true), {true, false}, {true, true}}) {
    wire::Batch batch = MakeHeader(std::to_string(request_count_), 0);
    batch.set_only_if_first(is_first_conditional);
    SubmitBatch(batch);
    batch.set_sequence(1);
    batch.set_only_if_first(is_second_conditional);
    SubmitBatch(batch);
    EXPECT_EQ(RunStep(), std::vector{Outcome::APPLIED});
    EXPECT_EQ(RunStep(), std::vector{is_second_conditional ? Outcome::CONFLICT : Outcome::APPLIED});
  }
}

TEST_F(ResentBatchTest, FailedConditionRefusesOnlyTheRequestsThatHaveIt) {
  SubmitBatch(MakeHeader("ledger", 0));
  wire::Batch batch = MakeHeader("ledger", 1);
  for (const bool is_conditional : {true, false, true}) {
    batch.set_only_if_first(is_conditional);
    SubmitBatch(batch);
  }
  EXPECT_EQ(RunStep(), std::vector{Outcome::APPLIED});
  EXPECT_EQ(RunStep(), (std::vector{Outcome::CONFLICT, Outcome::OVERLOADED, Outcome::CONFLICT}));
  SubmitBatch(MakeHeader("ledger", 1));
  EXPECT_EQ(RunStep(), std::vector{Outcome::APPLIED});
}

TEST_F(ResentBatchTest, OutdatedSearchRefusesOnlyTheRequestsOfItsRun) {
  const auto submit_batch = [this](const std::string& producer_id, uint64_t run) {
    wire::Batch batch = MakeHeader(producer_id, 0);
    batch.mutable_file_rows()->set_run(run);
    batch.mutable_file_rows()->set_source(1);
    SubmitBatch(batch);
  };
  submit_batch("earlier", /*run=*/1);
  EXPECT_EQ(RunStep(), std::vector{Outcome::APPLIED});
  submit_batch("file", /*run=*/2);
  submit_batch("file", /*run=*/3);
  EXPECT_EQ(RunStep(), (std::vector{Outcome::SEARCH_OUTDATED, Outcome::OVERLOADED}));
}

}  // namespace
}  // namespace neurocut::training
