// Checks of the data directory with which `neurocut up` recovers a cluster. All calls block.
#pragma once

#include <filesystem>
#include <string>

#include "tools/launcher/local_cluster.h"

namespace neurocut::tools {

// Records in a new configuration directory that its nodes have no data yet.
Status WriteFirstStartMarker(const std::filesystem::path& config_directory);
// Has no effect until a node has data.
void RemoveFirstStartMarker(const LocalCluster& cluster);

// Fails if no node has data after the first start, which the nodes would take for a new cluster.
Status CheckNodesHaveData(const LocalCluster& cluster);

// Fails unless `accepted_cluster_id` is empty, or the latest cluster id on any node's disk. The
// nodes must have stopped.
Status CheckAcceptedId(const LocalCluster& cluster, const std::string& accepted_cluster_id);

// Returns an empty string unless a controller's disk is too full for its etcd member to start.
std::string DescribeLackOfSpace(const LocalCluster& cluster);

}  // namespace neurocut::tools
