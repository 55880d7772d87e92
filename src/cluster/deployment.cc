#include "cluster/deployment.h"

#include <absl/strings/str_join.h>
#include <fcntl.h>
#include <sys/file.h>
#include <unistd.h>

#include <set>

#include "base/notes.h"
#include "cluster/cluster_file.h"
#include "cluster/credential_files.h"
#include "cluster/files.h"
#include "cluster/hosts_file.h"
#include "cluster/model_copy.h"
#include "transport/posix_directory.h"
#include "transport/revocation_list.h"

namespace neurocut::cluster {
namespace {

namespace fs = std::filesystem;

constexpr std::string_view kMarkerFileName = "unfinished-command";

fs::path GetHostDirectory(const fs::path& directory, const std::string& host) {
  return directory / "hosts" / host;
}

// `neurocut up` keeps the credentials of all nodes beside the cluster file, and has no hosts/.
bool IsLocalCluster(const ClusterConfig& config, const fs::path& directory) {
  return !PathExists(directory / "hosts") && PathExists(directory / config.credentials_path);
}

fs::path GetCredentialsDirectory(const ClusterConfig& config, const fs::path& directory,
                                 const NodeConfig& node) {
  return (IsLocalCluster(config, directory) ? directory : GetHostDirectory(directory, node.host)) /
         config.credentials_path;
}

std::set<std::string> ListHosts(const ClusterConfig& config) {
  std::set<std::string> hosts;
  for (const NodeConfig& node : config.ListPresentNodes()) hosts.insert(node.host);
  return hosts;
}

Status RemoveHostDirectory(const fs::path& directory, const std::string& host) {
  std::error_code error;
  fs::remove_all(GetHostDirectory(directory, host), error);
  if (!error) return OkStatus();
  return MakeError(StatusCode::kInternal, "cannot remove {}: {}",
                   GetHostDirectory(directory, host).string(), error.message());
}

Status WriteHostCredentials(const ClusterConfig& config, const fs::path& directory,
                            const std::string& host, size_t first_new_id = 0) {
  for (const NodeConfig& node : config.ListPresentNodes()) {
    if (node.host != host ||
        config.FindFirstId(*config.FindNode(node.name)).value() < first_new_id) {
      continue;
    }
    RETURN_IF_ERROR(WriteNodeCredentials(directory / "authority", node,
                                         GetCredentialsDirectory(config, directory, node)));
  }
  return OkStatus();
}

// Writes everything for `host` except its cluster file. Nodes from before `first_new_id` keep their
// certificates.
Status WriteHostDirectory(const ClusterConfig& config, const fs::path& directory,
                          const std::string& host, size_t first_new_id = 0) {
  const fs::path host_directory = GetHostDirectory(directory, host);
  std::vector<PartitionId> partitions;
  for (const NodeConfig& node : config.ListPresentNodes()) {
    if (node.host == host && node.role == runtime::Role::kServer)
      partitions.push_back(node.partition);
  }
  RETURN_IF_ERROR(LinkModel(directory / config.model_path, partitions, host_directory));
  RETURN_IF_ERROR(WriteHostCredentials(config, directory, host, first_new_id));
  std::string names;
  for (const NodeConfig& node : config.ListPresentNodes()) {
    if (node.host == host) names += node.name + "\n";
  }
  return WriteFileAtomically(host_directory / "nodes", names);
}

// Completes an authority of an earlier release, and gives each node the files of its role.
Status WriteRoleFiles(const ClusterConfig& config, const fs::path& directory,
                      std::optional<runtime::Role> only_role = std::nullopt) {
  const fs::path authority = directory / "authority";
  if (!PathExists(authority / kEtcdAuthorityFileName)) {
    std::vector<fs::path> certificates;
    for (const NodeConfig& node : config.nodes) {
      if (node.role != runtime::Role::kController) continue;
      certificates.push_back(
          GetTlsFiles(GetCredentialsDirectory(config, directory, node), node.name).certificate);
    }
    // A missing certificate must not prevent the rotation of a token or a replacement.
    if (const Status status = CreateEtcdAuthorityFile(authority, certificates); !status.ok()) {
      PrintNote(
          fmt::format("etcd still accepts the keys of all nodes: {}. Correct that, and run "
                      "`neurocut credentials {}`",
                      GetMessage(status), directory.string()));
    }
  }
  for (const NodeConfig& node : config.ListPresentNodes()) {
    if (node.role != only_role.value_or(node.role)) continue;
    const fs::path credentials = GetCredentialsDirectory(config, directory, node);
    RETURN_IF_ERROR(WriteRoleCredentials(authority, node.role, credentials));
    // A removed gateway may have left plain tokens, and a copy to the host deletes no file.
    if (!only_role && node.role != runtime::Role::kGateway && !IsLocalCluster(config, directory) &&
        PathExists(credentials / kAdminTokenFileName)) {
      RETURN_IF_ERROR(WriteRoleCredentials(authority, runtime::Role::kGateway, credentials));
    }
  }
  return OkStatus();
}

// Writes the files that follow from `config` and authority/ alone, except the nodes' certificates.
Status WriteSharedFiles(const ClusterConfig& config, const fs::path& directory) {
  const fs::path authority = directory / "authority";
  RETURN_IF_ERROR(WriteRoleFiles(config, directory));
  RETURN_IF_ERROR(WriteClientCredentials(authority, directory / "client"));
  RETURN_IF_ERROR(WriteBrowserCertificate(authority, config, directory / "client"));
  if (IsLocalCluster(config, directory)) return OkStatus();
  ASSIGN_OR_RETURN(const std::string text, FormatClusterFile(config));
  for (const std::string& host : ListHosts(config)) {
    RETURN_IF_ERROR(
        WriteFileAtomically(GetHostDirectory(directory, host) / kClusterFileName, text));
  }
  return WriteFileAtomically(directory / "client" / "urls",
                             absl::StrJoin(config.ListUrls(), ",") + "\n");
}

// No other command changes the directory while this exists.
struct LockedDeployment {
  FileDescriptor lock;
  ClusterConfig config;
};

// Waits for the commands that hold the lock.
StatusOr<LockedDeployment> LockDeployment(const fs::path& directory,
                                          bool allows_no_credentials = false) {
  FileDescriptor lock(open(directory.c_str(), O_RDONLY | O_DIRECTORY | O_CLOEXEC));
  if (!lock.is_open()) return MakeSystemError("open", directory);
  if (TEMP_FAILURE_RETRY(flock(lock.get(), LOCK_EX)) != 0) {
    return MakeSystemError("lock", directory);
  }
  ASSIGN_OR_RETURN(ClusterConfig config, ReadClusterFile(directory / kClusterFileName));
  if (config.is_secure() ? !PathExists(directory / "authority") : !allows_no_credentials) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} has no authority/; expected a directory that `neurocut init` or "
        "`neurocut up --secure` wrote{}",
        directory.string(),
        config.is_secure() ? "" : ". `neurocut credentials --new-authority` adds credentials");
  }
  return LockedDeployment{std::move(lock), std::move(config)};
}

