// Bits of a server's memory flip.
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

// No pass uses these values, so every score and digest must equal the reference's.
constexpr void (*kCorruptions[])(engine::CellStore&) = {
    // Training never changes an input's bias.
    [](engine::CellStore& store) { store.SetValue(store.GetNeuronCell(0), 1); },
    [](engine::CellStore& store) {
      const engine::ParameterIndex index = store.GetNeuronCell(0, engine::kSquareSumField);
      store.lines[index / engine::kCellsPerLine].key_words[index % engine::kCellsPerLine] ^= 1
                                                                                             << 27;
    },
    [](engine::CellStore& store) {
      const_cast<char&>(store.sources.ListArrays().back().back()) ^= 1;
    },
    // The next delta is computed from these.
    [](engine::CellStore& store) { CorruptNeurons(store, engine::kSquareSumField, 1); },
    // The next delta gives values that are out of range.
    [](engine::CellStore& store) { CorruptNeurons(store, engine::kSquareSumField, -1e6F); },
};

// (index in kCorruptions, replica_count).
class ReplicaCorruptionTest : public testing::TestWithParam<std::tuple<size_t, uint32_t>> {};

TEST_P(ReplicaCorruptionTest, OnlyTheCorruptReplicaIsReplaced) {
  const auto [corruption_index, replica_count] = GetParam();
  const auto scenario = [&](Simulation& run) {
    const LogRecorder log(run.cluster);
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      kCorruptions[corruption_index](GetStore(run.cluster, server));
      run.scheduler.RunFor(1100ms);
      EXPECT_EQ(log.CountLines(kDetectionMessage), server.value() + 1);
      run.ExpectProgress();
    }
    EXPECT_EQ(log.CountLines(kDivergenceMessage), 0);
    // Only corruption that training may have read costs a replay.
    EXPECT_EQ(log.CountLines(kRecoveryMessage), log.CountLines(kSuspicionMessage));
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    EXPECT_EQ(run.clients.counters().failed_batch_count, 0);
    run.LoseAllPower(100ms);
  };
  RunScenario({.partition_count = 1, .replica_count = replica_count}, scenario, 2,
              MakeSmallDenseModel);
}

TEST_P(ReplicaCorruptionTest, IdleClusterNeedsNoRecovery) {
  const auto [corruption_index, replica_count] = GetParam();
  const auto scenario = [&](Simulation& run) {
    const LogRecorder log(run.cluster);
    run.clients.set_producing(false);
    run.scheduler.RunFor(3s);
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      kCorruptions[corruption_index](GetStore(run.cluster, server));
      run.scheduler.RunFor(1100ms);
      EXPECT_EQ(log.CountLines(kDetectionMessage), server.value() + 1);
      run.ExpectHealth();
    }
    EXPECT_EQ(log.CountLines(kRecoveryMessage), 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.clients.set_producing(true);
  };
  RunScenario({.partition_count = 1, .replica_count = replica_count}, scenario, 1,
              MakeSmallDenseModel);
}

INSTANTIATE_TEST_SUITE_P(Kinds, ReplicaCorruptionTest,
                         testing::Combine(testing::Range<size_t>(0, std::size(kCorruptions)),
                                          testing::Values(2U, 5U)));

class SoleReplicaTest : public testing::TestWithParam<uint64_t> {};

TEST_P(SoleReplicaTest, StepsOnCorruptMemoryAreRecomputed) {
  const uint64_t seed = GetParam();
  UncheckedRun run(seed, MakeModel(seed, true),
                   {.partition_count = 1 + static_cast<uint32_t>(seed % 2),
                    .replica_count = 1,
                    .checkpoint_interval = 100ms});
  run.TrainBatches(40);
  while (run.HasReferenceDigest() && !HasFailure()) {
    for (uint32_t index = 0; index < run.cluster.topology().server_count(); ++index) {
      if (!GetReplica(run.cluster, NodeId(index)).is_open()) continue;
      CorruptNeurons(GetStore(run.cluster, NodeId(index)), engine::kOutputWeightField, 0.001F);
    }
    run.TrainBatches(1);
  }
  run.TrainBatches(4);
  if (seed % 3 == 1) run.KillAllNodes();  // Usually before the scrub has found anything.
  run.WaitForLine(kDivergenceMessage);
  if (seed % 3 == 2) {
    run.scheduler.RunFor(run.scheduler.DrawDuration(1ms, 50ms));
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 1s);
  }
  for (const size_t batch_count : {1, 20, 1}) {
    run.TrainBatches(batch_count);
    EXPECT_TRUE(run.HasReferenceDigest());
    run.KillAllNodes();
  }
  EXPECT_EQ(run.scheduler.failure(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, SoleReplicaTest, testing::Range<uint64_t>(0, 12));

class IntactPeersTest : public testing::TestWithParam<uint64_t> {};

TEST_P(IntactPeersTest, WrongGradientsLeaveTheModelAfterTheRepair) {
  const uint64_t seed = GetParam();
  UncheckedRun run(seed, MakeSmallDenseModel(seed),
                   {.partition_count = 1, .checkpoint_interval = 20ms});
  run.scheduler.RunFor(3s);
  for (uint32_t index = 0; index < 3 && run.HasReferenceDigest(); ++index) {
    run.TrainBatches(60);
    CorruptUntilAWrongStepCommits(run, NodeId(index));
    if (run.HasReferenceDigest()) run.scheduler.RunFor(5s);
  }
  ASSERT_FALSE(run.HasReferenceDigest());
  const size_t detection_count = run.log.CountLines(kDetectionMessage);
  // Checkpoints with the wrong step complete before the scrub finds its cause.
  for (int count = 0; count < 200 && run.log.CountLines(kDetectionMessage) == detection_count;
       ++count) {
    run.TrainBatches(1);
  }
  if (seed % 2 == 1) {
    run.scheduler.RunFor(run.scheduler.DrawDuration(1ms, 500ms));
    run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 1s);
  }
  run.scheduler.RunFor(20s);
  EXPECT_TRUE(run.HasReferenceDigest());
  const size_t recovery_count = run.log.CountLines(kRecoveryMessage);
  run.cluster.Kill(run.cluster.GetCoordinator(), Crash::kProcess, 1s);
  run.TrainBatches(20);
  EXPECT_EQ(run.log.CountLines(kRecoveryMessage), recovery_count);
  run.KillAllNodes();
  run.TrainBatches(1);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, IntactPeersTest, testing::Range<uint64_t>(0, 8));

