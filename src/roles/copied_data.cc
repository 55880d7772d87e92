#include "roles/copied_data.h"

#include <fstream>
#include <set>
#include <string>

#include "base/files.h"
#include "roles/data_directory.h"
#include "roles/identity_file.h"

namespace neurocut::roles {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kSyncedFileName = "synced";

Status SyncRecursively(const fs::path& path, std::set<fs::path>& visited_directories) {
  std::error_code error;
  if (fs::is_regular_file(path, error)) return SyncPath(path);
  // Only root can list lost+found.
  if (!fs::is_directory(path, error) || path.filename() == "lost+found" ||
      !visited_directories.insert(fs::canonical(path, error)).second) {
    return OkStatus();
  }
  for (fs::directory_iterator entry(path, error); !error && entry != fs::directory_iterator();
       entry.increment(error)) {
    RETURN_IF_ERROR(SyncRecursively(entry->path(), visited_directories));
  }
  if (!error) return SyncPath(path);
  return MakeError(StatusCode::kInternal, "cannot list {}: {}", path.string(), error.message());
}

// Empty if the identity file cannot be examined.
std::string DescribeIdentityFile(const fs::path& data_directory) {
  const StatusOr<FileIdentity> file = GetFileIdentity(data_directory / kIdentityFileName);
  if (!file.ok()) return "";
  return fmt::format("{} {} {}\n", file->birth_time_ns, file->inode, file->generation);
}

}  // namespace

Status SyncDirectoryTree(const fs::path& root) {
  std::set<fs::path> visited_directories;
  RETURN_IF_ERROR(SyncRecursively(root, visited_directories));
  std::error_code ignored;
  for (fs::path path = fs::canonical(root, ignored); path.has_relative_path();) {
    path = path.parent_path();
    SyncPath(path).IgnoreError();  // It may be unreadable, or on a read-only file system.
  }
  return OkStatus();
}

Status SyncIfCopied(const fs::path& data_directory) {
  const StatusOr<std::string> stored = ReadWholeFile(data_directory / kSyncedFileName);
  if (stored.ok() && !stored->empty() && *stored == DescribeIdentityFile(data_directory)) {
    return OkStatus();
  }
  RETURN_IF_ERROR(SyncDirectoryTree(data_directory));
  MarkAsSynced(data_directory);
  return OkStatus();
}

void MarkAsSynced(const fs::path& data_directory) {
  std::ofstream(data_directory / kSyncedFileName) << DescribeIdentityFile(data_directory);
}

}  // namespace neurocut::roles
