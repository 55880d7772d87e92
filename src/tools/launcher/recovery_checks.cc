#include "tools/launcher/recovery_checks.h"

#include <algorithm>

#include "base/files.h"
#include "base/replace_file.h"
#include "replication/lineage.h"
#include "roles/earlier_lineage.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstStartMarkerName = "first-start";
// An etcd member preallocates two log files of 64 MB.
constexpr uint64_t kMemberMegabytes = 128;

bool HasNodeData(const LocalCluster& cluster) {
  return std::ranges::any_of(cluster.config.nodes, [&](const cluster::NodeConfig& node) {
    std::error_code error;
    return !fs::is_empty(cluster.paths.GetNodeDirectory(node.name), error) && !error;
  });
}

}  // namespace

Status WriteFirstStartMarker(const fs::path& config_directory) {
  return ReplaceFile(config_directory / kFirstStartMarkerName, "");
}

void RemoveFirstStartMarker(const LocalCluster& cluster) {
  const LocalPaths& paths = cluster.paths;
  if (!PathExists(paths.GetConfigDirectory() / kFirstStartMarkerName) || !HasNodeData(cluster))
    return;
  std::error_code ignored;
  fs::remove(paths.GetConfigDirectory() / kFirstStartMarkerName, ignored);
  SyncPath(paths.GetConfigDirectory()).IgnoreError();
}

Status CheckNodesHaveData(const LocalCluster& cluster) {
  if (PathExists(cluster.paths.GetConfigDirectory() / kFirstStartMarkerName)) return OkStatus();
  if (HasNodeData(cluster)) return OkStatus();
  return MakeError(StatusCode::kDataLoss,
                   "{} holds no node's data; mount or restore it, or give up its commits with "
                   "--accept-lost-commits {}",
                   cluster.paths.GetNodesDirectory().string(), cluster.config.cluster_id);
}

std::string ReadPublicClusterId(const LocalCluster& cluster) {
  const wire::Record head =
      roles::ReadNewestRecord(cluster.paths.ListControllerDirectories(cluster.config));
  return replication::GetPublicClusterId(cluster.config.cluster_id, head.accepted_loss());
}

std::string DescribeLackOfSpace(const LocalCluster& cluster) {
  for (const fs::path& directory : cluster.paths.ListControllerDirectories(cluster.config)) {
    std::error_code error;
    const uint64_t free_megabytes = fs::space(directory, error).available / 1'000'000;
    if (error || free_megabytes > kMemberMegabytes) continue;
    return fmt::format(
        "; {} has {} MB of free space, and each controller needs over {} MB to start",
        directory.string(), free_megabytes, kMemberMegabytes);
  }
  return "";
}

}  // namespace neurocut::tools