// Returns a server that has reported a wrong step, which the newest checkpoint includes. The replay
// cannot finish until the interceptor is removed.
NodeId StartReplayOfWrongStep(UncheckedRun& run) {
  const NodeId server = CommitWrongStep(run);
  const uint64_t wrong_version = run.cluster.decision().record().state().version();
  const size_t suspicion_count = run.log.CountLines(kSuspicionMessage);
  const auto has_checkpoint = [&run, wrong_version] {
    return run.cluster.decision().record().checkpoint().version() >= wrong_version;
  };
  run.cluster.set_interceptor([&run, suspicion_count, has_checkpoint](NodeId, NodeId,
                                                                      wire::Envelope& message) {
    if (message.has_server_status() && !has_checkpoint()) {
      message.mutable_server_status()->mutable_scrub()->clear_unverified_steps_id();
    }
    return !message.has_desired_state() || run.log.CountLines(kSuspicionMessage) == suspicion_count;
  });
  EXPECT_TRUE(run.scheduler.RunUntil(
      [&] { return run.log.CountLines(kSuspicionMessage) > suspicion_count; }, 60s));
  run.scheduler.RunFor(200ms);
  EXPECT_FALSE(run.HasReferenceDigest());
  return server;
}

TEST(MemoryCorruptionTest, PowerFailureDuringTheReplayKeepsNoWrongGradients) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    UncheckedRun run(seed, MakeSmallDenseModel(seed),
                     {.partition_count = 1, .checkpoint_interval = 20ms});
    StartReplayOfWrongStep(run);
    run.KillAllNodes();
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(20s);
    EXPECT_TRUE(run.HasReferenceDigest());

    const size_t suspicion_count = run.log.CountLines(kSuspicionMessage);
    run.KillAllNodes();
    run.TrainBatches(1);
    EXPECT_EQ(run.log.CountLines(kSuspicionMessage), suspicion_count);
    EXPECT_EQ(run.scheduler.failure(), "");
  }
}

TEST(MemoryCorruptionTest, LossOfTheCorruptServersDiskKeepsNoWrongGradients) {
  for (uint64_t seed = 0; seed < 4; ++seed) {
    SCOPED_TRACE(seed);
    UncheckedRun run(seed, MakeSmallDenseModel(seed),
                     {.partition_count = 1, .checkpoint_interval = 20ms});
    const NodeId server = StartReplayOfWrongStep(run);
    run.KillAllNodes();
    run.cluster.GetMachine(server).disk.RestoreImage({});
    run.cluster.set_interceptor(nullptr);
    run.scheduler.RunFor(20s);
    EXPECT_TRUE(run.HasReferenceDigest());
    EXPECT_FALSE(run.cluster.decision().record().has_unverified_steps());
    EXPECT_EQ(run.scheduler.failure(), "");
  }
}

// No server reports a copy of the fallback until the interceptor is removed.
void HideFallback(UncheckedRun& run) {
  const wire::StateId fallback = run.cluster.decision().record().previous_checkpoint().state();
  ASSERT_FALSE(runtime::IsInitialState(fallback));
  run.cluster.set_interceptor([fallback](NodeId, NodeId, wire::Envelope& message) {
    if (!message.has_server_status()) return true;
    auto& copies = *message.mutable_server_status()->mutable_storage()->mutable_checkpoints();
    copies.erase(std::remove_if(copies.begin(), copies.end(),
                                [&](const auto& copy) { return copy.state() == fallback; }),
                 copies.end());
    return true;
  });
}

