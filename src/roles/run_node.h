// The wiring of one node process: a role's state machine on real sockets and disks.
#pragma once

#include <filesystem>
#include <string>

#include "base/status.h"

namespace neurocut::roles {

struct NodeOptions {
  std::filesystem::path cluster_file;
  std::string name;
  std::filesystem::path data_directory;
  // If empty: the node's host if it is an IP address or loopback, else GetWildcardHost().
  std::string listen_host;
  uint32_t thread_count = 0;               // 0 selects the cluster file's value.
  std::string accepted_outage_id;          // See EtcdOptions.
  uint64_t accepted_omission_version = 0;  // See ControllerOptions.
  uint64_t lost_fallback_version = 0;      // See ControllerOptions.
  // See HistoryOptions.
  std::string accepted_cluster_id;
  std::string kept_cluster_id;
};

// The exit status of a process that ends with `result`.
int GetExitStatus(const Status& result);

// Returns on SIGTERM or SIGINT, or with the error that stopped the node. Ends the process instead
// if a job does not return. Changes process-wide settings: the allocator's thresholds, signal
// handlers and the open file limit.
Status RunNode(const NodeOptions& options);

}  // namespace neurocut::roles
