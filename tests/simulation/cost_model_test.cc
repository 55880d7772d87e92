#include "tests/simulation/cost_model.h"

#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

// Equal machines without stalls.
CostModel MakeUniformCosts() {
  return {.event_loop = {10us, 2},
          .network = {30us, 4},
          .wakeup_cost = 50us,
          .nanoseconds_per_visit = 10,
          .nanoseconds_per_gradient = 200,
          .nanoseconds_per_change = 40,
          .max_speed_ratio = 1,
          .mean_stall_interval = 0s};
}

TEST(SimulatedCpuTest, ThreadsQueueOnOneCoreAndOverlapOnTwo) {
  const CostModel costs = MakeUniformCosts();
  for (const bool has_network_core : {false, true}) {
    Scheduler scheduler(1, nullptr);
    SimulatedCpu cpu(scheduler, costs, has_network_core);
    EXPECT_EQ(cpu.ChargeMessage(Thread::kEventLoop, 1000), TimePoint(50us + 12us));
    EXPECT_EQ(cpu.ChargeMessage(Thread::kNetwork, 1000),
              TimePoint((has_network_core ? 50us : 62us) + 34us));
  }
}

TEST(SimulatedCpuTest, ChargesEachKindOfWork) {
  const CostModel costs = MakeUniformCosts();
  Scheduler scheduler(1, nullptr);
  SimulatedCpu cpu(scheduler, costs, /*has_network_core=*/false);
  cpu.ChargeWork({.visit_count = 100, .gradient_count = 100, .change_count = 100});
  EXPECT_EQ(cpu.GetEventLoopTime({.visit_count = 200}), TimePoint(50us + 25us + 2us));
  EXPECT_EQ(cpu.TakeUsage().event_loop_time, 75us);
}

TEST(SimulatedCpuTest, SpeedsAndStallsFollowTheModel) {
  const CostModel costs{.max_speed_ratio = 4,
                        .mean_stall_interval = 100ms,
                        .min_stall_duration = 10ms,
                        .max_stall_duration = 10ms};
  std::vector<double> slowdowns;
  for (uint64_t seed = 1; seed <= 50; ++seed) {
    Scheduler scheduler(seed, nullptr);
    SimulatedCpu cpu(scheduler, costs, /*has_network_core=*/true);
    slowdowns.push_back(cpu.slowdown());
    const TimePoint end_time = cpu.ChargeTime(Thread::kEventLoop, 1000s);
    EXPECT_NEAR(ToSeconds(end_time.time_since_epoch()) / cpu.slowdown(), 1100, 10);
    EXPECT_EQ(cpu.ChargeTime(Thread::kNetwork, 1000s), end_time);
  }
  EXPECT_NEAR(std::ranges::max(slowdowns) / std::ranges::min(slowdowns), 3.6, 0.4);
}

TEST(SimulatedCpuTest, OnlyIdleThreadsWaitForTheWakeupDelay) {
  const CostModel costs = MakeUniformCosts();
  Scheduler scheduler(1, nullptr);
  SimulatedCpu cpu(scheduler, costs, /*has_network_core=*/false);
  cpu.set_mean_wakeup_delay(1ms);
  Duration delay_sum{};
  for (int index = 0; index < 10'000; ++index) {
    delay_sum += cpu.DrawStartTime(TimePoint(2s), TimePoint(1s)) - TimePoint(2s);
  }
  EXPECT_NEAR(ToSeconds(delay_sum), 10, 0.5);
  const TimePoint start_time = cpu.WakeEventLoop();
  EXPECT_GT(start_time, TimePoint(50us));
  EXPECT_EQ(cpu.ChargeTime(Thread::kNetwork, 1ms), start_time + 1ms);
}

TEST(SimulatedLinksTest, OnlyKeptLinksReopenAfterARestart) {
  SimulatedLinks links(3);
  EXPECT_TRUE(links.DialLink(NodeId(0), NodeId(1), TimePoint(1s)));
  EXPECT_FALSE(links.DialLink(NodeId(1), NodeId(0), TimePoint(2s)));
  EXPECT_EQ(links.GetOpenTime(NodeId(1), NodeId(0)), TimePoint(1s));
  links.KeepConnected(NodeId(2), std::array{NodeId(0)}, TimePoint(2s));
  links.ResetLinks(NodeId(0), TimePoint(3s));
  EXPECT_EQ(links.GetOpenTime(NodeId(0), NodeId(1)), kDistantFuture);
  EXPECT_EQ(links.GetOpenTime(NodeId(0), NodeId(2)), TimePoint(3s));
}

TEST(CostModelTest, ChargesAllWorkAndKeepsEveryPromise) {
  RunScenario(
      {.costs = CostModel()},
      [](Simulation& run) {
        runtime::WorkCounters total;
        for (const NodeId node : run.cluster.ListNodes()) {
          const runtime::WorkCounters expected = run.cluster.GetNode(node).GetWorkCounters();
          const CpuUsage usage = run.cluster.GetMachine(node).cpu->TakeUsage();
          EXPECT_EQ(usage.work, expected);
          EXPECT_GT(usage.network_time, 0ns);
          total += expected;
        }
        EXPECT_GT(total.visit_count, 0);
        EXPECT_GT(total.gradient_count, 0);
        EXPECT_GT(total.change_count, 0);
        run.LoseAllPower(1s);
      },
      2, [](uint64_t) { return MakeDenseModel(3, 8); });
}

Duration MeasureMaxScoreLatency(const CostModel& costs) {
  Duration latency{};
  RunScenario(
      {.costs = costs},
      [&](Simulation& run) {
        run.scheduler.RunFor(1s);
        latency = run.clients.counters().max_score_latency;
      },
      1, [](uint64_t) { return MakeDenseModel(3, 8); });
  return latency;
}

TEST(CostModelTest, MessagesBytesAndVisitsEachDelayScores) {
  const Duration base_latency = MeasureMaxScoreLatency(MakeUniformCosts());
  std::vector<CostModel> variants(3, MakeUniformCosts());
  variants[0].network.per_message = 1ms;
  variants[1].event_loop.nanoseconds_per_byte = 5000;
  variants[2].nanoseconds_per_visit = 100'000;
  for (const CostModel& costs : variants)
    EXPECT_GT(MeasureMaxScoreLatency(costs), 2 * base_latency);
}

}  // namespace
}  // namespace neurocut::simulation
