// Batches that no server can compute, as a bug in the engine or the router would cause.
#include <functional>
#include <set>

#include "tests/simulation/scenario.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

enum class Symptom { kError, kHang, kCrash };

// Breaks every training pass that has a batch of a producer for which `is_failing` holds.
void BreakBatches(Simulation& run, Symptom symptom, bool (*is_failing)(const std::string&)) {
  using BatchLocation = std::pair<runtime::SegmentKey, uint32_t>;
  using PassKey = std::pair<wire::AttemptId, uint32_t>;
  run.history.AllowFailingBatches();
  run.cluster.set_interceptor([=, &run, batches = std::set<BatchLocation>(),
                               passes = std::set<PassKey>()](NodeId, NodeId receiver,
                                                             wire::Envelope& message) mutable {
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
    if (symptom == Symptom::kCrash) {
      run.scheduler.Schedule(0s, [=, &run] { run.cluster.Kill(receiver, Crash::kProcess, 500ms); });
    }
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
  for (const bool has_work_limit : {true, false}) {
    SCOPED_TRACE(has_work_limit);
    const auto run_scenario = [&](Simulation& run) {
      for (int index = 0; index < 6; ++index) run.clients.AddProducer({.interval = 100ms});
      BreakBatches(run, Symptom::kError, IsFirstProducer);
      for (int index = 0; index < 4; ++index) {
        const ClientCounters counters = ExpectCommitsAndScores(run, 3s);
        EXPECT_GT(counters.failed_batch_count, 0);
        // The models of some seeds have a work limit that half of the batches exceed.
        const uint64_t rejected_batch_count = has_work_limit ? counters.rejected_batch_count : 0;
        EXPECT_GT(counters.acknowledged_batch_count + rejected_batch_count, 250);
      }
      run.cluster.set_interceptor(nullptr);
    };
    RunScenario({.replica_count = GetParam()}, run_scenario, /*default_seed_count=*/2,
                [&](uint64_t seed) { return MakeModel(seed, has_work_limit); });
  }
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

TEST_P(FailingBatchesTest, BatchThatCrashesItsServersIsRefused) {
  RunScenario({.replica_count = GetParam()}, [](Simulation& run) {
    BreakBatches(run, Symptom::kCrash, IsFirstProducer);
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return run.clients.counters().failed_batch_count != 0; }, 60s));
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

// Each attempt loses one server of another group, at a backward request.
TEST(FailingServerTest, ServersThatStopInSuccessionRefuseNoBatch) {
  for (const Crash crash : {Crash::kProcess, Crash::kPower}) {
    RunScenario({.partition_count = 8}, [crash](Simulation& run) {
      std::set<PartitionId> degraded_partitions;
      wire::AttemptId failed_attempt;
      run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
        if (!message.stage_request().is_backward() ||
            message.stage_request().attempt() <= failed_attempt ||
            !degraded_partitions.insert(run.cluster.topology().GetPartition(receiver)).second) {
          return true;
        }
        failed_attempt = message.stage_request().attempt();
        run.scheduler.Schedule(0s, [=, &run] { run.cluster.Kill(receiver, crash, 30s); });
        return false;
      });
      run.scheduler.RunFor(20s);
      run.cluster.set_interceptor(nullptr);
      EXPECT_EQ(degraded_partitions.size(), 8);
      EXPECT_EQ(run.clients.counters().failed_batch_count, 0);
      EXPECT_GT(run.clients.counters().acknowledged_batch_count, 0);
    });
  }
}

// Pauses one node, or cuts some nodes from the others.
void InjectPauseOrCut(Simulation& run, Duration duration) {
  Random& random = run.scheduler.random();
  const std::vector<NodeId> nodes = run.cluster.ListNodes();
  if (random.DrawBool(0.2)) return run.cluster.Pause(run.scheduler.DrawElement(nodes), duration);
  std::vector<NodeId> senders;
  std::vector<NodeId> receivers;
  for (const NodeId node : nodes) (random.DrawBool(0.5) ? senders : receivers).push_back(node);
  const CutKind kind =
      run.scheduler.DrawElement(std::array{CutKind::kDelay, CutKind::kDrop, CutKind::kReset});
  run.cluster.network().AddCut(senders, receivers, kind, duration);
  if (random.DrawBool(0.3)) run.cluster.network().AddCut(receivers, senders, kind, duration);
}

// No takeover restarts the count of stalls, since there is one controller. The HistoryChecker fails
// a run in which a batch is refused.
TEST(FailingServerTest, OverlappingPausesAndCutsRefuseNoBatch) {
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    Simulation run(seed, MakeDenseModel(/*layer_count=*/3, /*layer_size=*/6),
                   {.replica_count = 1 + static_cast<uint32_t>(seed % 3),
                    .controller_count = 1,
                    .gateway_count = 1});
    run.clients.AddScorer(500ms);
    run.clients.AddProducer({.interval = 300ms});
    run.ExpectProgress();
    for (int count = 0; count < 150; ++count) {
      InjectPauseOrCut(run, run.scheduler.DrawDuration(100ms, 4s));
      run.scheduler.RunFor(run.scheduler.DrawDuration(50ms, 800ms));
    }
    run.ExpectProgress();
    EXPECT_EQ(run.scheduler.failure(), "") << "seed " << seed;
  }
}

