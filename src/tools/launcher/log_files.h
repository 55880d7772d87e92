// The log files of nodes. Each process appends to its own file directly, so logging never waits
// for the supervisor.
#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "cluster/files.h"

namespace neurocut::tools {

inline constexpr uint64_t kMaxLogFileBytes = 4 << 20;

StatusOr<FileDescriptor> OpenLogFile(const std::filesystem::path& path);

// Returns the last few lines, indented; nothing if the file cannot be read.
std::string ReadLogTail(const std::filesystem::path& path);

}  // namespace neurocut::tools
