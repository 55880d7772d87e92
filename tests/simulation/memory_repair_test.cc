// A server repairs, in place, the memory errors that its checksums expose.
#include "tests/simulation/admin_scenario.h"
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

constexpr std::string_view kDiscardMessage = "discarding a corrupt replica";

void FlipBit(std::string_view bytes, size_t offset) { const_cast<char&>(bytes[offset]) ^= 0x40; }

engine::CellLine& GetBiasLine(engine::CellStore& store) {
  return store.lines[store.GetNeuronCell(store.first_hidden_neuron()) / engine::kCellsPerLine];
}

constexpr void (*kErrors[])(engine::CellStore&) = {
    [](engine::CellStore& store) { FlipBit(ViewBytes(GetBiasLine(store).values), 2); },
    [](engine::CellStore& store) { FlipBit(ViewBytes(store.lines[0].key_words), 0); },
    [](engine::CellStore& store) { FlipBit(ViewBytes(store.write_counts.span()), 0); },
    [](engine::CellStore& store) { GetBiasLine(store) = store.lines[0] = {}; },
    [](engine::CellStore& store) { FlipBit(store.sources.ListArrays()[2], 4); },
    [](engine::CellStore& store) { FlipBit(store.inputs.bytes(), 0); },
};

// No server can correct it without a peer's line.
void FlipTwoBits(engine::CellStore& store) {
  for (const size_t offset : {2, 6}) FlipBit(ViewBytes(GetBiasLine(store).values), offset);
}

// Returns a server that has just computed a training pass.
NodeId FindTrainer(Simulation& run) {
  std::optional<NodeId> trainer;
  run.cluster.set_interceptor([&](NodeId, NodeId receiver, wire::Envelope& message) {
    if (message.has_stage_request() && message.stage_request().pass_class() == wire::TRAINING) {
      trainer = receiver;
    }
    return true;
  });
  EXPECT_TRUE(run.scheduler.RunUntil([&] { return trainer.has_value(); }, 5s));
  run.cluster.set_interceptor(nullptr);
  return trainer.value_or(NodeId(0));
}

// (index in kErrors, replica_count).
class MemoryRepairTest : public testing::TestWithParam<std::tuple<size_t, uint32_t>> {};

// The HistoryChecker compares every score and every committed digest with the reference's.
TEST_P(MemoryRepairTest, ErrorOnATrainerNeedsNoReplayAndNoTransfer) {
  const auto [error_index, replica_count] = GetParam();
  const auto scenario = [&](Simulation& run) {
    const LogRecorder log(run.cluster);
    for (const NodeId server : run.cluster.topology().ListGroupMembers(PartitionId(0))) {
      kErrors[error_index](GetStore(run.cluster, server));
      run.scheduler.RunFor(1100ms);
      run.ExpectProgress();
      EXPECT_EQ(log.CountLines(kRepairMessage), server.value() + 1);
    }
    for (const auto text : {kDiscardMessage, kSuspicionMessage, kRecoveryMessage}) {
      EXPECT_EQ(log.CountLines(text), 0) << text;
    }
    EXPECT_EQ(log.CountLines("copied version"), 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    EXPECT_EQ(run.clients.counters().failed_batch_count, 0);
    run.LoseAllPower(100ms);
  };
  RunScenario({.partition_count = 1, .replica_count = replica_count}, scenario, 1,
              MakeSmallDenseModel);
}

INSTANTIATE_TEST_SUITE_P(Errors, MemoryRepairTest,
                         testing::Combine(testing::Range<size_t>(0, std::size(kErrors)),
                                          testing::Values(2U, 3U)));

TEST(SlowRepairTest, PeersKeepTheStateAndTheFallbackWaits) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    const NodeId server = FindTrainer(run);
    const Duration duration = 2 * run.cluster.tuning().storage.state_retention_duration;
    run.cluster.GetMachine(server).compute_resume_time = run.scheduler.now() + duration;
    kErrors[0](GetStore(run.cluster, server));
    ASSERT_TRUE(run.scheduler.RunUntil([&] { return log.CountLines(kDetectionMessage) != 0; }, 2s));
    const uint64_t version = run.cluster.decision().record().version();
    run.scheduler.RunFor(duration - 2s);
    EXPECT_LE(run.cluster.decision().record().previous_checkpoint().state().version(), version);
    run.ExpectHealth();
    EXPECT_EQ(log.CountLines(kRepairMessage), 1);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario({.partition_count = 1, .checkpoint_interval = 200ms}, scenario, 1,
              MakeSmallDenseModel);
}

// The parameter is an index in kErrors.
class OutdatedReplicaRepairTest : public testing::TestWithParam<size_t> {};

// The peers drop the server's version during the pause.
TEST_P(OutdatedReplicaRepairTest, SingleBitErrorNeedsNoReplay) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    const NodeId server = FindTrainer(run);
    const Duration pause_duration = run.cluster.tuning().storage.state_retention_duration + 2s;
    run.cluster.Pause(server, pause_duration);
    kErrors[GetParam()](GetStore(run.cluster, server));
    run.scheduler.RunFor(pause_duration + 6s);
    run.ExpectHealth();
    EXPECT_EQ(log.CountLines("1 line(s) that it corrected"), 1);
    for (const auto text : {kDiscardMessage, kSuspicionMessage, kRecoveryMessage}) {
      EXPECT_EQ(log.CountLines(text), 0) << text;
    }
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario({.partition_count = 1, .checkpoint_interval = 60s}, scenario, 1, MakeSmallDenseModel);
}

INSTANTIATE_TEST_SUITE_P(Errors, OutdatedReplicaRepairTest, testing::Values(0, 1, 2));

