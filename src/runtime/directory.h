#pragma once

#include <cstdint>
#include <limits>
#include <memory>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"

namespace neurocut::runtime {

// Not thread-safe. After any error the file's content is unknown, and it must not be used again.
class WritableFile {
 public:
  virtual ~WritableFile() = default;

  virtual Status Append(std::string_view bytes) = 0;
  // Makes the content durable, but not the file's name; see Directory::Sync.
  virtual Status Sync() = 0;
};

// A flat directory that one node owns. Calls block, so state machines make them inside
// Environment::RunJob. Thread-safe. Error messages name the file.
class Directory {
 public:
  virtual ~Directory() = default;

  virtual StatusOr<std::vector<std::string>> ListFiles() = 0;
  virtual StatusOr<uint64_t> GetFileSize(const std::string& name) = 0;
  // Returns fewer than `size` bytes only at the end of the file. An unreadable sector in the range
  // gives kDataLoss.
  virtual StatusOr<std::string> ReadFile(const std::string& name, uint64_t offset,
                                         uint64_t size) = 0;
  // How much more this process may write to the directory's file system.
  virtual StatusOr<uint64_t> GetFreeBytes() { return std::numeric_limits<uint64_t>::max(); }
  // Asks that later reads of the file come from the device, if the directory has a cache.
  virtual void EvictFile(const std::string& /*name*/) {}

  // Replaces any file of that name.
  virtual StatusOr<std::unique_ptr<WritableFile>> CreateFile(const std::string& name) = 0;
  // Makes the content of a file durable that an earlier process wrote. Later reads omit what
  // a failed Sync of that process left in the page cache only.
  virtual Status SyncFile(const std::string& name) = 0;
  virtual Status RenameFile(const std::string& old_name, const std::string& new_name) = 0;
  // Succeeds if the file does not exist.
  virtual Status RemoveFile(const std::string& name) = 0;
  // Makes all earlier creations, renames and removals durable.
  virtual Status Sync() = 0;
};

}  // namespace neurocut::runtime