class UnavailableFallbackTest : public testing::TestWithParam<uint64_t> {
 protected:
  UncheckedRun run_{GetParam(),
                    MakeSmallDenseModel(GetParam()),
                    {.partition_count = 1, .checkpoint_interval = 20ms}};
};

TEST_P(UnavailableFallbackTest, ReplayWaitsForTheFallback) {
  StartReplayOfWrongStep(run_);
  run_.KillAllNodes();
  HideFallback(run_);
  run_.scheduler.RunFor(20s);
  EXPECT_TRUE(run_.cluster.decision().record().has_unverified_steps());
  run_.cluster.set_interceptor(nullptr);
  run_.scheduler.RunFor(20s);
  EXPECT_TRUE(run_.HasReferenceDigest());
  EXPECT_EQ(run_.scheduler.failure(), "");
}

// The intact replicas still hold the wrong state, and only the record has the suspicion.
TEST_P(UnavailableFallbackTest, NothingCommitsOnTheStateInMemory) {
  const NodeId server = StartReplayOfWrongStep(run_);
  run_.cluster.Kill(server, Crash::kPower, 1h);
  run_.cluster.Kill(run_.cluster.GetCoordinator(), Crash::kProcess, 100ms);
  HideFallback(run_);
  const uint64_t version = run_.cluster.decision().record().version();
  run_.scheduler.RunFor(20s);
  EXPECT_EQ(run_.cluster.decision().record().version(), version);
  run_.cluster.set_interceptor(nullptr);
  run_.scheduler.RunFor(20s);
  EXPECT_TRUE(run_.HasReferenceDigest());
  EXPECT_EQ(run_.scheduler.failure(), "");
}

