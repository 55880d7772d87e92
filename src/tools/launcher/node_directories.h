// Every action of `neurocut up` and `down` that deletes a node's directory or ends its holder.
// nodes/ may be the wrong volume, so each first checks the directory's identity. All calls block.
#pragma once

#include <filesystem>
#include <vector>

#include "base/status.h"
#include "base/time.h"
#include "cluster/cluster_config.h"
#include "tools/launcher/local_paths.h"

namespace neurocut::tools {

// Fails if most directories in nodes/ have another identity than their node's. A few may only be
// damaged, and the cluster starts without those nodes.
Status CheckNodesDirectory(const LocalPaths& paths, const cluster::ClusterConfig& config);

// Fails if the directory of a present node has another identity.
Status CheckAllDirectoriesOwned(const LocalPaths& paths, const cluster::ClusterConfig& config);

// Whether the directory of the node `name` exists, and has no other identity than that node's.
bool HasOwnDirectory(const LocalPaths& paths, const cluster::ClusterConfig& config,
                     const std::string& name);
// Of the nodes with `role` for which HasOwnDirectory holds.
std::vector<std::filesystem::path> ListOwnDirectories(const LocalPaths& paths,
                                                      const cluster::ClusterConfig& config,
                                                      runtime::Role role);

// Has no effect unless HasOwnDirectory holds. The model must be recoverable without the directory.
Status DeleteNodeDirectory(const LocalPaths& paths, const cluster::ClusterConfig& config,
                           const std::string& name);

// Nodes end with their supervisor, but one with much memory takes seconds to do so.
Status KillRemainingNodes(const LocalPaths& paths, const cluster::ClusterConfig& config,
                          Duration timeout);

}  // namespace neurocut::tools
