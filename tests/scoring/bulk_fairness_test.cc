// Connections take turns in the bulk class. All bounds are in simulated time.
#include <gtest/gtest.h>

#include "tests/scoring/loaded_cluster.h"

namespace neurocut::scoring {
namespace {

TEST(BulkFairnessTest, RequestOvertakesTheBacklogOfAnotherConnection) {
  LoadedCluster run;
  // Its 40 requests are 0.8 s of work.
  const Client& backlog = run.AddClient({.window = 40, .row_count = 200, .connection_count = 1});
  run.scheduler().RunFor(100ms);
  const Client& single = run.AddClient({.window = 1, .row_count = 200, .connection_count = 1});
  run.FinishLoad(1s);
  const auto get_max_seconds = [](const Client& client) {
    return ToSeconds(std::ranges::max(client.exchanges, {}, &Exchange::latency).latency);
  };
  EXPECT_EQ(single.CountAnswers(StatusCode::kOk), single.exchanges.size());
  EXPECT_LT(get_max_seconds(single), get_max_seconds(backlog) / 3);
}

}  // namespace
}  // namespace neurocut::scoring
