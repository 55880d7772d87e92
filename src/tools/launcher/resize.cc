#include "tools/launcher/resize.h"

#include <cerrno>
#include <cstdio>

#include "base/thread_pool.h"
#include "cluster/credential_files.h"
#include "cluster/model_copy.h"
#include "model/load_network.h"
#include "plan/sizing.h"
#include "tools/launcher/model_mirror.h"
#include "tools/launcher/node_directories.h"
#include "tools/launcher/recovery_checks.h"
#include "training/configuration_change.h"

namespace neurocut::tools {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kFingerprintFileName = "original-fingerprint";

// Clients keep their tokens and the authority, and only added servers get certificates.
Status CopyCredentials(const fs::path& source, const cluster::ClusterConfig& config,
                       const fs::path& destination) {
  for (const std::string& name :
       {std::string("authority"), std::string("client"), config.credentials_path}) {
    std::error_code error;
    for (const fs::directory_entry& entry : fs::directory_iterator(source / name, error)) {
      RETURN_IF_ERROR(
          cluster::LinkOrCopyFile(entry.path(), destination / name / entry.path().filename()));
    }
    if (!error) continue;
    return MakeError(StatusCode::kNotFound, "cannot list {}: {}", (source / name).string(),
                     error.message());
  }
  const fs::path credentials = destination / config.credentials_path;
  ASSIGN_OR_RETURN(const cluster::ClusterConfig old_config,
                   cluster::ReadClusterFile(source / cluster::kClusterFileName));
  for (const cluster::NodeConfig& node : config.nodes) {
    // The files of a server that an earlier resize removed may be of an earlier authority.
    if (old_config.HasName(node.name)) continue;
    RETURN_IF_ERROR(cluster::WriteNodeCredentials(destination / "authority", node, credentials));
  }
  return OkStatus();
}

Status MoveIfPresent(const fs::path& source, const fs::path& destination) {
  if (rename(source.c_str(), destination.c_str()) != 0 && errno != ENOENT) {
    return MakeSystemError("move", source);
  }
  RETURN_IF_ERROR(SyncPath(destination.parent_path()));
  return SyncPath(source.parent_path());
}

// nodes/ itself stays, because it may be a mount point or a link to another disk.
Status RemoveOldNodes(const LocalPaths& paths) {
  if (!PathExists(paths.GetClusterFile()) || !PathExists(paths.GetNodesDirectory())) {
    return OkStatus();
  }
  ASSIGN_OR_RETURN(const cluster::ClusterConfig config,
                   cluster::ReadClusterFile(paths.GetClusterFile()));
  RETURN_IF_ERROR(CheckAllDirectoriesOwned(paths, config));
  for (const cluster::NodeConfig& node : config.nodes) {
    RETURN_IF_ERROR(DeleteNodeDirectory(paths, config, node.name));
  }
  return SyncPath(paths.GetNodesDirectory());
}

// Fails if `directory`, or a directory in it, is a mount point or a symbolic link.
Status CheckRemovable(const fs::path& directory) {
  std::error_code error;
  if (!fs::is_directory(directory, error)) return OkStatus();
  if (fs::is_symlink(directory, error) || cluster::IsMountPoint(directory)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "a resize would delete {}, which is a mount point or a symbolic link. Only "
                     "the data directory and nodes/ may be; or start a new cluster from an export",
                     directory.string());
  }
  for (const fs::directory_entry& entry : fs::directory_iterator(directory, error)) {
    RETURN_IF_ERROR(CheckRemovable(entry.path()));
  }
  return OkStatus();
}

// The replicas keep their count if they can, and otherwise the partitions do. Only if that would
// leave a group without a spare, fewer partitions get at least the old replicas.
uint32_t ChoosePartitionCount(const runtime::Topology& stored, uint32_t server_count) {
  const auto [min_count, max_count] = std::ranges::minmax(stored.ListReplicaCounts());
  const bool keeps_replicas = min_count == max_count && server_count % min_count == 0;
  const bool has_spares = server_count >= stored.partition_count * std::min(min_count, 2U);
  return !keeps_replicas && has_spares ? stored.partition_count
                                       : std::max(1U, server_count / min_count);
}

}  // namespace

StatusOr<std::unique_ptr<model::Network>> LoadStoredModel(const LocalPaths& paths,
                                                          const cluster::ClusterConfig& config) {
  return model::LoadInstalledNetwork(paths.GetConfigDirectory() / config.model_path);
}

