// Every long operation finishes beside a slow disk, and although the coordinator keeps changing.
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/export_client.h"
#include "tests/simulation/node_changes.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

enum class Fault { kSlowServerDisk, kSlowControllerDisk, kTakeovers };

constexpr int kDiskSlowdown = 100;
constexpr Duration kTakeoverInterval = 3s;

class LongOperationTest : public testing::TestWithParam<Fault> {
 protected:
  // Runs `operation` during the fault. Unless `allows_outage`, no score may be refused meanwhile.
  void RunDuringFault(const ClusterOptions& options, bool allows_outage,
                      absl::FunctionRef<void(Simulation&)> operation, Duration fault_delay = 0s) {
    const auto run_scenario = [&](Simulation& run) {
      run.scheduler.RunFor(fault_delay);
      const NodeId slow_node = GetParam() == Fault::kSlowServerDisk
                                   ? run.cluster.topology().GetServer(PartitionId(0), 0)
                                   : run.cluster.GetCoordinator();
      is_fault_active_ = true;
      if (GetParam() == Fault::kTakeovers) {
        PauseCoordinators(run);
      } else {
        run.cluster.GetMachine(slow_node).disk_slowdown = kDiskSlowdown;
      }
      operation(run);
      if (allows_outage) run.ExpectService();
      EXPECT_TRUE(allows_outage || run.clients.counters().refused_score_count == 0);
      const uint64_t row_count = GetHead(run).applied_rows();
      EXPECT_TRUE(
          run.scheduler.RunUntil([&] { return GetHead(run).applied_rows() > row_count; }, 5s));
      is_fault_active_ = false;
      run.cluster.GetMachine(slow_node).disk_slowdown = 1;
    };
    RunScenario(options, run_scenario, 1, [](uint64_t) { return MakeDenseModel(2, 60); });
  }

 private:
  void PauseCoordinators(Simulation& run) {
    if (!is_fault_active_) return;
    run.cluster.Pause(run.cluster.GetCoordinator(), 1s);
    run.scheduler.ScheduleAt(run.scheduler.now() + kTakeoverInterval,
                             [this, &run] { PauseCoordinators(run); });
  }

  bool is_fault_active_ = false;
};

INSTANTIATE_TEST_SUITE_P(Faults, LongOperationTest,
                         testing::Values(Fault::kSlowServerDisk, Fault::kSlowControllerDisk,
                                         Fault::kTakeovers));

// A dead server delays the fallback for 10 checkpoint intervals, which is several epochs.
TEST_P(LongOperationTest, CheckpointBecomesTheFallback) {
  RunDuringFault({.checkpoint_interval = 1s}, /*allows_outage=*/false, [](Simulation& run) {
    const NodeId server = run.cluster.topology().GetServer(PartitionId(1), 0);
    run.cluster.Kill(server, Crash::kPower, 1h);
    run.scheduler.RunFor(1s);
    const uint64_t version = GetHead(run).version();
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return GetHead(run).previous_checkpoint().version() > version; }, 30s));
    run.cluster.Start(server);
  });
}

// The load and the replay each outlast several epochs.
TEST_P(LongOperationTest, RecoveryFinishes) {
  const auto recover = [](Simulation& run) {
    for (const NodeId server : run.cluster.topology().servers()) {
      run.cluster.Kill(server, Crash::kPower, 1s);
      run.cluster.GetMachine(server).cpu_slowdown = 100;
      run.cluster.GetMachine(server).read_resume_time = run.scheduler.now() + 8s;
    }
    run.scheduler.RunFor(8s + 2 * kTakeoverInterval);
    EXPECT_NE(FetchReport(run).phase(), "running");
    const uint64_t row_count = GetHead(run).applied_rows();
    EXPECT_TRUE(
        run.scheduler.RunUntil([&] { return GetHead(run).applied_rows() > row_count; }, 120s));
    for (const NodeId server : run.cluster.topology().servers()) {
      run.cluster.GetMachine(server).cpu_slowdown = 1;
    }
  };
  RunDuringFault({.checkpoint_interval = 20s}, /*allows_outage=*/true, recover,
                 /*fault_delay=*/10s);
}

TEST_P(LongOperationTest, ExportFinishes) {
  RunDuringFault({.checkpoint_interval = 1s}, /*allows_outage=*/false, [](Simulation& run) {
    const NodeId server = run.cluster.topology().GetServer(PartitionId(1), 0);
    run.cluster.Kill(server, Crash::kPower, 1h);
    const wire::ExportReply start = CallExport(run, {}).value();
    wire::ExportRequest request;
    request.set_action(wire::ExportRequest::CHECK_SCRUB);
    request.set_export_id(start.export_id());
    request.mutable_exported_version()->set_version(start.record().version());
    *request.mutable_exported_version()->mutable_state() = start.record().state();
    const TimePoint deadline = run.scheduler.now() + 30s;
    while (CallExport(run, request).value().scrub_result() != wire::ExportReply::SCRUBBED &&
           run.scheduler.now() < deadline) {
      run.scheduler.RunFor(200ms);
    }
    EXPECT_LT(run.scheduler.now(), deadline);
    EXPECT_EQ(ReadExportDigest(run, start), StatusOr<model::Digest>(start.record().digest()));
    run.cluster.Start(server);
  });
}

// Reading the snapshot outlasts several epochs.
void RollBackWithSlowReads(Simulation& run) {
  AdminClient admin(run);
  const wire::Record snapshot = CreateSnapshot(run, admin);
  run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
    Machine& machine = run.cluster.GetMachine(receiver);
    if (message.state_transfer_request().reads_checkpoint()) {
      machine.read_resume_time = std::max(machine.read_resume_time, run.scheduler.now() + 1s);
    }
    return true;
  });
  admin.Commit(MakeRollback(snapshot.version()));
  run.cluster.set_interceptor(nullptr);
}

TEST_P(LongOperationTest, RollbackFinishes) {
  RunDuringFault({}, /*allows_outage=*/false, RollBackWithSlowReads);
}

TEST_P(LongOperationTest, RollbackAboveTheMemoryLimitFinishes) {
  RunDuringFault(MakeOptionsWithoutSpareMemory(4), /*allows_outage=*/false, RollBackWithSlowReads);
}

// The repair delay outlasts several epochs.
TEST_P(LongOperationTest, RepairFinishes) {
  const ClusterOptions options{
      .partition_count = 3, .replica_count = 4, .max_added_node_count = 4, .repair_delay = 8s};
  RunDuringFault(options, /*allows_outage=*/false, [](Simulation& run) {
    AdminClient admin(run);
    NodeChanges changes(run, admin);
    std::vector<NodeId> lost_servers = run.cluster.topology().ListGroupMembers(PartitionId(1));
    lost_servers.resize(2);
    for (const NodeId server : lost_servers) run.cluster.Kill(server, Crash::kPower, 1h);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return changes.move_count() != 0; }, 60s));
    changes.ExpectCompletion();
    for (const NodeId server : lost_servers) run.cluster.Start(server);
  });
}

}  // namespace
}  // namespace neurocut::simulation
