// Faults that interrupt service or destroy copies, and from which the cluster must recover unaided.
#include "storage/checkpoint_files.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

void ExpectBranch(Simulation& run, Branch branch) {
  run.scheduler.Expect(run.coverage.GetCount(branch) != 0, "the branch \"{}\" was not reached",
                       GetBranchName(static_cast<size_t>(branch)));
}

void ExpectNewCheckpoint(Simulation& run, Duration timeout) {
  const wire::Decision& decision = run.cluster.decision();
  const uint64_t version = decision.record().version();
  const auto is_complete = [&] { return decision.record().checkpoint().version() > version; };
  run.scheduler.Expect(run.scheduler.RunUntil(is_complete, timeout), "no checkpoint has completed");
}

void WipeDisk(Simulation& run, NodeId node) {
  run.cluster.Kill(node, Crash::kPower, 100ms);
  run.cluster.GetMachine(node).disk.RestoreImage({});
}

// (partition_count, replica_count, whether training goes on).
class WipeTest : public testing::TestWithParam<std::tuple<uint32_t, uint32_t, bool>> {};

TEST_P(WipeTest, EveryDiskInTurnAndThenAllPower) {
  const auto [partition_count, replica_count, is_training] = GetParam();
  const ClusterOptions options{
      .partition_count = partition_count, .replica_count = replica_count, .zone_count = 2};
  RunScenario(options, [&](Simulation& run) {
    run.clients.set_producing(is_training);
    run.scheduler.RunFor(7s);
    std::vector<NodeId> nodes = run.cluster.ListNodes();
    nodes.resize(nodes.size() - options.gateway_count);
    for (size_t count = 0; count < 2 * nodes.size(); ++count) {
      WipeDisk(run, count < nodes.size() ? nodes[count] : run.scheduler.DrawElement(nodes));
      run.ExpectHealth();
    }
    ExpectBranch(run, Branch::kAppliedBatchTableTransfer);
    run.LoseAllPower(100ms);
  });
}

INSTANTIATE_TEST_SUITE_P(Shapes, WipeTest,
                         testing::Combine(testing::Values(2U, 3U), testing::Values(1U, 2U),
                                          testing::Bool()));

TEST(RecoveryTest, ClusterIsNotHealthyUntilARemoteReplicasCopyIsReplaced) {
  RunScenario({.partition_count = 2, .replica_count = 1}, [](Simulation& run) {
    run.scheduler.RunFor(7s);
    run.cluster.Kill(NodeId(1), Crash::kPower, 100ms);
    Machine& remote_replica = run.cluster.GetMachine(NodeId(1));
    SimulatedDisk::Image image = remote_replica.disk.CopyImage();
    std::erase_if(image,
                  [](const auto& file) { return file.first.starts_with("checkpoint-00000"); });
    remote_replica.disk.RestoreImage(image);
    // The recovery is quick, and the next checkpoint takes seconds.
    remote_replica.max_disk_job_duration = 1s;
    run.ExpectHealth();
    WipeDisk(run, NodeId(0));
  });
}

TEST(RecoveryTest, RecoversWhileMostServersStayDown) {
  RunScenario({.partition_count = 1}, [](Simulation& run) {
    for (const NodeId server : {NodeId(0), NodeId(2)}) run.cluster.Kill(server, Crash::kPower, 1h);
    run.LoseAllPower(100ms);
    run.ExpectService();
    for (const NodeId server : {NodeId(0), NodeId(2)}) run.cluster.Start(server);
  });
}

TEST(RecoveryTest, CheckpointsGoOnAfterARemoteReplicaDiesDuringOne) {
  RunScenario({.partition_count = 3, .replica_count = 2, .zone_count = 3}, [](Simulation& run) {
    // Each group lies within one zone, so each needs a remote replica.
    bool has_killed = false;
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      if (message.has_checkpoint_write() && sender != receiver &&
          !std::exchange(has_killed, true)) {
        run.cluster.Kill(receiver, Crash::kProcess, 100ms);
      }
      return true;
    });
    const bool has_written = run.scheduler.RunUntil([&] { return has_killed; }, 5s);
    run.cluster.set_interceptor(nullptr);
    run.scheduler.Expect(has_written, "no remote replica got a checkpoint");
    ExpectNewCheckpoint(run, 6s);
  });
}

