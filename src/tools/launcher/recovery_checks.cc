#include "tools/launcher/recovery_checks.h"

#include <algorithm>

#include "base/files.h"
#include "base/replace_file.h"
#include "cluster/files.h"
#include "replication/history_guard.h"
#include "replication/lineage.h"
#include "replication/witness_file.h"
#include "roles/data_directory.h"
#include "storage/log_files.h"
#include "transport/posix_directory.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFirstStartMarkerName = "first-start";
// In nodes/: it had no data when an acceptance began, which may not have finished.
constexpr std::string_view kAcceptanceMarkerName = "accepting-lost-data";
// An etcd member preallocates two log files of 64 MB.
constexpr uint64_t kMemberMegabytes = 128;

bool HasNodeData(const LocalCluster& cluster) {
  return std::ranges::any_of(cluster.config.nodes, [&](const cluster::NodeConfig& node) {
    const fs::path directory = cluster.paths.GetNodeDirectory(node.name);
    return PathExists(directory) && !cluster::IsEmptyDirectory(directory);
  });
}

// The accepted losses in the logs, and in the evidence that the controllers will hear. The first
// one is empty, and stands for the id of the cluster file.
std::vector<wire::AcceptedLoss> ReadAcceptedLosses(const LocalCluster& cluster) {
  std::vector<wire::AcceptedLoss> losses(1);
  for (const cluster::NodeConfig& node : cluster.config.nodes) {
    const bool is_controller = node.role == runtime::Role::kController;
    fs::path path = cluster.paths.GetNodeDirectory(node.name);
    if (is_controller) path /= roles::kLogDirectoryName;
    // Opening would create it, and a node refuses a log without an identity file.
    if (!PathExists(path)) continue;
    const auto directory = transport::OpenPosixDirectory(path);
    if (!directory.ok()) continue;  // Its node cannot start either.
    if (!is_controller) {
      const auto id = replication::WitnessFile::ReadRecordId(**directory);
      if (id.ok() && (id->has_hash() || id->has_accepted_loss()))
        losses.push_back(id->accepted_loss());
      continue;
    }
    const auto log = storage::LogFiles(**directory).Open().value_or(storage::LogContents());
    for (const wire::Record& record : log.records) losses.push_back(record.accepted_loss());
    if (const auto lost_commit =
            replication::HistoryGuard::ReadLostCommit(**directory).value_or(std::nullopt)) {
      losses.push_back(lost_commit->record().accepted_loss());
    }
  }
  return losses;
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

void RemoveAcceptanceMarker(const LocalCluster& cluster) {
  std::error_code ignored;
  fs::remove(cluster.paths.GetNodesDirectory() / kAcceptanceMarkerName, ignored);
}

Status CheckNodesHaveData(const LocalCluster& cluster, const std::string& accepted_cluster_id) {
  if (PathExists(cluster.paths.GetConfigDirectory() / kFirstStartMarkerName)) return OkStatus();
  const fs::path marker = cluster.paths.GetNodesDirectory() / kAcceptanceMarkerName;
  // The nodes of an unfinished acceptance have files, but none of them names a record.
  if (HasNodeData(cluster) && (!PathExists(marker) || ReadAcceptedLosses(cluster).size() > 1)) {
    return OkStatus();
  }
  if (accepted_cluster_id == cluster.config.cluster_id) {
    RETURN_IF_ERROR(transport::OpenPosixDirectory(marker.parent_path()).status());
    return ReplaceFile(marker, "");
  }
  return MakeError(StatusCode::kDataLoss,
                   "{} holds no node's data; mount or restore it, or give up its commits with "
                   "--accept-lost-commits {}",
                   cluster.paths.GetNodesDirectory().string(), cluster.config.cluster_id);
}

Status CheckAcceptedId(const LocalCluster& cluster, const std::string& accepted_cluster_id) {
  if (accepted_cluster_id.empty()) return OkStatus();
  const std::vector<wire::AcceptedLoss> losses = ReadAcceptedLosses(cluster);
  const auto get_id = [&](const wire::AcceptedLoss& loss) {
    return replication::GetPublicClusterId(cluster.config.cluster_id, loss);
  };
  const wire::AcceptedLoss& latest =
      *std::ranges::max_element(losses, {}, &wire::AcceptedLoss::epoch);
  // The acceptances of two histories can have the same epoch.
  const bool is_latest = std::ranges::any_of(losses, [&](const wire::AcceptedLoss& loss) {
    return loss.epoch() == latest.epoch() && get_id(loss) == accepted_cluster_id;
  });
  if (is_latest) return OkStatus();
  return absl::InvalidArgumentError(
      replication::DescribeWrongAcceptedId(accepted_cluster_id, get_id(latest)));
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
