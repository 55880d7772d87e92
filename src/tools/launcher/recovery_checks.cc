#include "tools/launcher/recovery_checks.h"

#include <algorithm>

#include "base/files.h"
#include "base/replace_file.h"
#include "cluster/files.h"
#include "replication/directory_origins.h"
#include "replication/history_guard.h"
#include "replication/lineage.h"
#include "replication/lost_commit_file.h"
#include "replication/witness_file.h"
#include "roles/copied_data.h"
#include "roles/data_directory.h"
#include "roles/origin_file.h"
#include "roles/start_record.h"
#include "storage/log_files.h"
#include "tools/launcher/node_directories.h"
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

// Whether d6211c7 or an earlier release ended between a resize and the start of the new nodes. It
// wrote no marker, but the logs are then those of the old layout, whose servers had other ports.
// Without logs, the files equal those of a cluster that has trained and then lost nodes/.
bool IsUnstartedResize(const LocalCluster& cluster) {
  const LocalPaths& paths = cluster.paths;
  std::error_code error;
  const auto resize_time =
      fs::last_write_time(paths.GetConfigDirectory() / "original-fingerprint", error);
  if (error || PathExists(paths.GetConfigDirectory() / "started") ||
      fs::symlink_status(paths.GetNodesDirectory(), error).type() != fs::file_type::not_found) {
    return false;
  }
  const std::string start_prefix =
      fmt::format("started in cluster {} on ", cluster.config.cluster_id);
  bool has_old_server = false;
  for (const cluster::NodeConfig& node : cluster.config.nodes) {
    const fs::path path = paths.GetLogFile(node.name);
    if (!PathExists(path)) continue;
    if (fs::last_write_time(path, error) > resize_time || error) return false;
    if (node.role != runtime::Role::kServer) continue;
    const StatusOr<std::string> log = ReadWholeFile(path);
    const std::string address = transport::Address{node.host, node.port}.ToString();
    if (!log.ok() || log->contains(start_prefix + address + " ")) return false;
    has_old_server |= log->contains(start_prefix);
  }
  return has_old_server;
}

Status AppendWitnessLoss(runtime::Directory& directory, std::vector<wire::AcceptedLoss>& losses) {
  ASSIGN_OR_RETURN(const wire::RecordId id, replication::WitnessFile::ReadRecordId(directory));
  if (id.has_hash() || id.has_accepted_loss()) losses.push_back(id.accepted_loss());
  return OkStatus();
}

Status AppendControllerLosses(runtime::Directory& directory,
                              std::vector<wire::AcceptedLoss>& losses) {
  ASSIGN_OR_RETURN(const storage::LogContents log, storage::LogFiles(directory).Open());
  for (const wire::Record& record : log.records) losses.push_back(record.accepted_loss());
  ASSIGN_OR_RETURN(const auto lost_commit, replication::ReadLostCommit(directory));
  if (lost_commit) losses.push_back(lost_commit->record().accepted_loss());
  return OkStatus();
}

// The accepted losses in the logs, and in the evidence that the controllers will hear. The first
// one is empty, and stands for the id of the cluster file. An unreadable file is an error, because
// it may have the latest one.
StatusOr<std::vector<wire::AcceptedLoss>> ReadAcceptedLosses(const LocalCluster& cluster) {
  std::vector<wire::AcceptedLoss> losses(1);
  for (const cluster::NodeConfig& node : cluster.config.nodes) {
    const bool is_controller = node.role == runtime::Role::kController;
    fs::path path = cluster.paths.GetNodeDirectory(node.name);
    if (is_controller) path /= roles::kLogDirectoryName;
    // Opening would create it, and a node refuses a log without an identity file.
    if (!PathExists(path) || !HasOwnDirectory(cluster.paths, cluster.config, node.name)) continue;
    ASSIGN_OR_RETURN(const auto directory, transport::OpenPosixDirectory(path));
    const Status status = is_controller ? AppendControllerLosses(*directory, losses)
                                        : AppendWitnessLoss(*directory, losses);
    if (!status.ok()) return AddContext(status, path.string());
  }
  return losses;
}

const wire::AcceptedLoss& GetLatestLoss(const std::vector<wire::AcceptedLoss>& losses) {
  return *std::ranges::max_element(losses, {}, &wire::AcceptedLoss::epoch);
}

