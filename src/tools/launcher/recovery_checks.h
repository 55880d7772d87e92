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
// If `accepted_cluster_id` accepts that, it writes a marker instead, so that it fails again after
// an interrupted start.
Status CheckNodesHaveData(const LocalCluster& cluster, const std::string& accepted_cluster_id);
// Call it once the cluster is ready.
void RemoveAcceptanceMarker(const LocalCluster& cluster);

// Fails unless `accepted_cluster_id` is empty, or the latest cluster id on any node's disk. The
// nodes must have stopped.
Status CheckAcceptedId(const LocalCluster& cluster, const std::string& accepted_cluster_id);

// Fails if most controllers' directories are copies, for which the controllers would stop too. The
// nodes must have stopped.
Status CheckDirectoryOrigins(const LocalCluster& cluster);
// Syncs the copy in `data_directory`, which is that of `up` or of one node, and marks it as the
// original. Fails if it is in use.
Status ConfirmMove(const std::filesystem::path& data_directory);

// Returns an empty string unless a controller's disk is too full for its etcd member to start.
std::string DescribeLackOfSpace(const LocalCluster& cluster);

// Returns a clause with the value for --accept-bare-majority if a running controller waits for it,
// and else nothing.
std::string DescribeOutage(const LocalCluster& cluster);

}  // namespace neurocut::tools
