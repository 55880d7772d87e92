// Checkpoint disks that are slow or hang, while the old values of steps fill the memory budget.
#include <set>

#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/node_changes.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

constexpr std::string_view kAbandonmentMessage = "holds back training";

std::unique_ptr<model::Network> MakeWideModel(uint64_t /*seed*/) { return MakeDenseModel(2, 60); }

// The load of RunScenario fills this budget in about 6 s.
ClusterOptions MakeOptions(uint32_t partition_count, uint32_t replica_count) {
  return {.partition_count = partition_count,
          .replica_count = replica_count,
          .tuning = {.steps = {.base_step_memory_bytes = 6'000'000 / partition_count}}};
}

// Runs for `duration`, and returns the longest time without a change of get_value().
Duration MeasureLongestGap(Simulation& run, Duration duration,
                           absl::FunctionRef<uint64_t()> get_value) {
  Duration longest_gap{};
  TimePoint change_time = run.scheduler.now();
  uint64_t value = get_value();
  for (const TimePoint end_time = change_time + duration; run.scheduler.now() < end_time;) {
    if (!run.scheduler.failure().empty()) break;
    run.scheduler.RunFor(50ms);
    longest_gap = std::max(longest_gap, run.scheduler.now() - change_time);
    if (std::exchange(value, get_value()) != get_value()) change_time = run.scheduler.now();
  }
  return longest_gap;
}

// (partition_count, replica_count, the index of the replica whose disk hangs).
using HungDiskTest = testing::TestWithParam<std::tuple<uint32_t, uint32_t, uint32_t>>;
INSTANTIATE_TEST_SUITE_P(Layouts, HungDiskTest,
                         testing::Values(std::tuple(1, 3, 0), std::tuple(1, 2, 1),
                                         std::tuple(2, 2, 0), std::tuple(2, 2, 1)));

TEST_P(HungDiskTest, TrainingAndCheckpointsContinue) {
  const auto [partition_count, replica_count, replica_index] = GetParam();
  const auto run_scenario = [&](Simulation& run) {
    const LogRecorder log(run.cluster);
    const NodeId server = run.cluster.topology().GetServer(PartitionId(0), replica_index);
    run.cluster.GetMachine(server).write_resume_time = run.scheduler.now() + 50s;
    EXPECT_LT(MeasureLongestGap(run, 30s, [&] { return GetHead(run).applied_rows(); }), 2s);
    EXPECT_GT(log.CountLines(kAbandonmentMessage), 0);
    // Two servers have no second domain without that disk.
    if (partition_count * replica_count == 2) return run.scheduler.RunFor(20s);
    EXPECT_LT(MeasureLongestGap(run, 20s, [&] { return GetHead(run).checkpoint().version(); }), 8s);
  };
  RunScenario(MakeOptions(partition_count, replica_count), run_scenario, 1, MakeWideModel);
}

// No job takes so long that the disk counts as stalled, but a file has many chunks.
TEST(SlowDiskTest, TrainingAndCheckpointsContinue) {
  const auto run_scenario = [&](Simulation& run) {
    const LogRecorder log(run.cluster);
    run.scheduler.RunFor(5s);
    run.cluster.GetMachine(NodeId(0)).disk_slowdown = 480;
    EXPECT_LT(MeasureLongestGap(run, 25s, [&] { return GetHead(run).applied_rows(); }), 2s);
    EXPECT_GT(log.CountLines(kAbandonmentMessage), 0);
    EXPECT_EQ(FetchReport(run).nodes(0).health(), wire::NodeReport::LAGGING);
    EXPECT_LT(MeasureLongestGap(run, 10s, [&] { return GetHead(run).checkpoint().version(); }), 8s);
    run.cluster.GetMachine(NodeId(0)).disk_slowdown = 1;
  };
  ClusterOptions options = MakeOptions(2, 2);
  options.tuning.steps.base_step_memory_bytes = 42'000'000;
  RunScenario(options, run_scenario, 1, [](uint64_t) { return MakeDenseModel(2, 500); });
}

TEST(SlowDiskTest, RemovalCopiesASnapshotToAWorkingDisk) {
  const auto run_scenario = [&](Simulation& run) {
    AdminClient admin(run);
    NodeChanges changes(run, admin);
    CreateSnapshot(run, admin);  // The last three servers write it.
    run.cluster.GetMachine(NodeId(3)).disk_slowdown = 120;
    const LogRecorder log(run.cluster);
    ASSERT_TRUE(
        run.scheduler.RunUntil([&] { return log.CountLines(kAbandonmentMessage) != 0; }, 60s));
    run.scheduler.RunFor(1s);
    ASSERT_EQ(FetchReport(run).nodes(3).lag_reason(), "slow disk");
    wire::ConfigurationChange change;
    change.add_removed_names("server-2");
    admin.Commit(MakeChangeRequest(change));
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return changes.reached_states().contains(runtime::NodeState::kRemoved); }, 20s));
    run.cluster.GetMachine(NodeId(3)).disk_slowdown = 1;
  };
  ClusterOptions options = MakeOptions(1, 4);
  options.max_added_node_count = 1;
  options.tuning.steps.base_step_memory_bytes = 42'000'000;
  RunScenario(options, run_scenario, 1, [](uint64_t) { return MakeDenseModel(2, 500); });
}

