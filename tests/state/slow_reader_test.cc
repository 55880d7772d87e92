#include <gtest/gtest.h>

#include "state/state_source.h"
#include "tests/simulation/fake_environment.h"
#include "tests/simulation/models.h"

namespace neurocut::state {
namespace {

class SlowReaderTest : public testing::Test {
 protected:
  SlowReaderTest() {
    replica_.Open(engine::Partition::Load(*network_, PartitionId(0),
                                          MakeUniformAssignment(*network_, 1), threads_)
                      .value(),
                  {runtime::MakeInitialState(network_->settings())});
    position_ = replica_.newest()->id;
  }

  // A step commits every 100 ms.
  void CommitSteps(int count) {
    for (int index = 0; index < count; ++index) {
      environment_.AdvanceTime(100ms);
      ReplicaState state;
      state.id.set_version(replica_.newest()->id.version() + 1);
      state.range_changes.mutable_overwritten_hashes()->Resize(
          replica_.partition().store().range_count(), 0);
      replica_.Prepare(state, {});
      replica_.CommitThrough(CommittedStateId(state.id));
      ASSERT_EQ(replica_.newest()->id, state.id);
      source_.Advance();
      replica_.TrimUndoLog();
    }
  }

  // Returns false if the source refuses. Otherwise the reader applies `step_count` steps.
  bool FollowSource(int step_count) {
    wire::DeltaRequest request;
    *request.mutable_after() = position_;
    source_.HandleDeltaRequest(NodeId(1), request);
    source_.Advance();
    position_.set_version(position_.version() + step_count);
    return environment_.TakeMessages().at(0).message.delta_reply().has_state();
  }

  const std::unique_ptr<model::Network> network_ = simulation::MakeDenseModel(2, 10);
  FakeEnvironment environment_{runtime::Topology{.groups = {1, 2}}, NodeId(0)};
  ThreadPool threads_{1};
  Replica replica_{environment_, threads_};
  StateSource source_{environment_, replica_};
  wire::StateId position_;
};

TEST_F(SlowReaderTest, ReaderThatLosesGroundRetainsABoundedHistory) {
  CommitSteps(1);
  for (int round = 0; FollowSource(1); ++round) {
    ASSERT_LT(round, 10);
    CommitSteps(10);
  }
  CommitSteps(1);
  wire::StateId state = replica_.newest()->id;
  state.set_version(state.version() - 32);
  EXPECT_EQ(replica_.FindCommitted(state), nullptr);
}

TEST_F(SlowReaderTest, ReaderThatGainsGroundIsServedHoweverFarItIsBehind) {
  wire::StateTransferRequest request;
  *request.mutable_state() = position_;
  for (int chunk = 0; chunk < 20; ++chunk) {
    source_.HandleStateTransferRequest(NodeId(1), request);
    CommitSteps(10);
  }
  environment_.TakeMessages();
  for (int round = 0; round < 90; ++round) {
    ASSERT_TRUE(FollowSource(12));
    CommitSteps(10);
  }
}

TEST_F(SlowReaderTest, SnapshotEndsOnceItsOldVersionsExceedTheSpareMemory) {
  environment_.mutable_tuning().storage.min_spare_memory_bytes = 0;
  wire::StateTransferRequest request;
  *request.mutable_state() = position_;
  const auto receives_chunk = [&] {
    source_.HandleStateTransferRequest(NodeId(1), request);
    return environment_.TakeMessages().at(0).message.state_transfer_reply().has_state();
  };
  for (int chunk = 0; receives_chunk(); ++chunk) {
    ASSERT_LT(chunk, 100);
    CommitSteps(10);
  }
  CommitSteps(1);
  EXPECT_EQ(replica_.FindCommitted(position_), nullptr);
}

}  // namespace
}  // namespace neurocut::state
