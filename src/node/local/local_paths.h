#pragma once

#include <filesystem>
#include <string>

#include "cluster/cluster_file.h"

namespace neurocut {

// The content of the data directory of `neurocut up`.
struct LocalPaths {
  std::filesystem::path root;  // Absolute.

  // Holds the cluster file, the model and any credentials.
  std::filesystem::path GetConfigDirectory() const { return root / "cluster"; }
  std::filesystem::path GetClusterFile() const { return GetConfigDirectory() / kClusterFileName; }
  std::filesystem::path GetClientDirectory() const { return GetConfigDirectory() / "client"; }
  std::filesystem::path GetNodeList() const { return root / "nodes.json"; }
  std::filesystem::path GetNodeDirectory(const std::string& name) const {
    return root / "nodes" / name;
  }
  std::filesystem::path GetLogFile(const std::string& name) const {
    return root / "logs" / (name + ".log");
  }
};

}  // namespace neurocut