TEST(RecoveryTest, CheckpointsGoOnAfterSilentLossToOrFromTheOnlyRemoteReplica) {
  for (const auto lost_case : {wire::Envelope::kCheckpointWrite, wire::Envelope::kCheckpointAck}) {
    RunScenario({.partition_count = 2, .replica_count = 1}, [lost_case](Simulation& run) {
      bool has_lost = false;
      run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
        return message.body_case() != lost_case || sender == receiver ||
               std::exchange(has_lost, true);
      });
      run.scheduler.Expect(run.scheduler.RunUntil([&] { return has_lost; }, 5s),
                           "no remote replica got a checkpoint");
      run.cluster.set_interceptor(nullptr);
      ExpectNewCheckpoint(run, 4s);
    });
  }
}

TEST(RecoveryTest, UnreachableRemoteReplicaIsReplaced) {
  RunScenario({.partition_count = 3, .replica_count = 1}, [](Simulation& run) {
    run.cluster.set_interceptor([](NodeId sender, NodeId receiver, wire::Envelope& message) {
      return !message.has_checkpoint_write() || sender != NodeId(0) || receiver != NodeId(1);
    });
    ExpectNewCheckpoint(run, 6s);
    ExpectNewCheckpoint(run, 3s);
  });
}

TEST(RecoveryTest, RemoteReplicaWithASlowDiskIsAwaited) {
  RunScenario({.partition_count = 2, .replica_count = 1}, [](Simulation& run) {
    run.cluster.GetMachine(NodeId(1)).max_disk_job_duration = 100us;
    run.cluster.GetMachine(NodeId(1)).disk_slowdown = 20'000;  // Each job takes 2 s.
    for (int index = 0; index < 2; ++index) ExpectNewCheckpoint(run, 60s);
    run.cluster.GetMachine(NodeId(1)).disk_slowdown = 1;
  });
}

// Only in the first step does a restarted server hold the base state without having caught up.
TEST(RecoveryTest, ServerThatRestartsAfterItsPassDeclinesToPrepare) {
  uint64_t declined_count = 0;
  for (uint64_t seed = 1; seed <= 20; ++seed) {
    Simulation run(seed, MakeModel(seed, false), {.partition_count = 1, .replica_count = 1});
    bool has_killed = false;
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      if (!message.has_pass_report() || std::exchange(has_killed, true)) return true;
      run.cluster.Kill(sender, Crash::kPower, 1ms);
      run.scheduler.Schedule(300ms, [=, &run] { run.cluster.Deliver(sender, receiver, message); });
      return false;
    });
    run.clients.AddProducer({});
    run.ExpectHealth();
    EXPECT_EQ(run.scheduler.failure(), "");
    declined_count += run.coverage.GetCount(Branch::kDeclinedPrepare);
  }
  EXPECT_GT(declined_count, 0);
}

// With 0 bytes, the delta log of a scenario's small model holds a few steps at most.
ClusterOptions MakeDeltaLogOptions(uint64_t min_log_bytes) {
  return {.partition_count = 1, .tuning = {.storage = {.min_delta_log_bytes = min_log_bytes}}};
}

