// Changes the number of servers and gateways of a running cluster of `neurocut up`. The command
// only commits the change. The supervisor follows the controllers' configuration, so the change
// completes also if the command, or the whole cluster, is killed.
#pragma once

#include <cstdint>
#include <filesystem>
#include <optional>

#include "base/status.h"
#include "base/time.h"
#include "tools/launcher/local_cluster.h"

namespace neurocut::tools {

// Returns once the change is committed, with the number of that configuration.
StatusOr<uint64_t> StartResize(const LocalPaths& paths, NodeCounts counts, Duration timeout);

// Returns the configuration once it has those counts, and every node is healthy.
StatusOr<cluster::ClusterConfig> ResizeRunningCluster(const std::filesystem::path& data_directory,
                                                      NodeCounts counts, Duration timeout);

// Advances cluster.config and the cluster file to the newest configuration that a controller has
// stored. Added nodes get their ports and credentials. Changes nothing in `cluster` if it fails.
Status FollowConfiguration(LocalCluster& cluster);

}  // namespace neurocut::tools