TEST_P(UnavailableFallbackTest, NewestCheckpointIsUsedOnlyOnceThatLossIsAccepted) {
  StartReplayOfWrongStep(run_);
  run_.KillAllNodes();
  HideFallback(run_);
  const uint64_t version = run_.cluster.decision().record().previous_checkpoint().version();
  for (const uint64_t accepted_version : {version + 1, version}) {
    EXPECT_TRUE(run_.cluster.decision().record().has_unverified_steps());
    run_.cluster.set_lost_fallback_version(Version(accepted_version));
    run_.KillAllNodes();
    run_.scheduler.RunFor(20s);
  }
  EXPECT_NE(run_.log.CountLines(fmt::format("--accept-lost-fallback {}", version)), 0);
  EXPECT_FALSE(run_.cluster.decision().record().has_unverified_steps());
  run_.TrainBatches(1);
  EXPECT_EQ(run_.scheduler.failure(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, UnavailableFallbackTest, testing::Range<uint64_t>(0, 2));

// The corrupt process ends before its scan, so the only evidence is that the partial replay on the
// lagging server 2 diverges. The other servers return with a checkpoint of the wrong step.
class DivergedPartialReplayTest : public testing::TestWithParam<uint64_t> {
 protected:
  void SetUp() override {
    run_.scheduler.RunFor(3s);
    run_.TrainBatches(10);
    run_.scheduler.RunFor(3s);
    run_.TrainBatches(6);  // A partial replay starts at no state that precedes the fallback.
    run_.cluster.set_interceptor([](NodeId, NodeId receiver, wire::Envelope& message) {
      return receiver != NodeId(2) || !(message.has_shard_delta() || message.has_delta_reply());
    });
    CorruptUntilAWrongStepCommits(run_, NodeId(1));
    ASSERT_FALSE(run_.HasReferenceDigest());
    const uint64_t wrong_version = run_.cluster.decision().record().state().version();
    run_.cluster.Kill(NodeId(1), Crash::kProcess, 30s);
    ASSERT_TRUE(run_.scheduler.RunUntil(
        [&] { return run_.cluster.decision().record().checkpoint().version() >= wrong_version; },
        5s));
    run_.cluster.Kill(NodeId(0), Crash::kProcess, 10s);
    run_.cluster.set_interceptor(nullptr);
    run_.WaitForLine(kDivergenceMessage);
    ASSERT_EQ(run_.log.CountLines("in the servers' memory"), 1);
    ASSERT_EQ(run_.log.CountLines(kSuspicionMessage), 0);
  }

  void ExpectCorrection() {
    run_.scheduler.RunFor(30s);
    EXPECT_TRUE(run_.HasReferenceDigest());
    EXPECT_FALSE(run_.cluster.decision().record().has_unverified_steps());
    const size_t recovery_count = run_.log.CountLines(kRecoveryMessage);
    run_.TrainBatches(5);
    EXPECT_TRUE(run_.HasReferenceDigest());
    EXPECT_EQ(run_.log.CountLines(kRecoveryMessage), recovery_count);
    EXPECT_EQ(run_.scheduler.failure(), "");
  }

  UncheckedRun run_{GetParam(),
                    MakeSmallDenseModel(GetParam()),
                    {.partition_count = 1, .checkpoint_interval = 20ms}};
};

TEST_P(DivergedPartialReplayTest, UninterruptedRestoreKeepsNoWrongGradients) { ExpectCorrection(); }

TEST_P(DivergedPartialReplayTest, LossOfTheReplayingServerKeepsNoWrongGradients) {
  run_.cluster.Kill(NodeId(2), Crash::kProcess, 15s);
  ExpectCorrection();
}

TEST_P(DivergedPartialReplayTest, LossOfTheCoordinatorKeepsNoWrongGradients) {
  run_.cluster.Kill(NodeId(2), Crash::kProcess, 15s);
  run_.cluster.Kill(run_.cluster.GetCoordinator(), Crash::kProcess, 1s);
  ExpectCorrection();
}

INSTANTIATE_TEST_SUITE_P(Seeds, DivergedPartialReplayTest, testing::Range<uint64_t>(0, 2));

// No step can commit in such a group, but the record of the suspicion must.
TEST(MemoryCorruptionTest, SuspicionOfASoleReplicaIsCommittedBeforeTheReplay) {
  UncheckedRun run(0, MakeSmallDenseModel(0),
                   {.partition_count = 1, .replica_count = 1, .checkpoint_interval = 20ms});
  StartReplayOfWrongStep(run);
  EXPECT_TRUE(run.cluster.decision().record().has_unverified_steps());
  run.cluster.set_interceptor(nullptr);
  run.scheduler.RunFor(20s);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_FALSE(run.cluster.decision().record().has_unverified_steps());
  EXPECT_EQ(run.scheduler.failure(), "");
}

class PausedTrainerTest : public testing::TestWithParam<uint64_t> {};

TEST_P(PausedTrainerTest, MemoryIsCheckedBeforeASnapshotOverwritesIt) {
  const uint64_t seed = GetParam();
  UncheckedRun run(seed, MakeSmallDenseModel(seed),
                   {.partition_count = 1, .checkpoint_interval = 1h});
  const NodeId server = CommitWrongStep(run);
  // Without deltas, a pause that ends before the next scan is enough to need a snapshot.
  run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    if (message.has_delta_reply()) message.mutable_delta_reply()->clear_state();
    return true;
  });
  run.cluster.Pause(server, 400ms);
  run.TrainBatches(2);
  run.scheduler.RunFor(1s);
  run.cluster.set_interceptor(nullptr);
  run.scheduler.RunFor(15s);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

TEST_P(PausedTrainerTest, FallbackDoesNotPassItsUnscannedSteps) {
  const uint64_t seed = GetParam();
  UncheckedRun run(seed, MakeSmallDenseModel(seed),
                   {.partition_count = 1, .checkpoint_interval = 20ms});
  TrainDuringPause(run, CommitWrongStep(run), 6s);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

INSTANTIATE_TEST_SUITE_P(Seeds, PausedTrainerTest, testing::Range<uint64_t>(0, 8));

TEST(MemoryCorruptionTest, PauseWithIntactMemoryNeedsNoRecovery) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      run.cluster.Pause(server, 6s);
      run.scheduler.RunFor(15s);
    }
    EXPECT_GE(log.CountLines("copied version"), 3);
    EXPECT_EQ(log.CountLines(kDetectionMessage), 0);
    EXPECT_EQ(log.CountLines(kRecoveryMessage), 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario({.partition_count = 1}, scenario, 1, MakeSmallDenseModel);
}

TEST(MemoryCorruptionTest, DeadServerDelaysTheFallbackForALimitedTime) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .checkpoint_interval = 20ms});
  run.TrainBatches(10);
  run.cluster.Kill(NodeId(0), Crash::kProcess, 1h);
  const uint64_t version = run.cluster.decision().record().version();
  for (int count = 0; count < 20; ++count) {
    run.TrainBatches(1);
    run.scheduler.RunFor(1s);
  }
  EXPECT_GT(run.cluster.decision().record().previous_checkpoint().version(), version);
}

TEST(MemoryCorruptionTest, ServerInARestartLoopDelaysTheFallbackForALimitedTime) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .checkpoint_interval = 20ms});
  run.TrainBatches(10);
  // No later process gets as far as hearing from the coordinator.
  run.cluster.set_interceptor([](NodeId, NodeId receiver, wire::Envelope& message) {
    return receiver != NodeId(0) || !message.has_desired_state();
  });
  const uint64_t version = run.cluster.decision().record().version();
  for (int count = 0; count < 10; ++count) {
    run.cluster.Kill(NodeId(0), Crash::kProcess, 1500ms);
    run.scheduler.RunFor(2s);
    run.TrainBatches(1);
  }
  EXPECT_GT(run.cluster.decision().record().previous_checkpoint().version(), version);
}

