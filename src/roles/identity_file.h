// Files that hold their own identity, so that a copy of one can be recognized. All calls block.
#pragma once

#include <filesystem>

#include "base/files.h"
#include "base/status.h"
#include "wire/messages.pb.h"

namespace neurocut::roles {

// What no copy of a file preserves.
struct FileIdentity {
  uint64_t birth_time_ns = 0;  // 0 if the file system or the kernel reports none.
  uint64_t inode = 0;
  uint64_t generation = 0;  // Of the inode. 0 if the file system reports none.
};

StatusOr<FileIdentity> GetFileIdentity(const std::filesystem::path& path);

// Requires that `path` does not exist. It does not sync the file.
StatusOr<RandomAccessFile> CreateIdentityFile(const std::filesystem::path& path,
                                              size_t padding_size = 0);
// The content of an identity file that counts as a copy wherever birth times exist.
std::string FormatForeignIdentity();
// The origin is unknown if the file is missing, damaged or unreadable, or if the file system has
// neither birth times nor generation numbers.
wire::DirectoryOrigin ReadIdentityFile(const std::filesystem::path& path);

}  // namespace neurocut::roles