// Fails if a command other than `command` was interrupted.
Status CheckMarker(const fs::path& directory, const std::string& command) {
  if (!PathExists(directory / kMarkerFileName)) return OkStatus();
  ASSIGN_OR_RETURN(const std::string unfinished, ReadWholeFile(directory / kMarkerFileName));
  if (unfinished == command) return OkStatus();
  return MakeError(StatusCode::kFailedPrecondition,
                   "`neurocut {} {}` was interrupted; run it again first", unfinished,
                   directory.string());
}

Status RemoveMarker(const fs::path& directory) {
  const fs::path marker = directory / kMarkerFileName;
  if (unlink(marker.c_str()) != 0) return MakeSystemError("remove", marker);
  return SyncPath(directory);
}

// Moves the nodes of `old_host` in `config`, and revokes their certificates.
Status MoveNodes(const fs::path& directory, const std::string& old_host,
                 const std::string& new_host, ClusterConfig& config) {
  const std::set<std::string> hosts = ListHosts(config);
  if (!hosts.contains(old_host)) {
    return MakeError(StatusCode::kNotFound, "the cluster has no node on host '{}'", old_host);
  }
  // Merging two hosts would change the failure domains, which are part of the layout id.
  if (new_host != old_host && hosts.contains(new_host)) {
    return MakeError(StatusCode::kAlreadyExists, "the cluster already uses host '{}'", new_host);
  }
  for (NodeConfig& node : config.nodes) {
    if (node.host != old_host) {
      // Removed nodes count in the layout id too, so they swap hosts with the moved ones.
      if (node.host == new_host) node.host = old_host;
      continue;
    }
    if (!node.is_present()) {
      node.host = new_host;
      continue;
    }
    const StatusOr<std::string> serial_number = transport::ReadSerialNumber(
        GetTlsFiles(GetCredentialsDirectory(config, directory, node), node.name).certificate);
    if (!serial_number.ok()) {
      return MakeError(StatusCode::kFailedPrecondition,
                       "{}; restore that file, so that it can be revoked, or first run "
                       "`neurocut credentials --new-authority`",
                       GetMessage(serial_number.status()));
    }
    node.replaced_certificates.push_back(*serial_number);
    node.host = new_host;
  }
  return OkStatus();
}

}  // namespace

