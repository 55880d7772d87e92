// Scenarios with real etcd processes.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <csignal>
#include <fstream>
#include <thread>

#include "tests/consensus/test_cluster.h"

namespace neurocut::consensus {
namespace {

namespace fs = std::filesystem;
using testing::FieldsAre;

auto IsSequenceValue(int64_t revision) { return FieldsAre(revision, std::to_string(revision)); }

// Returns the path of a file that matches `extension`, in the controller's member directory.
fs::path FindFile(const fs::path& directory, const std::string& extension) {
  for (const auto& entry : fs::recursive_directory_iterator(directory)) {
    if (entry.path().extension() == extension) return entry.path();
  }
  return {};
}

void OverwriteBytes(const fs::path& path, std::streamoff offset) {
  std::fstream file(path, std::ios::in | std::ios::out | std::ios::binary);
  ASSERT_TRUE(file.seekp(offset) << "damage") << path;
}

TEST(EtcdConsensusTest, SwapsAndKeepsTheValueAcrossRestartsOfOneController) {
  TestCluster cluster(1);
  cluster.Start(0);
  EXPECT_THAT(cluster.Read(0), FieldsAre(0, ""));
  EXPECT_EQ(cluster.WriteSequence(0, 3), 3);
  cluster.Kill(0);
  cluster.Start(0);
  EXPECT_THAT(cluster.Read(0), IsSequenceValue(3));

  const auto swap = [&](int64_t expected_revision, const std::string& bytes) {
    StatusOr<runtime::RegisterValue> result;
    WaitUntil([&] { return (result = cluster.CompareAndSwap(0, expected_revision, bytes)).ok(); });
    return result.value_or(runtime::RegisterValue());
  };
  for (const int64_t wrong_revision : {0, 2, 4}) {
    EXPECT_THAT(swap(wrong_revision, "x"), IsSequenceValue(3));
  }
  const std::string binary = std::string("\0\xff\"\n", 4) + std::string(100'000, '\x80');
  EXPECT_THAT(swap(3, binary), FieldsAre(4, binary));
  EXPECT_THAT(swap(3, "x"), FieldsAre(4, binary));
  EXPECT_EQ(cluster.CompareAndSwap(0, 4, std::string(2 << 20, 'x')).status().code(),
            StatusCode::kOutOfRange);
  cluster.SignalMember(0, SIGKILL);
  EXPECT_THAT(cluster.Read(0), FieldsAre(4, binary));
}

TEST(EtcdConsensusTest, FirstStartWaitsForAllControllers) {
  TestCluster cluster(5);
  for (const uint32_t index : {4, 2, 3, 1}) cluster.Start(index);
  ASSERT_TRUE(cluster.WaitForState(1, "first start, which needs 5 of 5 controllers (4 reachable"));
  EXPECT_FALSE(cluster.CompareAndSwap(1, 0, "x").ok());
  cluster.Kill(2);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  EXPECT_EQ(cluster.WriteSequence(3, 5), 5);
}

TEST(EtcdConsensusTest, FirstWriteWaitsForAllMembers) {
  TestCluster cluster(3);
  // Written before any controller forks: a child that holds the file open makes execve fail.
  const fs::path script = cluster.root() / "etcd";
  std::ofstream(script) << "#!/bin/sh\necho 'etcd Version: 3.4.23'\n";
  fs::permissions(script, fs::perms::owner_all);
  for (const uint32_t index : {0, 1}) cluster.Start(index);
  cluster.options().etcd_binary = script;
  cluster.Start(2);
  EXPECT_THAT(cluster.Read(0), FieldsAre(0, ""));
  EXPECT_FALSE(cluster.CompareAndSwap(0, 0, "x").ok());

  cluster.Kill(2);
  cluster.options().etcd_binary.clear();
  cluster.Start(2);
  EXPECT_EQ(cluster.WriteSequence(0, 1), 1);
}

TEST(EtcdConsensusTest, RejoinsWithCurrentOldAndEmptyDisks) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  for (uint32_t index = 0; index < 3; ++index) {
    cluster.Kill(index);
    const int64_t revision = cluster.WriteSequence((index + 1) % 3, 10);
    if (index == 0) cluster.SaveDisk(0);
    if (index == 1) cluster.WipeDisk(1);
    cluster.Start(index);
    ASSERT_TRUE(cluster.WaitForVoters());
    EXPECT_THAT(cluster.Read(index), IsSequenceValue(revision));
  }
  cluster.Kill(0);
  cluster.RestoreDisk(0);
  cluster.Start(0);
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.Kill(1);
  EXPECT_EQ(cluster.WriteSequence(0, 1), 31);
}

// Plain etcd loses the last 100 writes here: members 1 and 2 form a quorum, and neither has them.
TEST(EtcdConsensusTest, ColdStartSurvivesARolledBackDiskAndALaggingMember) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.WriteSequence(0, 10);
  cluster.Kill(1);
  cluster.SaveDisk(1);
  cluster.Start(1);
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.Kill(2);
  ASSERT_EQ(cluster.WriteSequence(0, 100), 110);
  cluster.KillAll();
  cluster.RestoreDisk(1);

