#include "base/replace_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/files.h"

namespace neurocut {

namespace fs = std::filesystem;

StatusOr<fs::path> ResolveReplaceableFile(const fs::path& path) {
  std::error_code error;
  const fs::file_status entry = fs::symlink_status(path, error);
  if (!fs::exists(entry) || fs::is_regular_file(entry)) return path;
  if (fs::path target = fs::canonical(path, error); !error && fs::is_regular_file(target, error)) {
    return target;
  }
  return MakeError(StatusCode::kInvalidArgument,
                   "cannot replace {}: it is not a regular file, or a link to one", path.string());
}

Status ReplaceFile(const fs::path& path, std::string_view content, mode_t mode) {
  ASSIGN_OR_RETURN(const fs::path target, ResolveReplaceableFile(path));
  const std::string temporary_path = target.string() + kPartialFileSuffix;
  unlink(temporary_path.c_str());
  const FileDescriptor file(
      open(temporary_path.c_str(), O_WRONLY | O_CREAT | O_EXCL | O_CLOEXEC, mode));
  if (!file.is_open()) return MakeSystemError("create", temporary_path);
  const absl::Cleanup remove_temporary_file = [&] { unlink(temporary_path.c_str()); };
  while (!content.empty()) {
    const ssize_t size = write(file.get(), content.data(), content.size());
    if (size < 0) return MakeSystemError("write", temporary_path);
    content.remove_prefix(size);
  }
  if (fsync(file.get()) != 0) return MakeSystemError("sync", temporary_path);
  if (rename(temporary_path.c_str(), target.c_str()) != 0) return MakeSystemError("replace", path);
  return SyncPath(target.has_parent_path() ? target.parent_path() : ".");
}

}  // namespace neurocut
