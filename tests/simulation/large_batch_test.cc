// Batches that are split over several passes. HistoryChecker compares every digest, outcome and
// returned logit with the reference, which never splits a batch.
#include <set>

#include "dataflow/role_assignment.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// Row `heavy_row_index` is MakeHeavyRow. Every other row has one input.
runtime::TrainRequest MakeBatch(Simulation& run, uint64_t sequence, uint32_t row_count,
                                std::optional<uint32_t> heavy_row_index = std::nullopt) {
  const model::ModelSettings& settings = run.model->settings();
  Random& random = run.scheduler.random();
  model::RowBatch rows;
  std::string labels;
  for (uint32_t index = 0; index < row_count; ++index) {
    std::vector<model::Input> inputs = {
        {static_cast<model::NeuronId>(random.DrawBelow(settings.input_count())),
         static_cast<float>(1 + random.DrawBelow(1000)) / 1000}};
    if (index == heavy_row_index) {
      const model::RowBatch heavy = MakeHeavyRow(settings);
      inputs.assign(heavy.GetRow(0).begin(), heavy.GetRow(0).end());
    }
    NEUROCUT_CHECK(rows.AppendRow(inputs, settings.input_count()).ok());
    labels.push_back(random.DrawBool(0.5) ? 1 : 0);
  }
  return {"large", sequence, rows.Encode(), labels, /*return_logits=*/true};
}

// Sends `requests` at once, expects a final answer to each, and returns the counters of the
// answers.
ClientCounters SendBatches(Simulation& run, const std::vector<runtime::TrainRequest>& requests) {
  run.clients.set_producing(false);
  run.scheduler.RunUntil([&] { return run.clients.open_batch_count() == 0; }, 10s);
  run.scheduler.RunFor(1s);
  run.clients.TakeCounters();
  const auto answer_count = std::make_shared<size_t>(0);
  for (const runtime::TrainRequest& request : requests) {
    run.clients.SendBatch(request, [=](bool is_final) { *answer_count += is_final ? 1 : 0; });
  }
  EXPECT_TRUE(run.scheduler.RunUntil([&] { return *answer_count == requests.size(); }, 10s));
  run.clients.set_producing(true);
  return run.clients.TakeCounters();
}

// A row visits 16 connections for each input, whatever the weights.
std::unique_ptr<model::Network> MakeLimitedModel(uint64_t /*seed*/) {
  return MakeDenseModel(/*layer_count=*/2, /*layer_size=*/16, /*max_visits_per_row=*/200);
}

// The parameters are the partition count and the replica count.
class LargeBatchTest : public testing::TestWithParam<std::pair<uint32_t, uint32_t>> {
 protected:
  // No checkpoint is written, so the power loss after `scenario` replays all its steps.
  static void RunAndReplay(absl::FunctionRef<void(Simulation&)> scenario,
                           runtime::Tuning tuning = {}) {
    RunScenario(
        {.partition_count = GetParam().first,
         .replica_count = GetParam().second,
         .checkpoint_interval = 1h,
         .tuning = tuning},
        [&](Simulation& run) {
          const uint64_t first_version = run.cluster.decision().record().version();
          scenario(run);
          EXPECT_LE(run.cluster.decision().record().checkpoint().version(), first_version);
          run.LoseAllPower(100ms);
          run.ExpectProgress();
          EXPECT_GT(run.coverage.GetCount(Branch::kReplay), 0);
        },
        2, MakeLimitedModel);
  }
};

TEST_P(LargeBatchTest, EveryTrainerComputesPartOfBatch) {
  const auto scenario = [](Simulation& run) {
    std::set<NodeId> trainers;
    uint32_t max_pass_row_count = 0;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (message.stage_request().is_backward()) trainers.insert(receiver);
      for (const wire::TrainingRequest::Pass& pass : message.training_request().passes()) {
        max_pass_row_count = std::max(max_pass_row_count, pass.slices(0).row_count());
        EXPECT_EQ(pass.slices_size(), 1);
      }
      return true;
    });
    EXPECT_EQ(
        SendBatches(run, {MakeBatch(run, 0, model::kMaxRowsPerRequest)}).acknowledged_batch_count,
        1);
    run.cluster.set_interceptor(nullptr);
    const dataflow::RoleAssignment roles(run.cluster.topology(), run.cluster.tuning());
    for (NodeId server; server.value() < run.cluster.topology().server_count();
         server = server.GetNext()) {
      EXPECT_EQ(trainers.contains(server), roles.IsTrainer(server)) << server.value();
    }
    EXPECT_LE(max_pass_row_count, 512);
    EXPECT_GE(max_pass_row_count, 256);
  };
  RunAndReplay(scenario);
  // Every server trains, with as many routers as the largest shape has by default.
  RunAndReplay(scenario, {.steps = {.min_replica_count_for_scorers = 100, .max_router_count = 21}});
}

