#include "scoring/admission_controller.h"

#include <gtest/gtest.h>

#include <array>
#include <map>
#include <ranges>
#include <tuple>
#include <utility>

#include "base/random.h"
#include "runtime/gateway_service.h"
#include "tests/simulation/seeds.h"

namespace neurocut::scoring {
namespace {

using simulation::ListSeeds;

// A queue with a fixed capacity, followed by a delay. It starts one pass each millisecond, for
// each gateway. The passes of gateway i take a further i / 2 ms.
class QueueModel {
 public:
  struct Conditions {
    double offered_rate = 0;
    double capacity = 20'000;
    Duration delay{};              // Each pass takes up to 30% longer.
    double stall_probability = 0;  // Of a further 60 ms for a pass.
    bool is_cluster_stalled = false;
    bool is_client_stalled = false;  // Its requests arrive together after the stall.
  };
  struct Result {
    double throughput = 0;
    double miss_share = 0;  // Of the admitted requests.
    uint64_t refused_count = 0;
  };

  explicit QueueModel(size_t gateway_count = 1, uint64_t seed = 1)
      : gateways_(gateway_count, AdmissionController(tuning_)), random_(seed) {}

  // No server then reports the queue.
  void MoveQueueToLink() { is_queue_in_link_ = true; }

  Result RunFor(Duration duration, const Conditions& conditions) {
    Result result;
    double admitted_count = 0;
    double miss_count = 0;
    for (const TimePoint end_time = now_ + duration; now_ < end_time; now_ += 1ms) {
      if (!conditions.is_cluster_stalled) {
        cluster_time_ += 1ms;
        FinishPasses();
      }
      unsent_count_ +=
          conditions.offered_rate < 1000
              ? static_cast<uint64_t>(random_.DrawBool(conditions.offered_rate / 1000))
              : random_.DrawBelow(static_cast<uint64_t>(conditions.offered_rate / 500) + 1);
      if (conditions.is_client_stalled) continue;
      for (size_t gateway_index = 0; gateway_index < gateways_.size(); ++gateway_index) {
        const uint64_t offered_count = unsent_count_ / (gateways_.size() - gateway_index);
        unsent_count_ -= offered_count;
        std::vector<AdmissionController::Ticket> tickets;
        for (uint64_t index = 0; index < offered_count; ++index) {
          const auto ticket = gateways_[gateway_index].Admit(
              now_, /*connection_id=*/gateway_index, /*size=*/1, runtime::kDefaultScoreTimeout);
          if (ticket) tickets.push_back(*ticket);
        }
        const auto row_count = static_cast<uint32_t>(tickets.size());
        result.refused_count += offered_count - row_count;
        const Duration queue_delay = std::max(idle_time_ - cluster_time_, 0ns);
        idle_time_ = std::max(idle_time_, cluster_time_) +
                     std::chrono::duration_cast<Duration>(1s * (row_count / conditions.capacity));
        const Duration stall = random_.DrawBool(conditions.stall_probability) ? 60ms : 0ms;
        const TimePoint answer_time =
            idle_time_ + conditions.delay +
            Duration(random_.DrawBelow(conditions.delay.count() * 3 / 10)) + stall +
            static_cast<int64_t>(gateway_index) * 500us;
        AdmissionController::Delays delays{queue_delay, conditions.delay};
        if (is_queue_in_link_) delays = {.transit = queue_delay + conditions.delay};
        passes_.emplace(answer_time, Pass{std::move(tickets), delays});
        admitted_count += row_count;
        if (answer_time - cluster_time_ >= 50ms) miss_count += row_count;
      }
    }
    result.throughput = admitted_count / ToSeconds(duration);
    result.miss_share = miss_count / admitted_count;
    return result;
  }

 private:
  struct Pass {
    std::vector<AdmissionController::Ticket> tickets;
    AdmissionController::Delays delays;
  };

