#include "state/replica.h"

#include <gtest/gtest.h>

#include "engine/range_digests.h"
#include "tests/simulation/fake_environment.h"
#include "tests/support/random_network.h"

namespace neurocut::state {
namespace {

TEST(ReplicaTest, AppendsOnlyDeltasThatWereComputedFromItsOwnValues) {
  FakeEnvironment environment(runtime::Topology{.groups = {1, 1}}, NodeId(0));
  ThreadPool threads(1);
  const auto network = MakeRandomNetwork(1);
  Replica replica(environment, threads);
  replica.Open(
      engine::Partition::Load(*network, PartitionId(0), MakeUniformAssignment(*network, 1), threads)
          .value(),
      {});
  const model::Digest digest = replica.partition().ComputeDigest(threads);

  const std::vector<engine::CellDifference> differences = {{0, {1}}};
  std::string delta;
  engine::AppendRecords<engine::CellDifference>(delta, differences);
  uint64_t hash = 0;
  engine::AddOverwrittenHashes(replica.partition().OpenVersion(Version(0)), differences,
                               {&hash, 1});
  ReplicaState state;
  state.id.set_version(1);

  state.range_changes.add_overwritten_hashes(hash + 1);
  const auto apply_delta = [&] {
    replica.Prepare(state, {delta});
    replica.StartCommit(CommittedStateId(state.id));
    Status status;
    while (replica.is_catching_up()) {
      EXPECT_EQ(replica.FindCommitted(state.id), nullptr);
      status = replica.ComputeCatchUpSlice();
    }
    return status;
  };
  EXPECT_TRUE(absl::IsAborted(apply_delta()));
  EXPECT_EQ(replica.mismatched_range(), 0);
  replica.CommitThrough(CommittedStateId(state.id));
  EXPECT_EQ(replica.FindCommitted(state.id), nullptr);
  EXPECT_EQ(replica.partition().ComputeDigest(threads), digest);

  state.range_changes.set_overwritten_hashes(0, hash);
  EXPECT_TRUE(apply_delta().ok());
  EXPECT_EQ(replica.newest()->version(), Version(1));
}

}  // namespace
}  // namespace neurocut::state