// The id that an acceptance must name if no node has data.
std::string ReadRecordedId(const LocalCluster& cluster) {
  const std::string& first_id = cluster.config.cluster_id;
  return replication::GetPublicClusterId(
      first_id, roles::StartRecord::ReadLatestLoss(cluster.paths.GetConfigDirectory(), first_id));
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
  if (IsUnstartedResize(cluster)) return WriteFirstStartMarker(cluster.paths.GetConfigDirectory());
  const fs::path marker = cluster.paths.GetNodesDirectory() / kAcceptanceMarkerName;
  if (HasNodeData(cluster)) {
    if (!PathExists(marker)) return OkStatus();
    // The nodes of an unfinished acceptance have files, but none of them names a record.
    ASSIGN_OR_RETURN(const auto losses, ReadAcceptedLosses(cluster));
    if (losses.size() > 1) return OkStatus();
  }
  const std::string present_id = ReadRecordedId(cluster);
  if (accepted_cluster_id == present_id) {
    RETURN_IF_ERROR(transport::OpenPosixDirectory(marker.parent_path()).status());
    return ReplaceFile(marker, "");
  }
  return MakeError(StatusCode::kDataLoss,
                   "{} holds no node's data; mount or restore it, or give up its commits with "
                   "--accept-lost-commits {}",
                   cluster.paths.GetNodesDirectory().string(), present_id);
}

Status CheckAcceptedId(const LocalCluster& cluster, const std::string& accepted_cluster_id) {
  if (accepted_cluster_id.empty()) return OkStatus();
  ASSIGN_OR_RETURN(const auto losses, ReadAcceptedLosses(cluster));
  if (losses.size() == 1 && accepted_cluster_id == ReadRecordedId(cluster)) return OkStatus();
  const auto get_id = [&](const wire::AcceptedLoss& loss) {
    return replication::GetPublicClusterId(cluster.config.cluster_id, loss);
  };
  const wire::AcceptedLoss& latest = GetLatestLoss(losses);
  // The acceptances of two histories can have the same epoch.
  const bool is_latest = std::ranges::any_of(losses, [&](const wire::AcceptedLoss& loss) {
    return loss.epoch() == latest.epoch() && get_id(loss) == accepted_cluster_id;
  });
  if (is_latest) return OkStatus();
  return absl::InvalidArgumentError(
      replication::DescribeWrongAcceptedId(accepted_cluster_id, get_id(latest)));
}

Status CheckDirectoryOrigins(const LocalCluster& cluster) {
  std::vector<wire::DirectoryOrigin> origins;
  for (const fs::path& directory :
       ListOwnDirectories(cluster.paths, cluster.config, runtime::Role::kController)) {
    origins.push_back(roles::OriginFile::ReadOrigin(directory));
  }
  if (!replication::AreMostDirectoriesCopied(origins)) return OkStatus();
  ASSIGN_OR_RETURN(const auto losses, ReadAcceptedLosses(cluster));
  return absl::FailedPreconditionError(replication::DescribeCopiedDirectories(
      replication::GetPublicClusterId(cluster.config.cluster_id, GetLatestLoss(losses))));
}

Status ConfirmMove(const fs::path& data_directory) {
  const LocalPaths paths{data_directory};
  const bool is_local_cluster = PathExists(paths.GetClusterFile());
  if (!is_local_cluster && !PathExists(data_directory / roles::kIdentityFileName)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} is not the data directory of a node or of `neurocut up`",
                     data_directory.string());
  }
  ASSIGN_OR_RETURN(const auto lock, roles::DirectoryLock::Acquire(data_directory));
  std::vector<fs::path> directories = {data_directory};
  if (is_local_cluster) {
    ASSIGN_OR_RETURN(const auto config, cluster::ReadClusterFile(paths.GetClusterFile()));
    RETURN_IF_ERROR(CheckNodesDirectory(paths, config));
    directories = ListOwnDirectories(paths, config, runtime::Role::kController);
  }
  // The operator deletes the original next.
  RETURN_IF_ERROR(roles::SyncDirectoryTree(data_directory));
  for (const fs::path& directory : directories) {
    if (roles::OriginFile::ReadOrigin(directory) != wire::COPIED_DIRECTORY) continue;
    RETURN_IF_ERROR(roles::OriginFile::WriteOrigin(directory));
  }
  return OkStatus();
}

// Without a majority no gateway gets a report, so only the controllers' logs have the id.
std::string DescribeOutage(const LocalCluster& cluster) {
  constexpr std::string_view kStatePrefix = "[info] etcd: ";
  for (const cluster::NodeConfig& node : cluster.config.nodes) {
    if (node.role != runtime::Role::kController) continue;
    const std::string log = ReadWholeFile(cluster.paths.GetLogFile(node.name)).value_or("");
    const size_t start = log.rfind(kStatePrefix);
    const auto holder = roles::DirectoryLock::FindHolder(cluster.paths.GetNodeDirectory(node.name));
    if (start == std::string::npos || !holder.value_or(std::nullopt)) continue;
    std::string_view state = std::string_view(log).substr(start + kStatePrefix.size());
    state = state.substr(0, state.find('\n'));
    if (state.contains("--accept-bare-majority"))
      return fmt::format("; {} is {}", node.name, state);
  }
  return "";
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
