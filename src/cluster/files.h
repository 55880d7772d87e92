// Whole-file operations for configuration. All calls block, and errors name the file.
#pragma once

#include <filesystem>
#include <functional>
#include <optional>
#include <string>
#include <string_view>

#include "base/files.h"
#include "base/status.h"

namespace neurocut::cluster {

enum class FileAccess { kPublic = 0644, kOwnerOnly = 0600 };

// Creates the missing parents of `path`. Readers, and a restart after a power failure, see the old
// content or the new. Only one process at a time may write one path.
Status WriteFileAtomically(const std::filesystem::path& path, std::string_view content,
                           FileAccess access = FileAccess::kPublic);

// Creates `path` durably with all the files that `populate` writes into its argument, or not at
// all. `path` must be absent, or an empty directory or a link to one. Only its owner can enter it.
// A directory that cannot be replaced, such as a mount point, is filled in place: a crash may then
// leave some entries there, but not the cluster.toml or model.toml that makes them usable.
Status CreateDirectoryAtomically(
    const std::filesystem::path& path,
    const std::function<Status(const std::filesystem::path&)>& populate);

// The lost+found of a new file system does not count.
bool IsEmptyDirectory(const std::filesystem::path& path);

// False also if `path` cannot be examined.
bool IsMountPoint(const std::filesystem::path& path);

// Creates `destination` and its missing parents durably, as a hard link where possible.
Status LinkOrCopyFile(const std::filesystem::path& source,
                      const std::filesystem::path& destination);

// Returns the content of a model file, or of a network directory's model.toml.
StatusOr<std::string> ReadModelText(const std::filesystem::path& model);

// A resize leaves the old layout's cluster version beside the cluster file, so that it finalizes no
// upgrade. Earlier releases would refuse a new key in that file.
Status WriteFirstClusterVersion(const std::filesystem::path& config_directory, uint32_t version);
std::optional<uint32_t> ReadFirstClusterVersion(const std::filesystem::path& config_directory);

}  // namespace neurocut::cluster
