// Batches that no server can compute, as a bug in the engine or the router would cause.
#include <set>

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

enum class Symptom { kError, kHang };

// Breaks every training pass that has a batch of a producer for which `is_failing` holds.
void BreakBatches(Simulation& run, Symptom symptom, bool (*is_failing)(const std::string&)) {
  using BatchLocation = std::pair<runtime::SegmentKey, uint32_t>;
  using PassKey = std::pair<wire::AttemptId, uint32_t>;
  run.cluster.set_interceptor(
      [=, batches = std::set<BatchLocation>(), passes = std::set<PassKey>()](
          NodeId, NodeId, wire::Envelope& message) mutable {
        for (const wire::Submission& submission : message.submissions().submissions()) {
          if (!is_failing(submission.batch().producer_id())) continue;
          batches.emplace(runtime::GetSegmentKey(submission.segment()), submission.position());
        }
        for (const wire::TrainingRequest::Pass& pass : message.training_request().passes()) {
          for (const wire::BatchSlice& slice : pass.slices()) {
            if (!batches.contains({runtime::GetSegmentKey(slice.segment()), slice.position()}))
              continue;
            passes.emplace(message.training_request().attempt(), pass.number());
          }
        }
        const wire::StageRequest& request = message.stage_request();
        if (!passes.contains({request.attempt(), request.rank()})) return true;
        message.mutable_stage_request()->clear_payload();
        return symptom == Symptom::kError;
      });
}

// Returns the clients' counters for `duration`.
ClientCounters ExpectCommitsAndScores(Simulation& run, Duration duration) {
  run.scheduler.RunFor(duration);
  const ClientCounters counters = run.clients.TakeCounters();
  const Duration gap = run.history.TakeMaxCommitGap();
  run.scheduler.Expect(gap < 1s, "no step committed for {:.3f} s", ToSeconds(gap));
  run.scheduler.Expect(counters.refused_score_count == 0, "{} scores were refused",
                       counters.refused_score_count);
  return counters;
}

bool IsFirstProducer(const std::string& producer_id) { return producer_id == "producer-0"; }

// The parameter is the replica count.
class FailingBatchesTest : public testing::TestWithParam<uint32_t> {};

TEST_P(FailingBatchesTest, OtherProducersGoOn) {
  RunScenario({.replica_count = GetParam()}, [](Simulation& run) {
    for (int index = 0; index < 6; ++index) run.clients.AddProducer({.interval = 100ms});
    BreakBatches(run, Symptom::kError, IsFirstProducer);
    for (int index = 0; index < 4; ++index) {
      const ClientCounters counters = ExpectCommitsAndScores(run, 3s);
      EXPECT_GT(counters.failed_batch_count, 0);
      EXPECT_GT(counters.acknowledged_batch_count, 150);
    }
    run.cluster.set_interceptor(nullptr);
  });
}

TEST_P(FailingBatchesTest, CommitsGoOnWhenEveryProducerFails) {
  RunScenario({.replica_count = GetParam(), .links = {.min_delay = 1ms, .max_delay = 5ms}},
              [](Simulation& run) {
                BreakBatches(run, Symptom::kError, [](const std::string&) { return true; });
                for (int index = 0; index < 100; ++index) run.clients.AddProducer({});
                EXPECT_GT(ExpectCommitsAndScores(run, 5s).failed_batch_count, 100);
                run.cluster.set_interceptor(nullptr);
              });
}

TEST_P(FailingBatchesTest, BatchThatHangsItsPassesIsRefused) {
  RunScenario({.replica_count = GetParam()}, [](Simulation& run) {
    BreakBatches(run, Symptom::kHang, IsFirstProducer);
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return run.clients.counters().failed_batch_count != 0; }, 60s));
    run.scheduler.RunFor(1s);
    run.clients.TakeCounters();
    run.history.TakeMaxCommitGap();
    EXPECT_GT(ExpectCommitsAndScores(run, 3s).acknowledged_batch_count, 0);
    run.cluster.set_interceptor(nullptr);
  });
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, FailingBatchesTest, testing::Values(1, 3));

TEST(FailingServerTest, ErrorsOfOneServerRefuseNoBatch) {
  RunScenario({}, [](Simulation& run) {
    run.cluster.set_interceptor([](NodeId, NodeId receiver, wire::Envelope& message) {
      if (receiver == NodeId(1) && message.has_stage_request())
        message.mutable_stage_request()->clear_payload();
      return true;
    });
    const ClientCounters counters = ExpectCommitsAndScores(run, 5s);
    EXPECT_GT(run.coverage.GetCount(Branch::kDeclinedPass), 0);
    EXPECT_GT(counters.acknowledged_batch_count, 0);
    EXPECT_EQ(counters.failed_batch_count, 0);
    run.cluster.set_interceptor(nullptr);
  });
}

}  // namespace
}  // namespace neurocut::simulation
