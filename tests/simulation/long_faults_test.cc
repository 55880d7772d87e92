// Disks, logs and memory stay bounded during a fault of any length, and service returns after it.
#include "tests/simulation/admin_scenario.h"

namespace neurocut::simulation {
namespace {

uint64_t GetFallbackVersion(Simulation& run) {
  return GetHead(run).previous_checkpoint().version();
}

SimulatedDisk& GetDisk(Simulation& run, uint32_t server) {
  return run.cluster.GetMachine(NodeId(server)).disk;
}

// Runs for `duration`, and returns the most bytes that the server's disk held at once.
uint64_t MeasurePeakBytes(Simulation& run, uint32_t server, Duration duration) {
  uint64_t peak_bytes = 0;
  for (Duration elapsed{}; elapsed < duration; elapsed += 200ms) {
    run.scheduler.RunFor(200ms);
    peak_bytes = std::max(peak_bytes, GetDisk(run, server).CountBytes());
  }
  return peak_bytes;
}

void ExpectLogTrimming(Simulation& run) {
  const uint64_t version = GetHead(run).version();
  EXPECT_TRUE(run.scheduler.RunUntil([&] { return GetFallbackVersion(run) > version; }, 60s));
}

// No checkpoint can complete while server 1 is the only one of its domain, and fails.
void ExpectBoundedSurvivor(absl::FunctionRef<void(Simulation&, Duration)> start_fault) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [&](Simulation& run) {
    const uint64_t capacity = 4 * MeasurePeakBytes(run, 0, 30s);
    GetDisk(run, 0).set_capacity(capacity);
    start_fault(run, 120s);
    EXPECT_LT(MeasurePeakBytes(run, 0, 120s), capacity * 3 / 4);
    GetDisk(run, 1).set_full(false);
    ExpectLogTrimming(run);
  });
}

TEST(LongFaultsTest, DiskStaysBoundedWhileTheOtherDomainIsDown) {
  ExpectBoundedSurvivor([](Simulation& run, Duration duration) {
    run.cluster.Kill(NodeId(1), Crash::kProcess, duration);
  });
}

TEST(LongFaultsTest, DiskStaysBoundedWhileTheOtherDomainsDiskIsFull) {
  ExpectBoundedSurvivor([](Simulation& run, Duration) { GetDisk(run, 1).set_full(true); });
}

TEST(LongFaultsTest, DiskThatAbandonedCheckpointsFilledRecoversUnaided) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    GetDisk(run, 0).set_capacity(2 * MeasurePeakBytes(run, 0, 30s));
    GetDisk(run, 1).set_full(true);
    run.scheduler.RunFor(90s);
    GetDisk(run, 1).set_full(false);
    ExpectLogTrimming(run);
  });
}

// Gives the controllers small disks, and stops one of two domains until their logs are full.
void FillLogs(Simulation& run) {
  for (const NodeId controller : run.cluster.topology().ListControllers()) {
    GetDisk(run, controller.value()).set_capacity(800'000);
  }
  run.cluster.Kill(NodeId(1), Crash::kProcess, 1h);
  EXPECT_TRUE(run.scheduler.RunUntil([&] { return GetHead(run).is_log_full(); }, 120s));
}

TEST(LongFaultsTest, FullLogStopsBatchesButNotScores) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    FillLogs(run);
    run.scheduler.RunFor(1s);
    const uint64_t row_count = GetHead(run).applied_rows();
    run.scheduler.RunFor(15s);
    EXPECT_EQ(GetHead(run).applied_rows(), row_count);
    EXPECT_TRUE(FetchReport(run).detail().contains("training log"));
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.cluster.Start(NodeId(1));
    ExpectLogTrimming(run);
  });
}

