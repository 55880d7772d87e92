// `neurocut up`: a whole cluster on this machine, under one supervising process.
#pragma once

#include "base/status.h"
#include "base/time.h"
#include "tools/launcher/local_cluster.h"

namespace neurocut::tools {

struct UpOptions {
  LocalClusterOptions cluster;
  bool is_detached = false;
  std::string accepted_outage_id;          // See EtcdOptions.
  uint64_t accepted_omission_version = 0;  // See ControllerOptions.
  uint64_t lost_fallback_version = 0;      // See ControllerOptions.
  uint32_t start_timeout_seconds = 900;
  // Gets the old layout's last steps before a resize deletes them. May be empty.
  std::filesystem::path archive_directory;
};

// Supervises the cluster until a signal stops it. If the cluster cannot start, stops it and returns
// the cause. With `is_detached`, a background process supervises, and the calling process returns
// once the cluster is ready. The process must have no other threads.
Status RunLocalCluster(const UpOptions& options);

}  // namespace neurocut::tools
