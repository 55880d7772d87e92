// Open bugs. Each test asserts the violation, so it fails once its bug is fixed: then invert it.
// All bounds are in simulated time.
#include <gtest/gtest.h>

#include "tests/scoring/loaded_cluster.h"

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

}  // namespace
}  // namespace neurocut::scoring
