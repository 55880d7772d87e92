// An estimate of the servers that a load needs (docs/commands.md).
#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "plan/planner.h"

namespace neurocut::tools {

// The mean work of one row.
struct RowWork {
  double visit_count = 0;
  double active_neuron_count = 0;  // In all layers, the inputs included.
};

// The most that the estimate lets servers be busy. The slowest machine of a pass needs about 1.5
// times the median's CPU time, and the rest absorbs bursts and the loss of a replica.
inline constexpr double kTargetUtilization = 0.4;

struct CapacityRequest {
  double scored_rows_per_second = 25'000;
  double trained_rows_per_second = 40'000;
  uint64_t server_bytes = 32'000'000'000;
  uint32_t server_core_count = 8;  // At least 1.
  uint32_t min_replica_count = 3;
  std::optional<uint32_t> partition_count;  // By default, as `neurocut init` chooses.
};

struct CapacityEstimate {
  double busy_core_count = 0;
  plan::Placement placement;  // What `neurocut init` chooses for that many servers.
};

// Returns the fewest servers that have the memory, the replicas and the cores. Fails with
// kInvalidArgument if kMaxNodeCount servers do not.
StatusOr<CapacityEstimate> EstimateCapacity(const plan::ModelProfile& model, RowWork work,
                                            const CapacityRequest& request);

}  // namespace neurocut::tools
