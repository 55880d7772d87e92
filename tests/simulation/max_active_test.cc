// Scores of a model whose max_active often removes neurons. The HistoryChecker verifies each one.
#include <gtest/gtest.h>

#include <set>

#include "tests/simulation/simulation.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

// The scoring passes whose first request omits candidates; see dataflow/pass_payloads.h.
struct OmissionObserver : Observer {
  void OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    const wire::StageRequest& request = message.stage_request();
    if (request.pass_class() == wire::LIVE_SCORING && request.stage_index() == 0 &&
        !request.payload().empty() && request.payload()[0] != 0) {
      pass_ids.insert(request.pass_id());
    }
  }

  std::set<uint64_t> pass_ids;
};

TEST(MaxActiveTest, GatewayRepeatsAPassThatNeedsCandidatesAndThenRequestsThem) {
  for (const uint64_t seed : {1, 2, 3}) {
    SCOPED_TRACE(seed);
    OmissionObserver omissions;
    Simulation run(seed, MakeRandomNetwork(seed, {.min_layer_count = 4, .has_max_active = true}),
                   {.gateway_count = 1});
    run.cluster.AddObserver(omissions);
    run.clients.AddScorer(20ms);
    run.ExpectService();
    run.scheduler.RunFor(2s);
    EXPECT_FALSE(omissions.pass_ids.empty());

    omissions.pass_ids.clear();
    run.clients.TakeCounters();
    run.scheduler.RunFor(2s);
    EXPECT_TRUE(omissions.pass_ids.empty());
    EXPECT_GT(run.clients.counters().served_score_count, 50);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    EXPECT_EQ(run.scheduler.failure(), "");
  }
}

}  // namespace
}  // namespace neurocut::simulation
