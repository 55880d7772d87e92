// Overloads and demanding clients on a simulated cluster with a cost model.
#include <gtest/gtest.h>

#include <stop_token>

#include "model/rows.h"
#include "tests/scoring/loaded_cluster.h"

namespace neurocut::scoring {
namespace {

constexpr double kPassingRate = 0.7 * LoadedCluster::kCapacity;
constexpr double kModerateRate = kPassingRate / 2;
constexpr double kMaxMissShare = 0.01;

bool IsSlow(const Exchange& exchange) { return exchange.latency >= 100ms; }

const Client& AddProducer(LoadedCluster& run) {
  return run.AddClient({.rows_per_second = 200, .row_count = 20, .producer_id = "live"});
}

// The parameters are the row count and the timeout of the requests.
class OverloadTest : public testing::TestWithParam<std::pair<uint32_t, Duration>> {};

TEST_P(OverloadTest, SuddenTripleLoadIsServedOrRefusedInTime) {
  const auto [row_count, timeout] = GetParam();
  LoadedCluster run;
  ClientOptions options{
      .rows_per_second = kPassingRate, .row_count = row_count, .timeout = timeout};
  const Client& steady = run.AddClient(options);
  run.scheduler().RunFor(1s);
  const TimePoint start_time = run.scheduler().now();
  options.rows_per_second *= 2;
  const Client& excess = run.AddClient(options);
  run.FinishLoad(3s);

  const auto is_on_time = [&](const Exchange& exchange) {
    return exchange.send_time >= start_time && !exchange.IsMiss();
  };
  const int64_t on_time_count = std::ranges::count_if(steady.exchanges, is_on_time) +
                                std::ranges::count_if(excess.exchanges, is_on_time);
  EXPECT_GT(on_time_count * row_count / 3, 0.95 * kPassingRate);
  EXPECT_LT(excess.GetShare(IsSlow, start_time + 1s), row_count == 1 ? 0.01 : 0.1);
  EXPECT_EQ(excess.GetShare([&](const Exchange& exchange) {
    return exchange.send_time > start_time + 300ms && IsSlow(exchange);
  }),
            0);
}

INSTANTIATE_TEST_SUITE_P(Requests, OverloadTest,
                         testing::Values(std::pair(1U, runtime::kDefaultScoreTimeout),
                                         std::pair(64U, runtime::kDefaultScoreTimeout),
                                         std::pair(65U, runtime::kDefaultScoreTimeout),
                                         std::pair(1U, Duration(20ms)),
                                         std::pair(1U, Duration(50ms)),
                                         std::pair(1U, Duration(100ms))));

// docs/failures.md requires 99% of the requests to be answered or refused within 100 ms.
class FirstSecondTest : public testing::TestWithParam<std::tuple<uint32_t, uint64_t>> {};

TEST_P(FirstSecondTest, RequestsOfManyRowsAreAnsweredPromptly) {
  const auto [row_count, seed] = GetParam();
  LoadedCluster run({}, seed);
  run.AddClient({.rows_per_second = kPassingRate, .row_count = row_count});
  run.scheduler().RunFor(1s);
  const Client& excess =
      run.AddClient({.rows_per_second = 2 * kPassingRate, .row_count = row_count});
  const TimePoint end_time = run.scheduler().now() + 1s;
  run.FinishLoad(1100ms);
  EXPECT_LT(excess.GetShare(IsSlow, end_time), 0.01);
}

INSTANTIATE_TEST_SUITE_P(RowCountsAndSeeds, FirstSecondTest,
                         testing::Combine(testing::Values(64, 65), simulation::ListSeeds(2)));

// The parameters are the period of the clients' timer, and a load that passes with it.
class TimerTest : public testing::TestWithParam<std::pair<Duration, double>> {};

TEST_P(TimerTest, TripleLoadIsServedOrRefusedInTimeAndLeavesNoRefusals) {
  const auto [period, rate] = GetParam();
  LoadedCluster run;
  const Client& steady = run.AddClient({.rows_per_second = rate, .period = period});
  run.scheduler().RunFor(1s);
  ASSERT_EQ(steady.CountAnswers(StatusCode::kResourceExhausted), 0);
  const TimePoint start_time = run.scheduler().now();
  Client& excess = run.AddClient({.rows_per_second = 2 * rate, .period = period});
  run.scheduler().RunFor(2s);
  excess.is_stopped = true;
  run.scheduler().RunFor(1500ms);
  const size_t refused_count = steady.CountAnswers(StatusCode::kResourceExhausted);
  run.FinishLoad(500ms);

  double on_time_count = 0;
  for (const Client* client : {&steady, &std::as_const(excess)}) {
    for (const Exchange& exchange : client->exchanges) {
      const Duration time = exchange.send_time - start_time;
      on_time_count += time >= 0s && time < 2s && !exchange.IsMiss() ? 1 : 0;
      ASSERT_FALSE(time > 400ms && IsSlow(exchange)) << ToSeconds(time);
    }
  }
  EXPECT_GT(on_time_count / 2, 0.8 * rate);
  EXPECT_EQ(steady.CountAnswers(StatusCode::kResourceExhausted), refused_count);
}

INSTANTIATE_TEST_SUITE_P(Periods, TimerTest,
                         testing::Values(std::pair(Duration(25ms), kPassingRate),
                                         std::pair(Duration(40ms), 4500.0),
                                         std::pair(Duration(60ms), 5000.0),
                                         std::pair(Duration(100ms), 3800.0)));

// Each answer releases the next request, so the queue neither grows nor shrinks.
TEST(StandingQueueTest, IsAnOverloadUnlessOneConnectionHasAllOfIt) {
  for (const uint32_t connection_count : {1, 8}) {
    LoadedCluster run;
    const Client& client = run.AddClient({.window = 1000, .connection_count = connection_count});
    run.FinishLoad(3800ms);
    EXPECT_EQ(client.CountAnswers(StatusCode::kResourceExhausted) != 0, connection_count != 1);
  }
}

// The light client usually has nothing in flight when a burst arrives.
TEST(PipelinedBurstTest, WaitsBehindTheScoresOfOtherConnections) {
  for (const uint32_t connection_count : {1, 2}) {
    LoadedCluster run;
    const Client& light = run.AddClient({.rows_per_second = 100, .connection_count = 1});
    const Client& bursts = run.AddClient(
        {.rows_per_second = 5000, .connection_count = connection_count, .period = 400ms});
    run.FinishLoad(2500ms);
    EXPECT_LT(light.GetMissShare(), kMaxMissShare) << connection_count;
    EXPECT_EQ(bursts.CountAnswers(StatusCode::kOk), bursts.exchanges.size());
  }
}

// The first gateway has carried its load before, and the other's refusals keep the queue short.
TEST(SharedOverloadTest, GatewaysRefuseSimilarShares) {
  LoadedCluster run({}, simulation::GetFirstSeed(), /*gateway_count=*/2);
  const Client& first = run.AddClient({.rows_per_second = 0.8 * LoadedCluster::kCapacity});
  run.scheduler().RunFor(1s);
  const Client& second =
      run.AddClient({.rows_per_second = 0.8 * LoadedCluster::kCapacity, .gateway_index = 1});
  run.scheduler().RunFor(1s);
  const uint64_t first_start_count = first.row_count;
  const uint64_t second_start_count = second.row_count;
  run.FinishLoad(1s);
  const auto first_rate = static_cast<double>(first.row_count - first_start_count);
  const auto second_rate = static_cast<double>(second.row_count - second_start_count);
  EXPECT_NEAR(first_rate / second_rate, 1, 0.3);
  EXPECT_GT(first_rate + second_rate, 0.9 * LoadedCluster::kCapacity);
}

// A load balancer would otherwise move the gateway's load to others, which are overloaded too.
TEST(ReadinessTest, ProbesAreServedInAnOverloadWithManyConnections) {
  LoadedCluster run;
  const Client& flood =
      run.AddClient({.rows_per_second = 3 * kPassingRate, .connection_count = 2000});
  runtime::ScoreRequest probe = run.MakeScoreRequest({});
  probe.connection_id = runtime::kProbeConnectionId;
  constexpr int kProbeCount = 50;
  int served_count = 0;
  for (int index = 0; index < kProbeCount; ++index) {
    run.scheduler().RunFor(20ms);
    run.cluster().CallGateway(run.gateway(), [&](runtime::GatewayService& service) {
      service.Score(probe, [&](const auto& reply) { served_count += reply.ok() ? 1 : 0; });
    });
  }
  run.FinishLoad(200ms);
  EXPECT_GT(flood.CountAnswers(StatusCode::kResourceExhausted), 0);
  EXPECT_EQ(served_count, kProbeCount);
}

TEST(SlightOverloadTest, ExcessIsRefusedInsteadOfSlow) {
  LoadedCluster run;
  run.AddClient({.rows_per_second = 0.9 * LoadedCluster::kCapacity});
  run.scheduler().RunFor(1500ms);
  const Client& excess = run.AddClient({.rows_per_second = 0.35 * LoadedCluster::kCapacity});
  run.FinishLoad(3s);
  EXPECT_LT(excess.GetShare(IsSlow), 0.01);
}

// The parameter is the seed.
class LatencyTargetTest : public testing::TestWithParam<uint64_t> {};

TEST_P(LatencyTargetTest, LargerTargetAllowsALongerQueue) {
  LoadedCluster run({.scoring = {.score_latency_target = 200ms}}, GetParam());
  const Client& client = run.AddClient({.rows_per_second = 3 * kPassingRate});
  const TimePoint settled_time = run.scheduler().now() + 1s;
  run.FinishLoad(2s);
  const auto get_share_over = [&](Duration latency) {
    return client.GetShare([&](const Exchange& exchange) {
      return exchange.send_time > settled_time && exchange.latency > latency;
    });
  };
  EXPECT_GT(get_share_over(100ms), 0.1);
  EXPECT_LT(get_share_over(200ms), kMaxMissShare / 2);
}

INSTANTIATE_TEST_SUITE_P(Seeds, LatencyTargetTest, testing::Range<uint64_t>(1, 11));

TEST(PassingLoadTest, PausedNodesCauseNoRefusal) {
  LoadedCluster run;
  const Client& client = run.AddClient({.rows_per_second = 0.6 * LoadedCluster::kCapacity});
  for (const auto& [node, duration] :
       {std::pair(run.gateway(), 100ms), std::pair(NodeId(1), 1000ms),
        std::pair(run.cluster().GetCoordinator(), 1000ms)}) {
    run.scheduler().RunFor(1s);
    run.cluster().Pause(node, duration);
  }
  run.FinishLoad(1500ms);
  EXPECT_EQ(client.CountAnswers(StatusCode::kOk), client.exchanges.size());
}

// The parameter is the seed.
class EarlyStallTest : public testing::TestWithParam<uint64_t> {};

// The gateway has not yet seen the cluster carry any load.
TEST_P(EarlyStallTest, CausesNoRefusal) {
  LoadedCluster run({}, GetParam());
  const Client& client = run.AddClient({.rows_per_second = 0.6 * LoadedCluster::kCapacity});
  run.scheduler().RunFor(5ms);
  for (const NodeId server : run.cluster().topology().ListGroupMembers(PartitionId(0))) {
    run.cluster().Pause(server, 100ms);
  }
  run.FinishLoad(500ms);
  EXPECT_EQ(client.CountAnswers(StatusCode::kResourceExhausted), 0);
}

INSTANTIATE_TEST_SUITE_P(Seeds, EarlyStallTest, simulation::ListSeeds(8));

TEST(PassingLoadTest, StallThatOutlastsTheTimeoutCausesNoRefusal) {
  LoadedCluster run;
  const Client& client = run.AddClient({.rows_per_second = 0.3 * LoadedCluster::kCapacity});
  run.scheduler().RunFor(1s);
  for (const NodeId server : run.cluster().topology().ListGroupMembers(PartitionId(0))) {
    run.cluster().Pause(server, runtime::kDefaultScoreTimeout + 50ms);
  }
  run.FinishLoad(2500ms);
  EXPECT_GT(client.CountAnswers(StatusCode::kUnavailable), 0);
  EXPECT_EQ(client.CountAnswers(StatusCode::kResourceExhausted), 0);
}

TEST(PassingLoadTest, IdlenessEndsAnOverload) {
  for (const uint32_t row_count : {50, 200}) {
    for (const Duration idle_duration : {500ms, 30'000ms}) {
      LoadedCluster run;
      const Client& flood =
          run.AddClient({.rows_per_second = 3 * kPassingRate, .row_count = row_count});
      run.FinishLoad(1s);
      ASSERT_GT(flood.CountAnswers(StatusCode::kResourceExhausted), 0);
      run.scheduler().RunFor(idle_duration);
      const Client& burst =
          run.AddClient({.window = 40, .row_count = row_count, .connection_count = 1});
      run.FinishLoad(0s);
      EXPECT_EQ(burst.CountAnswers(StatusCode::kOk), 40) << row_count;
    }
  }
}

// Each test adds one demanding client beside live scores and a live producer.
class IsolationTest : public testing::Test {
 protected:
  static constexpr Duration kDuration = 3s;

  IsolationTest() { run_.scheduler().RunFor(500ms); }

  const Client& RunWithClient(ClientOptions options, Duration duration = kDuration) {
    const std::string view = run_.cluster().decision().record().view();
    const Client& client = run_.AddClient(std::move(options));
    EXPECT_FALSE(run_.scheduler().RunUntil(
        [&] { return run_.cluster().decision().record().view() != view; }, duration));
    run_.FinishLoad(0s);
    EXPECT_LT(scorer_.GetMissShare(), kMaxMissShare);
    EXPECT_EQ(producer_.CountAnswers(StatusCode::kOk), producer_.exchanges.size());
    return client;
  }

  LoadedCluster run_{{.steps = {.max_batch_visit_count = 80'000'000}}};
  const Client& scorer_ = run_.AddClient({.rows_per_second = kModerateRate});
  const Client& producer_ = AddProducer(run_);
};

TEST_F(IsolationTest, OneConnectionOffersTwiceTheCapacity) {
  const Client& client =
      RunWithClient({.rows_per_second = 2 * LoadedCluster::kCapacity, .connection_count = 1}, 10s);
  EXPECT_GT(client.row_count, 0.25 * LoadedCluster::kCapacity * 10);
}

// As `neurocut score` sends them.
TEST_F(IsolationTest, FileScoringUsesTheIdleCapacity) {
  const Client& client = RunWithClient({.window = 8, .row_count = 250, .connection_count = 1});
  EXPECT_EQ(client.CountAnswers(StatusCode::kOk), client.exchanges.size());
  EXPECT_GT(client.row_count, 0.4 * LoadedCluster::kCapacity * ToSeconds(kDuration));
}

TEST_F(IsolationTest, ScoresWithLargeInputValues) {
  EXPECT_GT(RunWithClient({.window = 8, .input_value = 1000}).row_count, 0);
}

// They take no capacity while they wait, and then reach admission in one burst.
TEST_F(IsolationTest, RequestsThatWaitForOneVersion) {
  constexpr int kRequestCount = 2000;
  int reply_count = 0;
  runtime::ScoreRequest request = run_.MakeScoreRequest({.row_count = 10});
  request.connection_id = ~uint64_t{0};
  request.min_version = Version(run_.cluster().decision().record().version() + 5);
  run_.cluster().CallGateway(run_.gateway(), [&](runtime::GatewayService& service) {
    for (int index = 0; index < kRequestCount; ++index) {
      service.Score(request, [&](const auto&) { ++reply_count; });
    }
  });
  RunWithClient({});
  EXPECT_EQ(reply_count, kRequestCount);
}

// The costly connection sends most requests, for long enough to move a median of all requests.
void ExpectCostlyRowsToDelayNoOthers(ClientOptions options, Duration duration) {
  LoadedCluster run;
  const Client& scorer = run.AddClient({.rows_per_second = 50, .connection_count = 1});
  run.scheduler().RunFor(500ms);
  options.connection_count = 1;
  const Client& client = run.AddClient(std::move(options));
  run.FinishLoad(duration);
  EXPECT_LT(scorer.GetMissShare(), kMaxMissShare);
  EXPECT_GT(client.row_count, 0);
}

TEST(CostlyRowsTest, LargeValuesOfOneConnectionStayBulk) {
  ExpectCostlyRowsToDelayNoOthers({.window = 64, .input_value = 1000}, 2s);
}

TEST(CostlyRowsTest, LargeValuesOfModerateWorkDelayNoOthers) {
  ExpectCostlyRowsToDelayNoOthers({.window = 64, .input_value = 2.5}, 2s);
}

// A row with values of 2.5 has 5 standard rows of work, and one with values of 1,000 has 10.
TEST(CostlyRowsTest, OnlyMeasuredWorkMakesLargeValuesBulk) {
  for (const float input_value : {2.5F, 1000.0F}) {
    LoadedCluster run;
    run.AddClient({.rows_per_second = 200, .input_value = input_value, .connection_count = 1});
    run.scheduler().RunFor(1s);
    run.AddClient({.rows_per_second = 40, .connection_count = 1});
    run.scheduler().RunFor(1s);
    bool has_bulk_pass = false;
    run.cluster().set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      has_bulk_pass |=
          message.has_stage_request() && message.stage_request().pass_class() == wire::BULK_SCORING;
      return true;
    });
    run.FinishLoad(500ms);
    EXPECT_EQ(has_bulk_pass, input_value == 1000);
  }
}

TEST(CostlyRowsTest, FieldsThatShareAnInputLeaveARowLive) {
  LoadedCluster run;
  run.AddClient({.rows_per_second = 500});
  run.scheduler().RunFor(500ms);
  std::vector<model::Input> inputs(48);
  for (uint32_t index = 0; index < 48; ++index) inputs[index] = {std::max(index, 2U), 1};
  model::RowBatch rows;
  ASSERT_TRUE(rows.AppendRow(inputs, /*input_neuron_count=*/48).ok());
  const runtime::ScoreRequest request{
      .rows = rows.Encode(), .row_count = 1, .max_input_magnitude = rows.GetMaxMagnitude()};
  run.cluster().set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    EXPECT_NE(message.stage_request().pass_class(), wire::BULK_SCORING);
    return true;
  });
  bool is_served = false;
  run.cluster().CallGateway(run.gateway(), [&](runtime::GatewayService& service) {
    service.Score(request, [&](const auto& reply) { is_served = reply.ok(); });
  });
  run.FinishLoad(200ms);
  EXPECT_TRUE(is_served);
}

