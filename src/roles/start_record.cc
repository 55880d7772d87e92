#include "roles/start_record.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fcntl.h>
#include <unistd.h>

#include <utility>
#include <vector>

#include "base/files.h"
#include "transport/posix_directory.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kDirectoryName = "started";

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

void CreateInBackground(runtime::Environment& environment, fs::path path) {
  runtime::RunJobWithResult(
      environment, runtime::JobQueue::kDiskWrite,
      [path = std::move(path)] { return CreateEmptyFile(path); },
      [&environment](const Status& status) {
        if (!status.ok()) environment.Log(runtime::Severity::kWarning, GetMessage(status));
      });
}

}  // namespace

wire::AcceptedLoss StartRecord::ReadLatestLoss(const fs::path& config_directory,
                                               const std::string& cluster_id) {
  wire::AcceptedLoss latest;
  const std::string prefix = cluster_id + ".";
  std::error_code error;
  for (fs::directory_iterator entry(config_directory / kDirectoryName, error);
       !error && entry != fs::directory_iterator(); entry.increment(error)) {
    const std::string name = entry->path().filename();
    if (!name.starts_with(prefix)) continue;
    const std::vector<std::string> parts = absl::StrSplit(name.substr(prefix.size()), '.');
    if (uint64_t epoch = 0;
        parts.size() == 2 && absl::SimpleAtoi(parts[0], &epoch) && epoch > latest.epoch()) {
      latest.set_epoch(epoch);
      latest.set_cluster_id(parts[1]);
    }
  }
  return latest;
}

StartRecord::StartRecord(const fs::path& config_directory, const std::string& cluster_id)
    : path_(config_directory / kDirectoryName / cluster_id),
      recorded_loss_(ReadLatestLoss(config_directory, cluster_id)),
      needs_write_(!PathExists(path_)),
      written_loss_epoch_(recorded_loss_.epoch()) {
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

void StartRecord::WriteIfAbsent(runtime::Environment& environment, const wire::AcceptedLoss& loss) {
  if (std::exchange(needs_write_, false)) CreateInBackground(environment, path_);
  if (loss.epoch() <= written_loss_epoch_) return;
  written_loss_epoch_ = loss.epoch();
  CreateInBackground(environment,
                     fmt::format("{}.{}.{}", path_.string(), loss.epoch(), loss.cluster_id()));
}

}  // namespace neurocut::roles