// The rollback makes its snapshot the fallback, so no later replay could reach the wrong step.
TEST(MemoryCorruptionTest, RollbackWaitsForTheScanOfItsSnapshot) {
  bool has_preceded_scan = false;
  for (uint64_t seed = 1; seed <= 24; ++seed) {
    SCOPED_TRACE(seed);
    UncheckedRun run(seed, MakeSmallDenseModel(1), {.partition_count = 1});
    CommitWrongStep(run);
    const size_t detection_count = run.log.CountLines(kDetectionMessage);
    const model::Digest snapshot_digest = run.reference.GetDigest();
    const uint64_t version = CreateSnapshot(run);
    run.TrainBatches(1);
    has_preceded_scan |= run.log.CountLines(kDetectionMessage) == detection_count;
    const Status status = RollBack(run, version);
    EXPECT_TRUE(status.ok() || GetMessage(status).contains("corrupt memory")) << status;
    run.scheduler.RunFor(3s);
    EXPECT_EQ(run.cluster.decision().record().digest(),
              status.ok() ? snapshot_digest : run.reference.GetDigest());
  }
  EXPECT_TRUE(has_preceded_scan) << "no seed requests the rollback before the scan";
}

// A paced scan of this model starts once a second.
TEST(MemoryCorruptionTest, AwaitedScanIsNotPacedOutsideTheView) {
  for (const Duration start_time : {3000ms, 3250ms, 3500ms, 3750ms}) {
    UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .replica_count = 1});
    run.scheduler.RunFor(start_time);
    run.TrainBatches(3);
    const uint64_t version = run.cluster.decision().record().state().version();
    bool has_scanned = false;
    run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
      if (message.has_desired_state()) {
        message.mutable_desired_state()->mutable_sync()->set_is_in_view(false);
        message.mutable_desired_state()->mutable_scrub()->set_awaited_scrub_version(version + 1);
      }
      has_scanned |= message.server_status().scrub().scrubbed_state_version() >= version;
      return true;
    });
    EXPECT_TRUE(run.scheduler.RunUntil([&] { return has_scanned; }, 400ms)) << start_time / 1ms;
  }
}

TEST(MemoryCorruptionTest, RollbackIsRefusedOnlyForASnapshotOfAWrongVersion) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1});
  std::map<uint64_t, model::Digest> intact_digests;  // By snapshot version.
  std::set<uint64_t> wrong_versions;
  const auto add_snapshot = [&] {
    const uint64_t version = CreateSnapshot(run);
    if (run.HasReferenceDigest()) {
      intact_digests[version] = run.reference.GetDigest();
    } else {
      wrong_versions.insert(version);
    }
  };
  run.TrainBatches(1);
  add_snapshot();
  // A correction may precede its snapshot. Each must keep the verdicts of the earlier ones.
  while (wrong_versions.size() < 2 && !HasFailure()) {
    const NodeId server = CommitWrongStep(run);
    add_snapshot();
    run.scheduler.RunFor(15s);
    ASSERT_TRUE(run.HasReferenceDigest());
    run.cluster.Kill(server, Crash::kProcess, 100ms);  // Resets its corruption_count.
  }
  add_snapshot();
  run.KillAllNodes();
  run.TrainBatches(1);
  run.scheduler.RunFor(5s);
  const wire::AdminReply reply =
      CallAdmin(run, MakeAdminRequest(wire::AdminRequest::READ_STATE)).value();
  for (int index = 0; index < reply.snapshots_size(); ++index) {
    EXPECT_EQ(reply.snapshots(index).health() == wire::SnapshotReport::UNAVAILABLE,
              wrong_versions.contains(reply.state().snapshots(index).record().version()));
  }
  for (const auto& [version, digest] : intact_digests) {
    const model::Digest previous_digest = run.cluster.decision().record().digest();
    for (const uint64_t wrong_version : wrong_versions) {
      const Status status = RollBack(run, wrong_version);
      EXPECT_TRUE(absl::IsDataLoss(status) && GetMessage(status).contains("corrupt memory"))
          << status;
    }
    EXPECT_EQ(run.cluster.decision().record().digest(), previous_digest);
    EXPECT_TRUE(RollBack(run, version).ok());
    EXPECT_EQ(run.cluster.decision().record().digest(), digest);
  }
  EXPECT_EQ(run.scheduler.failure(), "");
}

// Flips one mantissa bit of every value, so that any pass reads a corrupt cell.
void FlipValueBits(engine::CellStore& store) {
  for (engine::ParameterIndex index = 0; index < store.cell_count(); ++index) {
    auto& value = const_cast<float&>(store.GetValue(index));
    value = std::bit_cast<float>(std::bit_cast<uint32_t>(value) ^ 1U << 22);
  }
}

// The parameter is the replica count.
class BitFlipTest : public testing::TestWithParam<uint32_t> {};

// The HistoryChecker compares every score and every committed digest with the reference's.
TEST_P(BitFlipTest, NoScoreOrStepIsWrong) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      FlipValueBits(GetStore(run.cluster, server));
      run.scheduler.RunFor(1100ms);
      EXPECT_EQ(log.CountLines(kDetectionMessage), server.value() + 1);
      run.ExpectHealth();
      run.ExpectProgress();
    }
    EXPECT_NE(log.CountLines("does not match its checksum"), 0);
    EXPECT_EQ(log.CountLines(kDivergenceMessage), 0);
    EXPECT_EQ(run.clients.counters().failed_batch_count, 0);
  };
  RunScenario({.partition_count = 1, .replica_count = GetParam()}, scenario, 2,
              MakeSmallDenseModel);
}

