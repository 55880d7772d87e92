#include "cluster/deployment.h"

#include <absl/strings/str_join.h>

#include <set>

#include "cluster/cluster_file.h"
#include "cluster/credential_files.h"
#include "cluster/files.h"
#include "cluster/hosts_file.h"
#include "cluster/model_copy.h"

namespace neurocut::cluster {
namespace {

namespace fs = std::filesystem;

fs::path GetHostDirectory(const fs::path& directory, const std::string& host) {
  return directory / "hosts" / host;
}

std::set<std::string> ListHosts(const ClusterConfig& config) {
  std::set<std::string> hosts;
  for (const NodeConfig& node : config.nodes) hosts.insert(node.host);
  return hosts;
}

Status RemoveHostDirectory(const fs::path& directory, const std::string& host) {
  std::error_code error;
  fs::remove_all(GetHostDirectory(directory, host), error);
  if (!error) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot remove {}: {}",
                   GetHostDirectory(directory, host).string(), error.message());
}

// Writes everything for `host` except its cluster file.
Status WriteHostDirectory(const ClusterConfig& config, const fs::path& directory,
                          const std::string& host) {
  const fs::path host_directory = GetHostDirectory(directory, host);
  const runtime::Topology topology = BuildTopology(config);
  std::vector<PartitionId> partitions;
  for (uint32_t index = 0; index < config.CountNodes(runtime::Role::kServer); ++index) {
    if (config.nodes[index].host == host)
      partitions.push_back(topology.GetPartition(NodeId(index)));
  }
  RETURN_IF_ERROR(LinkModel(directory / config.model_path, partitions, host_directory));
  std::string names;
  for (const NodeConfig& node : config.nodes) {
    if (node.host != host) continue;
    RETURN_IF_ERROR(WriteNodeCredentials(directory / "authority", node,
                                         host_directory / config.credentials_path));
    names += node.name + "\n";
  }
  return WriteFileAtomically(host_directory / "nodes", names);
}

// The operator's own copy comes last, so that an interrupted change can be repeated.
Status WriteClusterFiles(const ClusterConfig& config, const fs::path& directory) {
  ASSIGN_OR_RETURN(const std::string text, FormatClusterFile(config));
  for (const std::string& host : ListHosts(config)) {
    RETURN_IF_ERROR(
        WriteFileAtomically(GetHostDirectory(directory, host) / kClusterFileName, text));
  }
  RETURN_IF_ERROR(WriteFileAtomically(directory / "client" / "urls",
                                      absl::StrJoin(config.ListUrls(), ",") + "\n"));
  RETURN_IF_ERROR(WriteBrowserCertificate(directory / "authority", config, directory / "client"));
  return WriteFileAtomically(directory / kClusterFileName, text);
}

}  // namespace

Status WriteDeployment(ClusterConfig& config, const fs::path& model, const model::Network& network,
                       const fs::path& directory) {
  if (std::error_code ignored; PathExists(directory) && !fs::is_empty(directory, ignored)) {
    return MakeError(StatusCode::kAlreadyExists,
                     "{} is not empty; a new cluster needs a directory of its own",
                     directory.string());
  }
  ASSIGN_OR_RETURN(config.cluster_id, GenerateClusterId());
  config.credentials_path = "credentials";
  RETURN_IF_ERROR(ValidateClusterConfig(config));
  ASSIGN_OR_RETURN(const auto layers, BuildLayerAssignment(config, network.settings()));
  return CreateDirectoryAtomically(directory, [&](const fs::path& staging) -> Status {
    ASSIGN_OR_RETURN(config.model_path, InstallModel(model, network, layers, staging));
    RETURN_IF_ERROR(CreateAuthorityFiles(staging / "authority", config.cluster_id));
    RETURN_IF_ERROR(WriteClientCredentials(staging / "authority", staging / "client"));
    for (const std::string& host : ListHosts(config)) {
      RETURN_IF_ERROR(WriteHostDirectory(config, staging, host));
    }
    return WriteClusterFiles(config, staging);
  });
}

Status ReplaceHost(const fs::path& directory, const std::string& old_host,
                   const std::string& new_host) {
  RETURN_IF_ERROR(ValidateDeploymentHost(new_host));
  ASSIGN_OR_RETURN(ClusterConfig config, ReadClusterFile(directory / kClusterFileName));
  const std::set<std::string> hosts = ListHosts(config);
  if (!hosts.contains(old_host)) {
    return MakeError(StatusCode::kNotFound, "the cluster has no node on host '{}'", old_host);
  }
  // Merging two hosts would change the failure domains, which running nodes cannot reload.
  if (hosts.contains(new_host)) {
    return MakeError(StatusCode::kAlreadyExists, "the cluster already uses host '{}'", new_host);
  }
  for (NodeConfig& node : config.nodes) {
    if (node.host == old_host) node.host = new_host;
  }
  RETURN_IF_ERROR(RemoveHostDirectory(directory, new_host));
  RETURN_IF_ERROR(WriteHostDirectory(config, directory, new_host));
  RETURN_IF_ERROR(WriteClusterFiles(config, directory));
  return RemoveHostDirectory(directory, old_host);
}

}  // namespace neurocut::cluster
