#include "training/prepare_phase.h"

#include <gtest/gtest.h>

#include "tests/simulation/fake_environment.h"

namespace neurocut::training {
namespace {

// Returns the first group's Prepare for a small step, in which every server has gradients.
wire::Prepare MakePrepare(uint32_t partition_count, uint32_t replica_count) {
  FakeEnvironment environment({.groups = {partition_count, replica_count}}, NodeId(1));
  AttemptPlan plan;
  Cut cut(environment.topology().node_count(), /*layer_count=*/1);
  for (const NodeId server : environment.topology().servers()) {
    plan.view.Insert(server);
    cut.backward_counts[server.value()] = 5;
  }
  const PreparePhase phase(environment, plan, wire::StateId(), plan.view, cut);
  return environment.TakeMessages().front().message.prepare();
}

TEST(PreparePhaseTest, EveryContributorOfASmallClusterIsAnOwner) {
  EXPECT_EQ(MakePrepare(4, 10).owner_count(), 10);
}

TEST(PreparePhaseTest, HalfOfAGroupOfALargeClusterAreOwnersButAtLeastFour) {
  const wire::Prepare prepare = MakePrepare(40, 14);
  EXPECT_EQ(prepare.backward_counts_size(), 14);
  EXPECT_EQ(prepare.owner_count(), 7);
  EXPECT_EQ(MakePrepare(40, 5).owner_count(), 4);
  EXPECT_EQ(MakePrepare(50, 3).owner_count(), 3);
}

}  // namespace
}  // namespace neurocut::training