TEST_P(BitFlipTest, NoWrongGradientStaysIfTheProcessEndsBeforeItsScan) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .replica_count = GetParam()});
  for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
    run.scheduler.RunFor(15s);
    run.TrainBatches(10);
    engine::CellStore& store = GetStore(run.cluster, server);
    for (auto neuron = store.layer_offsets[1]; neuron < store.layer_offsets.back(); ++neuron) {
      const_cast<float&>(store.GetValue(store.GetNeuronCell(neuron))) = -100;
    }
    run.TrainBatches(3);
    EXPECT_TRUE(run.HasReferenceDigest());
    run.cluster.Kill(server, Crash::kProcess, 100ms);
  }
  run.TrainBatches(1);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

INSTANTIATE_TEST_SUITE_P(ReplicaCounts, BitFlipTest, testing::Values(1, 3));

TEST(MemoryCorruptionTest, AnotherReplicaAnswersTheScoresThatReadAFlippedBit) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    run.clients.set_producing(false);
    run.scheduler.RunFor(3s);
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      FlipValueBits(GetStore(run.cluster, server));
      run.scheduler.RunFor(1100ms);
      run.ExpectHealth();
    }
    EXPECT_NE(log.CountLines("does not match its checksum"), 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.clients.set_producing(true);
  };
  RunScenario({.partition_count = 1}, scenario, 2, MakeSmallDenseModel);
}

// The parameter says whether the corrupt cells are among those that the snapshot's file holds.
class WithdrawnSnapshotTest : public testing::TestWithParam<bool> {};

TEST_P(WithdrawnSnapshotTest, IsRestoredAfterARestartOnlyIfItIsIntact) {
  const bool is_file_corrupt = GetParam();
  UncheckedRun run(GetFirstSeed(), MakeSmallDenseModel(1),
                   {.partition_count = 1, .replica_count = 1, .checkpoint_interval = 1h});
  run.scheduler.RunFor(3s);
  run.TrainBatches(10);
  // The first snapshot counts as scrubbed at the end of a scan, most of a second before the next.
  bool has_scanned = false;
  run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
    has_scanned |= message.server_status().scrub().scrubbed_checkpoint_version() != 0;
    return true;
  });
  CreateSnapshot(run);
  ASSERT_TRUE(run.scheduler.RunUntil([&] { return has_scanned; }, 5s));
  bool hides_second_snapshot = true;
  run.cluster.set_interceptor([&](NodeId, NodeId, wire::Envelope& message) {
    if (!message.has_desired_state()) return true;
    wire::DesiredState& desired_state = *message.mutable_desired_state();
    // Otherwise the replay writes the snapshot again.
    desired_state.mutable_storage()->clear_recent_snapshots();
    // A server scans as soon as it hears of a snapshot, which may be before the next batch.
    auto& versions = *desired_state.mutable_retention()->mutable_snapshot_versions();
    if (hides_second_snapshot && versions.size() > 1) versions.Truncate(1);
    return true;
  });
  run.TrainBatches(1);
  const uint64_t snapshot_digest = run.cluster.decision().record().digest();
  kCorruptions[is_file_corrupt ? 3 : 0](GetStore(run.cluster, NodeId(0)));
  const uint64_t version = CreateSnapshot(run);
  run.TrainBatches(1);  // Otherwise the recovered server writes the snapshot again.
  ASSERT_EQ(run.log.CountLines(kDetectionMessage), 0);
  hides_second_snapshot = false;
  run.WaitForLine(kDetectionMessage);
  run.TrainBatches(10);
  run.cluster.Kill(NodeId(0), Crash::kProcess, 100ms);
  run.TrainBatches(1);
  const Status status = RollBack(run, version);
  EXPECT_EQ(status.ok(), !is_file_corrupt) << status;
  EXPECT_EQ(run.cluster.decision().record().digest(),
            is_file_corrupt ? run.reference.GetDigest() : snapshot_digest);
  EXPECT_EQ(run.scheduler.failure(), "");
}

INSTANTIATE_TEST_SUITE_P(Files, WithdrawnSnapshotTest, testing::Bool());

TEST(MemoryCorruptionTest, FlippedBitEntersNoSnapshot) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.replica_count = 1, .checkpoint_interval = 10s});
  TrainAndWaitForScan(run);
  const model::Digest expected_digest = run.reference.GetDigest();
  FlipValueBits(GetStore(run.cluster, NodeId(0)));
  const uint64_t version = CreateSnapshot(run);
  EXPECT_EQ(run.log.CountLines("does not match its checksum"), 1);
  run.TrainBatches(10);
  EXPECT_EQ(RollBack(run, version), OkStatus());
  EXPECT_EQ(run.cluster.decision().record().digest(), expected_digest);
  EXPECT_EQ(run.scheduler.failure(), "");
}

