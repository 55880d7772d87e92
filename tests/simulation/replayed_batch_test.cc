// Batches that were acknowledged only because a memory error hid the cost of a row.
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

constexpr std::string_view kCorrectionMessage = "committed the recomputed model";

// Input 0 activates neuron 1, which activates `fan_out` neurons.
std::unique_ptr<model::Network> MakeHubModel(uint32_t fan_out) {
  ExplicitNetworkData data;
  data.settings.max_visits_per_row = 100;
  data.settings.activation_cap = model::kMaxActivationCap;
  data.settings.layers = {{.begin = 0, .end = 1, .output_rate = 0.01F},
                          {.begin = 1, .end = 2, .output_rate = 0.01F},
                          {.begin = 2, .end = 2 + fan_out, .output_rate = 0.01F}};
  data.neurons.resize(2 + fan_out);
  data.edges.push_back({0, 1, 1});
  for (uint32_t index = 0; index < fan_out; ++index) data.edges.push_back({1, 2 + index, 1});
  return CreateExplicitNetwork(std::move(data)).value();
}

Status SendBatch(UncheckedRun& run, const model::LabelledRows& rows) {
  const auto status = std::make_shared<std::optional<Status>>();
  run.cluster.CallGateway(
      run.cluster.topology().GetGateway(0), [=](runtime::GatewayService& gateway) {
        gateway.Train(
            {"producer", 0, rows.rows.Encode(), std::string(1, '\1')},
            [=](const StatusOr<runtime::TrainReply>& reply) { *status = reply.status(); });
      });
  run.scheduler.RunUntil([&] { return status->has_value(); }, 60s);
  return status->value_or(absl::UnknownError("no reply"));
}

// A corrupt bias lets a row over the work limit pass.
void AcknowledgeHeavyRow(UncheckedRun& run, const model::LabelledRows& rows) {
  run.scheduler.RunFor(5s);
  ASSERT_TRUE(absl::IsOutOfRange(SendBatch(run, rows)));
  CorruptNeurons(GetStore(run.cluster, NodeId(0)), engine::kBiasField, -4);
  ASSERT_TRUE(SendBatch(run, rows).ok());
}

TEST(ReplayedBatchTest, RecomputedStepKeepsABatchOverMaxVisitsPerRow) {
  UncheckedRun run(1, MakeHubModel(/*fan_out=*/200), {.partition_count = 1, .replica_count = 1});
  const model::LabelledRows rows{MakeHeavyRow(run.model->settings()), {1}};
  ASSERT_NO_FATAL_FAILURE(AcknowledgeHeavyRow(run, rows));
  run.WaitForLine(kCorrectionMessage);
  EXPECT_FALSE(run.HasReferenceDigest());
  run.reference.ReplayStep({&rows, 1});
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_TRUE(SendBatch(run, rows).ok());
  EXPECT_EQ(run.cluster.decision().record().applied_rows(), 1);
}

wire::ClusterReport FetchReport(UncheckedRun& run) {
  const auto report = std::make_shared<std::optional<wire::ClusterReport>>();
  run.cluster.CallGateway(run.cluster.topology().GetGateway(0),
                          [=](runtime::GatewayService& gateway) {
                            gateway.GetStatus([=](const StatusOr<runtime::StatusReply>& reply) {
                              if (reply.ok()) *report = reply->report;
                            });
                          });
  run.scheduler.RunUntil([&] { return report->has_value(); }, 10s);
  return report->value_or(wire::ClusterReport());
}

void RestartControllers(UncheckedRun& run, Version accepted_omission_version) {
  run.cluster.set_accepted_omission_version(accepted_omission_version);
  for (const NodeId controller : run.cluster.topology().ListControllers()) {
    run.cluster.Kill(controller, Crash::kProcess, 100ms);
  }
  run.scheduler.RunFor(20s);
}

TEST(ReplayedBatchTest, BatchBeyondTheBoundsOfTheArithmeticIsOmittedOnlyOnceThatIsAccepted) {
  UncheckedRun run(1, MakeHubModel(/*fan_out=*/9000), {.partition_count = 1, .replica_count = 1});
  const model::LabelledRows rows{MakeHeavyRow(run.model->settings()), {1}};
  ASSERT_NO_FATAL_FAILURE(AcknowledgeHeavyRow(run, rows));
  const uint64_t version = run.cluster.decision().record().state().version();
  run.scheduler.RunFor(20s);
  for (const bool restarts_all_nodes : {false, true, false}) {
    const wire::ClusterReport report = FetchReport(run);
    EXPECT_EQ(report.phase(), "blocked");
    EXPECT_TRUE(report.detail().contains("sequence 0 of producer \"producer\"") &&
                report.detail().ends_with(fmt::format("--accept-omitted-batches {}", version)))
        << report.detail();
    EXPECT_EQ(run.cluster.decision().record().applied_rows(), 1);
    EXPECT_EQ(run.log.CountLines(kCorrectionMessage), 0);
    if (restarts_all_nodes) run.KillAllNodes();
    RestartControllers(run, Version(version - 1));  // As if left over from an earlier omission.
  }
  RestartControllers(run, Version(version));
  EXPECT_EQ(run.log.CountLines("omitted sequence 0 of producer"), 1);
  // A log with an omission replays without the option, as one of an earlier release must.
  run.cluster.set_accepted_omission_version(Version());
  for (int count = 0; count < 3; ++count) {
    EXPECT_TRUE(absl::IsOutOfRange(SendBatch(run, rows)));
    EXPECT_TRUE(run.HasReferenceDigest());
    EXPECT_EQ(run.cluster.decision().record().applied_rows(), 0);
    run.KillAllNodes();
    run.scheduler.RunFor(10s);
  }
  EXPECT_EQ(run.scheduler.failure(), "");
}

}  // namespace
}  // namespace neurocut::simulation