TEST(RecoveryTest, ServerWithASlowDigestRejoinsAfterOneSnapshot) {
  const auto run_scenario = [](Simulation& run) {
    const NodeId server(2);
    std::set<uint64_t> transfer_ids;
    // The digest is the next compute job.
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (receiver == server && message.state_transfer_reply().is_last() &&
          transfer_ids.insert(message.state_transfer_reply().transfer_id()).second) {
        run.cluster.GetMachine(server).compute_resume_time =
            run.scheduler.now() + 2 * run.cluster.tuning().storage.state_retention_duration;
      }
      return true;
    });
    run.cluster.Kill(server, Crash::kPower, 5s);
    run.scheduler.RunFor(5s);
    EXPECT_TRUE(run.scheduler.RunUntil(
        [&] { return runtime::ServerSet(run.cluster.decision().record().view()).Contains(server); },
        60s));
    EXPECT_EQ(transfer_ids.size(), 1);
    run.cluster.set_interceptor(nullptr);
  };
  RunScenario(MakeDeltaLogOptions(0), run_scenario, 1);
}

// Restarts a server, and pauses its process beyond the lease after each of the first
// `paused_copy_count` snapshots. Returns whether it is in the view within a minute.
bool RejoinWithPauses(Simulation& run, int paused_copy_count, int& copy_count) {
  const NodeId server(2);
  copy_count = 0;
  run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
    if (receiver == server && message.state_transfer_reply().is_last() &&
        ++copy_count <= paused_copy_count) {
      run.cluster.Pause(server, 2 * run.cluster.tuning().storage.state_retention_duration);
    }
    return true;
  });
  run.cluster.Kill(server, Crash::kPower, 5s);
  run.scheduler.RunFor(5s);
  const bool has_rejoined = run.scheduler.RunUntil(
      [&] { return runtime::ServerSet(run.cluster.decision().record().view()).Contains(server); },
      60s);
  run.cluster.set_interceptor(nullptr);
  return has_rejoined;
}

TEST(RecoveryTest, ServerThatIsPausedBeyondItsLeaseRejoinsAfterAnotherSnapshot) {
  const auto run_scenario = [](Simulation& run) {
    int copy_count = 0;
    EXPECT_TRUE(RejoinWithPauses(run, /*paused_copy_count=*/1, copy_count));
    EXPECT_EQ(copy_count, 2);
  };
  RunScenario(MakeDeltaLogOptions(0), run_scenario, 1);
}

TEST(RecoveryTest, ServerThatIsPausedAfterEverySnapshotRejoinsIfTheDeltaLogCoversThePause) {
  const auto run_scenario = [](Simulation& run) {
    run.cluster.GetMachine(NodeId(2)).disk.RestoreImage({});
    int copy_count = 0;
    EXPECT_TRUE(RejoinWithPauses(run, /*paused_copy_count=*/INT_MAX, copy_count));
    EXPECT_EQ(copy_count, 1);
  };
  RunScenario(MakeDeltaLogOptions(1 << 20), run_scenario, 1);
}

TEST(RecoveryTest, ServerThatIsPausedAfterEverySnapshotRejoinsWithALongerLease) {
  const auto run_scenario = [](Simulation& run) {
    int copy_count = 0;
    EXPECT_TRUE(RejoinWithPauses(run, /*paused_copy_count=*/INT_MAX, copy_count));
    EXPECT_LE(copy_count, 3);
  };
  RunScenario(MakeDeltaLogOptions(0), run_scenario, 1);
}

// The server gets one step for each request, and at most two a second, so it never catches up.
TEST(RecoveryTest, SourceKeepsNoMoreStepsForASlowServerAfterEachCopy) {
  const auto run_scenario = [](Simulation& run) {
    const NodeId server(2);
    std::set<uint64_t> transfer_ids;
    std::map<uint64_t, TimePoint> commit_times;  // By state version.
    Duration max_lag{};
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      const TimePoint now = run.scheduler.now();
      commit_times.try_emplace(run.cluster.decision().record().state().version(), now);
      if (receiver != server) return true;
      if (message.state_transfer_reply().is_last()) {
        transfer_ids.insert(message.state_transfer_reply().transfer_id());
        run.cluster.Pause(server, 500ms);
      }
      if (!message.delta_reply().has_state()) return true;
      wire::DeltaReply& reply = *message.mutable_delta_reply();
      reply.clear_later_steps();
      reply.clear_is_newest();
      max_lag = std::max(max_lag, now - commit_times.lower_bound(reply.after().version())->second);
      run.cluster.Pause(server, 500ms);
      return true;
    });
    run.cluster.Kill(server, Crash::kPower, 5s);
    run.scheduler.RunFor(45s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_GE(transfer_ids.size(), 3);
    EXPECT_LT(max_lag, 2 * run.cluster.tuning().storage.state_retention_duration);
  };
  RunScenario(MakeDeltaLogOptions(0), run_scenario, 1);
}