TEST(MemoryCorruptionTest, RestartedServerReplacesItsCorruptCheckpoint) {
  UncheckedRun run(1, MakeSmallDenseModel(1),
                   {.partition_count = 1, .replica_count = 2, .checkpoint_interval = 10s});
  CreateCorruptSnapshot(run);
  run.cluster.Kill(NodeId(0), Crash::kProcess, 100ms);
  ExpectRecoveryWithoutDisk(run, NodeId(1));
}

// Fills the disk of `server` before the restart.
size_t CountWriteErrorsAfterIdleRestart(UncheckedRun& run, NodeId server, Duration downtime,
                                        bool has_snapshot = false) {
  run.scheduler.RunFor(3s);
  run.TrainBatches(10);
  if (has_snapshot) CreateSnapshot(run);
  run.scheduler.RunFor(15s);
  run.cluster.GetMachine(server).disk.set_full(true);
  run.scheduler.RunFor(5s);
  constexpr std::string_view kWriteErrorMessage = "cannot write a checkpoint";
  EXPECT_EQ(run.log.CountLines(kWriteErrorMessage), 0);
  run.cluster.Kill(server, Crash::kProcess, downtime);
  run.scheduler.RunFor(10s);
  EXPECT_EQ(run.scheduler.failure(), "");
  return run.log.CountLines(kWriteErrorMessage);
}

TEST(MemoryCorruptionTest, IdleRestartNeedsNoSpaceForACheckpoint) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1, .replica_count = 2});
  EXPECT_EQ(CountWriteErrorsAfterIdleRestart(run, NodeId(0), 100ms), 0);
  EXPECT_TRUE(runtime::ServerSet(run.cluster.decision().record().view()).Contains(NodeId(0)));
}

TEST(MemoryCorruptionTest, IdleRestartOfARemoteReplicaNeedsNoSpaceForACheckpoint) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 3, .replica_count = 1});
  EXPECT_EQ(CountWriteErrorsAfterIdleRestart(run, NodeId(1), 6s), 0);
}

TEST(MemoryCorruptionTest, IdleRestartAfterASnapshotNeedsNoSpaceForACheckpoint) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 3, .replica_count = 1});
  EXPECT_EQ(CountWriteErrorsAfterIdleRestart(run, NodeId(1), 6s, /*has_snapshot=*/true), 0);
}

// The parameter is the server that loses its disk.
class CopiedSnapshotTest : public testing::TestWithParam<uint32_t> {};

TEST_P(CopiedSnapshotTest, BecomesTheFallbackOnlyAfterItIsRewritten) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.replica_count = 1, .checkpoint_interval = 10s});
  CreateCorruptSnapshot(run);
  run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
    if (!message.has_desired_state()) return true;
    message.mutable_desired_state()->mutable_storage()->clear_checkpoint_target();
    message.mutable_desired_state()->mutable_storage()->clear_recent_snapshots();
    return true;
  });
  run.WaitForLine("replaced a lost copy of a snapshot");
  run.scheduler.RunFor(45s);
  EXPECT_NE(run.cluster.decision().record().previous_checkpoint().state(),
            run.cluster.decision().record().state());
  run.cluster.set_interceptor(nullptr);
  ExpectRecoveryWithoutDisk(run, NodeId(GetParam()));
}

INSTANTIATE_TEST_SUITE_P(Servers, CopiedSnapshotTest, testing::Values(0, 1));

// (whether the corrupt process ends before its scan, the server that loses its disk).
class ReplayedSnapshotTest : public testing::TestWithParam<std::tuple<bool, uint32_t>> {};

TEST_P(ReplayedSnapshotTest, EveryCorruptCopyIsRewritten) {
  const auto [ends_process, server] = GetParam();
  UncheckedRun run(1, MakeSmallDenseModel(1), {.replica_count = 1, .checkpoint_interval = 10s});
  const uint64_t version = CreateCorruptSnapshot(run);
  const model::Digest expected_digest = run.reference.GetDigest();
  run.TrainBatches(ends_process ? 1 : 10);
  if (ends_process) {
    ASSERT_EQ(run.log.CountLines(kDetectionMessage), 0);
    run.cluster.Kill(NodeId(0), Crash::kProcess, 100ms);
  }
  EXPECT_EQ(RollBackWithoutDisk(run, version, NodeId(server)), OkStatus());
  EXPECT_EQ(run.cluster.decision().record().digest(), expected_digest);
}

INSTANTIATE_TEST_SUITE_P(Faults, ReplayedSnapshotTest,
                         testing::Combine(testing::Bool(), testing::Values(0U, 1U)));