  void FinishPasses() {
    for (; !passes_.empty() && passes_.begin()->first <= cluster_time_;
         passes_.erase(passes_.begin())) {
      const Pass& pass = passes_.begin()->second;
      for (const AdmissionController::Ticket& ticket : pass.tickets) {
        gateways_[ticket.connection_id].Release(now_, ticket, AdmissionController::Outcome::kServed,
                                                pass.delays);
      }
    }
    for (AdmissionController& gateway : gateways_) gateway.UpdateEstimates(now_);
  }

  const runtime::Tuning tuning_;
  std::vector<AdmissionController> gateways_;
  Random random_;
  bool is_queue_in_link_ = false;
  uint64_t unsent_count_ = 0;
  TimePoint now_{1000s};
  TimePoint cluster_time_;  // Stops during a stall. The following times are on this clock.
  TimePoint idle_time_;
  std::multimap<TimePoint, Pass> passes_;  // By answer time.
};

// The parameters are the seed and the latency of an idle cluster.
class AdmissionControllerTest : public testing::TestWithParam<std::tuple<uint64_t, Duration>> {
 protected:
  static constexpr double kPassingRate = 16'000;
  static constexpr double kLightRate = 100;

  QueueModel::Result RunFor(Duration duration, QueueModel::Conditions conditions) {
    conditions.delay += std::get<Duration>(GetParam());
    return model_.RunFor(duration, conditions);
  }

  // Returns the count of refusals.
  uint64_t StallAndResume(double offered_rate, Duration stall_duration, Duration run_duration,
                          bool is_client_stalled) {
    const uint64_t refused_count = RunFor(stall_duration, {.offered_rate = offered_rate,
                                                           .is_cluster_stalled = true,
                                                           .is_client_stalled = is_client_stalled})
                                       .refused_count;
    return refused_count + RunFor(run_duration, {offered_rate}).refused_count;
  }