Status WriteDeployment(ClusterConfig& config, const fs::path& model, const model::Network& network,
                       const fs::path& directory) {
  if (PathExists(directory) && !IsEmptyDirectory(directory)) {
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
    for (const std::string& host : ListHosts(config)) {
      RETURN_IF_ERROR(WriteHostDirectory(config, staging, host));
    }
    RETURN_IF_ERROR(WriteSharedFiles(config, staging));
    return WriteClusterFile(staging / kClusterFileName, config);
  });
}

Status ReplaceHost(const fs::path& directory, const std::string& old_host,
                   const std::string& new_host, std::span<const PartitionId> present_partitions) {
  RETURN_IF_ERROR(ValidateDeploymentHost(new_host));
  ASSIGN_OR_RETURN(LockedDeployment deployment, LockDeployment(directory));
  ClusterConfig& config = deployment.config;
  if (IsLocalCluster(config, directory)) {
    return MakeError(StatusCode::kInvalidArgument,
                     "{} has no hosts/; expected a directory that `neurocut init` wrote",
                     directory.string());
  }
  RETURN_IF_ERROR(CheckCountsReplacements(directory / kClusterFileName));
  RETURN_IF_ERROR(ReadTokens(directory / "authority").status());
  // The cluster file is the commit point, and comes first, because it keeps the serial numbers of
  // the certificates that are then deleted. The marker names the command that has not finished.
  const fs::path marker = directory / kMarkerFileName;
  const std::string command =
      fmt::format("replace --old-host {} --new-host {}", old_host, new_host);
  RETURN_IF_ERROR(CheckMarker(directory, command));
  if (!PathExists(marker) || ListHosts(config).contains(old_host)) {
    RETURN_IF_ERROR(MoveNodes(directory, old_host, new_host, config));
    RETURN_IF_ERROR(ValidateClusterConfig(config));
    RETURN_IF_ERROR(WriteFileAtomically(marker, command));
    RETURN_IF_ERROR(WriteClusterFile(directory / kClusterFileName, config));
  }
  if (new_host == old_host) {
    RETURN_IF_ERROR(WriteHostCredentials(config, directory, new_host));
  } else {
    RETURN_IF_ERROR(RemoveHostDirectory(directory, new_host));
    RETURN_IF_ERROR(WriteHostDirectory(config, directory, new_host));
    RETURN_IF_ERROR(RemoveHostDirectory(directory, old_host));
  }
  RETURN_IF_ERROR(LinkPartFiles(directory / config.model_path, present_partitions,
                                GetHostDirectory(directory, new_host)));
  RETURN_IF_ERROR(WriteSharedFiles(config, directory));
  return RemoveMarker(directory);
}

