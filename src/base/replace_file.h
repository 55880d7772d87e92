#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

#include "base/status.h"

namespace neurocut {

// Creates or replaces `path`, whose directory must exist. Readers, and a restart after a power
// failure, see the old content or the new. Only one process at a time may write one path.
Status ReplaceFile(const std::filesystem::path& path, std::string_view content, mode_t mode = 0644);

}  // namespace neurocut
