// Servers that return after more than the undo log's few seconds.
#include "roles/server_node.h"
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/scenario.h"

namespace neurocut::simulation {
namespace {

constexpr NodeId kServer(2);
constexpr std::array kPeers = {NodeId(0), NodeId(1)};

ClusterOptions MakeOptions(uint64_t log_bytes = 16 << 20) {
  ClusterOptions options{.partition_count = 1};
  options.tuning.storage.min_delta_log_bytes = log_bytes;
  return options;
}

void RunOnce(const ClusterOptions& options, absl::FunctionRef<void(Simulation&)> scenario) {
  RunScenario(options, scenario, /*default_seed_count=*/1);
}

// What kServer copies and writes while this object exists.
class CopyCounter final : public Observer {
 public:
  explicit CopyCounter(Simulation& run) : run_(run) { run.cluster.AddObserver(*this); }
  ~CopyCounter() override { run_.cluster.RemoveObserver(*this); }

  void OnSend(NodeId sender, std::span<const NodeId> receivers,
              const wire::Envelope& message) override {
    if (receivers.empty() || receivers.front() != kServer) return;
    if (message.state_transfer_reply().is_last()) {
      ++(sender == kServer ? checkpoint_load_count : transfer_count);
    }
    if (const wire::DeltaReply& reply = message.delta_reply(); reply.has_state()) {
      (sender == kServer ? local_step_count : peer_step_count) += 1 + reply.later_steps_size();
    }
    if (const wire::CheckpointWrite& write = message.checkpoint_write(); write.has_header()) {
      has_parent_by_file.push_back(write.header().has_parent());
    }
  }

  int transfer_count = 0;
  int checkpoint_load_count = 0;
  int local_step_count = 0;
  int peer_step_count = 0;
  std::vector<bool> has_parent_by_file;

