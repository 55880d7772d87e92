// A server with an empty disk copies its partition from several peers.
#include "tests/simulation/unchecked_run.h"

namespace neurocut::simulation {
namespace {

constexpr NodeId kServer(3);

// Replaces the disk of kServer, and passes each reply with a chunk for it to `handle_reply`, which
// returns false to drop it. The server must then become healthy.
void RunTransfer(
    absl::FunctionRef<bool(Simulation&, NodeId source, wire::StateTransferReply&)> handle_reply,
    size_t expected_rejection_count = 0) {
  const auto scenario = [&](Simulation& run) {
    const LogRecorder log(run.cluster);
    run.cluster.Kill(kServer, Crash::kPower, 5s);
    run.cluster.GetMachine(kServer).disk.RestoreImage({});
    // Every peer has reported a working link by the end of the load.
    run.cluster.GetMachine(kServer).compute_resume_time = run.scheduler.now() + 7s;
    run.scheduler.RunFor(4900ms);
    run.cluster.set_interceptor([&](NodeId sender, NodeId receiver, wire::Envelope& message) {
      return receiver != kServer || message.state_transfer_reply().chunk().size() <= 1 ||
             handle_reply(run, sender, *message.mutable_state_transfer_reply());
    });
    run.ExpectHealth();
    run.cluster.set_interceptor(nullptr);
    EXPECT_EQ(log.CountLines("copied version"), 1);
    EXPECT_EQ(log.CountLines("is wrong"), expected_rejection_count);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
  };
  RunScenario({.partition_count = 1, .replica_count = 4}, scenario, 1,
              [](uint64_t) { return MakeDenseModel(2, 100); });
}

TEST(StateTransferTest, EveryPeerSendsRangesOfOneState) {
  std::set<NodeId> sources;
  std::set<uint64_t> versions;
  RunTransfer([&](Simulation&, NodeId source, wire::StateTransferReply& reply) {
    sources.insert(source);
    versions.insert(reply.state().version());
    return true;
  });
  EXPECT_EQ(sources.size(), 3);
  EXPECT_EQ(versions.size(), 1);
}

// The parameter is whether the source refuses, instead of being silent.
class FailedSourceTest : public testing::TestWithParam<bool> {};

TEST_P(FailedSourceTest, OtherPeersTakeOverItsRanges) {
  std::vector<NodeId> sources;
  std::set<uint64_t> versions;
  RunTransfer([&](Simulation&, NodeId source, wire::StateTransferReply& reply) {
    versions.insert(reply.state().version());
    if (std::ranges::count(sources, source) == 0) sources.push_back(source);
    if (sources.size() < 2 || source != sources[1]) return true;
    reply.clear_state();
    return GetParam();
  });
  EXPECT_EQ(sources.size(), 3);
  EXPECT_EQ(versions.size(), 1);
}

INSTANTIATE_TEST_SUITE_P(Failures, FailedSourceTest, testing::Bool());

TEST(StateTransferTest, WrongCopyIsRepeatedFromOnePeer) {
  std::optional<NodeId> wrong_source;
  const auto handle_reply = [&](Simulation&, NodeId source, wire::StateTransferReply& reply) {
    if (!wrong_source) wrong_source = source;
    if (source == wrong_source) reply.mutable_chunk()->end()[-4] ^= 1;
    return true;
  };
  RunTransfer(handle_reply, /*expected_rejection_count=*/1);
}

TEST(StateTransferTest, ScoresDoNotWaitBehindTheChunksOfSeveralReaders) {
  const auto scenario = [](Simulation& run) {
    const std::vector<NodeId> readers(run.cluster.topology().servers().begin() + 1,
                                      run.cluster.topology().servers().end());
    for (const NodeId server : readers) {
      run.cluster.Kill(server, Crash::kPower, 4s);
      run.cluster.GetMachine(server).disk.RestoreImage({});
      run.cluster.GetMachine(server).compute_resume_time = run.scheduler.now() + 5s;
      run.scheduler.RunFor(10ms);
    }
    run.scheduler.RunFor(4s);
    run.clients.set_producing(false);
    run.scheduler.RunFor(500ms);
    run.clients.TakeCounters();
    const LogRecorder log(run.cluster);
    ASSERT_TRUE(run.scheduler.RunUntil(
        [&] { return log.CountLines("copied version") == readers.size(); }, 10s));
    EXPECT_LT(ToMilliseconds(run.clients.counters().max_score_latency), 8);
    EXPECT_EQ(run.clients.counters().refused_score_count, 0);
    run.clients.set_producing(true);
  };
  // The model is small, so each chunk is charged as a full one on a slow network: 3 ms in all.
  const auto get_message_size = [](const wire::Envelope& message) -> uint64_t {
    return message.state_transfer_reply().chunk().empty() ? message.ByteSizeLong() : 400'000;
  };
  const CostModel costs{
      .get_message_size = get_message_size, .max_speed_ratio = 1, .mean_stall_interval = 0s};
  RunScenario({.partition_count = 1, .replica_count = 8, .gateway_count = 1, .costs = costs},
              scenario, 1, [](uint64_t) { return MakeDenseModel(2, 100); });
}

}  // namespace
}  // namespace neurocut::simulation
