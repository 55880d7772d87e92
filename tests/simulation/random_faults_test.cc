#include <gtest/gtest.h>

#include "base/thread_pool.h"
#include "tests/simulation/random_run.h"

namespace neurocut::simulation {
namespace {

TEST(RandomFaultsTest, FixedSeedsKeepThePromisesAndReachEveryRareBranch) {
  std::vector<RunResult> results(300);
  ThreadPool threads(std::min<size_t>(4, CountAvailableCores()));
  threads.RunTasks(results.size(), [&](size_t index, size_t /*thread_index*/) {
    results[index] = RunSeed(index + 1);
  });
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].failure, "") << "simulate --trace --seed " << index + 1;
  }
  for (size_t branch = 0; branch < kBranchCount; ++branch) {
    EXPECT_TRUE(std::ranges::any_of(results, [branch](const RunResult& result) {
      return result.branch_counts[branch] != 0;
    })) << GetBranchName(branch);
  }
}

TEST(RandomFaultsTest, SeedReplaysIdenticallyWithAndWithoutTrace) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> trace(std::tmpfile(), std::fclose);
  for (uint64_t seed = 1; seed <= 8; ++seed) {
    EXPECT_EQ(RunSeed(seed).run_hash, RunSeed(seed, {.trace_file = trace.get()}).run_hash);
  }
  EXPECT_GT(std::ftell(trace.get()), 0);
  EXPECT_NE(RunSeed(1).run_hash, RunSeed(2).run_hash);
}

}  // namespace
}  // namespace neurocut::simulation