 private:
  Simulation& run_;
};

SimulatedDisk& GetDisk(Simulation& run, NodeId server) {
  return run.cluster.GetMachine(server).disk;
}

SimulatedDisk::Image CopyLogFiles(Simulation& run, NodeId server) {
  SimulatedDisk::Image image = GetDisk(run, server).CopyImage();
  std::erase_if(image, [](const auto& file) { return !file.first.starts_with("deltas-"); });
  return image;
}

uint64_t CountLogBytes(Simulation& run, NodeId server) {
  uint64_t byte_count = 0;
  for (const auto& [name, content] : CopyLogFiles(run, server)) byte_count += content.size();
  return byte_count;
}

void DamageLog(Simulation& run, NodeId server) {
  for (const auto& [name, content] : CopyLogFiles(run, server)) {
    for (size_t offset = 20; offset < content.size(); offset += 50) {
      GetDisk(run, server).FlipBit(name, offset);
    }
  }
}

// Runs until kServer returns after `absence`, and expects it up to date in the view within 3 s.
void ExpectReturn(Simulation& run, Duration absence) {
  const auto is_in_view = [&] {
    return runtime::ServerSet(run.cluster.decision().record().view()).Contains(kServer);
  };
  run.scheduler.RunFor(absence);
  EXPECT_FALSE(is_in_view());
  const Version version(GetHead(run).state().version());
  ASSERT_TRUE(run.scheduler.RunUntil(is_in_view, 3s));
  state::Replica& replica = static_cast<roles::ServerNode&>(run.cluster.GetNode(kServer)).replica();
  EXPECT_TRUE(replica.is_open() && replica.newest()->version() >= version);
}

// Leaves kServer with a checkpoint, and with a log that goes more than a second beyond it.
void RunPastCheckpoint(Simulation& run) {
  const wire::Decision& decision = run.cluster.decision();
  const uint64_t version = decision.record().version();
  EXPECT_TRUE(run.scheduler.RunUntil(
      [&] { return decision.record().checkpoint().version() > version; }, 5s));
  run.scheduler.RunFor(1500ms);
}

TEST(DeltaLogTest, ServerThatWasPausedForAMinuteCopiesOnlyDeltas) {
  RunOnce(MakeOptions(), [](Simulation& run) {
    RunPastCheckpoint(run);
    const CopyCounter counter(run);
    run.cluster.Pause(kServer, 60s);
    ExpectReturn(run, 60s);
    EXPECT_EQ(counter.transfer_count + counter.checkpoint_load_count, 0);
  });
}

TEST(DeltaLogTest, RestartedServerLoadsItsCheckpointAndLogAndWritesNoFullFile) {
  RunScenario(MakeOptions(), [](Simulation& run) {
    CopyCounter counter(run);
    std::vector<bool>& files = counter.has_parent_by_file;
    RunPastCheckpoint(run);
    files.clear();
    run.cluster.Kill(kServer, Crash::kProcess, 20s);
    const SimulatedDisk::Image log_files = CopyLogFiles(run, kServer);
    ExpectReturn(run, 20s);
    EXPECT_EQ(counter.transfer_count, 0);
    EXPECT_EQ(counter.checkpoint_load_count, 1);
    EXPECT_GT(counter.local_step_count, 0);
    run.ExpectHealth();
    EXPECT_TRUE(std::ranges::includes(CopyLogFiles(run, kServer), log_files));
    EXPECT_TRUE(!files.empty() && files.front());
    // The recovery reads the files of both processes.
    for (const NodeId peer : kPeers) run.cluster.Kill(peer, Crash::kPower, 10s);
    run.cluster.Kill(kServer, Crash::kProcess, 100ms);
  });
}

TEST(DeltaLogTest, PeersSupplyWhatTheOwnLogHasLost) {
  const std::vector<void (*)(Simulation&)> faults = {
      [](Simulation& run) { GetDisk(run, kServer).LosePower(run.scheduler.random()); },
      [](Simulation& run) { DamageLog(run, kServer); },
      [](Simulation& run) {
        for (const auto& [name, content] : CopyLogFiles(run, kServer)) {
          EXPECT_TRUE(GetDisk(run, kServer).RemoveFile(name).ok());
        }
      }};
  for (const auto fault : faults) {
    const auto scenario = [fault](Simulation& run) {
      RunPastCheckpoint(run);
      const CopyCounter counter(run);
      run.cluster.Kill(kServer, Crash::kProcess, 5s);
      fault(run);
      ExpectReturn(run, 5s);
      EXPECT_EQ(counter.transfer_count, 0);
      EXPECT_EQ(counter.checkpoint_load_count, 1);
      run.scheduler.RunFor(1s);
      EXPECT_GT(CountLogBytes(run, kServer), 0);
    };
    RunScenario(MakeOptions(), scenario);
  }
}

TEST(DeltaLogTest, AnyIntactLogSufficesAndATransferReplacesDamagedOnes) {
  for (const auto& damaged_peers : {std::vector{kPeers[0]}, {kPeers[1]}, {kPeers[0], kPeers[1]}}) {
    RunOnce(MakeOptions(), [&](Simulation& run) {
      const CopyCounter counter(run);
      run.cluster.Pause(kServer, 10s);
      run.scheduler.RunFor(9s);
      for (const NodeId peer : damaged_peers) DamageLog(run, peer);
      ExpectReturn(run, 1s);
      EXPECT_EQ(counter.transfer_count, damaged_peers.size() - 1);
    });
  }
}

// Just after an absence, a peer may still report its link to the server as silent.
TEST(DeltaLogTest, RefusalByTheOnlyListedSourceDoesNotCauseATransferAtOnce) {
  RunOnce(MakeOptions(), [](Simulation& run) {
    const CopyCounter counter(run);
    run.cluster.Pause(kServer, 6s);
    const TimePoint listing_time = run.scheduler.now() + 6200ms;
    run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
      if (receiver == kServer && message.has_desired_state() &&
          run.scheduler.now() < listing_time) {
        wire::SyncPlan& plan = *message.mutable_desired_state()->mutable_sync();
        plan.clear_sources();
        plan.add_sources(kPeers[0].value());
      }
      return true;
    });
    run.scheduler.RunFor(5s);
    DamageLog(run, kPeers[0]);
    ExpectReturn(run, 1s);
    run.cluster.set_interceptor(nullptr);
    EXPECT_EQ(counter.transfer_count, 0);
  });
}