StatusOr<ClusterConfig> ReconfigureDeployment(
    const fs::path& directory, const std::function<Status(ClusterConfig& config)>& update_config) {
  ASSIGN_OR_RETURN(const LockedDeployment deployment, LockDeployment(directory));
  const ClusterConfig& old_config = deployment.config;
  if (IsLocalCluster(old_config, directory)) {
    return MakeError(
        StatusCode::kInvalidArgument,
        "{} has no hosts/; `neurocut cluster resize` changes a cluster of `neurocut up`",
        directory.string());
  }
  RETURN_IF_ERROR(CheckCountsReplacements(directory / kClusterFileName));
  RETURN_IF_ERROR(CheckMarker(directory, ""));
  ClusterConfig config = old_config;
  RETURN_IF_ERROR(update_config(config));
  std::set<std::string> changed_hosts;
  for (NodeConfig& node : config.nodes) {
    if (node.change_number <= old_config.configuration_number) continue;
    changed_hosts.insert(node.host);
    if (config.HasName(node.name)) continue;
    // A member without etcd-ca.crt accepts every certificate of the authority that is not revoked.
    const StatusOr<std::string> serial_number = transport::ReadSerialNumber(
        GetTlsFiles(GetCredentialsDirectory(config, directory, node), node.name).certificate);
    if (serial_number.ok()) node.replaced_certificates.push_back(*serial_number);
  }
  const std::set<std::string> hosts = ListHosts(config);
  for (const std::string& host : changed_hosts) {
    if (!hosts.contains(host)) continue;
    std::error_code ignored;
    fs::remove_all(GetHostDirectory(directory, host) / fs::path(config.model_path).filename(),
                   ignored);
    RETURN_IF_ERROR(WriteHostDirectory(config, directory, host, old_config.nodes.size()));
  }
  RETURN_IF_ERROR(WriteSharedFiles(config, directory));
  // Until here, a repetition finds the same changes, and the certificates that it must revoke.
  RETURN_IF_ERROR(WriteClusterFile(directory / kClusterFileName, config));
  for (const NodeConfig& node : config.nodes) {
    if (config.HasName(node.name)) continue;
    if (!hosts.contains(node.host)) RETURN_IF_ERROR(RemoveHostDirectory(directory, node.host));
    const auto files = GetTlsFiles(GetCredentialsDirectory(config, directory, node), node.name);
    for (std::error_code ignored; const fs::path& path : {files.key, files.certificate}) {
      fs::remove(path, ignored);
    }
  }
  return config;
}

Status ProtectLocalEtcd(const ClusterConfig& config, const fs::path& directory) {
  if (config.is_secure()) {
    return PathExists(directory / config.credentials_path / kEtcdAuthorityFileName)
               ? OkStatus()
               : WriteRoleFiles(config, directory, runtime::Role::kController);
  }
  // New keys follow a changed host and replace damaged files, but a full disk keeps the old ones.
  const Status status = CreateLocalEtcdCredentials(config, directory);
  return PathExists(GetLocalEtcdFiles(directory, "").authority) ? OkStatus() : status;
}

Status UpdateCredentials(const fs::path& directory, CredentialsUpdate update) {
  const bool creates_authority = update.creates_authority;
  ASSIGN_OR_RETURN(LockedDeployment deployment,
                   LockDeployment(directory, /*allows_no_credentials=*/creates_authority));
  const std::string command = creates_authority ? "credentials --new-authority" : "credentials";
  RETURN_IF_ERROR(CheckMarker(directory, command));
  ClusterConfig& config = deployment.config;
  const bool adds_credentials = !config.is_secure();
  if (adds_credentials) {
    config.credentials_path = "credentials";
    if (!PathExists(directory / "hosts")) {
      RETURN_IF_ERROR(transport::OpenPosixDirectory(directory / config.credentials_path).status());
    }
  }
  const fs::path cluster_file = directory / kClusterFileName;
  if (!creates_authority && !update.is_nothing_replaced && !IsLocalCluster(config, directory)) {
    RETURN_IF_ERROR(CheckCountsReplacements(cluster_file));
  }
  const fs::path authority = directory / "authority";
  if (creates_authority) {
    RETURN_IF_ERROR(WriteFileAtomically(directory / kMarkerFileName, command));
    RETURN_IF_ERROR(CreateAuthorityFiles(authority, config.cluster_id));
    for (const std::string& host : ListHosts(config)) {
      RETURN_IF_ERROR(WriteHostCredentials(config, directory, host));
    }
  }
  RETURN_IF_ERROR(ReadTokens(authority).status());
  RETURN_IF_ERROR(WriteSharedFiles(config, directory));
  ASSIGN_OR_RETURN(const bool counts_replacements, CountsReplacements(cluster_file));
  if (!counts_replacements || adds_credentials) {
    RETURN_IF_ERROR(WriteClusterFile(cluster_file, config));
  }
  return creates_authority ? RemoveMarker(directory) : OkStatus();
}

}  // namespace neurocut::cluster
