#pragma once

#include <filesystem>
#include <memory>

#include "base/status.h"
#include "runtime/directory.h"

namespace neurocut::transport {

// Opens `path` on the local file system, and first creates it and its missing parents durably.
// Files are readable by their owner only, and may outlive the Directory. A missing file gives
// kNotFound, a full disk kResourceExhausted, and a name that contains '/' kInvalidArgument.
StatusOr<std::unique_ptr<runtime::Directory>> OpenPosixDirectory(const std::filesystem::path& path);

}  // namespace neurocut::transport