  cluster.Start(1);
  cluster.Start(2);
  ASSERT_TRUE(cluster.WaitForState(1, "cold start, which needs 3 of 3 controllers (2 reachable"));
  EXPECT_FALSE(cluster.CompareAndSwap(1, 10, "x").ok());
  cluster.Start(0);
  EXPECT_THAT(cluster.Read(2), IsSequenceValue(110));
}

// After 6,000 entries the leader has dropped the start of its log, and sends a snapshot instead.
TEST(EtcdConsensusTest, ColdStartsFromAMemberThatJoinedBySnapshot) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.Kill(2);
  cluster.WriteSequence(0, 10);
  std::vector<std::jthread> readers(14);
  for (std::jthread& reader : readers) {
    reader = std::jthread([&] {
      for (int count = 0; count < 450; ++count) cluster.Read(0);
    });
  }
  readers.clear();
  cluster.Start(2);
  ASSERT_TRUE(cluster.WaitForVoters());
  ASSERT_FALSE(FindFile(cluster.GetDirectory(2), ".snap").empty());
  cluster.Kill(1);
  cluster.WriteSequence(0, 5);
  cluster.KillAll();
  cluster.WipeDisk(0);
  cluster.StartAll();
  EXPECT_THAT(cluster.Read(1), IsSequenceValue(15));
}

TEST(EtcdConsensusTest, ColdStartsWithFourOfFiveWhileAMinorityStillRuns) {
  TestCluster cluster(5);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.Kill(3);
  cluster.WriteSequence(0, 20);
  for (const uint32_t index : {0, 1}) cluster.Kill(index);
  cluster.WipeDisk(1);
  for (const uint32_t index : {1, 3}) cluster.Start(index);
  EXPECT_THAT(cluster.Read(1), IsSequenceValue(20));
  cluster.WriteSequence(1, 5);
  cluster.Start(0);
  ASSERT_TRUE(cluster.WaitForVoters());
  EXPECT_THAT(cluster.Read(0), IsSequenceValue(25));
}

TEST(EtcdConsensusTest, ReplacesTwoOfFiveAtNewAddresses) {
  TestCluster cluster(5);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  for (const uint32_t index : {0, 1}) {
    cluster.Kill(index);
    cluster.WipeDisk(index);
    cluster.MoveToNewAddress(index);
  }
  cluster.WriteSequence(2, 10);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  for (const uint32_t index : {2, 3}) cluster.Kill(index);
  EXPECT_EQ(cluster.WriteSequence(0, 1), 11);
}

TEST(EtcdConsensusTest, AdmitsAMovedControllerBeforeTheVotersKnowItsAddress) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.Kill(2);
  cluster.WipeDisk(2);
  cluster.MoveToNewAddress(2, /*updates_other_controllers=*/false);
  cluster.WriteSequence(0, 10);
  cluster.Start(2);
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.Kill(0);
  EXPECT_EQ(cluster.WriteSequence(2, 1), 11);
}

TEST(EtcdConsensusTest, CommitsWhileEachMemberIsPaused) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  for (uint32_t index = 0; index < 3; ++index) {
    cluster.SignalMember(index, SIGSTOP);
    EXPECT_EQ(cluster.WriteSequence(index, 5), 5 * (index + 1));
    cluster.SignalMember(index, SIGCONT);
  }
}

