#include "base/cgroup_limits.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <optional>
#include <string>
#include <vector>

#include "base/files.h"

namespace neurocut {
namespace {

namespace fs = std::filesystem;

std::vector<std::string> ReadTokens(const fs::path& path, const char* delimiters) {
  return absl::StrSplit(ReadWholeFile(path).value_or(""), absl::ByAnyChar(delimiters),
                        absl::SkipEmpty());
}

// Returns nullopt for "max" and -1, which mean no limit.
std::optional<uint64_t> ReadLimit(const fs::path& path, size_t token_index = 0) {
  const std::vector<std::string> tokens = ReadTokens(path, " \n");
  uint64_t limit = 0;
  if (token_index < tokens.size() && absl::SimpleAtoi(tokens[token_index], &limit)) return limit;
  return std::nullopt;
}

void ApplyGroupLimits(const fs::path& group, CgroupLimits& limits) {
  for (const auto& [quota, period] :
       {std::pair(ReadLimit(group / "cpu.max"), ReadLimit(group / "cpu.max", 1)),
        std::pair(ReadLimit(group / "cpu.cfs_quota_us"), ReadLimit(group / "cpu.cfs_period_us"))}) {
    if (!quota || !period || *period == 0) continue;
    limits.core_count = std::clamp<uint64_t>(*quota / *period, 1, limits.core_count);
  }
  for (const char* name : {"memory.max", "memory.high", "memory.limit_in_bytes"}) {
    limits.memory_bytes =
        std::min(limits.memory_bytes, ReadLimit(group / name).value_or(UINT64_MAX));
  }
}

// `mount` has the fields of a line of mountinfo. `controller` is empty for version 2.
bool IsHierarchyMount(const std::vector<std::string>& mount, const std::string& controller) {
  constexpr size_t kMinFieldCount = 10;
  if (mount.size() < kMinFieldCount) return false;
  const std::string& file_system = mount[mount.size() - 3];
  if (controller.empty()) return file_system == "cgroup2";
  return file_system == "cgroup" && (mount.back() + ",").contains("," + controller + ",");
}

}  // namespace

CgroupLimits ReadCgroupLimits(const fs::path& process_directory) {
  CgroupLimits limits;
  const std::vector<std::string> mount_lines = ReadTokens(process_directory / "mountinfo", "\n");
  for (const std::string& group_line : ReadTokens(process_directory / "cgroup", "\n")) {
    // The hierarchy id, the controllers and the group's path.
    const std::vector<std::string> fields = absl::StrSplit(group_line, absl::MaxSplits(':', 2));
    if (fields.size() != 3) continue;
    for (const std::string& mount_line : mount_lines) {
      const std::vector<std::string> mount = absl::StrSplit(mount_line, ' ');
      if (!IsHierarchyMount(mount, fields[1].substr(0, fields[1].find(',')))) continue;
      // In a container, the mount's root may be the container's own group.
      const fs::path mount_root = mount[3];
      const fs::path relative_path = fs::path(fields[2]).lexically_relative(mount_root);
      if (relative_path.empty() || *relative_path.begin() == "..") continue;
      fs::path group = mount[4];
      ApplyGroupLimits(group, limits);
      for (const fs::path& name : relative_path) ApplyGroupLimits(group /= name, limits);
    }
  }
  return limits;
}

}  // namespace neurocut
