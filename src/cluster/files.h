// Whole-file operations for configuration. All calls block, and errors name the file.
#pragma once

#include <filesystem>
#include <functional>
#include <string>
#include <string_view>

#include "base/status.h"

namespace neurocut {

enum class FileAccess { kPublic = 0644, kOwnerOnly = 0600 };

// Owns a file descriptor, or none if it is negative.
class FileDescriptor {
 public:
  explicit FileDescriptor(int descriptor = -1) : descriptor_(descriptor) {}
  FileDescriptor(FileDescriptor&& other) noexcept
      : descriptor_(std::exchange(other.descriptor_, -1)) {}
  FileDescriptor& operator=(FileDescriptor&& other) noexcept {
    std::swap(descriptor_, other.descriptor_);
    return *this;
  }
  ~FileDescriptor();

  int get() const { return descriptor_; }
  bool is_open() const { return descriptor_ >= 0; }

 private:
  int descriptor_;
};

// Returns "cannot <action> <subject>: <description of errno>", with kNotFound for ENOENT.
Status MakeSystemError(std::string_view action, const std::string& subject);

// False also if `path` cannot be examined.
bool PathExists(const std::filesystem::path& path);

// Both refuse more than 64 MiB.
StatusOr<std::string> ReadWholeFile(const std::filesystem::path& path);
StatusOr<std::string> ReadToEnd(const FileDescriptor& file, const std::string& name);

// Creates the missing parents of `path`. Readers, and a restart after a power failure, see the old
// content or the new. Only one process at a time may write one path.
Status WriteFileAtomically(const std::filesystem::path& path, std::string_view content,
                           FileAccess access = FileAccess::kPublic);

// Creates `path` durably with all the files that `populate` writes into its argument, or not at
// all. `path` must be absent or an empty directory. Only its owner can enter it.
Status CreateDirectoryAtomically(
    const std::filesystem::path& path,
    const std::function<Status(const std::filesystem::path&)>& populate);

enum class CopyMode { kCopy, kHardLink };

// Copies a model file, or the files of a network directory, into `directory`. Returns the name of
// the copy.
StatusOr<std::string> CopyModel(const std::filesystem::path& model,
                                const std::filesystem::path& directory, CopyMode mode);

// Returns the content of a model file, or of a network directory's model.toml.
StatusOr<std::string> ReadModelText(const std::filesystem::path& model);

}  // namespace neurocut
