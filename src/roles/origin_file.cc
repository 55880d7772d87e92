#include "roles/origin_file.h"

#include <unistd.h>

#include <cstdio>

#include "base/replace_file.h"
#include "roles/data_directory.h"
#include "roles/identity_file.h"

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

}  // namespace

wire::DirectoryOrigin OriginFile::ReadOrigin(const fs::path& data_directory) {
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
      markers_(data_directory_ / kLogDirectoryName) {}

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
