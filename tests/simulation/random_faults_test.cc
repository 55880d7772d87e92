#include <gtest/gtest.h>

#include "base/thread_pool.h"
#include "tests/simulation/admin_client.h"
#include "tests/simulation/random_run.h"

namespace neurocut::simulation {
namespace {

TEST(RandomFaultsTest, FixedSeedsKeepThePromisesAndReachEveryRareBranch) {
  // Any change to the protocol changes every run, so the rarest branch may need more seeds.
  constexpr uint64_t kMinSeedCount = 300;
  constexpr uint64_t kMaxSeedCount = 1500;
  ThreadPool threads(CountAvailableCores());
  std::vector<RunResult> results(100);
  BranchCounts counts = {};
  for (uint64_t first_seed = 1;
       first_seed <= (std::ranges::min(counts) == 0 ? kMaxSeedCount : kMinSeedCount);
       first_seed += results.size()) {
    threads.RunTasks(results.size(), [&](size_t index, size_t /*thread_index*/) {
      // The partial faults cost more than the rest of a run.
      results[index] = RunSeed(first_seed + index, {.has_partial_faults = index % 5 == 0});
    });
    for (size_t index = 0; index < results.size(); ++index) {
      EXPECT_EQ(results[index].failure, "") << "simulate --trace --seed " << first_seed + index;
      std::ranges::transform(counts, results[index].branch_counts, counts.begin(), std::plus());
    }
  }
  for (size_t branch = 0; branch < kBranchCount; ++branch) {
    EXPECT_NE(counts[branch], 0) << GetBranchName(branch);
  }
}

TEST(RandomFaultsTest, FixedSeedsWithAdminActionsKeepThePromises) {
  constexpr uint64_t kMaxSeedCount = 1000;
  ThreadPool threads(CountAvailableCores());
  std::vector<RunResult> results(100);
  std::set<std::string_view> branches;
  for (uint64_t first_seed = 1;
       first_seed <= kMaxSeedCount && branches.size() < kAdminBranches.size();
       first_seed += results.size()) {
    threads.RunTasks(results.size(), [&](size_t index, size_t /*thread_index*/) {
      results[index] = RunSeed(first_seed + index,
                               {.has_partial_faults = index % 2 == 0, .has_admin_actions = true});
    });
    for (size_t index = 0; index < results.size(); ++index) {
      EXPECT_EQ(results[index].failure, "")
          << "simulate --admin --trace --seed " << first_seed + index;
      branches.merge(results[index].admin_branches);
    }
  }
  for (const std::string_view branch : kAdminBranches)
    EXPECT_TRUE(branches.contains(branch)) << branch;
}

TEST(RandomFaultsTest, FixedSeedsWithSequenceRangesKeepThePromises) {
  std::vector<RunResult> results(12);
  ThreadPool(CountAvailableCores()).RunTasks(results.size(), [&](size_t index, size_t /*thread*/) {
    results[index] = RunSeed(index + 1, {.has_admin_actions = true, .has_ranges = true});
  });
  for (size_t index = 0; index < results.size(); ++index) {
    EXPECT_EQ(results[index].failure, "") << "simulate --admin --ranges --seed " << index + 1;
  }
}

// Only safety is guaranteed under lasting stalls; see LastingNoiseTest.
TEST(RandomFaultsTest, FixedSeedsWithLastingNoiseAreSafeAndRarelyMissLiveness) {
  constexpr size_t kMaxLivenessFailureCount = 2;
  std::vector<std::string> failures(20);
  ThreadPool(CountAvailableCores()).RunTasks(failures.size(), [&](size_t index, size_t /*thread*/) {
    failures[index] = RunSeed(index + 1, {.noise = NoiseExtent::kAlways}).failure;
  });
  for (size_t index = 0; index < failures.size(); ++index) {
    const std::string& failure = failures[index];
    EXPECT_TRUE(failure.empty() || failure.contains("no liveness") ||
                failure.contains("no progress"))
        << "simulate --noise always --seed " << index + 1 << ": " << failure;
  }
  EXPECT_LE(failures.size() - std::ranges::count(failures, ""), kMaxLivenessFailureCount)
      << testing::PrintToString(failures);
}

TEST(RandomFaultsTest, ThousandServersKeepThePromises) {
  EXPECT_EQ(RunSeed(1, {.shape = std::pair(100, 10), .has_partial_faults = false}).failure, "");
}

TEST(RandomFaultsTest, SeedReplaysIdenticallyWithAndWithoutTrace) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> trace(std::tmpfile(), std::fclose);
  for (uint64_t seed = 1; seed <= 4; ++seed) {
    EXPECT_EQ(RunSeed(seed).run_hash, RunSeed(seed, {.trace_file = trace.get()}).run_hash);
  }
  EXPECT_GT(std::ftell(trace.get()), 0);
  EXPECT_NE(RunSeed(1).run_hash, RunSeed(2).run_hash);
}

}  // namespace
}  // namespace neurocut::simulation
