#include "training/failure_classifier.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

// The view has only server 0.
class FailureClassifierTest : public testing::Test {
 protected:
  FailureClassifierTest() { view_.Insert(NodeId(0)); }

  void ReportStatus(uint64_t incarnation) {
    wire::Timestamp timestamp;
    timestamp.set_incarnation(incarnation);
    timestamp.set_time_ns(base_.GetTime().time_since_epoch().count());
    classifier_.ObserveStatus(NodeId(0), timestamp);
  }

  // Before each failure, the server reports as the process `incarnation`.
  FailureClassifier::Diagnosis FailAttempt(const AttemptFailure& failure,
                                           uint64_t incarnation = 1) {
    classifier_.ObserveAttemptStart(view_);
    base_.AdvanceTime(attempt_duration_);
    ReportStatus(incarnation);
    return classifier_.ClassifyFailure(failure, view_);
  }

  void ExpectToleratedCrashes() {
    for (uint64_t incarnation = 1; incarnation <= 6; ++incarnation) {
      const auto diagnosis = FailAttempt({.failed_servers = {NodeId(0)}}, incarnation);
      EXPECT_FALSE(diagnosis.are_batches_faulty);
      EXPECT_EQ(diagnosis.defers_batches, incarnation == 6);
    }
  }

  void ExpectToleratedFailures(const AttemptFailure& failure) {
    for (int index = 0; index < 5; ++index) EXPECT_FALSE(FailAttempt(failure).are_batches_faulty);
  }

  FakeEnvironment base_{{.groups = {8, 5}}, NodeId(40)};
  dataflow::FailureDetector detector_{base_};
  FailureClassifier classifier_{detector_};
  runtime::ServerSet view_;
  Duration attempt_duration_ = 5s;
};

TEST_F(FailureClassifierTest, BrokenLinkRestartsTheCountOfStalls) {
  ExpectToleratedFailures({});
  EXPECT_FALSE(FailAttempt({.cause = AttemptFailure::Cause::kBrokenLink}).are_batches_faulty);
  ExpectToleratedFailures({});
  EXPECT_TRUE(FailAttempt({}).are_batches_faulty);
}

TEST_F(FailureClassifierTest, PausesOfOneProcessOnlyDeferTheBatches) {
  const AttemptFailure failure{.failed_servers = {NodeId(0)}};
  ExpectToleratedFailures(failure);
  const FailureClassifier::Diagnosis diagnosis = FailAttempt(failure);
  EXPECT_FALSE(diagnosis.are_batches_faulty);
  EXPECT_TRUE(diagnosis.defers_batches);
}

TEST_F(FailureClassifierTest, CrashesCountAgainstTheBatches) {
  ExpectToleratedCrashes();
  EXPECT_FALSE(classifier_.DecideBatchStart(view_));
  ReportStatus(/*incarnation=*/7);  // The last attempt may have caused this restart.
  EXPECT_FALSE(classifier_.DecideBatchStart(view_));
  base_.AdvanceTime(29s);  // The attempts took 30 s.
  EXPECT_FALSE(classifier_.DecideBatchStart(view_));
  base_.AdvanceTime(1s);
  EXPECT_TRUE(classifier_.DecideBatchStart(view_));
  // The deferral has put other batches first, and the earlier stalls do not count against them.
  for (uint64_t incarnation = 8; incarnation <= 13; ++incarnation) {
    EXPECT_EQ(FailAttempt({.failed_servers = {NodeId(0)}}, incarnation).are_batches_faulty,
              incarnation == 13);
    EXPECT_TRUE(classifier_.DecideBatchStart(view_));
  }
}

TEST_F(FailureClassifierTest, ControlIntervalAfterLongAttemptsEndsAfterAMinute) {
  attempt_duration_ = 10min;
  ExpectToleratedCrashes();
  EXPECT_FALSE(classifier_.DecideBatchStart(view_));
  base_.AdvanceTime(1min);
  EXPECT_TRUE(classifier_.DecideBatchStart(view_));
}

TEST_F(FailureClassifierTest, CrashesThatContinueWithoutBatchesOnlyDeferThem) {
  ExpectToleratedCrashes();
  for (const uint64_t incarnation : {7, 8}) {
    EXPECT_FALSE(classifier_.DecideBatchStart(view_));
    ReportStatus(incarnation);
  }
  EXPECT_TRUE(classifier_.DecideBatchStart(view_));
  // Other batches are now first in the queue, and the earlier stalls do not count against them.
  const auto diagnosis = FailAttempt({.failed_servers = {NodeId(0)}}, /*incarnation=*/9);
  EXPECT_FALSE(diagnosis.are_batches_faulty);
  EXPECT_FALSE(diagnosis.defers_batches);
}

// The new process answers every ping, so the failures name no server.
TEST_F(FailureClassifierTest, QuickRestartsOfOneReplicaDoNotCount) {
  view_.Insert(base_.topology().GetServer(PartitionId(0), 1));
  for (uint64_t incarnation = 1; incarnation <= 12; ++incarnation) {
    EXPECT_FALSE(FailAttempt({}, incarnation).are_batches_faulty);
    EXPECT_TRUE(classifier_.DecideBatchStart(view_));
  }
}

}  // namespace
}  // namespace neurocut::training
