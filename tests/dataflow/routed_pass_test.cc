#include "dataflow/routed_pass.h"

#include <gtest/gtest.h>

#include "runtime/gateway_service.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"

namespace neurocut::dataflow {
namespace {

// The servers answer pings, and every request is lost.
TEST(RoutedPassTest, LiveRequestReachesEveryReplicaWithinTheTimeoutOnASlowCluster) {
  FakeEnvironment environment({.groups = {1, 3}}, NodeId(4));
  // This gives the hedge delay of a cluster that answers in 320 ms, at the default factor.
  environment.mutable_tuning().passes.live_hedge_factor = 10;
  FailureDetector detector(environment);
  const std::unique_ptr<model::Network> network = simulation::MakeDenseModel(3, 8);
  const plan::StageGraph graph(network->settings(), model::LayerAssignment::MakeUniform(3, 1));
  const RoleAssignment roles(environment.topology(), environment.tuning());
  Router router(detector, graph, roles);
  router.SetView(runtime::ServerSet("\x07"));
  router.hedge_budget() = {0, 0};
  const TimePoint deadline = environment.GetTime() + runtime::kDefaultScoreTimeout;
  const RoutedPass pass(router, {.deadline = deadline},
                        {simulation::MakeHeavyRow(graph.settings()),
                         model::GetInitialGlobalParameters(graph.settings())});
  runtime::ServerSet receivers;
  for (; environment.GetTime() < deadline - 400ms; environment.AdvanceTime(1ms)) {
    router.Advance();
    for (const auto& [receiver, message] : environment.TakeMessages()) {
      if (message.has_stage_request()) receivers.Insert(receiver);
      detector.ConsumeMessage(receiver, {});
    }
  }
  EXPECT_EQ(receivers.ListServers().size(), 3);
}

}  // namespace
}  // namespace neurocut::dataflow
