// An export counts only once a scrub has covered the memory that computed its version.
#include "tests/simulation/node_changes.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

StatusOr<wire::ExportReply> CallExport(UncheckedRun& run, const wire::ExportRequest& request) {
  const auto result = std::make_shared<std::optional<StatusOr<wire::ExportReply>>>();
  run.cluster.CallGateway(
      run.cluster.topology().GetGateway(0), [=](runtime::GatewayService& gateway) {
        gateway.Export(request, [=](StatusOr<wire::ExportReply> reply) { *result = reply; });
      });
  run.scheduler.RunUntil([&] { return result->has_value(); }, 60s);
  return result->value_or(absl::UnknownError("no reply"));
}

// Polls like the command. Returns PENDING after `timeout`.
wire::ExportReply::ScrubResult WaitForScrub(UncheckedRun& run, const wire::ExportReply& start,
                                            Duration timeout) {
  wire::ExportRequest request;
  request.set_action(wire::ExportRequest::CHECK_SCRUB);
  request.set_export_id(start.export_id());
  request.mutable_exported_version()->set_version(start.record().version());
  *request.mutable_exported_version()->mutable_state() = start.record().state();
  for (const TimePoint deadline = run.scheduler.now() + timeout; run.scheduler.now() < deadline;
       run.scheduler.RunFor(5ms)) {
    const auto result = CallExport(run, request).value_or(wire::ExportReply()).scrub_result();
    if (result != wire::ExportReply::PENDING) return result;
  }
  return wire::ExportReply::PENDING;
}

TEST(ExportScrubTest, VersionWithWrongGradientsNeverCounts) {
  int wrong_count = 0;
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    SCOPED_TRACE(seed);
    UncheckedRun run(seed, MakeSmallDenseModel(1), {.partition_count = 1});
    CommitWrongStep(run);
    const wire::ExportReply start = CallExport(run, {}).value();
    const bool is_wrong = start.record().digest() != run.reference.GetDigest();
    wrong_count += is_wrong ? 1 : 0;
    if (seed % 2 == 0) run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 1s);
    EXPECT_EQ(WaitForScrub(run, start, 30s),
              is_wrong ? wire::ExportReply::REPLACED : wire::ExportReply::SCRUBBED);
    const wire::ExportReply restart = CallExport(run, {}).value();
    EXPECT_EQ(WaitForScrub(run, restart, 30s), wire::ExportReply::SCRUBBED);
    EXPECT_EQ(restart.record().digest(), run.reference.GetDigest());
  }
  EXPECT_GE(wrong_count, 4);
}

// A paced scan of this model starts once a second.
TEST(ExportScrubTest, AwaitedScanIsNotPaced) {
  for (const Duration start_time : {3000ms, 3250ms, 3500ms, 3750ms}) {
    UncheckedRun run(1, MakeSmallDenseModel(1), {});
    run.scheduler.RunFor(start_time);
    run.TrainBatches(3);
    EXPECT_EQ(WaitForScrub(run, CallExport(run, {}).value(), 500ms), wire::ExportReply::SCRUBBED);
  }
}

TEST(ExportScrubTest, IdleClusterAnswersTheFirstQuery) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.checkpoint_interval = 10s});
  TrainAndWaitForScan(run);
  run.cluster.Kill(NodeId(0), Crash::kProcess, 1h);
  EXPECT_EQ(WaitForScrub(run, CallExport(run, {}).value(), 1ms), wire::ExportReply::SCRUBBED);
}

TEST(ExportScrubTest, PausedTrainerIsAwaitedAndADeadOneOnlyForALimitedTime) {
  for (const bool is_dead : {false, true}) {
    UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .checkpoint_interval = 1s});
    const NodeId server = CommitWrongStep(run);
    is_dead ? run.cluster.Kill(server, Crash::kProcess, 1h) : run.cluster.Pause(server, 6s);
    const wire::ExportReply start = CallExport(run, {}).value();
    EXPECT_EQ(WaitForScrub(run, start, 5s), wire::ExportReply::PENDING);
    EXPECT_EQ(WaitForScrub(run, start, 10s),
              is_dead ? wire::ExportReply::SCRUBBED : wire::ExportReply::REPLACED);
  }
}

// Each new coordinator is a process that has never heard from the server.
TEST(ExportScrubTest, ElectionsNeitherRenewNorShortenTheWaitForADeadServer) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .checkpoint_interval = 2s});
  run.cluster.Kill(CommitWrongStep(run), Crash::kProcess, 1h);
  const TimePoint start_time = run.scheduler.now();
  const wire::ExportReply start = CallExport(run, {}).value();
  while (WaitForScrub(run, start, 3s) == wire::ExportReply::PENDING) {
    ASSERT_LT(run.scheduler.now() - start_time, 30s);
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 500ms);
  }
  EXPECT_GE(run.scheduler.now() - start_time, 20s);
}

TEST(ExportScrubTest, NewCoordinatorKnowsTheScrubOfADeadServer) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.checkpoint_interval = 10s});
  TrainAndWaitForScan(run);
  run.cluster.Kill(NodeId(0), Crash::kProcess, 1h);
  run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 1h);
  EXPECT_EQ(WaitForScrub(run, CallExport(run, {}).value(), 3s), wire::ExportReply::SCRUBBED);
}

TEST(ExportScrubTest, AddedServerThatNeverStartedIsNotAwaited) {
  UncheckedRun run(1, MakeSmallDenseModel(1),
                   {.partition_count = 1, .checkpoint_interval = 10s, .max_added_node_count = 1});
  const NodeId added_server(run.cluster.topology().node_count());
  run.cluster.set_interceptor(
      [=](NodeId sender, NodeId, wire::Envelope&) { return sender != added_server; });
  run.TrainBatches(1);
  wire::ConfigurationChange change;
  change.add_added_nodes()->set_name("added-server");
  change.mutable_added_nodes(0)->set_zone(run.cluster.topology().GetMember(NodeId(0)).zone);
  ASSERT_TRUE(CallAdmin(run, MakeChangeRequest(change)).ok());
  ASSERT_TRUE(run.cluster.topology().IsServer(added_server));
  for (int election_count = 0; election_count < 2; ++election_count) {
    run.TrainBatches(3);
    EXPECT_EQ(WaitForScrub(run, CallExport(run, {}).value(), 2s), wire::ExportReply::SCRUBBED);
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 500ms);
  }
}

// No replay crosses it, so a later scan could not contradict the version.
TEST(ExportScrubTest, RollbackReplacesAVersionThatAwaitsItsScrub) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.checkpoint_interval = 10s});
  TrainAndWaitForScan(run);
  const wire::ExportReply start = CallExport(run, {}).value();
  ASSERT_EQ(RollBack(run, 0), OkStatus());
  EXPECT_EQ(WaitForScrub(run, start, 1ms), wire::ExportReply::REPLACED);
}

}  // namespace
}  // namespace neurocut::simulation