// Starts the controllers `indices`, and then restarts them with the id that all of them report.
void AcceptOutage(TestCluster& cluster, const std::vector<uint32_t>& indices) {
  constexpr std::string_view kOption = "--accept-bare-majority ";
  const auto get_id = [&](uint32_t index) {
    const std::string state = cluster.DescribeState(index);
    return state.contains(kOption) ? state.substr(state.find(kOption) + kOption.size(), 16) : "";
  };
  for (const uint32_t index : indices) cluster.Start(index);
  std::string outage_id;
  ASSERT_TRUE(WaitUntil([&] {
    outage_id = get_id(indices.front());
    return !outage_id.empty() &&
           std::ranges::all_of(indices, [&](uint32_t index) { return get_id(index) == outage_id; });
  }));
  for (const uint32_t index : indices) cluster.Kill(index);
  cluster.options().accepted_outage_id = outage_id;
  for (const uint32_t index : indices) cluster.Start(index);
}

TEST(EtcdConsensusTest, OperatorCanAcceptABareMajority) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.WriteSequence(0, 10);
  cluster.KillAll();
  AcceptOutage(cluster, {1, 2});
  EXPECT_THAT(cluster.Read(1), IsSequenceValue(10));
}

TEST(EtcdConsensusTest, BareMajorityAppliesToOneColdStartOnly) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.WriteSequence(0, 10);
  cluster.KillAll();
  AcceptOutage(cluster, {1, 2});
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.SignalMember(1, SIGKILL);
  EXPECT_TRUE(cluster.WaitForState(1, "needs 3 of 3 controllers (2 reachable"));

  cluster.KillAll();
  for (const uint32_t index : {1, 2}) cluster.Start(index);
  EXPECT_TRUE(cluster.WaitForState(1, "--accept-bare-majority"));
}

// The last 10 writes are on controllers 0, 1 and 2. The first two lose their disks in a power
// failure, and the third is the last to start.
TEST(EtcdConsensusTest, ColdStartWithTwoEmptyDisksWaitsForAMajorityOfCopies) {
  TestCluster cluster(5);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.WriteSequence(0, 10);
  for (const uint32_t index : {3, 4}) cluster.Kill(index);
  ASSERT_EQ(cluster.WriteSequence(0, 10), 20);
  cluster.KillAll();
  for (const uint32_t index : {0, 1}) cluster.WipeDisk(index);

  for (const uint32_t index : {0, 1, 3, 4}) cluster.Start(index);
  EXPECT_FALSE(WaitUntil([&] { return cluster.IsVoting(0); }, 5s));
  EXPECT_THAT(cluster.DescribeState(0), testing::HasSubstr("3 must have a copy, and 2 do"));
  cluster.Start(2);
  EXPECT_THAT(cluster.Read(0), IsSequenceValue(20));
}

TEST(EtcdConsensusTest, OperatorCanAcceptASingleCopy) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.WriteSequence(0, 5);
  cluster.Kill(1);
  cluster.WriteSequence(0, 5);
  cluster.KillAll();
  for (const uint32_t index : {0, 1}) cluster.WipeDisk(index);
  AcceptOutage(cluster, {0, 1, 2});
  EXPECT_THAT(cluster.Read(0), IsSequenceValue(10));
}

TEST(EtcdConsensusTest, RepairsOneDamagedDiskAndRefusesTwo) {
  TestCluster cluster(3);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  cluster.WriteSequence(0, 10);
  cluster.KillAll();
  cluster.SaveDisk(1);
  OverwriteBytes(FindFile(cluster.GetDirectory(0), ".wal"), 200);
  OverwriteBytes(cluster.GetDirectory(1) / "gate", 4);
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForState(2, "3 reachable, 2 damaged"));
  EXPECT_TRUE(cluster.WaitForState(0, "invalid WAL record"));
  EXPECT_TRUE(cluster.WaitForState(1, "checksum mismatch"));
  EXPECT_FALSE(cluster.CompareAndSwap(2, 10, "x").ok());

  cluster.Kill(1);
  cluster.RestoreDisk(1);
  cluster.Start(1);
  ASSERT_TRUE(cluster.WaitForVoters());
  EXPECT_THAT(cluster.Read(0), IsSequenceValue(10));
}

}  // namespace
}  // namespace neurocut::consensus
