#pragma once

#include <cstdint>
#include <filesystem>

namespace neurocut {

inline constexpr uint64_t kMaxLogFileBytes = 4 << 20;

// If the file exceeds kMaxLogFileBytes, moves its content to "<path>.1". Writers must have opened
// it with O_APPEND. Errors are ignored, and lines that are written during the move are lost.
void RotateLogFile(const std::filesystem::path& path);

}  // namespace neurocut