TEST(CostlyRowsTest, SingleWideRowsAreBulk) {
  for (const uint32_t inputs_per_field : {100, 200}) {
    SCOPED_TRACE(inputs_per_field);
    ExpectCostlyRowsToDelayNoOthers({.window = 32, .inputs_per_field = inputs_per_field}, 1s);
  }
}

TEST_F(IsolationTest, CostlyScoresThatAreNotPredicted) {
  EXPECT_GT(RunWithClient({.window = 8, .input_value = 1.9F}).row_count, 0);
}

TEST_F(IsolationTest, LargeValuesOfModerateWork) {
  EXPECT_GT(RunWithClient({.window = 8, .input_value = 2.5}).row_count, 0);
}

TEST_F(IsolationTest, BatchOverTheWorkBudget) {
  const Client& client =
      RunWithClient({.window = 1, .row_count = 600, .producer_id = "costly", .input_value = 1000});
  EXPECT_EQ(client.exchanges.front().code, StatusCode::kOutOfRange);
}

TEST_F(IsolationTest, LargeBatches) {
  const Client& client = RunWithClient({.window = 2, .row_count = 4000, .producer_id = "large"});
  EXPECT_EQ(client.CountAnswers(StatusCode::kOk), client.exchanges.size());
}

TEST_F(IsolationTest, BackfillIsRefusedBeforeItReachesTheLog) {
  size_t written_count = 0;
  run_.cluster().set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
    written_count +=
        std::ranges::count_if(message.outcomes().outcomes(), &wire::Outcome::is_backlog_full);
    return true;
  });
  const Client& client =
      RunWithClient({.rows_per_second = 100'000, .row_count = 100, .producer_id = "backfill"});
  EXPECT_LT(written_count, client.CountAnswers(StatusCode::kResourceExhausted) / 10);
  EXPECT_EQ(producer_.GetShare([](const Exchange& exchange) { return exchange.latency > 2s; }), 0);
}

TEST(CostlyBatchTest, RouterCancelsTheTraceOfEachPassOverItsBudget) {
  LoadedCluster run({.steps = {.training_pass_size = 64}});
  int cancellation_count = 0;
  int over_budget_count = 0;
  run.cluster().set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
    cancellation_count += message.stage_request().is_cancellation() ? 1 : 0;
    over_budget_count += message.pass_report().outcome() == wire::PassReport::OVER_BUDGET ? 1 : 0;
    return true;
  });
  const Client& client =
      run.AddClient({.window = 1, .row_count = 100, .producer_id = "costly", .input_value = 1000});
  run.FinishLoad(0s);
  EXPECT_EQ(client.exchanges.front().code, StatusCode::kOk);
  EXPECT_GT(over_budget_count, 0);
  EXPECT_EQ(cancellation_count, over_budget_count);
}

