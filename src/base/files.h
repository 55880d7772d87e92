// Blocking access to local files. Errors name the file.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <string_view>
#include <utility>

#include "base/bytes.h"
#include "base/status.h"

namespace neurocut {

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

// Flushes a file or a directory to the disk.
Status SyncPath(const std::filesystem::path& path);

// Raises this process's limit on file descriptors to the hard limit, and grows its table of them.
void RaiseOpenFileLimit();

// Reads and writes at explicit offsets. Thread-safe.
class RandomAccessFile {
 public:
  static StatusOr<RandomAccessFile> OpenForReading(const std::filesystem::path& path);
  // Fails if `path` exists.
  static StatusOr<RandomAccessFile> Create(const std::filesystem::path& path);
  // The file has no name, so its space is released when it is closed, also by a crash.
  static StatusOr<RandomAccessFile> CreateTemporary(const std::filesystem::path& directory);

  const std::string& name() const { return name_; }
  StatusOr<uint64_t> GetSize() const;

  // Fills all of `values`. Fails with kDataLoss if the file ends first.
  template <FlatValue T>
  Status ReadArray(uint64_t byte_offset, std::span<T> values) const {
    return ReadBytes(byte_offset, std::as_writable_bytes(values));
  }
  Status WriteBytes(uint64_t byte_offset, std::string_view bytes) const;
  Status Sync() const;

 private:
  RandomAccessFile(FileDescriptor descriptor, std::string name)
      : descriptor_(std::move(descriptor)), name_(std::move(name)) {}

  Status ReadBytes(uint64_t byte_offset, std::span<std::byte> bytes) const;

  FileDescriptor descriptor_;
  std::string name_;
};

// $TMPDIR, or else /var/tmp, which unlike /tmp is not kept in memory.
std::filesystem::path GetTemporaryDirectory();

}  // namespace neurocut
