#include "tools/replay/replay_index.h"

#include <fmt/format.h>

#include <algorithm>

namespace neurocut::tools {
namespace {

// `range` must not start before the last of `ranges`.
void AppendRange(VersionRange range, VersionRanges& ranges) {
  if (ranges.empty() || range.first > ranges.back().last + 1) return ranges.push_back(range);
  ranges.back().last = std::max(ranges.back().last, range.last);
}

}  // namespace

bool ContainsVersion(const VersionRanges& ranges, uint64_t version) {
  const auto range = std::ranges::lower_bound(ranges, version, {}, &VersionRange::last);
  return range != ranges.end() && range->first <= version;
}

VersionRanges ListGaps(const VersionRanges& ranges, uint64_t first, uint64_t last) {
  VersionRanges gaps;
  for (const VersionRange& range : ranges) {
    if (range.first > last) break;
    if (first < range.first) gaps.push_back({first, range.first - 1});
    first = std::max(first, range.last + 1);
  }
  if (first <= last) gaps.push_back({first, last});
  return gaps;
}

std::string FormatVersionRanges(const VersionRanges& ranges) {
  std::string text;
  for (const auto [first, last] : ranges) {
    if (!text.empty()) text += ", ";
    text += first == last ? std::to_string(first) : fmt::format("{}-{}", first, last);
  }
  return text.empty() ? "none" : text;
}

const StepRun* ReplayIndex::FindRun(uint64_t version) const {
  const auto next = runs.upper_bound(version);
  if (next == runs.begin() || std::prev(next)->second.versions.last < version) return nullptr;
  return &std::prev(next)->second;
}

VersionRanges ReplayIndex::ListSteps() const {
  VersionRanges ranges;
  for (const auto& [first_version, run] : runs) AppendRange(run.versions, ranges);
  return ranges;
}

VersionRanges ReplayIndex::ListReproducibleVersions() const {
  VersionRanges ranges;
  auto snapshot = snapshot_versions.begin();
  const auto append_snapshots_before = [&](uint64_t end_version) {
    for (; snapshot != snapshot_versions.end() && *snapshot < end_version; ++snapshot) {
      const StepRun* run = FindRun(*snapshot);
      AppendRange({*snapshot, run == nullptr ? *snapshot : run->versions.last}, ranges);
    }
  };
  for (const auto& [first_version, run] : runs) {
    append_snapshots_before(first_version);
    if (ContainsVersion(ranges, run.restored_version.value_or(first_version - 1))) {
      AppendRange(run.versions, ranges);
    }
  }
  append_snapshots_before(UINT64_MAX);
  return ranges;
}

std::optional<ReplayPlan> ReplayIndex::PlanReplay(uint64_t version) const {
  std::vector<ReplayPlan::Span> spans;
  while (!snapshot_versions.contains(version)) {
    const StepRun* run = FindRun(version);
    const auto later_snapshot = snapshot_versions.upper_bound(version);
    if (run == nullptr || later_snapshot == snapshot_versions.begin()) return std::nullopt;
    const uint64_t first = std::max(run->versions.first, *std::prev(later_snapshot) + 1);
    spans.push_back({*run, {first, version}});
    version = first == run->versions.first ? run->restored_version.value_or(first - 1) : first - 1;
  }
  std::ranges::reverse(spans);
  return ReplayPlan{version, std::move(spans)};
}

ReplayIndex ReplayIndex::SelectNeededFrom(uint64_t first_version) const {
  ReplayIndex needed{
      .snapshot_versions = {snapshot_versions.lower_bound(first_version), snapshot_versions.end()}};
  const auto add_replay = [&](uint64_t version) {
    const std::optional<ReplayPlan> plan = PlanReplay(version);
    if (!plan) return;
    needed.snapshot_versions.insert(plan->snapshot_version);
    for (const ReplayPlan::Span& span : plan->spans)
      needed.runs[span.run.versions.first] = span.run;
  };
  add_replay(first_version);
  for (const auto& [run_version, run] : runs) {
    if (run.versions.last < first_version) continue;
    needed.runs[run_version] = run;
    if (run.restored_version && run_version > first_version) add_replay(run_version);
  }
  return needed;
}

}  // namespace neurocut::tools
