// Creation and recovery of the configuration of a cluster on one machine.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <optional>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "plan/gateway_count.h"
#include "plan/planner.h"
#include "roles/directory_lock.h"
#include "tools/launcher/local_paths.h"
#include "tools/launcher/port_reservations.h"

namespace neurocut::tools {

// An absent value selects the default for a new cluster, and the stored value for an existing one.
struct LocalClusterOptions {
  std::filesystem::path data_directory;
  // These must match an existing cluster.
  std::optional<std::string> model;
  bool is_secure = false;
  plan::StatedLoad load;  // Chooses the gateway count of a new cluster.
  // Other values than the stored ones resize the cluster.
  std::optional<uint32_t> server_count;
  std::optional<uint32_t> gateway_count;
  plan::LayoutRequest layout;
  bool replans = false;  // Also resizes it if only its placement differs from the planner's.
  // These may change with each start.
  std::optional<uint16_t> http_port;  // Of the first gateway; 0 picks free ports.
  std::optional<uint32_t> thread_count;
  std::optional<uint32_t> gateway_thread_count;
  std::optional<uint32_t> checkpoint_interval_ms;
  std::optional<uint32_t> snapshot_interval_ms;
  std::optional<uint32_t> snapshot_budget_mb;
  std::optional<uint32_t> score_latency_target_ms;
  std::optional<uint32_t> repair_delay_ms;
  // See HistoryOptions.
  std::string accepted_cluster_id;
  std::string kept_cluster_id;
};

// An absent count stays as it is.
struct NodeCounts {
  std::optional<uint32_t> server_count;
  std::optional<uint32_t> gateway_count;
};

// Holds the data directory and the ports until it is destroyed.
struct LocalCluster {
  LocalPaths paths;
  roles::DirectoryLock lock;
  cluster::ClusterConfig config;
  PortReservations ports;
  bool is_new = false;
  NodeCounts pending_counts;  // To be reached once the cluster runs.
};

// What a resize carries over besides the export.
struct ExportedCluster {
  std::string cluster_id;  // The one that clients see.
  uint32_t cluster_version = 0;
};

// Runs the nodes of a cluster, exports its network into a directory, and stops the nodes.
using ClusterExporter =
    std::function<StatusOr<ExportedCluster>(LocalCluster&, const std::filesystem::path&)>;

// Locks the data directory, creates, checks or resizes its configuration, and reserves its ports.
StatusOr<LocalCluster> OpenLocalCluster(const LocalClusterOptions& options,
                                        const ClusterExporter& export_cluster);

// Ends the supervisor and all nodes, and returns whether the supervisor was running.
StatusOr<bool> StopLocalCluster(const std::filesystem::path& data_directory);

}  // namespace neurocut::tools
