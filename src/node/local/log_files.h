// Log files of bounded size. Each process appends to its own file directly, so logging never waits
// for the supervisor.
#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"
#include "cluster/files.h"

namespace neurocut {

inline constexpr uint64_t kMaxLogFileBytes = 4 << 20;

StatusOr<FileDescriptor> OpenLogFile(const std::filesystem::path& path);

// If the file exceeds kMaxLogFileBytes, moves its content to "<path>.1". Lines that are written
// during the move are lost.
void RotateLogFile(const std::filesystem::path& path);

// Returns the last few lines, indented; nothing if the file cannot be read.
std::string ReadLogTail(const std::filesystem::path& path);

}  // namespace neurocut
