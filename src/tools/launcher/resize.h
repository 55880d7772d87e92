// The steps that give a stopped local cluster other partitions (docs/networks.md). The caller holds
// the lock of the data directory, and no node is running.
#pragma once

#include <filesystem>
#include <memory>
#include <optional>

#include "model/network.h"
#include "tools/launcher/local_cluster.h"

namespace neurocut::tools {

StatusOr<std::unique_ptr<model::Network>> LoadStoredModel(const LocalPaths& paths,
                                                          const cluster::ClusterConfig& config);

// Returns nullopt if `options` agree with the cluster's layout. A count that they leave open keeps
// its value where possible.
StatusOr<std::optional<plan::Placement>> ChooseNewPlacement(const LocalClusterOptions& options,
                                                            const LocalCluster& cluster);

// Whether `placement` keeps the partitions, and takes no group below its minimum.
bool CanResizeOnline(const plan::Placement& placement, const cluster::ClusterConfig& config);

// Fails if FinishResize could not delete the old cluster's directories, or would leave data behind.
Status CheckResizable(const LocalPaths& paths, const cluster::ClusterConfig& config);

// Replaces the servers of `config`. The new ones have no ports.
void ReplaceServers(const plan::Placement& placement, cluster::ClusterConfig& config);

// Writes the configuration directory of the new cluster, whose model is `network_directory`. It
// appears atomically in the resize directory, and that is the commit point.
Status CommitResize(const LocalPaths& paths, const std::filesystem::path& network_directory,
                    cluster::ClusterConfig config, uint32_t cluster_version);

// Completes a committed resize, or discards any other. May be repeated after a crash at any point.
Status FinishResize(const LocalPaths& paths);

// The fingerprint of the model that the cluster was created with, whatever resizes followed.
StatusOr<std::string> GetOriginalFingerprint(const LocalPaths& paths,
                                             const cluster::ClusterConfig& config);

}  // namespace neurocut::tools
