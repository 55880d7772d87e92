// Open bugs under partial faults. Each test asserts the violation, so it fails once its bug is
// fixed: then invert it. All bounds are in simulated time.
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/known_issue.h"

namespace neurocut::simulation {
namespace {

// The coordinator and two of the three replicas of each partition lose a fifth of their messages to
// and from the other nodes, which could serve alone.
TEST(KnownIssueTest, LossyZoneWithMostServersGetsScoresRefused) {
  const auto refuses_scores = [](uint64_t seed) {
    uint64_t refused_score_count = 0;
    const auto run_scenario = [&](Simulation& run) {
      const runtime::Topology& topology = run.cluster.topology();
      std::set<NodeId> zone = {run.cluster.GetCoordinator()};
      for (uint32_t index = 0; index < topology.partition_count; ++index) {
        for (const uint32_t replica : {1, 2}) {
          zone.insert(topology.GetServer(PartitionId(index), replica));
        }
      }
      run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope&) {
        return zone.contains(sender) == zone.contains(receiver) ||
               !run.scheduler.random().DrawBool(0.2);
      });
      run.scheduler.RunFor(5s);  // A partial fault may interrupt service for this long.
      run.clients.TakeCounters();
      run.scheduler.RunFor(15s);
      run.cluster.set_interceptor(nullptr);
      refused_score_count = run.clients.counters().refused_score_count;
    };
    RunScenario({.partition_count = 4}, run_scenario, 1, MakeScenarioModel, seed);
    return refused_score_count != 0;
  };
  ExpectKnownViolation(/*first_seed=*/1, refuses_scores, /*seed_count=*/10);
}

// Each of three gateways reaches two of the three controllers, so all of them score and train.
TEST(KnownIssueTest, AdminActionFailsOnAGatewayThatDoesNotReachTheCoordinator) {
  RunScenario({.gateway_count = 3}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    for (uint32_t index = 0; index < 3; ++index) {
      const NodeId gateway = topology.GetGateway(index);
      const NodeId controller = topology.GetController(index);
      run.cluster.network().AddCut({gateway}, {controller}, CutKind::kDrop, 30s);
      run.cluster.network().AddCut({controller}, {gateway}, CutKind::kDrop, 30s);
    }
    run.scheduler.RunFor(10s);
    run.ExpectService();
    int failure_count = 0;
    for (uint32_t index = 0; index < 3; ++index) {
      wire::AdminRequest request = MakeAdminRequest(wire::AdminRequest::RESUME);
      request.set_request_id(fmt::format("request-{}", index));
      const runtime::AdminCall call{request, Version(GetHead(run).version())};
      const auto status = std::make_shared<std::optional<Status>>();
      run.cluster.CallGateway(topology.GetGateway(index), [=](runtime::GatewayService& gateway) {
        gateway.Administer(
            call, [=](const StatusOr<wire::AdminReply>& reply) { *status = reply.status(); });
      });
      ASSERT_TRUE(run.scheduler.RunUntil([&] { return status->has_value(); }, 15s));
      failure_count += (*status)->ok() ? 0 : 1;
    }
    EXPECT_EQ(failure_count, 1);
  });
}

}  // namespace
}  // namespace neurocut::simulation
