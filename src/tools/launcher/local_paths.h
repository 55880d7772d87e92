#pragma once

#include <filesystem>
#include <string>
#include <vector>

#include "cluster/cluster_file.h"

namespace neurocut::tools {

// The content of the data directory of `neurocut up`.
struct LocalPaths {
  std::filesystem::path root;  // Absolute.
  // Selects private copies of the cluster file and the node list, so that clients find no gateway.
  bool is_resizing = false;

  // Holds the cluster file, the model and any credentials.
  std::filesystem::path GetConfigDirectory() const { return root / "cluster"; }
  std::filesystem::path GetClusterFile() const {
    return GetConfigDirectory() / (is_resizing ? "resize.toml" : cluster::kClusterFileName);
  }
  std::filesystem::path GetClientDirectory() const { return GetConfigDirectory() / "client"; }
  std::filesystem::path GetNodeList() const {
    return (is_resizing ? GetResizeDirectory() : root) / "nodes.json";
  }
  std::filesystem::path GetResizeDirectory() const { return root / "resize.partial"; }
  std::filesystem::path GetResizedConfigDirectory() const {
    return GetResizeDirectory() / "cluster";
  }
  std::filesystem::path GetNodesDirectory() const { return root / "nodes"; }
  std::filesystem::path GetNodeDirectory(const std::string& name) const {
    return GetNodesDirectory() / name;
  }
  std::vector<std::filesystem::path> ListControllerDirectories(
      const cluster::ClusterConfig& config) const {
    std::vector<std::filesystem::path> directories;
    for (const cluster::NodeConfig& node : config.nodes) {
      if (node.role == runtime::Role::kController)
        directories.push_back(GetNodeDirectory(node.name));
    }
    return directories;
  }
  std::filesystem::path GetLogFile(const std::string& name) const {
    return root / "logs" / (name + ".log");
  }
};

}  // namespace neurocut::tools
