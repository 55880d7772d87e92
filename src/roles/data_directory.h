// A node's data directory: `neurocut.lock`, `identity`, and the subdirectories of its role.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>
#include <string_view>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "roles/directory_lock.h"

namespace neurocut::roles {

inline constexpr std::string_view kIdentityFileName = "identity";
inline constexpr std::string_view kCheckpointDirectoryName = "checkpoints";
// A moved server's part of a network directory.
inline constexpr std::string_view kFetchedModelDirectoryName = "model";
inline constexpr std::string_view kLogDirectoryName = "log";
inline constexpr std::string_view kEtcdDirectoryName = "etcd";

// Locks `directory` for node `self`, and records its identity there on first use. Fails, changing
// no data, if the directory was used by another format version, cluster, node, layout or model.
// Makes a copied directory durable.
StatusOr<DirectoryLock> ClaimDataDirectory(const std::filesystem::path& directory,
                                           const cluster::ClusterConfig& config, NodeId self,
                                           uint64_t model_fingerprint);

// The check of ClaimDataDirectory without the model, and without a lock. Call it before reading,
// changing or deleting an unclaimed directory. It passes if `directory` has no identity.
Status CheckDirectoryOwner(const std::filesystem::path& directory,
                           const cluster::ClusterConfig& config, std::string_view name);

// Whether `directory` has an identity with that fingerprint. A missing identity gives no value.
std::optional<bool> HasModelFingerprint(const std::filesystem::path& directory,
                                        uint64_t model_fingerprint);

}  // namespace neurocut::roles
