#pragma once

#include <atomic>
#include <filesystem>

#include "base/status.h"
#include "roles/origin_markers.h"
#include "runtime/environment.h"
#include "wire/messages.pb.h"

namespace neurocut::roles {

// The file `log/origin` in a controller's data directory, which holds its own birth time. No copy
// tool can preserve that time, so a mismatch shows that the directory was moved to another file
// system or restored from a backup. A rename within a file system keeps it. Without birth times,
// the inode's generation number has that role.
//
// The file is created again at intervals, and when the controller stops. Otherwise a restore in
// place, which skips unchanged files or overwrites them with the same content, would keep it valid.
// OriginMarkers cover the commits since the last write.
class OriginFile {
 public:
  // Blocks. The origin is unknown if the file is damaged or unreadable, if the file system has
  // neither birth times nor generation numbers, or if the file is missing and the log is not that
  // of a release which wrote none.
  static wire::DirectoryOrigin ReadOrigin(const std::filesystem::path& data_directory);
  // Blocks. Declares that `data_directory` is the original. A failure keeps the old file.
  static Status WriteOrigin(const std::filesystem::path& data_directory);
  // Blocks. Writes the file again if `data_directory` is an original. Call it after the
  // controller's last commit, so that no backup of the running controller has a valid file.
  static Status RenewOrigin(const std::filesystem::path& data_directory);

  // Blocks.
  explicit OriginFile(std::filesystem::path data_directory);

  // As it was when this process started.
  wire::DirectoryOrigin origin() const { return origin_; }
  // Whether the first attempt of this process to write the file has yet to end.
  bool is_pending() const { return !has_written_; }

  // Call it only while the log is known to be of the cluster's present history, and before
  // the record of `head_version` is appended.
  void WriteIfDue(runtime::Environment& environment, uint64_t head_version);

 private:
  const std::filesystem::path data_directory_;
  const wire::DirectoryOrigin origin_;
  OriginMarkers markers_;  // Used by kDiskWrite jobs only.
  std::atomic<bool> is_swap_queued_ = false;
  uint64_t head_version_ = 0;
  TimePoint next_write_time_ = kDistantPast;
  bool has_written_ = false;
  bool has_failed_ = false;
};

}  // namespace neurocut::roles
