#include "state/state_source.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"

namespace neurocut::state {
namespace {

// A reader copies a snapshot, a step commits, and the reader requests that step's deltas after 3 s
// plus `digest_time_per_connection` for each connection. Returns whether it gets them.
bool ReceivesDeltasAfterDigest(Duration digest_time_per_connection) {
  const NodeId reader(1);
  const std::unique_ptr<model::Network> network = simulation::MakeDenseModel(2, 100);
  FakeEnvironment environment(runtime::Topology{.groups = {1, 2}}, NodeId(0));
  ThreadPool threads(1);
  Replica replica(environment, threads);
  replica.Open(
      engine::Partition::Load(*network, PartitionId(0), MakeUniformAssignment(*network, 1), threads)
          .value(),
      {runtime::MakeInitialState(network->settings())});
  StateSource source(environment, replica);

  source.HandleStateTransferRequest(reader, {});
  const wire::StateTransferReply snapshot =
      environment.TakeMessages().at(0).message.state_transfer_reply();
  EXPECT_TRUE(snapshot.is_last());
  wire::StateId next_state;
  next_state.set_version(snapshot.state().version() + 1);
  ReplicaState state{next_state};
  state.range_changes.mutable_overwritten_hashes()->Resize(
      replica.partition().store().range_count(), 0);
  replica.Prepare(state, {});
  replica.CommitThrough(CommittedStateId(state.id));
  EXPECT_EQ(replica.newest()->id, state.id);

  const auto connection_count = static_cast<int64_t>(replica.partition().connection_count());
  environment.AdvanceTime(3s + connection_count * digest_time_per_connection);
  source.Advance();
  replica.TrimUndoLog();
  wire::DeltaRequest request;
  *request.mutable_after() = snapshot.state();
  source.HandleDeltaRequest(reader, request);
  source.Advance();
  return environment.TakeMessages().at(0).message.delta_reply().state() == next_state;
}

TEST(StateSourceTest, KeepsTheSnapshotsVersionWhileASlowReaderComputesItsDigest) {
  EXPECT_TRUE(ReceivesDeltasAfterDigest(90ns));
}

TEST(StateSourceTest, ReleasesTheVersionOfAReaderThatStaysSilent) {
  EXPECT_FALSE(ReceivesDeltasAfterDigest(1us));
}

}  // namespace
}  // namespace neurocut::state
