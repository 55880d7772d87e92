#include "training/failure_classifier.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

// The view has only server 0.
class FailureClassifierTest : public testing::Test {
 protected:
  FailureClassifierTest() { view_.Insert(NodeId(0)); }

  // Before each failure, the server reports as the process `incarnation`.
  FailureClassifier::Diagnosis FailAttempt(const AttemptFailure& failure,
                                           uint64_t incarnation = 1) {
    base_.AdvanceTime(5s);
    wire::Timestamp timestamp;
    timestamp.set_incarnation(incarnation);
    timestamp.set_time_ns(base_.GetTime().time_since_epoch().count());
    classifier_.ObserveStatus(NodeId(0), timestamp);
    return classifier_.ClassifyFailure(failure, view_);
  }

  void ExpectToleratedFailures(const AttemptFailure& failure) {
    for (int index = 0; index < 5; ++index) EXPECT_FALSE(FailAttempt(failure).are_batches_faulty);
  }

  FakeEnvironment base_{{.groups = {8, 5}}, NodeId(40)};
  dataflow::FailureDetector detector_{base_};
  FailureClassifier classifier_{detector_};
  runtime::ServerSet view_;
};

TEST_F(FailureClassifierTest, BrokenLinkRestartsTheCountOfStalls) {
  ExpectToleratedFailures({});
  EXPECT_FALSE(FailAttempt({.cause = AttemptFailure::Cause::kBrokenLink}).are_batches_faulty);
  ExpectToleratedFailures({});
  EXPECT_TRUE(FailAttempt({}).are_batches_faulty);
}

TEST_F(FailureClassifierTest, PausesOfOneProcessOnlyDeferTheBatches) {
  const AttemptFailure failure{.suspects = {NodeId(0)}};
  ExpectToleratedFailures(failure);
  const FailureClassifier::Diagnosis diagnosis = FailAttempt(failure);
  EXPECT_FALSE(diagnosis.are_batches_faulty);
  EXPECT_TRUE(diagnosis.defers_batches);
}

TEST_F(FailureClassifierTest, CrashesCountAgainstTheBatches) {
  for (uint64_t incarnation = 1; incarnation <= 6; ++incarnation) {
    EXPECT_EQ(FailAttempt({.suspects = {NodeId(0)}}, incarnation).are_batches_faulty,
              incarnation == 6);
  }
}

}  // namespace
}  // namespace neurocut::training