TEST(RecoveryTest, DiskErrorClearsOnAnIdleCluster) {
  RunScenario({.partition_count = 2, .replica_count = 1}, [](Simulation& run) {
    run.clients.set_producing(false);
    run.scheduler.RunFor(7s);
    // Server 0 rewrites the present state, also to server 1, which already holds its own partition.
    SimulatedDisk& disk = run.cluster.GetMachine(NodeId(1)).disk;
    disk.set_full(true);
    WipeDisk(run, NodeId(0));
    run.scheduler.RunFor(5s);
    ExpectBranch(run, Branch::kFailedCheckpointWrite);
    disk.set_full(false);
    run.ExpectHealth();
  });
}

TEST(RecoveryTest, IdleClusterReplacesDamagedCheckpointsBeforeThePowerFails) {
  for (const uint32_t replica_count : {1, 3}) {
    RunScenario({.replica_count = replica_count}, [](Simulation& run) {
      run.clients.set_producing(false);
      run.scheduler.RunFor(7s);
      for (uint32_t index = 0; index < run.cluster.topology().server_count(); ++index) {
        SimulatedDisk& disk = run.cluster.GetMachine(NodeId(index)).disk;
        for (const auto& [name, content] : disk.CopyImage()) disk.FlipBit(name, content.size() - 1);
      }
      run.scheduler.RunFor(30s);
      run.LoseAllPower(100ms);
    });
  }
}

TEST(RecoveryTest, FallsBackToThePreviousCheckpoint) {
  RunScenario({}, [](Simulation& run) {
    run.scheduler.RunFor(6s);
    run.LoseAllPower(100ms);
    wire::CheckpointHeader header;
    *header.mutable_state() = run.cluster.decision().record().checkpoint().state();
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      SimulatedDisk& disk = run.cluster.GetMachine(server).disk;
      const std::string name = storage::GetCheckpointName(header);
      disk.FlipBit(name, disk.GetFileSize(name).value() - 1);
    }
    run.ExpectProgress();
    ExpectBranch(run, Branch::kRestoreFromPreviousCheckpoint);
  });
}

// Corrupts the log of the coordinator, or else those of all other controllers.
void ExpectReplayWithCorruptLogs(bool corrupts_coordinator) {
  RunScenario({.checkpoint_interval = 20s}, [=](Simulation& run) {
    for (const NodeId controller : run.cluster.topology().ListControllers()) {
      if ((controller == run.cluster.GetCoordinator()) != corrupts_coordinator) continue;
      SimulatedDisk& disk = run.cluster.GetMachine(controller).disk;
      for (const auto& [name, content] : disk.CopyImage()) {
        for (size_t offset = 20; offset < content.size(); offset += 40) disk.FlipBit(name, offset);
      }
    }
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      run.cluster.Kill(server, Crash::kProcess, 100ms);
    }
    run.ExpectProgress();
    if (!corrupts_coordinator) ExpectBranch(run, Branch::kDamagedLog);
    ExpectBranch(run, Branch::kReplay);
  });
}

TEST(RecoveryTest, ReplaysASegmentThatIsCorruptOnTheCoordinator) {
  ExpectReplayWithCorruptLogs(/*corrupts_coordinator=*/true);
}

// Routers ask the coordinator last.
TEST(RecoveryTest, ReplaysASegmentThatIsIntactOnlyOnTheCoordinator) {
  ExpectReplayWithCorruptLogs(/*corrupts_coordinator=*/false);
}

