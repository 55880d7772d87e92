// Whether a starting local cluster is ready for clients.
#pragma once

#include <string>
#include <vector>

#include "base/status.h"
#include "tools/client/endpoint.h"
#include "tools/launcher/local_cluster.h"

namespace neurocut::tools {

struct Readiness {
  bool serves_scores = false;
  bool are_nodes_healthy = false;
  bool is_acceptance_refused = false;  // A controller refuses an id in the acceptance's options.
  std::string detail;                  // What the cluster is waiting for.
};

// Returns one endpoint for each of config.ListUrls(), with the admin token if the cluster is
// secure.
StatusOr<std::vector<Endpoint>> ListGatewayEndpoints(const LocalPaths& paths,
                                                     const cluster::ClusterConfig& config);

// Scores a row through each of `gateways`, and reads the status. Blocks for up to 2 seconds for
// each request that gets no response.
Readiness CheckReadiness(const std::vector<Endpoint>& gateways, uint32_t server_count);

}  // namespace neurocut::tools