double MeasureSlowShareBesideLargeRequests(uint64_t seed) {
  LoadedCluster run({}, seed);
  const Client& large = run.AddClient({.window = 2, .row_count = 5000});
  const Client& small = run.AddClient({.rows_per_second = 650, .row_count = 65});
  run.FinishLoad(3s);
  EXPECT_EQ(large.CountAnswers(StatusCode::kOk), large.exchanges.size());
  EXPECT_GE(large.row_count, 20'000);
  return small.GetShare([](const Exchange& exchange) { return exchange.latency > 300ms; });
}

TEST(BulkScoringTest, LargeRequestsFillAnIdleClusterAndLetSmallOnesPass) {
  EXPECT_EQ(MeasureSlowShareBesideLargeRequests(simulation::GetFirstSeed()), 0);
  EXPECT_EQ(MeasureSlowShareBesideLargeRequests(90'019), 0);
}

// The pipeline would otherwise have to score the overtaking requests again.
TEST(BulkScoringTest, OnlyOtherPipelinesOvertakeALargeRequest) {
  LoadedCluster run;
  AddProducer(run);
  const std::stop_source pipeline;
  const std::stop_source other_pipeline;
  std::deque<Version> versions;
  const auto send_request = [&](const std::stop_source& source, uint32_t row_count) {
    runtime::ScoreRequest request = run.MakeScoreRequest({.row_count = row_count});
    request.cancellation = source.get_token();
    Version& version = versions.emplace_back();
    run.cluster().CallGateway(run.gateway(), [&version, request](runtime::GatewayService& service) {
      service.Score(request, [&version](const auto& reply) { version = reply->current.version; });
    });
  };
  run.scheduler().RunFor(500ms);
  for (int index = 0; index < 40; ++index) send_request(pipeline, index % 2 == 0 ? 200 : 1);
  send_request(other_pipeline, 1);
  run.FinishLoad(2s);
  const Version other_version = versions.back();
  EXPECT_NE(other_version, Version());
  EXPECT_LT(other_version, versions[38]);
  EXPECT_GT(versions[39], other_version);
}

TEST(BulkScoringTest, CancelledAndExpiredRequestsStopTheirPasses) {
  for (const StatusCode expected_code : {StatusCode::kCancelled, StatusCode::kUnavailable}) {
    LoadedCluster run;
    size_t reply_count = 0;
    run.cluster().set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      reply_count += message.has_stage_reply() ? 1 : 0;
      return true;
    });
    std::stop_source cancellation;
    runtime::ScoreRequest request = run.MakeScoreRequest({.row_count = 10'000});
    request.cancellation = cancellation.get_token();
    if (expected_code == StatusCode::kUnavailable) request.timeout = 20ms;
    StatusCode code = StatusCode::kUnknown;
    run.cluster().CallGateway(run.gateway(), [&](runtime::GatewayService& service) {
      service.Score(request, [&](const auto& reply) { code = reply.status().code(); });
    });
    run.scheduler().RunFor(30ms);
    cancellation.request_stop();
    run.FinishLoad(2s);
    EXPECT_EQ(code, expected_code);
    // The request has 63 passes, of which 3 run at a time.
    EXPECT_LE(reply_count, expected_code == StatusCode::kCancelled ? 6 : 3);
  }
}

}  // namespace
}  // namespace neurocut::scoring
