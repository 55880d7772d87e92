#include "roles/origin_file.h"

#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cstdio>
#include <utility>

#include "base/notes.h"
#include "base/replace_file.h"
#include "roles/data_directory.h"
#include "roles/identity_file.h"
#include "storage/block_file.h"
#include "storage/log_files.h"
#include "transport/posix_directory.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr Duration kWriteInterval = 10s;

fs::path GetOriginPath(const fs::path& data_directory) {
  return data_directory / kLogDirectoryName / "origin";
}

Status ReplaceOriginFile(const fs::path& data_directory) {
  const fs::path path = GetOriginPath(data_directory);
  const std::string temporary_path = path.string() + kPartialFileSuffix;
  unlink(temporary_path.c_str());
  ASSIGN_OR_RETURN(const RandomAccessFile file, CreateIdentityFile(temporary_path));
  RETURN_IF_ERROR(file.Sync());
  if (std::rename(temporary_path.c_str(), path.c_str()) != 0) {
    return MakeSystemError("replace", path);
  }
  // A file system may give a renamed file the birth time of the one that it replaces, as NTFS does.
  if (ReadIdentityFile(path) == wire::COPIED_DIRECTORY) unlink(path.c_str());
  return SyncPath(path.parent_path());
}

// Releases before log format 5 wrote no origin file, but began a log file at each start. A copy
// that keeps modification times gives that file one from before its birth.
wire::DirectoryOrigin InferOriginFromLog(const fs::path& log_directory) {
  constexpr uint32_t kLastFormatWithoutOrigin = 4;
  if (!PathExists(log_directory)) return wire::UNKNOWN_ORIGIN;
  const auto directory = transport::OpenPosixDirectory(log_directory);
  if (!directory.ok()) return wire::UNKNOWN_ORIGIN;
  std::string newest_name;
  for (const std::string& name : (*directory)->ListFiles().value_or(std::vector<std::string>())) {
    if (name.starts_with(storage::kLogPrefix)) newest_name = std::max(newest_name, name);
  }
  struct statx times{};
  if (newest_name.empty() ||
      !storage::CheckFileHeader(**directory, newest_name, kLastFormatWithoutOrigin).ok() ||
      statx(AT_FDCWD, (log_directory / newest_name).c_str(), 0, STATX_BTIME | STATX_MTIME,
            &times) != 0 ||
      (times.stx_mask & STATX_BTIME) == 0) {
    return wire::UNKNOWN_ORIGIN;
  }
  return std::pair(times.stx_mtime.tv_sec, times.stx_mtime.tv_nsec) <
                 std::pair(times.stx_btime.tv_sec, times.stx_btime.tv_nsec)
             ? wire::COPIED_DIRECTORY
             : wire::ORIGINAL_DIRECTORY;
}

}  // namespace

wire::DirectoryOrigin OriginFile::ReadOrigin(const fs::path& data_directory) {
  if (!PathExists(GetOriginPath(data_directory))) {
    return InferOriginFromLog(data_directory / kLogDirectoryName);
  }
  return OriginMarkers::HasCopiedMarker(data_directory / kLogDirectoryName)
             ? wire::COPIED_DIRECTORY
             : ReadIdentityFile(GetOriginPath(data_directory));
}

Status OriginFile::WriteOrigin(const fs::path& data_directory) {
  OriginMarkers::RemoveMarkers(data_directory / kLogDirectoryName);
  return ReplaceOriginFile(data_directory);
}

Status OriginFile::RenewOrigin(const fs::path& data_directory) {
  return ReadOrigin(data_directory) == wire::ORIGINAL_DIRECTORY ? WriteOrigin(data_directory)
                                                                : OkStatus();
}

OriginFile::OriginFile(fs::path data_directory)
    : data_directory_(std::move(data_directory)),
      origin_(ReadOrigin(data_directory_)),
      markers_(data_directory_ / kLogDirectoryName) {
  const fs::path path = GetOriginPath(data_directory_);
  if (origin_ == wire::UNKNOWN_ORIGIN || PathExists(path)) return;
  // This process's first append hides what InferOriginFromLog has found.
  const Status status = origin_ == wire::ORIGINAL_DIRECTORY
                            ? ReplaceOriginFile(data_directory_)
                            : ReplaceFile(path, FormatForeignIdentity());
  if (!status.ok()) PrintNote(GetMessage(status));
}

void OriginFile::WriteIfDue(runtime::Environment& environment, uint64_t head_version) {
  // A swap that has yet to start precedes this record's append too.
  if (std::exchange(head_version_, head_version) != head_version &&
      !is_swap_queued_.exchange(true)) {
    environment.RunJob(
        runtime::JobQueue::kDiskWrite,
        [this] {
          is_swap_queued_ = false;
          markers_.SwapMarkers();
        },
        [] {});
  }
  if (environment.GetTime() < next_write_time_) return;
  next_write_time_ = kDistantFuture;
  // The first write precedes the log's next append. Steps do not wait for the compute queue.
  runtime::RunJobWithResult(
      environment, has_written_ ? runtime::JobQueue::kCompute : runtime::JobQueue::kDiskWrite,
      [this, is_first = !has_written_] {
        if (!is_first) return ReplaceOriginFile(data_directory_);
        const Status status = WriteOrigin(data_directory_);
        markers_.CreateMarkers();
        return status;
      },
      [this, &environment](const Status& status) {
        has_written_ = true;
        next_write_time_ = environment.GetTime() + kWriteInterval;
        if (!std::exchange(has_failed_, !status.ok()) && has_failed_) {
          environment.Log(runtime::Severity::kWarning, GetMessage(status));
        }
      });
}

}  // namespace neurocut::roles
