// A copy of a snapshot counts only once a scrub has covered the memory that wrote it.
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

wire::SnapshotReport::Health FetchSnapshotHealth(UncheckedRun& run) {
  return CallAdmin(run, MakeAdminRequest(wire::AdminRequest::READ_STATE))->snapshots(0).health();
}

// With one replica, the second copy is on a server of another group.
TEST(SnapshotScrubTest, CopiesCountAfterTheirScrubAndAfterAPowerFailure) {
  for (const uint32_t replica_count : {1, 3}) {
    UncheckedRun run(1, MakeSmallDenseModel(1), {.replica_count = replica_count});
    run.scheduler.RunFor(3s);
    run.TrainBatches(10);
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      // As if a scan took minutes.
      if (message.has_desired_state()) message.mutable_desired_state()->clear_retention();
      return true;
    });
    CreateSnapshot(run);
    run.scheduler.RunFor(3s);
    EXPECT_EQ(FetchSnapshotHealth(run), wire::SnapshotReport::UNSCRUBBED);
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(1s);
    EXPECT_EQ(FetchSnapshotHealth(run), wire::SnapshotReport::REPLICATED);
    run.TrainBatches(10);
    run.scheduler.RunFor(15s);
    run.KillAllNodes();
    run.scheduler.RunFor(15s);
    EXPECT_EQ(FetchSnapshotHealth(run), wire::SnapshotReport::REPLICATED);
    EXPECT_EQ(run.log.CountLines("copy of a snapshot"), 0);
  }
}

TEST(SnapshotScrubTest, CopyIsReplacedIfItsWriterEndsBeforeItsScan) {
  UncheckedRun run(1, MakeSmallDenseModel(1),
                   {.partition_count = 1, .replica_count = 2, .checkpoint_interval = 10s});
  const uint64_t version = CreateSnapshotWithOneCorruptCopy(run);
  EXPECT_EQ(run.log.CountLines(kDetectionMessage), 0);
  EXPECT_EQ(FetchSnapshotHealth(run), wire::SnapshotReport::REPLICATED);
  EXPECT_EQ(RollBackWithoutDisk(run, version, NodeId(1)), OkStatus());
  EXPECT_EQ(run.log.CountLines("is wrong"), 0);
}

TEST(SnapshotScrubTest, SnapshotWithoutAScrubbedCopyStaysUnscrubbedAndCanBeRestored) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1});
  run.scheduler.RunFor(3s);
  run.TrainBatches(10);
  run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    if (message.has_desired_state()) message.mutable_desired_state()->clear_retention();
    return true;
  });
  const uint64_t version = CreateSnapshot(run);
  const model::Digest expected_digest = run.reference.GetDigest();
  run.TrainBatches(10);
  run.scheduler.RunFor(15s);
  run.KillAllNodes();
  run.cluster.set_interceptor(nullptr);
  run.scheduler.RunFor(15s);
  EXPECT_EQ(FetchSnapshotHealth(run), wire::SnapshotReport::UNSCRUBBED);
  EXPECT_EQ(RollBack(run, version), OkStatus());
  EXPECT_EQ(run.cluster.decision().record().digest(), expected_digest);
}

TEST(SnapshotScrubTest, ReturnedServerIsHealthyOnlyOnceItsCopyCounts) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    run.clients.set_producing(false);
    run.scheduler.RunFor(3s);
    ASSERT_TRUE(admin.Call(MakeAdminRequest(wire::AdminRequest::CREATE_SNAPSHOT)).ok());
    run.scheduler.RunFor(3s);
    run.cluster.Kill(NodeId(0), Crash::kPower, 1ms);
    run.cluster.GetMachine(NodeId(0)).disk.RestoreImage({});
    run.cluster.set_interceptor([](NodeId sender, NodeId receiver, wire::Envelope& message) {
      // During a slow load, the peer would send its own file, which its scan covers.
      if (message.has_checkpoint_write()) return sender == receiver;
      if (receiver != NodeId(0) || !message.has_desired_state()) return true;
      message.mutable_desired_state()->clear_retention();  // As if its scan took minutes.
      message.mutable_desired_state()->mutable_storage()->clear_missing_snapshot();
      return true;
    });
    run.scheduler.RunFor(10s);
    EXPECT_TRUE(FetchReport(run).nodes(0).lag_reason().ends_with("is unscrubbed"));
    run.cluster.set_interceptor(nullptr);
    run.ExpectHealth();
    EXPECT_EQ(admin.Call({})->snapshots(0).health(), wire::SnapshotReport::REPLICATED);
    run.clients.set_producing(true);
  };
  RunScenario({.partition_count = 1, .replica_count = 2}, scenario, 1, MakeSmallDenseModel);
}

TEST(SnapshotScrubTest, MarkerIsRemovedWithItsSnapshot) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .checkpoint_interval = 20ms});
  const auto count_markers = [&] {
    return std::ranges::count_if(run.cluster.GetMachine(NodeId(0)).disk.ListFiles().value(),
                                 [](const auto& name) { return name.starts_with("scrubbed-"); });
  };
  run.scheduler.RunFor(3s);
  run.TrainBatches(10);
  const uint64_t version = CreateSnapshot(run);
  run.scheduler.RunFor(3s);
  EXPECT_EQ(count_markers(), 1);
  ASSERT_TRUE(CallAdmin(run, MakeAdminRequest(wire::AdminRequest::DELETE_SNAPSHOT, version)).ok());
  for (int count = 0; count < 100 && count_markers() != 0; ++count) {
    run.TrainBatches(1);
    run.scheduler.RunFor(200ms);
  }
  EXPECT_EQ(count_markers(), 0);
}

// No file of an earlier release is unscrubbed.
TEST(SnapshotScrubTest, RollbackHasAWrongCopyReplaced) {
  UncheckedRun run(1, MakeSmallDenseModel(1),
                   {.partition_count = 1, .replica_count = 2, .checkpoint_interval = 10s});
  // Otherwise the copy is replaced before the rollback, for being unscrubbed.
  run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    if (message.checkpoint_write().has_header()) {
      message.mutable_checkpoint_write()->mutable_header()->clear_needs_scrub();
    }
    return true;
  });
  const uint64_t version = CreateSnapshotWithOneCorruptCopy(run);
  for (int count = 0; count < 2; ++count) {
    EXPECT_EQ(RollBack(run, version), OkStatus());
    EXPECT_EQ(run.log.CountLines("the copy of the snapshot from"), 1);
    run.TrainBatches(1);
    run.scheduler.RunFor(5s);
  }
  EXPECT_EQ(run.log.CountLines("replaced a lost copy of a snapshot"), 1);
  EXPECT_EQ(run.scheduler.failure(), "");
}

}  // namespace
}  // namespace neurocut::simulation
