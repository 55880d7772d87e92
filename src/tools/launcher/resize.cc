#include "tools/launcher/resize.h"

#include <cerrno>
#include <cstdio>

#include "base/thread_pool.h"
#include "cluster/credential_files.h"
#include "cluster/model_copy.h"
#include "model/load_network.h"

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
  for (const cluster::NodeConfig& node : config.nodes) {
    if (PathExists(cluster::GetTlsFiles(credentials, node.name).certificate)) continue;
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

}  // namespace

StatusOr<std::unique_ptr<model::Network>> LoadStoredModel(const LocalPaths& paths,
                                                          const cluster::ClusterConfig& config) {
  return model::LoadInstalledNetwork(paths.GetConfigDirectory() / config.model_path);
}

StatusOr<std::optional<cluster::ServerLayout>> ChooseNewLayout(const LocalClusterOptions& options,
                                                               const LocalCluster& cluster) {
  const cluster::ServerLayout stored{cluster.config.partition_count, cluster.config.replica_count};
  cluster::LayoutRequest request = options.layout;
  if (request.partition_count.value_or(stored.partition_count) == stored.partition_count &&
      request.replica_count.value_or(stored.replica_count) == stored.replica_count &&
      options.server_count.value_or(stored.server_count()) == stored.server_count()) {
    return std::nullopt;
  }
  if (!options.server_count) {
    request = {request.partition_count.value_or(stored.partition_count),
               request.replica_count.value_or(stored.replica_count)};
  } else if (!request.partition_count && *options.server_count % stored.replica_count == 0) {
    request.replica_count = request.replica_count.value_or(stored.replica_count);
  }
  ASSIGN_OR_RETURN(const auto network, LoadStoredModel(cluster.paths, cluster.config));
  ASSIGN_OR_RETURN(const uint64_t memory_bytes, cluster::GetAvailableMemoryBytes());
  ASSIGN_OR_RETURN(const cluster::ServerLayout layout,
                   cluster::ChooseLocalLayout(cluster::GetModelSize(*network), options.server_count,
                                              request, memory_bytes, CountAvailableCores()));
  return layout;
}

void SetLayout(cluster::ServerLayout layout, cluster::ClusterConfig& config) {
  std::vector<cluster::NodeConfig> servers;
  for (uint32_t index = 0; index < layout.server_count(); ++index) {
    servers.push_back(
        cluster::MakeNode(runtime::Role::kServer, index, config.nodes.front().host, ""));
    servers.back().thread_count = config.nodes.front().thread_count;
  }
  std::erase_if(config.nodes, [](const cluster::NodeConfig& node) {
    return node.role == runtime::Role::kServer;
  });
  config.nodes.insert(config.nodes.begin(), servers.begin(), servers.end());
  config.partition_count = layout.partition_count;
  config.replica_count = layout.replica_count;
}

Status CommitResize(const LocalPaths& paths, const fs::path& network_directory,
                    cluster::ClusterConfig config) {
  ASSIGN_OR_RETURN(const std::string fingerprint, GetOriginalFingerprint(paths, config));
  ASSIGN_OR_RETURN(const auto network, model::LoadNetwork(network_directory));
  return cluster::CreateDirectoryAtomically(
      paths.GetResizedConfigDirectory(), [&](const fs::path& staging) {
        ASSIGN_OR_RETURN(config.model_path, cluster::InstallModel(network_directory, *network,
                                                                  config.partition_count, staging));
        if (config.is_secure()) {
          RETURN_IF_ERROR(CopyCredentials(paths.GetConfigDirectory(), config, staging));
        }
        RETURN_IF_ERROR(cluster::WriteFileAtomically(staging / kFingerprintFileName, fingerprint));
        return cluster::WriteClusterFile(staging / cluster::kClusterFileName, config);
      });
}

Status FinishResize(const LocalPaths& paths) {
  const fs::path directory = paths.GetResizeDirectory();
  if (!PathExists(directory)) return OkStatus();
  if (PathExists(paths.GetResizedConfigDirectory())) {
    RETURN_IF_ERROR(MoveIfPresent(paths.GetNodesDirectory(), directory / "old-nodes"));
    RETURN_IF_ERROR(MoveIfPresent(paths.GetConfigDirectory(), directory / "old-cluster"));
    RETURN_IF_ERROR(MoveIfPresent(paths.GetResizedConfigDirectory(), paths.GetConfigDirectory()));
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