TEST_P(LargeBatchTest, RowOverWorkLimitRejectsWholeBatch) {
  RunAndReplay([](Simulation& run) {
    for (const uint32_t heavy_row_index : {0U, 5000U, model::kMaxRowsPerRequest - 1}) {
      const runtime::TrainRequest request =
          MakeBatch(run, 0, model::kMaxRowsPerRequest, heavy_row_index);
      EXPECT_EQ(SendBatches(run, {request}).rejected_batch_count, 1);
    }
    EXPECT_LT(run.history.TakeMaxCommitGap(), 1s);
  });
}

TEST_P(LargeBatchTest, OtherBatchesOfStepAreApplied) {
  RunAndReplay([](Simulation& run) {
    // This raises the step row limit, so that the later batches share steps.
    SendBatches(run, {MakeBatch(run, 0, model::kMaxRowsPerRequest)});
    const ClientCounters counters = SendBatches(
        run, {MakeBatch(run, 1, 5), MakeBatch(run, 2, 1500, 1499), MakeBatch(run, 3, 7),
              MakeBatch(run, 4, 1025), MakeBatch(run, 5, 9, 3), MakeBatch(run, 6, 2000, 600),
              MakeBatch(run, 7, 1024), MakeBatch(run, 8, 2048)});
    EXPECT_EQ(counters.acknowledged_batch_count, 5);
    EXPECT_EQ(counters.rejected_batch_count, 3);
  });
}

INSTANTIATE_TEST_SUITE_P(Shapes, LargeBatchTest,
                         testing::Values(std::pair(3U, 1U), std::pair(2U, 3U), std::pair(7U, 6U)));

TEST(SlowBatchTest, BatchIsAppliedAlthoughItsWriteOutlastsASegmentLifetime) {
  const auto run_scenario = [](Simulation& run) {
    for (int index = 0; index < 8; ++index) run.clients.AddProducer({.interval = 1ms});
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      if (std::ranges::count(message.segment().batches(), "large", &wire::Batch::producer_id) == 0)
        return true;
      run.scheduler.Schedule(1500ms, [=, &run] { run.cluster.Deliver(sender, receiver, message); });
      return false;
    });
    const auto is_answered = std::make_shared<bool>(false);
    run.clients.SendBatch(MakeBatch(run, 0, 1), [=](bool is_final) { *is_answered = is_final; });
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return *is_answered; }, 5s));
    EXPECT_GT(run.coverage.GetCount(Branch::kExpiredSegment), 0);
    run.cluster.set_interceptor(nullptr);
  };
  RunScenario({}, run_scenario, 1);
}

TEST(SlowBatchTest, StepThatIsMuchSlowerThanEstimatedIsSplit) {
  RunScenario(
      {.replica_count = 1, .gateway_count = 1},
      [](Simulation& run) {
        SendBatches(run, {MakeBatch(run, 0, model::kMaxRowsPerRequest)});  // Raises the step size.
        std::vector<runtime::TrainRequest> requests;
        for (uint64_t sequence = 1; sequence <= 40; ++sequence)
          requests.push_back(MakeBatch(run, sequence, 250));
        for (const NodeId server : {NodeId(0), NodeId(1)})
          run.cluster.GetMachine(server).cpu_slowdown = 30;
        const ClientCounters counters = SendBatches(run, requests);
        EXPECT_EQ(counters.acknowledged_batch_count, requests.size());
        EXPECT_EQ(run.coverage.GetCount(Branch::kStepSplit), 1);
        EXPECT_LT(run.history.TakeMaxCommitGap(), 1500ms);
        EXPECT_EQ(counters.refused_score_count, 0);
      },
      1, [](uint64_t) { return MakeDenseModel(/*layer_count=*/3, /*layer_size=*/24); });
}

TEST(SlowBatchTest, EmptyStepsKeepScoresFreshDuringALargeBatch) {
  RunScenario(
      {.replica_count = 1, .gateway_count = 1, .slice_duration = 3ms},
      [](Simulation& run) {
        // The last one alone takes longer than the attempt timeout.
        const TimePoint start_time = run.scheduler.now();
        const ClientCounters counters =
            SendBatches(run, {MakeBatch(run, 0, 1), MakeBatch(run, 1, 1),
                              MakeBatch(run, 2, model::kMaxRowsPerRequest)});
        EXPECT_EQ(counters.acknowledged_batch_count, 3);
        EXPECT_EQ(run.coverage.GetCount(Branch::kStepSplit), 0);
        EXPECT_GT(run.scheduler.now() - start_time, 2300ms);
        EXPECT_LT(run.history.TakeMaxCommitGap(), 1s);
        EXPECT_EQ(counters.refused_score_count, 0);
      },
      1, [](uint64_t) { return MakeDenseModel(/*layer_count=*/3, /*layer_size=*/24); });
}

}  // namespace
}  // namespace neurocut::simulation
