// Planning of the nodes that an operator adds to a running cluster.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster_config.h"
#include "cluster/hosts_file.h"

namespace neurocut::cluster {

// A node without ports, whose name `config` has never had.
NodeConfig MakeNextNode(const ClusterConfig& config, runtime::Role role, std::string host,
                        std::string zone);
wire::ConfiguredNode DescribeAddedNode(const NodeConfig& node);

// Of a server of the largest partition. `directory` has the cluster file.
StatusOr<uint64_t> EstimateServerBytes(const ClusterConfig& config,
                                       const std::filesystem::path& directory);

// The nodes for those of `entries` that `config` does not have yet. Each present node accounts for
// one line with its host, so a repetition adds nothing. A line without a role is a server. A node
// takes the lowest ports that are free on its host, from the lowest that the cluster uses.
StatusOr<std::vector<NodeConfig>> PlanAddedNodes(ClusterConfig config,
                                                 const std::vector<HostEntry>& entries);

}  // namespace neurocut::cluster
