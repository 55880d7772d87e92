#include "cluster/files.h"

#include <absl/cleanup/cleanup.h>
#include <absl/strings/numbers.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <unistd.h>

#include <algorithm>
#include <cerrno>
#include <cstdlib>
#include <system_error>
#include <vector>

#include "base/replace_file.h"
#include "transport/posix_directory.h"

namespace neurocut::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstClusterVersionFileName = "first-cluster-version";

// Returns the directory that contains `path`, and first creates it if it is missing.
StatusOr<fs::path> CreateParent(const fs::path& path) {
  fs::path parent = path.has_parent_path() ? path.parent_path() : ".";
  RETURN_IF_ERROR(transport::OpenPosixDirectory(parent).status());
  return parent;
}

// A rename onto the working directory would leave the user's shell in a deleted one.
bool CanRenameOnto(const fs::path& empty_directory) {
  std::error_code ignored;
  return fs::is_empty(empty_directory, ignored) && !IsMountPoint(empty_directory) &&
         !fs::equivalent(empty_directory, ".", ignored) &&
         access(empty_directory.parent_path().c_str(), W_OK) == 0;
}

// Moves the entries of `staging` into its parent. A reader starts from cluster.toml, or else from
// model.toml, so those come last.
Status MoveEntriesToParent(const fs::path& staging) {
  std::error_code error;
  std::vector<fs::path> sources(fs::directory_iterator(staging, error), {});
  if (error) return MakeSystemError("list", staging);
  const auto get_rank = [](const fs::path& source) {
    return std::pair(source.filename() == "cluster.toml", source.filename() == "model.toml");
  };
  std::ranges::sort(sources, {}, get_rank);
  const fs::path parent = staging.parent_path();
  for (const fs::path& source : sources) {
    if (source.extension() == ".toml") RETURN_IF_ERROR(SyncPath(parent));
    if (rename(source.c_str(), (parent / source.filename()).c_str()) != 0) {
      return MakeSystemError("move", source);
    }
  }
  if (rmdir(staging.c_str()) != 0) return MakeSystemError("remove", staging);
  return SyncPath(parent);
}

Status PopulateInPlace(const fs::path& directory,
                       const std::function<Status(const fs::path&)>& populate) {
  // The fixed name lets only one of several processes proceed.
  const fs::path staging = directory / "partial";
  if (mkdir(staging.c_str(), S_IRWXU) != 0) return MakeSystemError("create", staging);
  const absl::Cleanup remove_staging = [&] {
    std::error_code ignored;
    fs::remove_all(staging, ignored);
  };
  RETURN_IF_ERROR(populate(staging));
  chmod(directory.c_str(), S_IRWXU);  // Fails if another user owns it, and so decides its mode.
  return MoveEntriesToParent(staging);
}

}  // namespace

Status WriteFileAtomically(const fs::path& path, std::string_view content, FileAccess access) {
  RETURN_IF_ERROR(CreateParent(path).status());
  return ReplaceFile(path, content, static_cast<mode_t>(access));
}

Status CreateDirectoryAtomically(const fs::path& path,
                                 const std::function<Status(const fs::path&)>& populate) {
  if (PathExists(path) && !IsEmptyDirectory(path)) {
    return MakeError(StatusCode::kAlreadyExists, "{} exists and is not an empty directory",
                     path.string());
  }
  fs::path destination = path;
  while (destination.has_parent_path() && destination != destination.parent_path() &&
         (!destination.has_filename() || destination.filename() == ".")) {
    destination = destination.parent_path();
  }
  if (std::error_code error; fs::exists(fs::symlink_status(destination, error))) {
    destination = fs::canonical(destination, error);
    if (error) {
      return MakeError(StatusCode::kInvalidArgument, "cannot follow {}: {}", path.string(),
                       error.message());
    }
    if (!CanRenameOnto(destination)) return PopulateInPlace(destination, populate);
  }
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

bool IsEmptyDirectory(const fs::path& path) {
  std::error_code error;
  const auto is_lost_and_found = [](const fs::path& entry) {
    return entry.filename() == "lost+found";
  };
  return std::ranges::all_of(fs::directory_iterator(path, error), is_lost_and_found) && !error;
}

bool IsMountPoint(const fs::path& path) {
  struct statx own = {};
  struct statx parent = {};
  if (statx(AT_FDCWD, path.c_str(), AT_SYMLINK_NOFOLLOW, 0, &own) != 0) return false;
  // Kernels before 5.8 lack the attribute. The device shows all but a bind mount of the same one.
  return (own.stx_attributes & STATX_ATTR_MOUNT_ROOT) != 0 ||
         (statx(AT_FDCWD, (path / "..").c_str(), 0, 0, &parent) == 0 &&
          (own.stx_dev_major != parent.stx_dev_major || own.stx_dev_minor != parent.stx_dev_minor));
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

Status WriteFirstClusterVersion(const fs::path& config_directory, uint32_t version) {
  return WriteFileAtomically(config_directory / kFirstClusterVersionFileName,
                             fmt::format("{}\n", version));
}

std::optional<uint32_t> ReadFirstClusterVersion(const fs::path& config_directory) {
  const StatusOr<std::string> text = ReadWholeFile(config_directory / kFirstClusterVersionFileName);
  uint32_t version = 0;
  return text.ok() && absl::SimpleAtoi(*text, &version) ? std::optional(version) : std::nullopt;
}

StatusOr<std::string> ReadModelText(const fs::path& model) {
  std::error_code ignored;
  return ReadWholeFile(fs::is_directory(model, ignored) ? model / "model.toml" : model);
}

}  // namespace neurocut::cluster
