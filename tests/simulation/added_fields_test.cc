// Added fields under random faults, rollbacks and other admin actions.
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/fault_injector.h"
#include "tests/support/random_network.h"

namespace neurocut::simulation {
namespace {

std::unique_ptr<model::Network> MakeModelWithFields(uint64_t seed) {
  ExplicitNetworkData data = MakeRandomNetworkData(seed, {.max_layer_count = 4});
  data.settings.features = model::FeatureSettings{.categorical = {"customer"}};
  return CreateExplicitNetwork(std::move(data)).value();
}

struct Additions {
  std::vector<std::string> acknowledged_names;
  int checked_read_count = 0;
};

// A gateway may fail the read, but must not omit a field that was acknowledged before it.
void ExpectFieldsOnEachGateway(Simulation& run, const std::shared_ptr<Additions>& additions) {
  const auto check_reply = [additions, expected_names = additions->acknowledged_names](
                               const StatusOr<wire::AddedFields>& added) {
    if (!added.ok()) return;
    ++additions->checked_read_count;
    for (const std::string& name : expected_names) {
      EXPECT_EQ(std::ranges::count(added->fields(), name, &wire::AddedFields::Field::name), 1);
    }
  };
  for (uint32_t index = 0; index < run.cluster.topology().gateway_count; ++index) {
    run.cluster.CallGateway(
        run.cluster.topology().GetGateway(index),
        [check_reply](runtime::GatewayService& gateway) { gateway.ReadAddedFields(check_reply); });
  }
}

TEST(AddedFieldsTest, EachGatewayHasEachAcknowledgedField) {
  constexpr int kFieldCount = 6;
  for (const uint64_t seed : ListSeeds(3)) {
    SCOPED_TRACE(fmt::format("SCENARIO_TRACE_SEED={}", seed));
    Simulation run(seed, MakeModelWithFields(seed), {.gateway_count = 3}, nullptr);
    run.clients.AddScorer(50ms);
    run.clients.AddProducer({.interval = 100ms});
    run.ExpectProgress();
    AdminClient admin(run);
    const auto additions = std::make_shared<Additions>();
    admin.StartRandomRequests(4s, run.scheduler.now() + kFieldCount * 3s);
    FaultInjector faults(run, kFieldCount * 3s);
    for (int index = 0; index < kFieldCount; ++index) {
      wire::AdminRequest request = MakeAdminRequest(wire::AdminRequest::ADD_FIELD);
      request.set_field(fmt::format("field-{}", index));
      admin.Start(request, [&run, additions](const StatusOr<wire::AdminReply>& reply) {
        ASSERT_TRUE(reply.ok()) << reply.status();
        additions->acknowledged_names.push_back(reply->action().request().field());
        ExpectFieldsOnEachGateway(run, additions);
      });
      run.scheduler.RunFor(3s);
    }
    run.scheduler.RunFor(FaultInjector::kMaxFaultDuration);
    admin.FinishRequests();
    admin.Commit(MakeRollback(run.model->settings().initial_version.value(), true));
    run.ExpectProgress();
    additions->checked_read_count = 0;
    ExpectFieldsOnEachGateway(run, additions);
    run.scheduler.RunFor(2s);
    EXPECT_EQ(additions->acknowledged_names.size(), kFieldCount);
    EXPECT_EQ(additions->checked_read_count, 3);
    EXPECT_EQ(run.scheduler.failure(), "");
  }
}

}  // namespace
}  // namespace neurocut::simulation