// Overwrites every third line, which includes connections, neurons and invalid values.
void OverwriteLines(engine::CellStore& store) {
  for (size_t index = 0; index < store.lines.size(); index += 3) {
    std::ranges::fill(std::as_writable_bytes(std::span(&store.lines[index], 1)), std::byte{0xfe});
  }
}

using MultiBitErrorTest = testing::TestWithParam<void (*)(engine::CellStore&)>;
INSTANTIATE_TEST_SUITE_P(Errors, MultiBitErrorTest, testing::Values(FlipTwoBits, OverwriteLines),
                         [](const auto& info) { return std::to_string(info.index); });

// The peers drop the server's version during the pause, but their delta logs reach it.
TEST_P(MultiBitErrorTest, PausedTrainerNeedsNoReplay) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    const NodeId server = FindTrainer(run);
    const Duration pause_duration = run.cluster.tuning().storage.state_retention_duration + 2s;
    run.cluster.Pause(server, pause_duration);
    GetParam()(GetStore(run.cluster, server));
    run.scheduler.RunFor(pause_duration + 10s);
    EXPECT_EQ(log.CountLines("no peer has sent the lines"), 1);
    EXPECT_EQ(log.CountLines(kRepairMessage), 1);
    EXPECT_EQ(log.CountLines(kSuspicionMessage), 0);
    EXPECT_EQ(log.CountLines(kRecoveryMessage), 0);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.ExpectHealth();
    // The repaired server's next checkpoint must be intact.
    const uint64_t version = GetHead(run).version();
    EXPECT_TRUE(
        run.scheduler.RunUntil([&] { return GetHead(run).checkpoint().version() > version; }, 60s));
    run.LoseAllPower(1s);
    run.ExpectService();
    EXPECT_EQ(log.CountLines("is wrong"), 0);
  };
  RunScenario({.partition_count = 1, .tuning = {.storage = {.min_delta_log_bytes = 1 << 20}}},
              scenario, 1, MakeSmallDenseModel);
}

TEST(UncoveredErrorTest, CatchUpOfARepairDoesNotHideItsWrongGradients) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1});
  const NodeId server = CommitWrongStep(run);
  FlipTwoBits(GetStore(run.cluster, server));
  const LogRecorder log(run.cluster);
  TrainDuringPause(run, server, 5s);
  EXPECT_EQ(log.CountLines("no peer has sent the lines"), 1);
  EXPECT_EQ(log.CountLines("has an error that its checksums miss"), 1);
  EXPECT_EQ(log.CountLines(kRepairMessage), 0);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

// The peers drop the server's version during the pause, and their delta logs cover only 2 s.
// This test expects that known issue, and fails once the error causes no replay or refused score.
TEST(KnownIssueTest, MultiBitErrorOnATrainerThatIsPausedBeyondTheDeltaLogCausesAReplay) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    run.scheduler.RunFor(30s);  // Lengthens the replay, so that waiting scores time out.
    const NodeId server = FindTrainer(run);
    const Duration pause_duration = run.cluster.tuning().storage.state_retention_duration + 2s;
    run.cluster.Pause(server, pause_duration);
    FlipTwoBits(GetStore(run.cluster, server));
    run.scheduler.RunFor(pause_duration);
    EXPECT_EQ(run.clients.TakeCounters().refused_score_count, 0);
    run.scheduler.RunFor(10s);
    EXPECT_EQ(log.CountLines(kRepairMessage), 0);
    EXPECT_EQ(log.CountLines(", or its deltas"), 1);
    EXPECT_GT(log.CountLines(kSuspicionMessage), 0);
    EXPECT_GT(log.CountLines(kRecoveryMessage), 0);
    EXPECT_GT(run.clients.counters().refused_score_count, 0);
    run.ExpectHealth();
  };
  RunScenario({.partition_count = 1, .checkpoint_interval = 60s}, scenario, 1, MakeSmallDenseModel);
}

// The parameter is whether the lines arrive with a wrong value, instead of not at all.
class FailedRepairTest : public testing::TestWithParam<bool> {};

TEST_P(FailedRepairTest, ReplicaIsReplaced) {
  const auto scenario = [](Simulation& run) {
    const LogRecorder log(run.cluster);
    run.cluster.set_interceptor([](NodeId, NodeId, wire::Envelope& message) {
      if (message.state_transfer_reply().lines().empty()) return true;
      message.mutable_state_transfer_reply()->mutable_lines()->end()[-4] ^= 1;
      return GetParam();
    });
    FlipTwoBits(GetStore(run.cluster, NodeId(2)));
    run.scheduler.RunFor(5s);
    run.ExpectHealth();
    EXPECT_EQ(log.CountLines(kRepairMessage), 0);
    EXPECT_EQ(log.CountLines(kDiscardMessage), 1);
  };
  RunScenario({.partition_count = 1}, scenario, 1, MakeSmallDenseModel);
}

INSTANTIATE_TEST_SUITE_P(Replies, FailedRepairTest, testing::Bool());

TEST(UncoveredErrorTest, RepairOfAnotherLineDoesNotHideItsWrongGradients) {
  UncheckedRun run(1, MakeSmallDenseModel(1), {.partition_count = 1});
  kErrors[1](GetStore(run.cluster, CommitWrongStep(run)));
  const size_t repair_count = run.log.CountLines(kRepairMessage);
  run.scheduler.RunFor(15s);
  EXPECT_EQ(run.log.CountLines(kRepairMessage), repair_count);
  EXPECT_TRUE(run.HasReferenceDigest());
  EXPECT_EQ(run.scheduler.failure(), "");
}

}  // namespace
}  // namespace neurocut::simulation
