#include "tests/simulation/noisy_hosts.h"

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/simulation/random_run.h"

namespace neurocut::simulation {
namespace {

// Returns the share of `duration` in which each server's host is stalled, from samples.
std::vector<double> MeasureStealShares(Scheduler& scheduler, SimulatedCluster& cluster,
                                       Duration duration) {
  constexpr Duration kSampleInterval = 5ms;
  std::vector<double> shares(cluster.topology().server_count());
  for (Duration time{}; time < duration; time += kSampleInterval) {
    scheduler.RunFor(kSampleInterval);
    for (uint32_t index = 0; index < shares.size(); ++index) {
      if (cluster.GetMachine(NodeId(index)).stall_end_time <= scheduler.now()) continue;
      shares[index] += ToSeconds(kSampleInterval) / ToSeconds(duration);
    }
  }
  return shares;
}

class NoisyHostsTest : public testing::Test {
 protected:
  // The hosts need no processes.
  NoisyHostsTest() {
    scheduler_.RunFor(200ms);
    for (const NodeId node : cluster_.ListNodes()) cluster_.Kill(node, Crash::kPower, 1h);
  }

  Scheduler scheduler_{1, nullptr};
  std::unique_ptr<model::Network> model_ = MakeModel(1, true);
  SimulatedCluster cluster_{scheduler_, *model_, {.partition_count = 40, .replica_count = 10}};
};

TEST_F(NoisyHostsTest, StealTimesHaveTheMeasuredDistribution) {
  const NoisyHosts noise(scheduler_, cluster_, {.mean_steal_lifetime = 10'000h}, 1);
  std::vector<double> shares = MeasureStealShares(scheduler_, cluster_, 100s);
  std::ranges::sort(shares);
  EXPECT_NEAR(shares[200], 0.006, 0.001);
  EXPECT_NEAR(shares[400 - 42], 0.1, 0.01);
  EXPECT_NEAR(shares[400 - 13], 0.2, 0.02);
}

TEST_F(NoisyHostsTest, StealTimeLastsForSecondsAndMovesWithinMinutes) {
  const NoisyHosts noise(scheduler_, cluster_, {}, 1);
  const std::vector<double> first_shares = MeasureStealShares(scheduler_, cluster_, 5s);
  const auto measure_remaining_share = [&] {
    const std::vector<double> shares = MeasureStealShares(scheduler_, cluster_, 5s);
    double noisy_count = 0;
    double remaining_count = 0;
    for (size_t index = 0; index < shares.size(); ++index) {
      if (first_shares[index] < 0.1) continue;
      ++noisy_count;
      if (shares[index] > 0.05) ++remaining_count;
    }
    return remaining_count / noisy_count;
  };
  EXPECT_GT(measure_remaining_share(), 0.8);
  scheduler_.RunFor(180s);
  EXPECT_LT(measure_remaining_share(), 0.5);
}

TEST(RandomFaultsTest, FixedSeedsOnNoisyHostsKeepThePromises) {
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    EXPECT_EQ(RunSeed(seed, {.has_partial_faults = false, .noise = NoiseExtent::kFaults}).failure,
              "")
        << "simulate --noise faults --trace --seed " << seed;
  }
}

}  // namespace
}  // namespace neurocut::simulation