TEST(DeltaLogTest, AbsenceBeyondTheLimitTakesATransfer) {
  constexpr uint64_t kLogBytes = 8 << 10;
  RunOnce(MakeOptions(kLogBytes), [](Simulation& run) {
    RunPastCheckpoint(run);
    const CopyCounter counter(run);
    run.cluster.Kill(kServer, Crash::kProcess, 30s);
    for (int second = 0; second < 29; ++second) {
      run.scheduler.RunFor(1s);
      // The last write may precede the removal that it causes.
      EXPECT_LT(CountLogBytes(run, kPeers[0]), kLogBytes * 3 / 2);
    }
    ExpectReturn(run, 1s);
    EXPECT_EQ(counter.transfer_count, 1);
    EXPECT_EQ(counter.checkpoint_load_count, 0);
  });
}

TEST(DeltaLogTest, FullOrHungDisksStopNeitherScoresNorSteps) {
  for (const bool is_full : {false, true}) {
    RunOnce(MakeOptions(), [is_full](Simulation& run) {
      for (const NodeId server : {kPeers[0], kPeers[1], kServer}) {
        Machine& machine = run.cluster.GetMachine(server);
        machine.disk.set_full(is_full);
        if (is_full) continue;
        machine.write_resume_time = machine.read_resume_time = run.scheduler.now() + 20s;
      }
      run.scheduler.RunFor(10s);
      EXPECT_EQ(run.clients.TakeCounters().refused_score_count, 0);
      EXPECT_LT(run.history.TakeMaxCommitGap(), 500ms);
      run.cluster.Pause(kServer, 5s);
      ExpectReturn(run, 5s);
      for (const NodeId server : {kPeers[0], kPeers[1], kServer}) {
        EXPECT_TRUE(!is_full || CountLogBytes(run, server) < 100);
        GetDisk(run, server).set_full(false);
      }
      // The logs serve again afterward.
      run.scheduler.RunFor(12s);
      const CopyCounter counter(run);
      run.cluster.Pause(kServer, 8s);
      ExpectReturn(run, 8s);
      EXPECT_EQ(counter.transfer_count, 0);
    });
  }
}

TEST(DeltaLogTest, LogLeavesMostOfTheFreeSpaceToCheckpoints) {
  RunOnce(MakeOptions(), [](Simulation& run) {
    constexpr uint64_t kCapacity = 400'000;
    GetDisk(run, kServer).set_capacity(kCapacity);
    run.scheduler.RunFor(20s);
    EXPECT_LT(CountLogBytes(run, kServer), kCapacity / 4);
    EXPECT_GT(CountLogBytes(run, kPeers[0]), kCapacity / 4);
  });
}

// Without spare memory, the servers restore the snapshot instead of applying a delta.
TEST(DeltaLogTest, ServerThatMissedARollbackReturns) {
  for (const bool has_spare_memory : {true, false}) {
    ClusterOptions options = MakeOptions();
    if (!has_spare_memory) options.tuning.storage.min_spare_memory_bytes = 0;
    const auto scenario = [=](Simulation& run) {
      AdminClient admin(run);
      const uint64_t version = CreateSnapshot(run, admin).version();
      RunPastCheckpoint(run);
      const CopyCounter counter(run);
      run.cluster.Kill(kServer, Crash::kProcess, 1h);
      admin.Commit(MakeRollback(version));
      run.scheduler.RunFor(5s);
      run.cluster.Start(kServer);
      ExpectReturn(run, 0s);
      EXPECT_EQ(counter.transfer_count, has_spare_memory ? 0 : 1);
    };
    RunScenario(options, scenario, 2, MakeSmallModel);
  }
}

}  // namespace
}  // namespace neurocut::simulation
