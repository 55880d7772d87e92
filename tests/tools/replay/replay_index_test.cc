#include "tools/replay/replay_index.h"

#include <gtest/gtest.h>

#include "base/random.h"

namespace neurocut::tools {
namespace {

TEST(ReplayIndexTest, MatchesAVersionByVersionModel) {
  constexpr uint64_t kLastVersion = 40;
  for (uint64_t seed = 0; seed < 500; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    ReplayIndex index;
    std::vector<std::vector<uint64_t>> applied_steps(kLastVersion + 1);
    std::set<uint64_t> rollbacks;
    std::set<uint64_t> reproducible;
    for (uint64_t version = 0; version <= kLastVersion; ++version) {
      if (random.DrawBool(version == 0 ? 0.5 : 0.08)) {
        index.snapshot_versions.insert(version);
        reproducible.insert(version);
      }
      if (version == 0) continue;
      StepRun run{{version, version}};
      if (random.DrawBool(0.1)) {
        run.restored_version = random.DrawBelow(version);
        rollbacks.insert(version);
      }
      const uint64_t base = run.restored_version.value_or(version - 1);
      applied_steps[version] = applied_steps[base];
      if (!run.restored_version) applied_steps[version].push_back(version);
      if (random.DrawBool(0.05)) continue;
      if (reproducible.contains(base)) reproducible.insert(version);
      if (!run.restored_version && index.FindRun(version - 1) != nullptr && random.DrawBool(0.8)) {
        index.runs.rbegin()->second.versions.last = version;
      } else {
        index.runs[version] = run;
      }
    }

    const VersionRanges ranges = index.ListReproducibleVersions();
    const VersionRanges gaps = ListGaps(ranges, 0, kLastVersion);
    for (uint64_t version = 0; version <= kLastVersion; ++version) {
      const std::optional<ReplayPlan> plan = index.PlanReplay(version);
      ASSERT_EQ(plan.has_value(), reproducible.contains(version)) << version;
      ASSERT_EQ(ContainsVersion(ranges, version), plan.has_value()) << version;
      ASSERT_NE(ContainsVersion(gaps, version), plan.has_value()) << version;
      if (!plan) continue;
      std::vector<uint64_t> steps = applied_steps[plan->snapshot_version];
      for (const ReplayPlan::Span& span : plan->spans) {
        for (uint64_t step = span.versions.first; step <= span.versions.last; ++step) {
          if (!rollbacks.contains(step)) steps.push_back(step);
        }
      }
      ASSERT_EQ(steps, applied_steps[version]) << version;
      const ReplayIndex pruned = index.SelectNeededFrom(version);
      ASSERT_EQ(ListGaps(pruned.ListReproducibleVersions(), version, kLastVersion),
                ListGaps(ranges, version, kLastVersion))
          << version;
      if (index.snapshot_versions.contains(version) &&
          rollbacks.upper_bound(version) == rollbacks.end()) {
        ASSERT_EQ(*pruned.snapshot_versions.begin(), version);
        ASSERT_TRUE(pruned.runs.empty() || pruned.runs.begin()->second.versions.last >= version);
      }
    }
  }
}

}  // namespace
}  // namespace neurocut::tools