TEST(RecoveryTest, PowerFailsAgainAndAgainDuringRecovery) {
  RunScenario({.checkpoint_interval = 5s}, [](Simulation& run) {
    for (int count = 0; count < 10; ++count) {
      run.LoseAllPower(100ms);
      run.scheduler.RunFor(run.scheduler.DrawDuration(500ms, 3s));
    }
  });
}

TEST(RecoveryTest, ScoresAreRefusedWhileAMajorityOfControllersIsCutOff) {
  RunScenario({}, [](Simulation& run) {
    std::vector<NodeId> majority = run.cluster.topology().ListControllers();
    std::erase(majority, run.cluster.GetCoordinator());
    run.cluster.network().AddCut(majority, run.cluster.ListNodes(), CutKind::kDelay, 6s);
    run.scheduler.RunFor(2s);
    run.clients.TakeCounters();
    run.scheduler.RunFor(3s);
    const ClientCounters counters = run.clients.TakeCounters();
    run.scheduler.Expect(counters.served_score_count == 0 && counters.refused_score_count != 0,
                         "{} scores were served", counters.served_score_count);
  });
}

TEST(RecoveryTest, DiskUseIsBounded) {
  RunScenario(
      {.partition_count = 2, .replica_count = 1, .checkpoint_interval = 500ms},
      [](Simulation& run) {
        // Each window covers several whole chains of increments.
        const auto measure_peak_bytes = [&run] {
          uint64_t peak_byte_count = 0;
          for (int second = 0; second < 60; ++second) {
            run.scheduler.RunFor(1s);
            uint64_t byte_count = 0;
            for (const NodeId node : run.cluster.ListNodes()) {
              SimulatedDisk& disk = run.cluster.GetMachine(node).disk;
              // IdempotencyRecords expire only beyond 65,536 batches; see AppliedBatchTableTest.
              byte_count += disk.CountBytes() - disk.GetFileSize("ledger").value_or(0);
            }
            peak_byte_count = std::max(peak_byte_count, byte_count);
          }
          return peak_byte_count;
        };
        const uint64_t early_byte_count = measure_peak_bytes();
        run.scheduler.RunFor(60s);
        const uint64_t late_byte_count = measure_peak_bytes();
        run.scheduler.Expect(late_byte_count < early_byte_count * 3 / 2,
                             "disk use grew from {} to {} bytes", early_byte_count,
                             late_byte_count);
      },
      1);
}

// Kills each server with probability 0.5 once half of them have prepared a step.
class PreparationKiller final : public Observer {
 public:
  explicit PreparationKiller(Simulation& run) : run_(run) {}

  bool has_fired() const { return has_fired_; }

  void OnSend(NodeId /*sender*/, std::span<const NodeId> /*receivers*/,
              const wire::Envelope& message) override {
    const runtime::Topology& topology = run_.cluster.topology();
    if (has_fired_ || !message.has_prepared() ||
        ++report_counts_[message.prepared().attempt()] < topology.server_count() / 2) {
      return;
    }
    has_fired_ = true;
    for (NodeId server; server.value() < topology.server_count(); server = server.GetNext()) {
      if (run_.scheduler.random().DrawBool(0.5)) run_.cluster.Kill(server, Crash::kProcess, 1s);
    }
  }

 private:
  Simulation& run_;
  std::map<wire::AttemptId, uint32_t> report_counts_;
  bool has_fired_ = false;
};

TEST(RecoveryTest, HalfOfAThousandServersDieAfterPreparationAStep) {
  const ClusterOptions options{.partition_count = 100, .replica_count = 10, .controller_count = 5};
  RunScenario(
      options,
      [](Simulation& run) {
        PreparationKiller killer(run);
        run.cluster.AddObserver(killer);
        run.scheduler.Expect(run.scheduler.RunUntil([&] { return killer.has_fired(); }, 10s),
                             "no step was prepared");
        run.cluster.RemoveObserver(killer);
      },
      1);
}

}  // namespace
}  // namespace neurocut::simulation
