#include "tools/launcher/node_directories.h"

#include <csignal>

#include "base/files.h"
#include "roles/data_directory.h"
#include "roles/directory_lock.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

Status CheckOwner(const LocalPaths& paths, const cluster::ClusterConfig& config,
                  const std::string& name) {
  return roles::CheckDirectoryOwner(paths.GetNodeDirectory(name), config, name);
}

}  // namespace

Status CheckNodesDirectory(const LocalPaths& paths, const cluster::ClusterConfig& config) {
  Status first_error;
  size_t own_count = 0;
  size_t foreign_count = 0;
  for (const cluster::NodeConfig& node : config.ListPresentNodes()) {
    if (!PathExists(paths.GetNodeDirectory(node.name) / roles::kIdentityFileName)) continue;
    const Status status = CheckOwner(paths, config, node.name);
    ++(status.ok() ? own_count : foreign_count);
    first_error.Update(status);
  }
  if (foreign_count <= own_count) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument,
                   "{} does not hold this cluster's nodes; check its mount or link. {}",
                   paths.GetNodesDirectory().string(), GetMessage(first_error));
}

Status CheckAllDirectoriesOwned(const LocalPaths& paths, const cluster::ClusterConfig& config) {
  for (const cluster::NodeConfig& node : config.ListPresentNodes()) {
    RETURN_IF_ERROR(CheckOwner(paths, config, node.name));
  }
  return OkStatus();
}

bool HasOwnDirectory(const LocalPaths& paths, const cluster::ClusterConfig& config,
                     const std::string& name) {
  return PathExists(paths.GetNodeDirectory(name)) && CheckOwner(paths, config, name).ok();
}

std::vector<fs::path> ListOwnDirectories(const LocalPaths& paths,
                                         const cluster::ClusterConfig& config, runtime::Role role) {
  std::vector<fs::path> directories;
  for (const cluster::NodeConfig& node : config.ListPresentNodes()) {
    if (node.role == role && HasOwnDirectory(paths, config, node.name)) {
      directories.push_back(paths.GetNodeDirectory(node.name));
    }
  }
  return directories;
}

Status DeleteNodeDirectory(const LocalPaths& paths, const cluster::ClusterConfig& config,
                           const std::string& name) {
  if (!HasOwnDirectory(paths, config, name)) return OkStatus();
  const fs::path directory = paths.GetNodeDirectory(name);
  std::error_code error;
  fs::remove_all(directory, error);
  if (!error) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot remove {}: {}", directory.string(),
                   error.message());
}

Status KillRemainingNodes(const LocalPaths& paths, const cluster::ClusterConfig& config,
                          Duration timeout) {
  for (const cluster::NodeConfig& node : config.nodes) {
    if (!HasOwnDirectory(paths, config, node.name)) continue;
    RETURN_IF_ERROR(
        roles::DirectoryLock::StopHolder(paths.GetNodeDirectory(node.name), SIGKILL, timeout));
  }
  return OkStatus();
}

}  // namespace neurocut::tools
