#pragma once

#include <filesystem>

#include "base/status.h"
#include "runtime/environment.h"
#include "wire/messages.pb.h"

namespace neurocut::roles {

// What no copy of a file preserves.
struct FileIdentity {
  uint64_t birth_time_ns = 0;  // 0 if the file system or the kernel reports none.
  uint64_t inode = 0;
  uint64_t generation = 0;  // Of the inode. 0 if the file system reports none.
};

// Blocks.
StatusOr<FileIdentity> GetFileIdentity(const std::filesystem::path& path);

// The file `log/origin` in a controller's data directory, which holds its own birth time. No copy
// tool can preserve that time, so a mismatch shows that the directory was moved to another file
// system or restored from a backup. A rename within a file system keeps it. Without birth times,
// the inode's generation number has that role.
//
// The file is created again at intervals, and when the controller stops. Otherwise a restore in
// place, which skips unchanged files or overwrites them with the same content, would keep it valid.
class OriginFile {
 public:
  // Blocks. The origin is unknown if the file is missing, damaged or unreadable, or if the file
  // system has neither birth times nor generation numbers.
  static wire::DirectoryOrigin ReadOrigin(const std::filesystem::path& data_directory);
  // Blocks. Declares that `data_directory` is the original. A failure keeps the old file.
  static Status WriteOrigin(const std::filesystem::path& data_directory);
  // Blocks. Writes the file again if `data_directory` is an original. Call it after the
  // controller's last commit, so that no backup of the running controller has a valid file.
  static Status RenewOrigin(const std::filesystem::path& data_directory);

  // Blocks.
  explicit OriginFile(std::filesystem::path data_directory)
      : data_directory_(std::move(data_directory)), origin_(ReadOrigin(data_directory_)) {}

  // As it was when this process started.
  wire::DirectoryOrigin origin() const { return origin_; }
  // Whether the first attempt of this process to write the file has yet to end.
  bool is_pending() const { return !has_written_; }

  // Call it only while the log is known to be of the cluster's present history.
  void WriteIfDue(runtime::Environment& environment);

 private:
  const std::filesystem::path data_directory_;
  const wire::DirectoryOrigin origin_;
  TimePoint next_write_time_ = kDistantPast;
  bool has_written_ = false;
  bool has_failed_ = false;
};

}  // namespace neurocut::roles
