// Assignment of roles, partitions and ports to the lines of a hosts file.
#pragma once

#include <cstdint>
#include <vector>

#include "base/status.h"
#include "cluster/cluster_config.h"
#include "cluster/hosts_file.h"
#include "plan/gateway_count.h"
#include "plan/planner.h"

namespace neurocut::cluster {

struct PlacementOptions {
  plan::LayoutRequest layout;
  // Of each host. It is divided among the host's lines that state no memory.
  uint64_t host_memory_bytes = 0;
  // Each host's nodes take consecutive ports from these.
  uint16_t first_port = 9470;
  uint16_t first_http_port = kDefaultHttpPort;
  plan::StatedLoad load;
};

struct NodePlacement {
  ClusterConfig config;  // Has the nodes and the partitions only.
  plan::Placement partitions;
  uint64_t smallest_server_bytes = 0;
  // For the stated load, with one spare; 0 without a load. Only named gateways can be fewer.
  uint32_t needed_gateway_count = 0;
  std::vector<HostEntry> unused_entries;
};

// Chooses controllers and gateways unless `entries` names some. Each replica group, and the
// controllers, are spread over zones and hosts as evenly as possible. Consecutive members of a
// group are in different zones where its shares allow, so any part of a group spans the zones.
StatusOr<NodePlacement> PlaceNodes(const plan::ModelProfile& model,
                                   const std::vector<HostEntry>& entries,
                                   const PlacementOptions& options);

}  // namespace neurocut::cluster
