// Which versions some snapshots and steps can reproduce, and in which way. It does no I/O.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <set>
#include <string>
#include <vector>

namespace neurocut::tools {

// Inclusive, and not empty.
struct VersionRange {
  uint64_t first = 0;
  uint64_t last = 0;

  bool operator==(const VersionRange&) const = default;
};

// Ascending, and neither overlapping nor adjacent.
using VersionRanges = std::vector<VersionRange>;

bool ContainsVersion(const VersionRanges& ranges, uint64_t version);
// Returns the versions from `first` to `last` that are not in `ranges`.
VersionRanges ListGaps(const VersionRanges& ranges, uint64_t first, uint64_t last);
std::string FormatVersionRanges(const VersionRanges& ranges);

// A run of consecutive steps. Only its first step may be a rollback.
struct StepRun {
  VersionRange versions;
  std::optional<uint64_t> restored_version;  // By that rollback; below versions.first.
};

struct ReplayPlan {
  struct Span {
    StepRun run;
    VersionRange versions;
  };

  uint64_t snapshot_version = 0;
  std::vector<Span> spans;  // The steps to apply to the snapshot, in order.
};

struct ReplayIndex {
  // Returns nullptr if no run has the step that yields `version`.
  const StepRun* FindRun(uint64_t version) const;
  VersionRanges ListSteps() const;
  // Those for which PlanReplay has a result.
  VersionRanges ListReproducibleVersions() const;
  std::optional<ReplayPlan> PlanReplay(uint64_t version) const;
  // Returns what has a version from `first_version` on, and the earlier runs and snapshots that
  // those versions are replayed from. A rollback may need any earlier ones.
  ReplayIndex SelectNeededFrom(uint64_t first_version) const;

  std::set<uint64_t> snapshot_versions;
  std::map<uint64_t, StepRun> runs;  // By first version. They do not overlap.
};

}  // namespace neurocut::tools
