// Random faults on real etcd processes while clients write. For a longer run, set
// NEUROCUT_FAULT_ROUNDS and NEUROCUT_FAULT_SEED.
#include <gtest/gtest.h>

#include <csignal>
#include <cstdlib>
#include <map>
#include <thread>

#include "base/random.h"
#include "tests/consensus/test_cluster.h"

namespace neurocut::consensus {
namespace {

uint64_t GetSetting(const char* name, uint64_t default_value) {
  const char* text = std::getenv(name);
  return text ? std::stoull(text) : default_value;
}

// Checks that each revision has one value, and that no reply is older than one before its request.
class CheckedWriters {
 public:
  explicit CheckedWriters(TestCluster& cluster) : cluster_(cluster) {
    for (const uint64_t seed : {1, 2}) {
      threads_.emplace_back([this, seed](const std::stop_token& stop) { RunWriter(stop, seed); });
    }
  }

  int64_t revision() const { return revision_; }

 private:
  void RunWriter(const std::stop_token& stop, uint64_t seed) {
    Random random(seed);
    const auto try_write = [&] {
      const int64_t known_revision = revision_;
      const auto result =
          cluster_.CompareAndSwap(random.DrawBelow(cluster_.size()), known_revision,
                                  std::to_string(random.DrawBits()) + std::string(2000, '.'));
      if (!result.ok()) return stop.stop_requested();
      const std::lock_guard lock(mutex_);
      EXPECT_GT(result->revision, known_revision);
      const std::string prefix = result->bytes.substr(0, result->bytes.find('.'));
      EXPECT_EQ(values_.try_emplace(result->revision, prefix).first->second, prefix);
      revision_ = std::max(revision_.load(), result->revision);
      return true;
    };
    while (!stop.stop_requested()) WaitUntil(try_write);
  }

  TestCluster& cluster_;
  std::mutex mutex_;
  std::map<int64_t, std::string> values_;
  std::atomic<int64_t> revision_ = 0;
  std::vector<std::jthread> threads_;
};

// Only the controller `bad_index` loses data.
void InjectFault(TestCluster& cluster, Random& random, uint32_t bad_index) {
  const uint32_t index = random.DrawBelow(cluster.size());
  switch (random.DrawBelow(10)) {
    case 0:
      return cluster.SignalMember(index, SIGKILL);
    case 1:
      return cluster.SignalMember(index, SIGSTOP);
    case 2:
      return cluster.SetLinkCut(index, random.DrawBelow(cluster.size()), true);
    case 3:
      cluster.KillAll();
      return cluster.StartAll();
    case 4:
      cluster.Kill(bad_index);
      cluster.WipeDisk(bad_index);
      cluster.MoveToNewAddress(bad_index);
      return cluster.Start(bad_index);
    case 5:
      cluster.Kill(bad_index);
      cluster.RestoreDisk(bad_index);
      return cluster.Start(bad_index);
    case 6:
      cluster.Kill(index);
      return cluster.SaveDisk(index);
    case 7:
      return cluster.Kill(index);
    default:
      cluster.Kill(index);
      return cluster.Start(index);
  }
}

class RandomFaultsTest : public testing::TestWithParam<uint32_t> {};

TEST_P(RandomFaultsTest, LosesNoAcknowledgedWrite) {
  TestCluster cluster(GetParam());
  Random random(CombineHashes(GetSetting("NEUROCUT_FAULT_SEED", 1), GetParam()));
  cluster.StartAll();
  ASSERT_TRUE(cluster.WaitForVoters());
  const CheckedWriters writers(cluster);
  for (uint64_t round = 0; round < GetSetting("NEUROCUT_FAULT_ROUNDS", 5); ++round) {
    const uint32_t bad_index = random.DrawBelow(cluster.size());
    for (uint64_t count = 1 + random.DrawBelow(6); count > 0; --count) {
      InjectFault(cluster, random, bad_index);
      // The random timeout makes the next fault arrive at any stage of a recovery.
      const int64_t target_revision = writers.revision() + 200;
      WaitUntil([&] { return writers.revision() >= target_revision; }, random.DrawBelow(800) * 1ms);
    }

    for (uint32_t index = 0; index < cluster.size(); ++index) {
      cluster.SignalMember(index, SIGCONT);
      for (uint32_t peer = 0; peer < cluster.size(); ++peer) cluster.SetLinkCut(index, peer, false);
    }
    cluster.StartAll();
    const int64_t target_revision = writers.revision() + 10;
    ASSERT_TRUE(WaitUntil([&] { return writers.revision() >= target_revision; })) << round;
    ASSERT_TRUE(cluster.WaitForVoters()) << round;
    ASSERT_FALSE(HasFailure()) << round;
  }
  RecordProperty("write_count", std::to_string(writers.revision()));
}

INSTANTIATE_TEST_SUITE_P(ControllerCounts, RandomFaultsTest, testing::Values(3, 5));

}  // namespace
}  // namespace neurocut::consensus