TEST(MemoryCorruptionTest, ScanCountsForNoFileOfAnEarlierProcess) {
  UncheckedRun run(1, MakeSmallDenseModel(1),
                   {.partition_count = 1, .replica_count = 2, .checkpoint_interval = 20ms});
  bool has_slow_scans = true;
  run.cluster.set_interceptor([&](NodeId sender, NodeId, wire::Envelope& message) {
    if (message.has_server_status() && (has_slow_scans || sender == NodeId(1))) {
      message.mutable_server_status()->mutable_scrub()->clear_scrubbed_checkpoint_version();
    }
    return true;
  });
  run.scheduler.RunFor(3s);
  run.TrainBatches(60);
  const auto get_fallback_version = [&] {
    return run.cluster.decision().record().previous_checkpoint().state().version();
  };
  const uint64_t old_version = get_fallback_version();
  const uint64_t kill_version = run.cluster.decision().record().version();
  run.cluster.Kill(NodeId(0), Crash::kProcess, 100ms);
  run.scheduler.RunFor(50ms);
  has_slow_scans = false;
  for (int count = 0; count < 300; ++count) {
    run.TrainBatches(1);
    ASSERT_TRUE(get_fallback_version() == old_version || get_fallback_version() > kill_version);
  }
  run.cluster.set_interceptor(nullptr);
  run.TrainBatches(300);
  EXPECT_GT(get_fallback_version(), kill_version);
}

TEST(MemoryCorruptionTest, RemoteCopyThatMissedARewriteIsReplacedAfterARestart) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.replica_count = 1, .checkpoint_interval = 10s});
  CreateCorruptSnapshot(run);
  run.cluster.set_interceptor([](NodeId sender, NodeId receiver, wire::Envelope& message) {
    return sender == receiver || !message.has_checkpoint_write();
  });
  run.WaitForLine(kDetectionMessage);
  run.scheduler.RunFor(10s);
  run.KillAllNodes();
  run.cluster.set_interceptor(nullptr);
  ExpectRecoveryWithoutDisk(run, NodeId(0));
}

TEST(MemoryCorruptionTest, ServerWithRepeatedErrorsStaysOutOfTheViewUntilItRestarts) {
  const auto scenario = [](Simulation& run) {
    const auto is_in_view = [&] {
      return runtime::ServerSet(run.cluster.decision().record().view()).Contains(NodeId(0));
    };
    for (const bool expects_return : {true, false}) {
      kCorruptions[0](GetStore(run.cluster, NodeId(0)));
      run.scheduler.RunFor(15s);
      EXPECT_EQ(is_in_view(), expects_return);
    }
    run.cluster.Kill(NodeId(0), Crash::kProcess, 100ms);
  };
  RunScenario({.partition_count = 1}, scenario, 1, MakeSmallDenseModel);
}

TEST(MemoryCorruptionTest, ServerWithRepeatedErrorsLeavesTheViewWhenAPeerReturns) {
  const auto scenario = [](Simulation& run) {
    const auto is_in_view = [&] {
      return runtime::ServerSet(run.cluster.decision().record().view()).Contains(NodeId(0));
    };
    for (int count = 0; count < 2; ++count) {
      kCorruptions[0](GetStore(run.cluster, NodeId(0)));
      run.scheduler.RunFor(15s);
    }
    run.cluster.Kill(NodeId(1), Crash::kProcess, 10s);
    run.scheduler.RunFor(9s);
    EXPECT_TRUE(is_in_view());
    run.scheduler.RunFor(10s);
    EXPECT_FALSE(is_in_view());
    run.cluster.Kill(NodeId(0), Crash::kProcess, 100ms);
  };
  RunScenario({.partition_count = 1, .replica_count = 2}, scenario, 1, MakeSmallDenseModel);
}

// Returns false if a scan has found the corruption first.
bool WriteTwoCorruptCheckpoints(UncheckedRun& run) {
  run.TrainBatches(60);
  const wire::Decision& decision = run.cluster.decision();
  // The fallback advances just after a scan, which leaves most of a second until the next one.
  const uint64_t fallback_version = decision.record().previous_checkpoint().version();
  while (decision.record().previous_checkpoint().version() == fallback_version) run.TrainBatches(1);
  for (const NodeId server : {NodeId(0), NodeId(1)}) {
    CorruptNeurons(GetStore(run.cluster, server), engine::kOutputWeightField, 0.001F);
  }
  for (int count = 0; count < 2; ++count) {
    const uint64_t version = decision.record().version();
    while (decision.record().checkpoint().version() < version) run.TrainBatches(1);
  }
  return run.log.CountLines(kDetectionMessage) == 0;
}

TEST(MemoryCorruptionTest, FallbackCheckpointPredatesEveryCorruptOne) {
  int checked_count = 0;
  for (uint64_t seed = 1; seed <= 12; ++seed) {
    SCOPED_TRACE(seed);
    UncheckedRun run(seed, MakeSmallDenseModel(seed),
                     {.replica_count = 1, .checkpoint_interval = 10ms});
    if (!WriteTwoCorruptCheckpoints(run)) continue;
    ++checked_count;
    run.KillAllNodes();
    run.TrainBatches(1);
    EXPECT_NE(run.log.CountLines("is wrong: its digest"), 0);
    EXPECT_TRUE(run.HasReferenceDigest());
    EXPECT_EQ(run.scheduler.failure(), "");
  }
  EXPECT_GE(checked_count, 3);
}

}  // namespace
}  // namespace neurocut::simulation