  QueueModel model_{/*gateway_count=*/1, std::get<uint64_t>(GetParam())};
};

TEST_P(AdmissionControllerTest, OverloadKeepsLatencyAndThroughput) {
  EXPECT_EQ(RunFor(5s, {kPassingRate}).refused_count, 0);
  RunFor(1s, {3 * kPassingRate});
  for (int window = 0; window < 30; ++window) {
    const QueueModel::Result result = RunFor(10s, {3 * kPassingRate});
    EXPECT_LT(result.miss_share, 0.01);
    EXPECT_GT(result.throughput, 0.9 * kPassingRate);
  }
  RunFor(2s, {kPassingRate});
  EXPECT_EQ(RunFor(10s, {kPassingRate}).refused_count, 0);
}

TEST_P(AdmissionControllerTest, BriefSpareCapacityDoesNotEndTheLimit) {
  RunFor(5s, {kPassingRate / 2});
  RunFor(10s, {1.5 * kPassingRate});
  RunFor(4s, {.offered_rate = 1.5 * kPassingRate, .capacity = 40'000});
  EXPECT_GT(RunFor(300ms, {1.5 * kPassingRate}).refused_count, 0);
}

TEST_P(AdmissionControllerTest, StallOfTheClientsDoesNotEndAnOverload) {
  for (const Duration duration : {30ms, 60ms, 120ms, 180ms}) {
    RunFor(5s, {3 * kPassingRate});
    // The last answers come during the stall, and update the estimates.
    const QueueModel::Conditions stall = {
        .offered_rate = 3 * kPassingRate, .is_cluster_stalled = true, .is_client_stalled = true};
    RunFor(duration, stall);
    RunFor(10ms, {.offered_rate = 3 * kPassingRate, .is_client_stalled = true});
    EXPECT_GT(RunFor(1ms, {3 * kPassingRate}).refused_count, 2 * kPassingRate * ToSeconds(duration))
        << ToSeconds(duration);
  }
}

TEST_P(AdmissionControllerTest, SlightOverloadIsDetectedWithinSeconds) {
  RunFor(5s, {kPassingRate});
  EXPECT_GT(RunFor(4s, {21'000}).refused_count, 0);
  EXPECT_LT(RunFor(10s, {21'000}).miss_share, 0.01);
}

TEST_P(AdmissionControllerTest, OverloadFromTheFirstRequest) {
  RunFor(5s, {3 * kPassingRate});
  const QueueModel::Result result = RunFor(10s, {3 * kPassingRate});
  EXPECT_LT(result.miss_share, 0.01);
  EXPECT_GT(result.throughput, 0.9 * kPassingRate);
}

TEST_P(AdmissionControllerTest, PauseOfAServerCausesNoRefusal) {
  RunFor(5s, {kPassingRate});
  EXPECT_EQ(RunFor(100ms, {.offered_rate = kPassingRate, .delay = 150ms}).refused_count, 0);
  EXPECT_EQ(
      RunFor(2s, {.offered_rate = kPassingRate, .capacity = kPassingRate, .stall_probability = 0.3})
          .refused_count,
      0);
  EXPECT_EQ(RunFor(5s, {kPassingRate}).refused_count, 0);
}

TEST_P(AdmissionControllerTest, StallAtAPassingLoadCausesNoRefusal) {
  RunFor(1s, {kPassingRate});
  for (const bool is_client_stalled : {false, true}) {
    for (const Duration duration : {100ms, 200ms, 400ms, 800ms, 1500ms}) {
      EXPECT_EQ(StallAndResume(kPassingRate, duration, 10s, is_client_stalled), 0)
          << ToSeconds(duration);
    }
  }
}

// The requests of the other clients divide the stall into gaps, and the burst takes 100 ms.
TEST_P(AdmissionControllerTest, StallOfMostClientsCausesNoRefusal) {
  RunFor(1s, {kPassingRate});
  for (int index = 0; index < 20; ++index) {
    RunFor(49ms, {});
    RunFor(1ms, {.offered_rate = 3000});
  }
  EXPECT_EQ(RunFor(100ms, {10 * kPassingRate}).refused_count, 0);
  EXPECT_EQ(RunFor(10s, {kPassingRate}).refused_count, 0);
}

TEST_P(AdmissionControllerTest, TimerAtAPassingLoadCausesNoRefusal) {
  for (const Duration period : {25ms, 40ms, 100ms, 250ms, 1000ms}) {
    for (int index = 0; index < 20; ++index) {
      RunFor(period - 1ms, {.offered_rate = kPassingRate / 2, .is_client_stalled = true});
      ASSERT_EQ(RunFor(1ms, {kPassingRate / 2}).refused_count, 0) << ToSeconds(period);
    }
  }
}

TEST_P(AdmissionControllerTest, RepeatedStallsAtALightLoadCauseNoRefusal) {
  Random random(2);
  for (int index = 0; index < 1000; ++index) {
    const Duration stall_duration = 100ms + 1ms * random.DrawBelow(index % 4 == 0 ? 1400 : 200);
    const Duration run_duration = 50ms + 1ms * random.DrawBelow(100);
    ASSERT_EQ(StallAndResume(kLightRate, stall_duration, run_duration, random.DrawBool(0.5)), 0)
        << index;
  }
}

TEST_P(AdmissionControllerTest, StallOfASlowClusterAtALightLoadCausesNoRefusal) {
  RunFor(200ms, {kLightRate});
  for (const Duration duration : {500ms, 3500ms, 20'000ms}) {
    EXPECT_EQ(RunFor(duration, {.offered_rate = kLightRate, .delay = 200ms}).refused_count, 0);
    EXPECT_EQ(StallAndResume(kLightRate, 1s, 100ms, /*is_client_stalled=*/false), 0);
  }
}

TEST_P(AdmissionControllerTest, OccasionalMaximaOfTheBacklogCauseNoRefusal) {
  RunFor(500ms, {kLightRate});
  for (const Duration delay : {100ms, 140ms, 100ms, 180ms, 100ms, 220ms, 100ms, 260ms}) {
    EXPECT_EQ(RunFor(1s, {.offered_rate = 3000, .delay = delay}).refused_count, 0);
  }
}

TEST_P(AdmissionControllerTest, BriefLossOfAThirdOfTheCapacityCausesNoRefusal) {
  RunFor(5s, {kPassingRate});
  EXPECT_EQ(RunFor(2s, {.offered_rate = kPassingRate, .capacity = 13'333}).refused_count, 0);
  EXPECT_EQ(RunFor(5s, {kPassingRate}).refused_count, 0);
}

TEST_P(AdmissionControllerTest, LightLoadAboveTheCapacityIsAnOverload) {
  const QueueModel::Conditions overload{.offered_rate = 3 * kLightRate, .capacity = kLightRate};
  EXPECT_GT(RunFor(1500ms, overload).refused_count, 0);
  RunFor(10s, overload);
  EXPECT_NEAR(RunFor(10s, overload).throughput, kLightRate, 0.1 * kLightRate);
}

TEST_P(AdmissionControllerTest, StallsThatNoLimitRemovesDoNotLatchTheLimit) {
  const QueueModel::Conditions passing{.offered_rate = kPassingRate, .stall_probability = 0.05};
  RunFor(5s, passing);
  const QueueModel::Conditions overload{.offered_rate = 3 * kPassingRate,
                                        .stall_probability = 0.05};
  RunFor(30s, overload);
  EXPECT_GT(RunFor(10s, overload).throughput, 0.4 * kPassingRate);
  RunFor(2s, passing);
  EXPECT_EQ(RunFor(10s, passing).refused_count, 0);
}

TEST_P(AdmissionControllerTest, SlowStartDoesNotLatchTheLimit) {
  EXPECT_GT(RunFor(1s, {.offered_rate = kPassingRate, .capacity = 5'000}).refused_count, 0);
  const QueueModel::Conditions passing{.offered_rate = kPassingRate, .stall_probability = 0.008};
  RunFor(4s, passing);
  EXPECT_EQ(RunFor(10s, passing).refused_count, 0);
}

TEST_P(AdmissionControllerTest, LateTailWithoutAQueueIsNoLastingOverload) {
  RunFor(5s, {kPassingRate / 3});
  const QueueModel::Conditions late{.offered_rate = kPassingRate, .stall_probability = 0.3};
  RunFor(2s, late);
  EXPECT_EQ(RunFor(10s, late).refused_count, 0);
}

TEST_P(AdmissionControllerTest, LostCapacityIsAnOverload) {
  RunFor(5s, {kPassingRate});
  const QueueModel::Conditions halved{.offered_rate = kPassingRate, .capacity = 10'000};
  RunFor(10s, halved);
  const QueueModel::Result result = RunFor(10s, halved);
  EXPECT_LT(result.miss_share, 0.01);
  EXPECT_GT(result.throughput, 0.8 * halved.capacity);
}

TEST_P(AdmissionControllerTest, SlowerNetworkIsNotAnOverloadForLong) {
  RunFor(5s, {kPassingRate});
  const QueueModel::Conditions slow{.offered_rate = kPassingRate, .delay = 60ms};
  RunFor(30s, slow);
  EXPECT_EQ(RunFor(10s, slow).refused_count, 0);
}

TEST_P(AdmissionControllerTest, SaturatedLinkIsAnOverload) {
  model_.MoveQueueToLink();
  EXPECT_EQ(RunFor(5s, {kPassingRate}).refused_count, 0);
  RunFor(1s, {3 * kPassingRate});
  const QueueModel::Result result = RunFor(20s, {3 * kPassingRate});
  EXPECT_GT(result.throughput * (1 - result.miss_share), 0.95 * kPassingRate);
  RunFor(1s, {kPassingRate});
  EXPECT_EQ(RunFor(5s, {kPassingRate}).refused_count, 0);
}

TEST_P(AdmissionControllerTest, LinkThatSaturatesInAnOverloadDoesNotRaiseTheBaseLatency) {
  RunFor(3s, {3 * kPassingRate});
  model_.MoveQueueToLink();
  // The link's queue counts only once it exceeds the drift, which makes some answers late.
  EXPECT_LT(RunFor(2s, {3 * kPassingRate}).miss_share, 0.25);
  EXPECT_LT(RunFor(5s, {3 * kPassingRate}).miss_share, 0.01);
}

TEST_P(AdmissionControllerTest, NetworkThatSlowsInAnOverloadDoesNotLatchTheLimit) {
  RunFor(5s, {3 * kPassingRate});
  const QueueModel::Conditions slow{.offered_rate = kPassingRate, .delay = 60ms};
  RunFor(5s, slow);
  EXPECT_EQ(RunFor(5s, slow).refused_count, 0);
}

TEST_P(AdmissionControllerTest, SlowHostsCauseNoRefusalFromTheFirstRequest) {
  Random random(std::get<uint64_t>(GetParam()));
  for (int index = 0; index < 100; ++index) {
    const Duration delay = 30ms + 1ms * random.DrawBelow(130);
    ASSERT_EQ(RunFor(100ms, {kPassingRate, 10 * kPassingRate, delay}).refused_count, 0) << index;
  }
}

TEST_P(AdmissionControllerTest, StallSoonAfterAnOverloadCausesNoRefusal) {
  RunFor(10s, {3 * kPassingRate});
  RunFor(1s, {kPassingRate});
  EXPECT_EQ(StallAndResume(kPassingRate, 300ms, 3s, /*is_client_stalled=*/false), 0);
}

INSTANTIATE_TEST_SUITE_P(IdleLatencies, AdmissionControllerTest,
                         testing::Combine(ListSeeds(30), testing::Values(3ms, 27ms)));
INSTANTIATE_TEST_SUITE_P(RegressionSeeds, AdmissionControllerTest,
                         testing::Combine(testing::Values(5021, 6167), testing::Values(27ms)));

// The parameter is the least delay of a pass. The means are 20, 30 and 40 ms.
class NoisyNetworkTest : public testing::TestWithParam<Duration> {
 protected:
  static constexpr double kCapacity = 10'000;
  static constexpr double kPassingRate = 7'000;
  static constexpr int kSeedCount = 30;

  struct Seeds {
    uint64_t noise = 0;
    uint64_t model = ~noise;
  };

  static std::vector<Seeds> PairSeeds(const auto& noise_seeds) {
    std::vector<Seeds> pairs;
    for (const uint64_t seed : noise_seeds) pairs.push_back({seed});
    return pairs;
  }

  // Each set must meet the limits by itself. The first varies only the noise.
  static std::array<std::vector<Seeds>, 4> ListSeedSets() {
    std::vector<Seeds> fixed_model_seeds(20);
    for (uint64_t seed = 0; Seeds & seeds : fixed_model_seeds)
      seeds = {.noise = seed++, .model = 1};
    return {fixed_model_seeds, PairSeeds(ListSeeds(kSeedCount)),
            PairSeeds(testing::Range<uint64_t>(70'001, 70'001 + kSeedCount)),
            PairSeeds(testing::Range<uint64_t>(2023, 2023 + kSeedCount))};
  }

  // The delay drifts by a third. The cluster, or the gateway with it, also stalls for 2 to 64 ms
  // about four times a second. Returns the refused share of the requests.
  static double RunWithNoise(QueueModel& model, Random& random, Duration duration,
                             double offered_rate) {
    uint64_t refused_count = 0;
    Duration elapsed{};
    while (elapsed < duration) {
      const bool is_stalled = random.DrawBool(0.2);
      const Duration period = is_stalled ? 2ms * (1 << random.DrawBelow(6)) : 50ms;
      const QueueModel::Conditions conditions{
          .offered_rate = offered_rate,
          .capacity = kCapacity,
          .delay = GetParam() * static_cast<int>(58 + random.DrawBelow(58)) / 100,
          .stall_probability = 0.03,
          .is_cluster_stalled = is_stalled,
          .is_client_stalled = is_stalled && random.DrawBool(0.5)};
      refused_count += model.RunFor(period, conditions).refused_count;
      elapsed += period;
    }
    return static_cast<double>(refused_count) / offered_rate / ToSeconds(elapsed);
  }

  struct RefusedShares {
    double mean_of_passing_load = 0;
    double max_of_overload = 0;
  };

  // For each seed, runs a passing load before and after three times that load.
  static RefusedShares MeasureRefusedShares(const std::vector<Seeds>& seeds) {
    RefusedShares shares;
    double passing_share_sum = 0;
    int passing_run_count = 0;
    for (const auto [seed, model_seed] : seeds) {
      QueueModel model(/*gateway_count=*/1, model_seed);
      Random random(seed);
      RunWithNoise(model, random, 2s, kPassingRate);
      passing_share_sum += RunWithNoise(model, random, 10s, kPassingRate);
      shares.max_of_overload =
          std::max(shares.max_of_overload, RunWithNoise(model, random, 10s, 3 * kPassingRate));
      RunWithNoise(model, random, 1s, kPassingRate);
      passing_share_sum += RunWithNoise(model, random, 10s, kPassingRate);
      passing_run_count += 2;
    }
    shares.mean_of_passing_load = passing_share_sum / passing_run_count;
    return shares;
  }

  // Every 2 s, the cluster stalls or is slow for 200 to 300 ms. Returns the count of refusals.
  static uint64_t RunWithStalls(QueueModel& model, Random& random, int stall_count) {
    uint64_t refused_count = 0;
    for (int index = 0; index < stall_count; ++index) {
      const QueueModel::Conditions stall{.offered_rate = kPassingRate,
                                         .capacity = kCapacity,
                                         .delay = 40ms + 1ms * random.DrawBelow(60),
                                         .is_cluster_stalled = random.DrawBool(0.5)};
      refused_count += model.RunFor(200ms + 1ms * random.DrawBelow(100), stall).refused_count;
      refused_count += model.RunFor(1750ms, {kPassingRate, kCapacity, GetParam()}).refused_count;
    }
    return refused_count;
  }
};

TEST_P(NoisyNetworkTest, OnlyTheExcessOverTheCapacityIsRefused) {
  for (const std::vector<Seeds>& seeds : ListSeedSets()) {
    const RefusedShares shares = MeasureRefusedShares(seeds);
    EXPECT_LT(shares.max_of_overload, 0.7) << "from seed " << seeds.front().noise;
    EXPECT_LT(shares.mean_of_passing_load, 0.003) << "from seed " << seeds.front().noise;
  }
}

TEST_P(NoisyNetworkTest, RecurringStallsCauseNoRefusal) {
  for (const auto [seed, model_seed] : std::views::join(ListSeedSets())) {
    QueueModel model(/*gateway_count=*/1, model_seed);
    Random random(seed);
    model.RunFor(1s, {kPassingRate, kCapacity, GetParam()});
    EXPECT_EQ(RunWithStalls(model, random, 10), 0) << seed;
  }
}

TEST_P(NoisyNetworkTest, RecurringStallsDoNotLatchTheLimit) {
  for (const auto [seed, model_seed] : std::views::join(ListSeedSets())) {
    QueueModel model(/*gateway_count=*/1, model_seed);
    Random random(seed);
    // The load starts in a stall, or follows an overload.
    if (seed % 2 == 1) model.RunFor(6s, {3 * kPassingRate, kCapacity, GetParam()});
    RunWithStalls(model, random, 6);
    EXPECT_EQ(RunWithStalls(model, random, 10), 0) << seed;
  }
}

INSTANTIATE_TEST_SUITE_P(Delays, NoisyNetworkTest, testing::Values(17ms, 26ms, 35ms));

// A gateway that admits little still sees the queue that the others cause.
TEST(SharedQueueTest, GatewaysDoNotTakeEachOthersQueueForTheBaseLatency) {
  constexpr double kCapacity = 110'000;
  for (const double offered_rate : {200'000, 300'000}) {
    QueueModel model(/*gateway_count=*/16);
    QueueModel::Conditions conditions{offered_rate, kCapacity, 18ms, /*stall_probability=*/0.03};
    model.RunFor(1s, conditions);
    for (int window = 0; window < 12; ++window) {
      conditions.is_cluster_stalled = true;
      model.RunFor(100ms, conditions);
      conditions.is_cluster_stalled = false;
      const QueueModel::Result result = model.RunFor(4900ms, conditions);
      EXPECT_GT(result.throughput * (1 - result.miss_share), 0.8 * kCapacity) << window;
    }
  }
}

}  // namespace
}  // namespace neurocut::scoring
