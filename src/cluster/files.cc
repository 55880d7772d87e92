#include "cluster/files.h"

#include <absl/cleanup/cleanup.h>
#include <unistd.h>

#include <cerrno>
#include <cstdlib>
#include <system_error>

#include "base/replace_file.h"
#include "transport/posix_directory.h"

namespace neurocut::cluster {
namespace {

namespace fs = std::filesystem;

// Returns the directory that contains `path`, and first creates it if it is missing.
StatusOr<fs::path> CreateParent(const fs::path& path) {
  fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  RETURN_IF_ERROR(transport::OpenPosixDirectory(parent).status());
  return parent;
}

}  // namespace

Status WriteFileAtomically(const fs::path& path, std::string_view content, FileAccess access) {
  RETURN_IF_ERROR(CreateParent(path).status());
  return ReplaceFile(path, content, static_cast<mode_t>(access));
}

Status CreateDirectoryAtomically(const fs::path& path,
                                 const std::function<Status(const fs::path&)>& populate) {
  if (std::error_code ignored;
      PathExists(path) && !(is_directory(path, ignored) && is_empty(path, ignored))) {
    return MakeError(StatusCode::kAlreadyExists, "{} exists and is not an empty directory",
                     path.string());
  }
  const fs::path destination = path.has_filename() ? path : path.parent_path();
  ASSIGN_OR_RETURN(const fs::path parent, CreateParent(destination));
  std::string staging_path = destination.string() + ".partial-XXXXXX";
  if (mkdtemp(staging_path.data()) == nullptr) return MakeSystemError("create", staging_path);
  const absl::Cleanup remove_staging = [&] {
    std::error_code ignored;
    fs::remove_all(staging_path, ignored);
  };
  RETURN_IF_ERROR(populate(staging_path));
  if (rename(staging_path.c_str(), destination.c_str()) != 0) {
    return MakeSystemError("create the directory", destination);
  }
  return SyncPath(parent);
}

Status LinkOrCopyFile(const fs::path& source, const fs::path& destination) {
  ASSIGN_OR_RETURN(const fs::path parent, CreateParent(destination));
  if (link(source.c_str(), destination.c_str()) != 0) {
    if (std::error_code error; !fs::copy_file(source, destination, error)) {
      return MakeError(StatusCode::kInternal, "cannot copy {} to {}: {}", source.string(),
                       destination.string(), error.message());
    }
    RETURN_IF_ERROR(SyncPath(destination));
  }
  return SyncPath(parent);
}

StatusOr<std::string> ReadModelText(const fs::path& model) {
  std::error_code ignored;
  return ReadWholeFile(fs::is_directory(model, ignored) ? model / "model.toml" : model);
}

}  // namespace neurocut::cluster
