// Assignment of roles, partitions and ports to the lines of a hosts file.
#pragma once

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "cluster/hosts_file.h"
#include "cluster/sizing.h"

namespace neurocut::cluster {

struct PlacementOptions {
  LayoutRequest layout;
  // Of each host. It is divided among the host's lines that state no memory.
  uint64_t host_memory_bytes = 0;
  // Each host's nodes take consecutive ports from these.
  uint16_t first_port = 9470;
  uint16_t first_http_port = kDefaultHttpPort;
};

struct Placement {
  ClusterConfig config;  // Has the nodes and the layout only.
  uint64_t smallest_server_bytes = 0;
  std::vector<HostEntry> unused_entries;
};

// Chooses controllers and gateways unless `entries` names some. Each replica group, and the
// controllers, are spread over zones and hosts as evenly as possible.
StatusOr<Placement> PlaceNodes(ModelSize model, std::vector<HostEntry> entries,
                               const PlacementOptions& options);

}  // namespace neurocut::cluster