// Runs `scenario` on one group with slow servers, once for each of ListSeeds.
void RunOnSlowGroup(uint32_t replica_count, absl::FunctionRef<void(Simulation&)> scenario) {
  for (const uint64_t seed : ListSeeds(2)) {
    SCOPED_TRACE(seed);
    Simulation run(seed, MakeDenseModel(/*layer_count=*/3, /*layer_size=*/20),
                   {.partition_count = 1,
                    .replica_count = replica_count,
                    .controller_count = 1,
                    .gateway_count = 1,
                    .slice_duration = 30ms},
                   GetTraceSeed() != 0 ? stdout : nullptr);
    run.clients.AddScorer(500ms);
    run.ExpectProgress();
    scenario(run);
    EXPECT_EQ(run.scheduler.failure(), "");
  }
}

runtime::TrainRequest MakeRandomBatch(Simulation& run, const std::string& producer_id,
                                      uint32_t row_count) {
  const model::LabelledRows rows =
      MakeRandomRows(run.model->settings(), row_count, run.scheduler.random());
  return {producer_id, 0, rows.rows.Encode(), std::string(rows.labels.begin(), rows.labels.end())};
}

// Sets `is_answered` once `batch` has a final answer.
void ResendUntilAnswered(Simulation& run, const runtime::TrainRequest& batch, bool& is_answered) {
  run.clients.SendBatch(batch, [&run, batch, &is_answered](bool is_final) {
    is_answered = is_final;
    if (!is_final) ResendUntilAnswered(run, batch, is_answered);
  });
}

// An open bug, so this asserts the violation: journal/bug-rolling-restarts-starve-producers.md.
TEST(KnownIssueTest, RollingRestartsDuringALongBatchDelayOtherProducers) {
  RunOnSlowGroup(/*replica_count=*/3, [](Simulation& run) {
    bool is_long_batch_answered = false;
    bool is_small_batch_answered = false;
    ResendUntilAnswered(run, MakeRandomBatch(run, "long", 15'000), is_long_batch_answered);
    run.scheduler.RunFor(1s);
    ResendUntilAnswered(run, MakeRandomBatch(run, "small", 2), is_small_batch_answered);
    uint32_t restart_count = 0;
    while (!is_small_batch_answered && restart_count < 30) {
      run.cluster.Kill(NodeId(++restart_count % 3), Crash::kProcess, 30ms);
      run.scheduler.RunFor(2s);
    }
    EXPECT_GT(restart_count, 10);
    EXPECT_FALSE(is_long_batch_answered);
    EXPECT_EQ(run.clients.counters().failed_batch_count, 0);
  });
}

// A timer restarts the whole group, more often than an attempt can finish.
TEST_P(FailingBatchesTest, RestartLoopOfAGroupRefusesNoBatch) {
  RunOnSlowGroup(GetParam(), [](Simulation& run) {
    bool is_answered = false;
    ResendUntilAnswered(run, MakeRandomBatch(run, "long", 5000), is_answered);
    for (int count = 0; count < 60; ++count) {
      run.scheduler.RunFor(run.scheduler.DrawDuration(1s, 2s));
      for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
        run.cluster.Kill(server, Crash::kProcess, 100ms);
      }
    }
    EXPECT_FALSE(is_answered);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return is_answered; }, 120s));
    EXPECT_EQ(run.clients.counters().failed_batch_count, 0);
  });
}

// The failures before the interval have raised the timeout scale to its maximum.
TEST(FailingServerTest, LostRequestAfterAControlIntervalDoesNotStopCommits) {
  RunOnSlowGroup(/*replica_count=*/1, [](Simulation& run) {
    TimePoint request_time = run.scheduler.now();
    bool is_request_lost = false;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (is_request_lost || !message.has_training_request()) return true;
      is_request_lost = run.scheduler.now() - request_time >= 10s;
      if (is_request_lost) return false;
      request_time = run.scheduler.now();
      run.scheduler.Schedule(0s, [=, &run] { run.cluster.Kill(receiver, Crash::kProcess, 100ms); });
      return true;
    });
    bool is_answered = false;
    ResendUntilAnswered(run, MakeRandomBatch(run, "small", 2), is_answered);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return is_request_lost; }, 120s));
    run.history.TakeMaxCommitGap();
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return is_answered; }, 30s));
    EXPECT_LT(run.history.TakeMaxCommitGap(), 1s);
    run.cluster.set_interceptor(nullptr);
  });
}