// The servers report only the scans that were awaited, as if a paced one took for ever.
TEST(LongFaultsTest, LargeLogIsTrimmedBeforeAPacedScanEnds) {
  const auto scenario = [](Simulation& run) {
    for (const NodeId controller : run.cluster.topology().ListControllers()) {
      GetDisk(run, controller.value()).set_capacity(1'200'000);
    }
    uint64_t awaited_version = 0;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      awaited_version =
          std::max(awaited_version, message.desired_state().scrub().awaited_scrub_version());
      if (!message.has_server_status()) return true;
      wire::ScrubStatus& scrub = *message.mutable_server_status()->mutable_scrub();
      scrub.set_scrubbed_checkpoint_version(
          std::min(scrub.scrubbed_checkpoint_version(), awaited_version));
      return true;
    });
    run.scheduler.RunFor(3s);
    EXPECT_EQ(awaited_version, 0);
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return GetHead(run).is_log_full() || GetFallbackVersion(run) > 0; }, 120s));
    EXPECT_FALSE(GetHead(run).is_log_full());
    run.cluster.set_interceptor(nullptr);
  };
  RunScenario({.partition_count = 1, .replica_count = 2}, scenario, 1);
}

TEST(LongFaultsTest, LogStopsGrowingWhileTheOtherDomainIsDown) {
  for (const bool loses_all_power : {false, true}) {
    RunScenario({.partition_count = 1, .replica_count = 2}, [=](Simulation& run) {
      FillLogs(run);
      const uint32_t controller = run.cluster.topology().GetController(0).value();
      const uint64_t peak_bytes = MeasurePeakBytes(run, controller, 90s);
      // The 200 further records take 50 kB, but supersede each other.
      EXPECT_LE(MeasurePeakBytes(run, controller, 20s), peak_bytes + 500);
      EXPECT_GT(*GetDisk(run, controller).GetFreeBytes(), peak_bytes / 50);
      if (loses_all_power) run.LoseAllPower(100ms);
      run.cluster.Start(NodeId(1));
      ExpectLogTrimming(run);
    });
  }
}

// That version has no idle runs. After 10 s, no version is recent enough to be a seen_version.
TEST(LongFaultsTest, ExhaustedLogOfClusterVersion4StopsCommitsButNotAdminActions) {
  const auto scenario = [](Simulation& run) {
    AdminClient admin(run);
    FillLogs(run);
    const uint32_t controller = run.cluster.topology().GetController(0).value();
    const uint64_t peak_bytes = MeasurePeakBytes(run, controller, 90s);
    const uint64_t version = GetHead(run).version();
    EXPECT_EQ(MeasurePeakBytes(run, controller, 20s), peak_bytes);
    EXPECT_EQ(GetHead(run).version(), version);
    EXPECT_GT(*GetDisk(run, controller).GetFreeBytes(), peak_bytes / 50);
    admin.Commit(MakeAdminRequest(wire::AdminRequest::RESUME));
    run.cluster.Start(NodeId(1));
    ExpectLogTrimming(run);
  };
  RunScenario({.partition_count = 1, .replica_count = 2, .max_first_cluster_version = 4}, scenario,
              1);
}

TEST(LongFaultsTest, LogStopsGrowingAtTheControllersMemoryLimit) {
  const ClusterOptions options{
      .partition_count = 1, .replica_count = 2, .max_log_memory_bytes = 3'000'000};
  const auto scenario = [](Simulation& run) {
    // A log that is trimmed stays below the limit.
    EXPECT_FALSE(run.scheduler.RunUntil([&] { return GetHead(run).is_log_full(); }, 60s));
    run.cluster.Kill(NodeId(1), Crash::kProcess, 1h);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return GetHead(run).is_log_full(); }, 60s));
    run.scheduler.RunFor(5s);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      EXPECT_NE(message.heartbeat().log_space(), wire::Heartbeat::EXHAUSTED);
      return true;
    });
    run.scheduler.RunFor(100s);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.cluster.Start(NodeId(1));
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return !GetHead(run).is_log_full(); }, 30s));
  };
  RunScenario(options, scenario, 1);
}