StatusOr<std::optional<plan::Placement>> ChooseNewPlacement(const LocalClusterOptions& options,
                                                            const LocalCluster& cluster) {
  const runtime::Topology stored = cluster::BuildTopology(cluster.config);
  const auto [min_count, max_count] = std::ranges::minmax(stored.ListReplicaCounts());
  plan::LayoutRequest request = options.layout;
  std::optional<uint32_t> server_count = options.server_count;
  if (request.partition_count.value_or(stored.partition_count) == stored.partition_count &&
      request.replica_count.value_or(min_count) == min_count &&
      request.replica_count.value_or(max_count) == max_count &&
      server_count.value_or(stored.server_count()) == stored.server_count()) {
    if (!options.replans) return std::nullopt;
    request.partition_count = stored.partition_count;
    server_count = stored.server_count();
  } else if (!server_count) {
    request = {request.partition_count.value_or(stored.partition_count),
               request.replica_count.value_or(min_count)};
  } else if (!request.partition_count && !request.replica_count) {
    request.partition_count = ChoosePartitionCount(stored, *server_count);
  }
  ASSIGN_OR_RETURN(
      const auto network,
      model::LoadInstalledNetwork(cluster.paths.GetConfigDirectory() / cluster.config.model_path,
                                  model::ParameterAccess::kWholeNetwork));
  ASSIGN_OR_RETURN(const uint64_t memory_bytes, plan::GetAvailableMemoryBytes());
  ASSIGN_OR_RETURN(plan::Placement placement,
                   plan::PlanLocalCluster(plan::ProfileNetwork(*network), server_count, request,
                                          memory_bytes, CountAvailableCores()));
  cluster::ClusterConfig planned = cluster.config;
  ReplaceServers(placement, planned);
  if (cluster.config.configuration_number == 0 &&
      cluster::GetLayoutId(planned) == cluster::GetLayoutId(cluster.config)) {
    return std::nullopt;
  }
  return placement;
}

bool CanResizeOnline(const plan::Placement& placement, const cluster::ClusterConfig& config) {
  const runtime::Topology topology = cluster::BuildTopology(config);
  return placement.partition_count() == topology.partition_count &&
         std::ranges::all_of(std::views::iota(0U, topology.partition_count), [&](uint32_t index) {
           return std::ranges::min(placement.replica_counts) >=
                  training::GetMinReplicaCount(topology, PartitionId(index));
         });
}

Status CheckResizable(const LocalPaths& paths, const cluster::ClusterConfig& config) {
  RETURN_IF_ERROR(CheckAllDirectoriesOwned(paths, config));
  for (const cluster::NodeConfig& node : config.nodes) {
    RETURN_IF_ERROR(CheckRemovable(paths.GetNodeDirectory(node.name)));
  }
  return CheckRemovable(paths.GetConfigDirectory());
}

void ReplaceServers(const plan::Placement& placement, cluster::ClusterConfig& config) {
  const cluster::NodeConfig old_server = config.nodes.front();
  cluster::SetPlacement(placement, old_server.host, config);
  for (cluster::NodeConfig& server : std::span(config.nodes).first(placement.CountServers())) {
    server.thread_count = old_server.thread_count;
  }
}

Status CommitResize(const LocalPaths& paths, const fs::path& network_directory,
                    cluster::ClusterConfig config, uint32_t cluster_version) {
  ASSIGN_OR_RETURN(const std::string fingerprint, GetOriginalFingerprint(paths, config));
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(network_directory));
  ASSIGN_OR_RETURN(const auto layers, cluster::BuildLayerAssignment(config, network->settings()));
  return cluster::CreateDirectoryAtomically(
      paths.GetResizedConfigDirectory(), [&](const fs::path& staging) {
        ASSIGN_OR_RETURN(config.model_path,
                         cluster::InstallModel(network_directory, *network, layers, staging));
        RETURN_IF_ERROR(WriteModelMirror(staging / config.model_path));
        if (config.is_secure()) {
          RETURN_IF_ERROR(CopyCredentials(paths.GetConfigDirectory(), config, staging));
        }
        RETURN_IF_ERROR(cluster::WriteFileAtomically(staging / kFingerprintFileName, fingerprint));
        RETURN_IF_ERROR(cluster::WriteFirstClusterVersion(staging, cluster_version));
        return cluster::WriteClusterFile(staging / cluster::kClusterFileName, config);
      });
}

Status FinishResize(const LocalPaths& paths) {
  const fs::path directory = paths.GetResizeDirectory();
  if (!PathExists(directory)) return OkStatus();
  if (PathExists(paths.GetResizedConfigDirectory())) {
    RETURN_IF_ERROR(WriteFirstStartMarker(paths.GetResizedConfigDirectory()));
    RETURN_IF_ERROR(RemoveOldNodes(paths));
    RETURN_IF_ERROR(MoveIfPresent(paths.GetConfigDirectory(), directory / "old-cluster"));
    RETURN_IF_ERROR(MoveIfPresent(paths.GetResizedConfigDirectory(), paths.GetConfigDirectory()));
  } else if (PathExists(directory / "old-cluster") || PathExists(directory / "old-nodes")) {
    // An earlier release committed this resize, and wrote no marker.
    RETURN_IF_ERROR(WriteFirstStartMarker(paths.GetConfigDirectory()));
  }
  std::error_code error;
  fs::remove(LocalPaths{paths.root, /*is_resizing=*/true}.GetClusterFile(), error);
  fs::remove_all(directory, error);
  if (!error) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot remove {}: {}", directory.string(),
                   error.message());
}

StatusOr<std::string> GetOriginalFingerprint(const LocalPaths& paths,
                                             const cluster::ClusterConfig& config) {
  const fs::path path = paths.GetConfigDirectory() / kFingerprintFileName;
  if (PathExists(path)) return ReadWholeFile(path);
  ASSIGN_OR_RETURN(const auto network, LoadStoredModel(paths, config));
  return std::to_string(network->GetFingerprint());
}

}  // namespace neurocut::tools