TEST(SlowDiskTest, CheckpointsThatOutlastEachCoordinatorComplete) {
  const auto run_scenario = [&](Simulation& run) {
    const std::vector<NodeId> servers = run.cluster.topology().servers();
    for (const NodeId server : servers) run.cluster.GetMachine(server).disk_slowdown = 60;
    std::set<uint64_t> checkpoint_versions;
    const uint64_t first_epoch = run.cluster.decision().epoch();
    for (int count = 0; count < 10; ++count) {
      run.cluster.Pause(run.cluster.GetCoordinator(), 1500ms);
      run.scheduler.RunFor(4s);
      checkpoint_versions.insert(GetHead(run).checkpoint().version());
    }
    EXPECT_GE(run.cluster.decision().epoch(), first_epoch + 10);
    EXPECT_GE(checkpoint_versions.size(), 3);
    for (const NodeId server : servers) run.cluster.GetMachine(server).disk_slowdown = 1;
  };
  RunScenario({.partition_count = 1, .checkpoint_interval = 10s}, run_scenario, 1,
              [](uint64_t) { return MakeDenseModel(2, 500); });
}

// (partition_count, replica_count). A read takes up to 8 s, and 4 s on average.
using SlowReadTest = testing::TestWithParam<std::pair<uint32_t, uint32_t>>;
INSTANTIATE_TEST_SUITE_P(Layouts, SlowReadTest,
                         testing::Values(std::pair(1, 1), std::pair(1, 3), std::pair(8, 1)));

TEST_P(SlowReadTest, RecoveryFinishes) {
  const auto run_scenario = [&](Simulation& run) {
    ASSERT_TRUE(run.scheduler.RunUntil(
        [&] { return GetHead(run).previous_checkpoint().version() > 100; }, 60s));
    const LogRecorder log(run.cluster);
    const std::vector<NodeId> servers = run.cluster.topology().servers();
    for (const NodeId server : servers) {
      run.cluster.Kill(server, Crash::kPower, 1s);
      run.cluster.GetMachine(server).disk_slowdown = 2000;
    }
    EXPECT_TRUE(
        run.scheduler.RunUntil([&] { return log.CountLines("recovered version") != 0; }, 180s));
    EXPECT_LE(log.CountLines(kRecoveryMessage), 2);
    for (const NodeId server : servers) run.cluster.GetMachine(server).disk_slowdown = 1;
  };
  RunScenario({.partition_count = GetParam().first,
               .replica_count = GetParam().second,
               .checkpoint_interval = 1s},
              run_scenario, 1);
}

TEST(SlowDiskTest, RollbackFinishesIfEveryReadIsSlow) {
  const auto run_scenario = [&](Simulation& run) {
    AdminClient admin(run);
    const wire::Record snapshot = CreateSnapshot(run, admin);
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      Machine& machine = run.cluster.GetMachine(receiver);
      if (message.has_state_transfer_request() && machine.read_resume_time < run.scheduler.now()) {
        machine.read_resume_time = run.scheduler.now() + 4s;
      }
      return true;
    });
    admin.Commit(MakeRollback(snapshot.version()));
    run.cluster.set_interceptor(nullptr);
  };
  RunScenario({.partition_count = 1, .replica_count = 2}, run_scenario, 1);
}

// Training then waits for the checkpoints, since the log could otherwise never be trimmed.
TEST(SlowDiskTest, CheckpointsCompleteIfEveryDiskIsSlow) {
  const auto run_scenario = [&](Simulation& run) {
    const std::vector<NodeId> servers = run.cluster.topology().servers();
    const uint64_t first_version = GetHead(run).version();
    const auto get_row_count = [&] { return GetHead(run).applied_rows(); };
    Duration longest_gap{};
    // A disk completes one job in each period, which is below the timeout for a chunk.
    for (int period = 0; period < 6; ++period) {
      for (const NodeId server : servers) {
        run.cluster.GetMachine(server).write_resume_time = run.scheduler.now() + 15s;
      }
      longest_gap = std::max(longest_gap, MeasureLongestGap(run, 15s + 50ms, get_row_count));
    }
    EXPECT_GT(longest_gap, 2s);
    EXPECT_GT(GetHead(run).previous_checkpoint().version(), first_version);
  };
  RunScenario(MakeOptions(1, 3), run_scenario, 1, MakeWideModel);
}

}  // namespace
}  // namespace neurocut::simulation