// The space is exhausted before the newest segments expire, and those hold most of the log.
TEST(LongFaultsTest, ExhaustedLogIsTrimmedAFewCheckpointsAfterTheDomainReturns) {
  RunScenario({.partition_count = 1, .replica_count = 2}, [](Simulation& run) {
    run.cluster.Kill(NodeId(1), Crash::kProcess, 1h);
    run.scheduler.RunFor(30s);
    for (int index = 0; index < 20; ++index) run.clients.AddProducer({.max_row_count = 1000});
    const std::vector<NodeId> controllers = run.cluster.topology().ListControllers();
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return GetDisk(run, controllers[0].value()).CountBytes() > 5'000'000; }, 60s));
    run.clients.set_producing(false);
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return run.clients.open_batch_count() == 0; }, 60s));
    for (const NodeId controller : controllers) {
      SimulatedDisk& disk = GetDisk(run, controller.value());
      disk.set_capacity(disk.CountBytes() * 9 / 8);
    }
    run.scheduler.RunFor(2s);
    const uint64_t byte_count = MeasurePeakBytes(run, controllers[0].value(), 4s);
    run.clients.TakeCounters();
    EXPECT_LE(MeasurePeakBytes(run, controllers[0].value(), 10s), byte_count + 500);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.cluster.Start(NodeId(1));
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return !GetHead(run).is_log_full(); }, 30s));
  });
}

TEST(LongFaultsTest, LogIsTrimmedWhileOnlyRemoteReplicasHoldAPartition) {
  RunScenario({.partition_count = 3, .replica_count = 1}, [](Simulation& run) {
    GetDisk(run, 0).set_full(true);
    run.scheduler.RunFor(10s);
    ExpectLogTrimming(run);
    // The remote copies are now all that a recovery has.
    run.LoseAllPower(1s);
    run.ExpectService();
    GetDisk(run, 0).set_full(false);
  });
}

TEST(LongFaultsTest, LogIsTrimmedAlthoughCoordinatorsChangeDuringEveryScrub) {
  RunScenario({.partition_count = 1, .checkpoint_interval = 500ms}, [](Simulation& run) {
    // The servers appear to need 10 s longer for each scan.
    std::map<NodeId, std::map<TimePoint, uint64_t>> scrubbed_versions;
    run.cluster.set_interceptor([&](NodeId sender, NodeId, wire::Envelope& message) {
      if (!message.has_server_status()) return true;
      wire::ServerStatus& status = *message.mutable_server_status();
      std::map<TimePoint, uint64_t>& versions = scrubbed_versions[sender];
      versions.emplace(kDistantPast, 0);
      versions[run.scheduler.now()] = status.scrub().scrubbed_checkpoint_version();
      status.mutable_scrub()->set_scrubbed_checkpoint_version(
          std::prev(versions.upper_bound(run.scheduler.now() - 10s))->second);
      return true;
    });
    run.scheduler.RunFor(3s);
    const uint64_t version = GetHead(run).version();
    for (int index = 0; index < 12; ++index) {
      run.cluster.Pause(run.cluster.GetCoordinator(), 1500ms);
      run.scheduler.RunFor(4s);
    }
    EXPECT_GT(GetFallbackVersion(run), version);
    run.cluster.set_interceptor(nullptr);
  });
}

// At any time one of the two is down, and was in the view a few seconds ago.
TEST(LongFaultsTest, LogIsTrimmedWhileTwoServersRestartInTurn) {
  RunScenario({}, [](Simulation& run) {
    const runtime::Topology& topology = run.cluster.topology();
    const uint64_t version = GetHead(run).version();
    run.cluster.Kill(topology.GetServer(PartitionId(1), 0), Crash::kProcess, 3s);
    for (uint32_t index = 0; index < 6; ++index) {
      run.cluster.Kill(topology.GetServer(PartitionId(index % 2), 0), Crash::kProcess, 8s);
      run.scheduler.RunFor(5s);
    }
    EXPECT_GT(GetFallbackVersion(run), (version + GetHead(run).version()) / 3);
  });
}

TEST(LongFaultsTest, DistantServerRejoinsWhileStepsCommitFasterThanItsRoundTrip) {
  RunScenario({.partition_count = 1}, [](Simulation& run) {
    for (int index = 0; index < 4; ++index) run.clients.AddProducer({.interval = 2ms});
    run.cluster.network().SetDistantNode(NodeId(2), 20ms);
    run.cluster.Kill(NodeId(2), Crash::kProcess, 2s);
    run.scheduler.RunFor(2s);
    const auto is_in_view = [&] {
      return runtime::ServerSet(GetHead(run).view()).Contains(NodeId(2));
    };
    ASSERT_FALSE(is_in_view());
    EXPECT_TRUE(run.scheduler.RunUntil(is_in_view, 10s));
  });
}

}  // namespace
}  // namespace neurocut::simulation
