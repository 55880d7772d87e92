#include "runtime/cluster_version.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <map>
#include <ranges>

namespace neurocut::runtime {
namespace {

// The error becomes part of a committed admin action, which must fit the register.
std::string FormatNames(const std::vector<std::string_view>& names) {
  constexpr size_t kMaxListedCount = 3;
  const size_t count = std::min(names.size(), kMaxListedCount);
  std::string text = absl::StrJoin(std::span(names).first(count), ", ", absl::StreamFormatter());
  if (count < names.size()) text += fmt::format(" and {} more", names.size() - count);
  return text;
}

}  // namespace

uint32_t GetClusterVersion(const wire::Record& record) {
  return std::max(record.cluster_version(), kFirstClusterVersion);
}

Status CheckClusterVersion(VersionRange range, uint32_t cluster_version,
                           std::string_view node_name) {
  if (range.min <= cluster_version && cluster_version <= range.max) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "the cluster version is {}, but the release of {} supports {} to {}; {}",
                   cluster_version, node_name, range.min, range.max,
                   cluster_version > range.max
                       ? "the upgrade is finalized, so start that node with the newer release"
                       : "first upgrade to an earlier release, and finalize that upgrade");
}

StatusOr<uint32_t> FindCommonClusterVersion(const Environment& environment) {
  std::map<uint32_t, std::vector<std::string_view>> names_by_version;
  for (const NodeId node : environment.topology().ListNodes()) {
    names_by_version[environment.FindMaxClusterVersion(node).value_or(0)].push_back(
        environment.topology().GetName(node));
  }
  const auto& [min_version, names] = *names_by_version.begin();
  if (min_version == 0) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the coordinator has no link to {}; start or remove each such node",
                     FormatNames(names));
  }
  if (names_by_version.size() == 1) return min_version;
  return MakeError(StatusCode::kInvalidArgument,
                   "the highest cluster version is {} on {}, and {} on other nodes; upgrade every "
                   "node first",
                   min_version, FormatNames(names), names_by_version.rbegin()->first);
}

}  // namespace neurocut::runtime
