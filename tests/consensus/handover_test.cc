// Restarts beside a down controller, with real etcd processes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>

#include "tests/consensus/test_cluster.h"

namespace neurocut::consensus {
namespace {

using testing::FieldsAre;

class HandoverTest : public testing::Test {
 protected:
  void SetUp() override {
    cluster_.StartAll();
    ASSERT_TRUE(cluster_.WaitForVoters());
    ASSERT_EQ(cluster_.WriteSequence(0, 10), 10);
  }

  // The timeout is well above the delays before a start by handover.
  void ExpectNoStartOfController1() {
    ASSERT_TRUE(cluster_.WaitForState(1, "cold start, which needs 3 of 3 controllers (2 reach"));
    EXPECT_FALSE(WaitUntil([&] { return cluster_.IsVoting(1); }, 5s));
  }

  TestCluster cluster_{3};
};

TEST_F(HandoverTest, TwoControllersRestartInTurnWhileTheThirdIsDown) {
  cluster_.Kill(2);
  int64_t revision = 10;
  for (const uint32_t index : {1, 0}) {
    cluster_.Stop(index);
    cluster_.Start(index);
    revision += 5;
    ASSERT_EQ(cluster_.WriteSequence(index, 5), revision);
  }
  cluster_.Start(2);
  ASSERT_TRUE(cluster_.WaitForVoters());
  EXPECT_THAT(cluster_.Read(2), FieldsAre(20, "20"));
}

TEST_F(HandoverTest, SurvivorOfTwoHandoversStartsWithEitherController) {
  for (const uint32_t index : {1, 2}) {
    cluster_.SetLinkCut(2, 1, true);
    cluster_.Stop(1);
    cluster_.SetLinkCut(2, 1, false);
    const int64_t revision = cluster_.WriteSequence(0, 5);
    cluster_.Stop(2);
    cluster_.Start(index);
    EXPECT_EQ(cluster_.WriteSequence(index, 5), revision + 5);
    cluster_.StartAll();
    ASSERT_TRUE(cluster_.WaitForVoters());
    cluster_.WriteSequence(0, 5);
  }
}

// Only controllers 1 and 2 have the last writes.
TEST_F(HandoverTest, LaggingSurvivorAcceptsTheCurrentDiskButNoSnapshot) {
  cluster_.SignalMember(0, SIGSTOP);
  cluster_.SignalMember(1, SIGSTOP);
  cluster_.SaveDisk(1);
  cluster_.SignalMember(1, SIGCONT);
  ASSERT_EQ(cluster_.WriteSequence(1, 20), 30);
  cluster_.Kill(2);
  cluster_.Stop(1);
  const std::filesystem::path current_disk = cluster_.root() / "current";
  std::filesystem::rename(cluster_.GetDirectory(1), current_disk);

  cluster_.RestoreDisk(1);
  cluster_.Start(1);
  ExpectNoStartOfController1();

  cluster_.Stop(1);
  cluster_.WipeDisk(1);
  std::filesystem::rename(current_disk, cluster_.GetDirectory(1));
  cluster_.Start(1);
  EXPECT_THAT(cluster_.Read(0), FieldsAre(30, "30"));
}

// Controller 0 has the handover, and never hears of the successor that commits without it.
TEST_F(HandoverTest, SnapshotFromTheHandoverIsRefusedAfterASuccessorHasCommitted) {
  cluster_.SetLinkCut(2, 1, true);
  cluster_.Stop(1);
  cluster_.SaveDisk(1);
  cluster_.SetLinkCut(2, 1, false);
  cluster_.SetLinkCut(1, 0, true);
  cluster_.Start(1);
  ASSERT_TRUE(cluster_.WaitForVoters());
  cluster_.SignalMember(0, SIGSTOP);
  ASSERT_EQ(cluster_.WriteSequence(1, 20), 30);
  cluster_.Kill(1);
  cluster_.Kill(2);

  cluster_.RestoreDisk(1);
  cluster_.SetLinkCut(1, 0, false);
  cluster_.Start(1);
  ExpectNoStartOfController1();
  cluster_.Start(2);
  EXPECT_THAT(cluster_.Read(0), FieldsAre(30, "30"));
}

}  // namespace
}  // namespace neurocut::consensus
