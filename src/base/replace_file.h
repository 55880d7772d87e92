#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string_view>

#include "base/status.h"

namespace neurocut {

// ReplaceFile appends it to the name of its temporary file.
inline constexpr const char* kPartialFileSuffix = ".partial";

// Returns the file that ReplaceFile would write: `path`, or the target of that symbolic link. Fails
// with kInvalidArgument if something else than a regular file is there, such as a device or a pipe.
StatusOr<std::filesystem::path> ResolveReplaceableFile(const std::filesystem::path& path);

// Creates or replaces ResolveReplaceableFile(path), whose directory must exist. Readers, and a
// restart after a power failure, see the old content or the new. Only one process at a time may
// write one path.
Status ReplaceFile(const std::filesystem::path& path, std::string_view content, mode_t mode = 0644);

}  // namespace neurocut
