// Open bugs. Each test asserts the violation, so it fails once its bug is fixed: then invert it.
// All bounds are in simulated time.
#include <gtest/gtest.h>

#include "tests/scoring/loaded_cluster.h"
#include "tests/simulation/known_issue.h"

namespace neurocut::scoring {
namespace {

size_t CountRefusals(const Client& client) {
  return client.CountAnswers(StatusCode::kResourceExhausted);
}

// journal/bug-many-producer-ids-starve-others.md
TEST(KnownIssueTest, BackfillWithManyProducerIdsGetsLiveBatchesRefused) {
  constexpr int kProducerCount = 200;
  LoadedCluster run;
  const Client& live =
      run.AddClient({.rows_per_second = 400, .row_count = 20, .producer_id = "live"});
  for (int index = 0; index < kProducerCount; ++index) {
    run.AddClient({.rows_per_second = 40'000.0 / kProducerCount,
                   .row_count = 100,
                   .producer_id = fmt::format("backfill-{}", index)});
  }
  run.FinishLoad(3s);
  EXPECT_GT(CountRefusals(live), live.exchanges.size() / 4);
}

// journal/bug-costly-batch-delays-other-producers.md
TEST(KnownIssueTest, CostlyBatchDelaysOtherProducersBySeconds) {
  LoadedCluster run;
  const Client& live =
      run.AddClient({.rows_per_second = 200, .row_count = 20, .producer_id = "live"});
  run.scheduler().RunFor(1s);
  run.AddClient({.window = 1, .row_count = 1000, .producer_id = "costly", .input_value = 1000});
  run.FinishLoad(1s);
  const Duration max_latency = std::ranges::max(live.exchanges, {}, &Exchange::latency).latency;
  EXPECT_GT(ToSeconds(max_latency), 2);
}

// journal/bursts.md
TEST(KnownIssueTest, BurstsOfASlowTimerAreAnsweredLateAndNotRefused) {
  LoadedCluster run;
  const Client& client = run.AddClient({.rows_per_second = 3 * 1800, .period = 200ms});
  run.FinishLoad(1500ms);
  EXPECT_GT(client.GetShare([](const Exchange& exchange) { return exchange.latency >= 100ms; }),
            0.01);
}

// journal/bursts.md. The last case of TimerTest, which shows it with about one seed in seven.
TEST(KnownIssueTest, SlightOverloadOfASlowTimerIsRefusedLate) {
  simulation::ExpectKnownViolation(4, [](uint64_t seed) {
    LoadedCluster run({}, seed);
    const Client& steady = run.AddClient({.rows_per_second = 3800, .period = 100ms});
    run.scheduler().RunFor(1s);
    const TimePoint detection_deadline = run.scheduler().now() + 400ms;
    const Client& excess = run.AddClient({.rows_per_second = 2 * 3800, .period = 100ms});
    run.FinishLoad(1s);
    const auto is_slow = [&](const Exchange& exchange) {
      return exchange.send_time > detection_deadline && exchange.latency >= 100ms;
    };
    return steady.GetShare(is_slow) + excess.GetShare(is_slow) > 0;
  });
}

// journal/bursts.md. The other two servers could score about four fifths of the load.
TEST(KnownIssueTest, ScoresWithAShortTimeoutAllExpireWhileCapacityIsLost) {
  LoadedCluster run;
  const Client& client = run.AddClient({.rows_per_second = 10'000, .timeout = 50ms});
  run.scheduler().RunFor(1s);
  run.cluster().Pause(NodeId(0), 2s);
  run.scheduler().RunFor(500ms);
  const uint64_t row_count = client.row_count;
  run.FinishLoad(500ms);
  EXPECT_LT(client.row_count - row_count, 2000);
}

}  // namespace
}  // namespace neurocut::scoring
