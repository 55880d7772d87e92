#pragma once

#include <sys/types.h>

#include <filesystem>
#include <string>
#include <vector>

#include "base/status.h"

namespace neurocut::tools {

// Stops and resumes nodes of a cluster that `neurocut up` runs on this machine. The destructor
// resumes them. Not thread-safe.
class NodePauser {
 public:
  explicit NodePauser(const std::filesystem::path& data_directory)
      : nodes_path_(data_directory / "nodes.json") {}
  NodePauser(const NodePauser&) = delete;
  NodePauser& operator=(const NodePauser&) = delete;
  ~NodePauser() { Resume(); }

  // Returns the process id that nodes.json lists. Fails unless that process runs a program with
  // the same name as this one, so that a stale file cannot stop an unrelated process.
  StatusOr<pid_t> FindProcess(const std::string& node_name) const;

  // Sends SIGSTOP to the node and to its child processes.
  Status Pause(const std::string& node_name);
  void Resume();

 private:
  std::filesystem::path nodes_path_;
  std::vector<pid_t> stopped_pids_;
};

}  // namespace neurocut::tools
