#include "base/replace_file.h"

#include <absl/cleanup/cleanup.h>
#include <fcntl.h>
#include <unistd.h>

#include "base/files.h"

namespace neurocut {

Status ReplaceFile(const std::filesystem::path& path, std::string_view content, mode_t mode) {
  const std::string temporary_path = path.string() + ".partial";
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
  if (rename(temporary_path.c_str(), path.c_str()) != 0) return MakeSystemError("replace", path);
  return SyncPath(path.has_parent_path() ? path.parent_path() : ".");
}

}  // namespace neurocut
