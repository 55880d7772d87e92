// Requests changes of a running cluster's nodes, and follows their progress.
#pragma once

#include <functional>
#include <string>
#include <vector>

#include "base/ids.h"
#include "base/status.h"
#include "base/time.h"
#include "tools/client/endpoint.h"
#include "wire/configuration.pb.h"

namespace neurocut::tools {

// The committed configuration, with all changes since the first.
StatusOr<wire::Configuration> FetchConfiguration(const std::vector<Endpoint>& endpoints);

// Returns once the change is committed, with the configuration then. Fails with the reason of a
// refusal, or with kDeadlineExceeded if the outcome is still unknown after `timeout`.
StatusOr<wire::Configuration> RequestChange(const std::vector<Endpoint>& endpoints,
                                            const wire::ConfigurationChange& change,
                                            Duration timeout);

// The partitions of those of `server_names` that the cluster has. A blocked cluster answers too, if
// it has a coordinator.
StatusOr<std::vector<PartitionId>> FetchPartitions(const std::vector<Endpoint>& endpoints,
                                                   const std::vector<std::string>& server_names);

// One element of "nodes" in GET /v1/status.
struct NodeProgress {
  std::string name;
  bool is_healthy = false;
  std::string state;
  std::string awaited;  // What its change waits for.
};

struct ChangeGoal {
  // May give other endpoints each time, since gateways come and go.
  std::function<StatusOr<std::vector<Endpoint>>()> list_endpoints;
  uint64_t configuration_number = 0;  // The status of an older one is ignored.
  // Whether the change still waits for `node`. A removed node is not listed.
  std::function<bool(const NodeProgress& node)> is_awaited;
};

// Polls the status until no node is awaited, and prints the progress to the standard error. Fails
// after `timeout`, or sooner if no gateway answers; the change then goes on.
Status AwaitChange(const ChangeGoal& goal, Duration timeout);

}  // namespace neurocut::tools
