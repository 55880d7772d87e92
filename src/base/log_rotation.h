#pragma once

#include <cstdint>
#include <filesystem>

namespace neurocut {

// If the file exceeds `max_bytes`, moves its content to "<path>.1". Writers must have opened
// it with O_APPEND. Errors are ignored, and lines that are written during the move are lost.
void RotateLogFile(const std::filesystem::path& path, uint64_t max_bytes);

}  // namespace neurocut
