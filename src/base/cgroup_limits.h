#pragma once

#include <cstdint>
#include <filesystem>

namespace neurocut {

struct CgroupLimits {
  // The CPU quota, rounded down because the kernel suspends a group that exceeds it. At least 1.
  uint64_t core_count = UINT64_MAX;
  uint64_t memory_bytes = UINT64_MAX;
};

// Returns the lowest limits of a process's control groups, of version 1 or 2, and of their visible
// ancestors. A file that cannot be read sets no limit.
CgroupLimits ReadCgroupLimits(const std::filesystem::path& process_directory = "/proc/self");

}  // namespace neurocut