// As the next test, but the server announces its exit, as it does on SIGTERM.
TEST(FailingServerTest, RequestedRestartsAtEveryAttemptRefuseNoBatch) {
  RunScenario({.partition_count = 1, .replica_count = 1}, [](Simulation& run) {
    wire::Envelope last_status;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (message.has_server_status()) last_status = message;
      if (!message.has_training_request() || message.training_request().is_replay()) return true;
      run.scheduler.Schedule(0s, [=, &run]() mutable {
        last_status.mutable_server_status()->set_is_exiting(true);
        run.cluster.Deliver(receiver, run.cluster.GetCoordinator(), last_status);
        run.cluster.Kill(receiver, Crash::kProcess, 100ms);
      });
      return false;
    });
    run.scheduler.RunFor(120s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_EQ(run.clients.counters().failed_batch_count, 0);
  });
}

// An open bug, so this asserts the violation: journal/bug-group-restarts-count-against-a-batch.md.
TEST(KnownIssueTest, RepeatedRestartsOfAGroupGetAValidBatchRefused) {
  RunScenario({.partition_count = 1, .replica_count = 1}, [](Simulation& run) {
    run.history.AllowFailingBatches();
    // The group restarts at each attempt, whatever its batches are, and at no other time.
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (!message.has_training_request() || message.training_request().is_replay()) return true;
      run.scheduler.Schedule(0s, [=, &run] { run.cluster.Kill(receiver, Crash::kProcess, 100ms); });
      return false;
    });
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return run.clients.counters().failed_batch_count != 0; }, 300s));
    run.cluster.set_interceptor(nullptr);
  });
}

// One replica of each partition loses a fifth of its messages to and from the other nodes.
ClientCounters RunWithLossyZone(Simulation& run, bool includes_coordinator) {
  const runtime::Topology& topology = run.cluster.topology();
  std::set<NodeId> zone;
  for (uint32_t index = 0; index < topology.partition_count; ++index) {
    zone.insert(topology.GetServer(PartitionId(index), 1));
  }
  if (includes_coordinator) zone.insert(run.cluster.GetCoordinator());
  run.cluster.set_interceptor([&run, zone](NodeId sender, NodeId receiver, wire::Envelope&) {
    return zone.contains(sender) == zone.contains(receiver) ||
           !run.scheduler.random().DrawBool(0.2);
  });
  run.scheduler.RunFor(5s);  // A partial fault may interrupt service for this long.
  run.clients.TakeCounters();
  run.scheduler.RunFor(15s);
  run.cluster.set_interceptor(nullptr);
  return run.clients.TakeCounters();
}

void ExpectServiceWithLossyZone(bool includes_coordinator, uint64_t seed_count) {
  const auto run_scenario = [=](Simulation& run) {
    const ClientCounters counters = RunWithLossyZone(run, includes_coordinator);
    EXPECT_EQ(counters.refused_score_count, 0);
    EXPECT_EQ(counters.failed_batch_count, 0);
    EXPECT_GT(counters.acknowledged_batch_count, 100);
  };
  RunScenario({.partition_count = 4}, run_scenario, seed_count);
}

TEST(LossyZoneTest, RefusesNoScoreAndNoBatch) {
  ExpectServiceWithLossyZone(/*includes_coordinator=*/false, /*seed_count=*/4);
}

TEST(LossyZoneTest, CoordinatorInTheZoneRefusesNoScoreAndNoBatch) {
  ExpectServiceWithLossyZone(/*includes_coordinator=*/true, /*seed_count=*/12);
}

TEST(LossyZoneTest, FaultyStandbyServesAGatewayThatReachesNoOtherServer) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    const NodeId standby(1);
    const auto is_in_view = [&] {
      return runtime::ServerSet(run.cluster.decision().record().view()).Contains(standby);
    };
    run.cluster.set_interceptor([=](NodeId sender, NodeId, wire::Envelope& message) {
      return sender != standby || message.server_status().report().status_count() % 5 != 1;
    });
    run.scheduler.RunFor(4s);
    EXPECT_FALSE(is_in_view());
    const NodeId gateway = run.cluster.topology().GetGateway(0);
    run.cluster.network().AddCut({gateway}, {NodeId(0)}, CutKind::kDrop, 9s);
    run.cluster.network().AddCut({NodeId(0)}, {gateway}, CutKind::kDrop, 9s);
    run.scheduler.RunFor(5s);
    run.clients.TakeCounters();
    run.scheduler.RunFor(4s);
    EXPECT_TRUE(is_in_view());
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.cluster.set_interceptor(nullptr);
  });
}

}  // namespace
}  // namespace neurocut::simulation
