// The limits on consecutive rows of one label, as the batch queue enforces them.
#include "training/label_runs.h"

#include <gmock/gmock.h>

#include <map>

#include "base/random.h"
#include "tests/replication/applied_steps.h"
#include "tests/simulation/fake_environment.h"
#include "training/batch_queue.h"

namespace neurocut::training {
namespace {

using wire::Outcome;

constexpr model::LabelRunLimits kLimits = {30, 10};

std::string MakeLabels(bool label, size_t row_count) {
  std::string labels(row_count, label ? 1 : 0);
  return labels;
}

// Row by row, and so independent of the summaries.
bool ExceedsLimits(std::string_view labels) {
  return labels.contains(MakeLabels(false, kLimits[0] + 1)) ||
         labels.contains(MakeLabels(true, kLimits[1] + 1));
}

class LabelRunsTest : public testing::Test {
 protected:
  LabelRunsTest() { queue_.UpdateLabelRuns({kLimits, run_}); }

  // Returns the request id.
  uint64_t SubmitBatch(const std::string& producer_id, uint64_t sequence,
                       const std::string& labels) {
    wire::Submissions submissions;
    wire::Submission& submission = *submissions.add_submissions();
    submission.set_request_id(outcomes_.size() + 1);
    submission.set_last_version(UINT32_MAX);
    *submission.mutable_label_runs() = SummarizeLabels(labels);
    *submission.mutable_batch() = replication::MakeHeader(producer_id, sequence, 1);
    submission.mutable_batch()->set_row_count(labels.size());
    labels_[{producer_id, sequence}] = labels;
    outcomes_.emplace_back();
    queue_.Submit(NodeId(), submissions, /*max_waiting_size=*/100'000);
    return outcomes_.size();
  }

  void CommitStep(uint64_t max_size = 1000) {
    const std::vector<LoggedBatch> batches = queue_.TakeBatches(max_size);
    std::vector<wire::Batch> headers;
    for (const LoggedBatch& batch : batches) {
      headers.push_back(batch.header);
      applied_labels_ += labels_.at({batch.header.producer_id(), batch.header.sequence()});
    }
    CommitBatches(table_, headers);
    queue_.AssignAnswers(table_.version());
    LabelRunAdmission admission(kLimits, run_);
    for (const LoggedBatch& batch : batches) admission.AddBatch(batch);
    run_ = admission.run();
    queue_.UpdateLabelRuns({kLimits, run_});
    for (const LoggedBatch& batch : batches) queue_.AnswerBatch(batch);
    queue_.ReleaseAnswers([](Version /*version*/) { return true; });
    for (const auto& [receiver, message] : environment_.TakeMessages()) {
      for (const Outcome& outcome : message.outcomes().outcomes()) {
        EXPECT_FALSE(std::exchange(outcomes_.at(outcome.request_id() - 1), outcome.kind()));
      }
    }
  }

  std::optional<Outcome::Kind> GetOutcome(uint64_t request_id) const {
    return outcomes_.at(request_id - 1);
  }

  Outcome::Kind AwaitOutcome(uint64_t request_id) {
    for (int step = 0; step < 100 && !GetOutcome(request_id); ++step) {
      CommitStep();
      environment_.AdvanceTime(kMaxLabelRunDelay / 4);
    }
    return GetOutcome(request_id).value();
  }

  FakeEnvironment environment_{runtime::Topology(), NodeId()};
  replication::AppliedBatchTable table_{Version()};
  const dataflow::WorkEstimator estimator_{environment_.tuning()};
  BatchQueue queue_{environment_, table_, estimator_};
  model::LabelRun run_;
  std::map<std::pair<std::string, uint64_t>, std::string> labels_;
  std::string applied_labels_;
  std::vector<std::optional<Outcome::Kind>> outcomes_;
};

TEST_F(LabelRunsTest, RunSpansProducersAndDuplicatesAreAnsweredFirst) {
  ASSERT_EQ(AwaitOutcome(SubmitBatch("first", 0, MakeLabels(true, 6))), Outcome::APPLIED);
  EXPECT_EQ(AwaitOutcome(SubmitBatch("second", 0, MakeLabels(true, 5))),
            Outcome::LABEL_RUN_EXCEEDED);
  EXPECT_EQ(AwaitOutcome(SubmitBatch("second", 0, MakeLabels(true, 4))), Outcome::APPLIED);
  EXPECT_EQ(AwaitOutcome(SubmitBatch("first", 0, MakeLabels(true, 6))), Outcome::DUPLICATE);
  EXPECT_EQ(run_, (model::LabelRun{true, 10}));
}

TEST_F(LabelRunsTest, RunWithinABatchIsRefusedWithoutDelay) {
  const uint64_t request_id =
      SubmitBatch("feed", 0, MakeLabels(false, 1) + MakeLabels(true, 11) + MakeLabels(false, 1));
  CommitStep();
  CommitStep();
  EXPECT_EQ(GetOutcome(request_id), Outcome::LABEL_RUN_EXCEEDED);
}

TEST_F(LabelRunsTest, HeldBatchIsAppliedOnceAnotherFeedEndsTheRun) {
  SubmitBatch("chargebacks", 0, MakeLabels(true, 10));
  const uint64_t request_id = SubmitBatch("chargebacks", 1, MakeLabels(true, 10));
  for (int step = 0; step < 3; ++step) CommitStep();
  EXPECT_EQ(GetOutcome(request_id), std::nullopt);
  EXPECT_FALSE(queue_.has_waiting_batches());
  SubmitBatch("settled", 0, MakeLabels(false, 30));
  EXPECT_EQ(AwaitOutcome(request_id), Outcome::APPLIED);
}

TEST_F(LabelRunsTest, BatchOverTheWorkLimitDoesNotEndARun) {
  const LoggedBatch rejected{.label_runs = SummarizeLabels(MakeLabels(false, 1)), .rejection = "x"};
  const LoggedBatch positive{.label_runs = SummarizeLabels(MakeLabels(true, 5))};
  LabelRunAdmission admission(kLimits, {true, 3});
  EXPECT_THAT(admission.FindExcessBatches(std::array{positive, rejected, positive}),
              testing::ElementsAre(2));
  admission.AddBatch(rejected);
  EXPECT_EQ(admission.run(), (model::LabelRun{true, 3}));
}

TEST_F(LabelRunsTest, AppliedRowsNeverExceedALimitAndALoneBatchIsRefusedOnlyIfTheyWould) {
  Random random(1);
  const auto draw_labels = [&random] {
    std::string labels;
    for (uint64_t count = 1 + random.DrawBelow(3); count > 0; --count) {
      const bool label = random.DrawBool(0.5);
      labels += MakeLabels(label, 1 + random.DrawBelow(kLimits[label] * 3 / 4));
    }
    return labels;
  };
  for (int round = 0; round < 300; ++round) {
    const std::string labels = draw_labels();
    const bool exceeds_limits = ExceedsLimits(applied_labels_ + labels);
    ASSERT_EQ(AwaitOutcome(SubmitBatch("lone", outcomes_.size(), labels)),
              exceeds_limits ? Outcome::LABEL_RUN_EXCEEDED : Outcome::APPLIED);
    std::vector<uint64_t> request_ids(random.DrawBelow(8));
    for (uint64_t& request_id : request_ids) {
      request_id =
          SubmitBatch(std::to_string(random.DrawBelow(3)), outcomes_.size(), draw_labels());
      if (random.DrawBool(0.2)) queue_.ReturnBatches(queue_.TakeBatches(50));  // A failed attempt.
      if (random.DrawBool(0.3)) CommitStep(random.DrawBelow(100));
    }
    for (const uint64_t request_id : request_ids) AwaitOutcome(request_id);
    ASSERT_FALSE(ExceedsLimits(applied_labels_));
  }
  EXPECT_GT(std::ranges::count(outcomes_, Outcome::APPLIED), 500);
  EXPECT_GT(std::ranges::count(outcomes_, Outcome::LABEL_RUN_EXCEEDED), 100);
}

}  // namespace
}  // namespace neurocut::training
