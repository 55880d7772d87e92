#include "roles/start_record.h"

#include <fcntl.h>
#include <unistd.h>

#include <utility>

#include "base/files.h"
#include "transport/posix_directory.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

Status CheckWritable(const fs::path& directory) {
  RETURN_IF_ERROR(transport::OpenPosixDirectory(directory).status());
  return access(directory.c_str(), W_OK | X_OK) == 0 ? OkStatus()
                                                     : MakeSystemError("write to", directory);
}

// Needs no temporary file, so the controllers of one host may call it concurrently.
Status CreateEmptyFile(const fs::path& path) {
  const FileDescriptor file(open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC, 0644));
  if (!file.is_open()) return MakeSystemError("create", path);
  RETURN_IF_ERROR(SyncPath(path));
  return SyncPath(path.parent_path());
}

}  // namespace

StartRecord::StartRecord(const fs::path& config_directory, const std::string& cluster_id)
    : path_(config_directory / "started" / cluster_id), needs_write_(!PathExists(path_)) {
  if (!needs_write_) {
    first_start_error_ = fmt::format(
        "{} shows that the cluster has run before. Stop all nodes, check their --data-dir and "
        "mounts, and start them with their own data directories",
        path_.string());
  } else if (const Status status = CheckWritable(path_.parent_path()); !status.ok()) {
    first_start_error_ = fmt::format(
        "the cluster may have run before, since a start cannot be recorded: {}. If it is new, make "
        "that directory writable and persistent, and restart the controllers. Otherwise check "
        "every node's --data-dir and mounts",
        GetMessage(status));
  }
}

void StartRecord::WriteIfAbsent(runtime::Environment& environment) {
  if (!std::exchange(needs_write_, false)) return;
  runtime::RunJobWithResult(
      environment, runtime::JobQueue::kDiskWrite, [path = path_] { return CreateEmptyFile(path); },
      [&environment](const Status& status) {
        if (!status.ok()) environment.Log(runtime::Severity::kWarning, GetMessage(status));
      });
}

}  // namespace neurocut::roles
