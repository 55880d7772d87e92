#include "roles/data_directory.h"

#include <absl/strings/str_split.h>

#include <string>
#include <vector>

#include "base/notes.h"
#include "cluster/files.h"
#include "engine/state_chunk.h"
#include "model/arithmetic.h"
#include "roles/copied_data.h"

namespace neurocut::roles {
namespace {

constexpr uint32_t kDataDirectoryVersion = 1;

std::string FormatIdentity(const cluster::ClusterConfig& config, NodeId self,
                           uint64_t model_fingerprint) {
  // No change of the configuration changes it.
  const cluster::ClusterConfig first_config = cluster::GetFirstConfig(config);
  const uint32_t replica_count = cluster::BuildTopology(first_config).GetMinReplicaCount();
  std::string identity = fmt::format(
      "format_version = {}\ncluster_id = \"{}\"\nnode = \"{}\"\npartitions = {}\nreplicas = {}\n"
      "controllers = {}\nnode_id = {}\nmodel_fingerprint = \"{:016x}\"\n"
      "arithmetic_version = {}\nsnapshot_format_version = {}\n",
      kDataDirectoryVersion, config.cluster_id, config.nodes[self.value()].name,
      config.partition_count(), replica_count, config.CountNodes(runtime::Role::kController),
      self.value(), model_fingerprint, model::kFirstArithmeticVersion,
      engine::kStateChunkFormatVersion);
  if (const std::optional<uint64_t> hash = cluster::HashPlacement(first_config)) {
    identity += fmt::format("placement = \"{:016x}\"\n", *hash);
  }
  return identity;
}

Status CompareIdentities(const std::string& stored, const std::string& expected,
                         bool compares_model = true) {
  std::vector<std::string> stored_lines = absl::StrSplit(stored, '\n');
  const std::vector<std::string> expected_lines = absl::StrSplit(expected, '\n');
  stored_lines.resize(expected_lines.size());
  for (size_t index = 0; index < expected_lines.size(); ++index) {
    if (stored_lines[index] == expected_lines[index]) continue;
    if (!compares_model && expected_lines[index].starts_with("model_fingerprint")) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "the data directory has '{}', but this node has '{}'", stored_lines[index],
                     expected_lines[index]);
  }
  return OkStatus();
}

}  // namespace

StatusOr<DirectoryLock> ClaimDataDirectory(const std::filesystem::path& directory,
                                           const cluster::ClusterConfig& config, NodeId self,
                                           uint64_t model_fingerprint) {
  ASSIGN_OR_RETURN(DirectoryLock lock, DirectoryLock::Acquire(directory));
  const std::filesystem::path path = directory / kIdentityFileName;
  const std::string identity = FormatIdentity(config, config.FindFirstId(self), model_fingerprint);
  if (PathExists(path)) {
    ASSIGN_OR_RETURN(const std::string stored, ReadWholeFile(path));
    if (const Status status = CompareIdentities(stored, identity); !status.ok()) {
      return AddContext(status, path.string());
    }
    // The role deals with a failing disk.
    if (const Status status = SyncIfCopied(directory); !status.ok()) PrintNote(GetMessage(status));
    return lock;
  }
  for (const std::string_view name :
       {kCheckpointDirectoryName, kLogDirectoryName, kEtcdDirectoryName}) {
    if (!PathExists(directory / name)) continue;
    return MakeError(StatusCode::kInvalidArgument,
                     "{} exists without the file {}; use an empty data directory",
                     (directory / name).string(), path.string());
  }
  RETURN_IF_ERROR(cluster::WriteFileAtomically(path, identity));
  MarkAsSynced(directory);
  return lock;
}

Status CheckDirectoryOwner(const std::filesystem::path& directory,
                           const cluster::ClusterConfig& config, std::string_view name) {
  const std::filesystem::path path = directory / kIdentityFileName;
  const StatusOr<std::string> stored = ReadWholeFile(path);
  if (!stored.ok()) return absl::IsNotFound(stored.status()) ? OkStatus() : stored.status();
  ASSIGN_OR_RETURN(const NodeId node, config.FindNode(name));
  const std::string expected = FormatIdentity(config, config.FindFirstId(node), 0);
  const Status status = CompareIdentities(*stored, expected, /*compares_model=*/false);
  return status.ok() ? status : AddContext(status, path.string());
}

std::optional<bool> HasModelFingerprint(const std::filesystem::path& directory,
                                        uint64_t model_fingerprint) {
  const StatusOr<std::string> identity = ReadWholeFile(directory / kIdentityFileName);
  if (!identity.ok()) return std::nullopt;
  return identity->contains(fmt::format("model_fingerprint = \"{:016x}\"", model_fingerprint));
}

}  // namespace neurocut::roles
