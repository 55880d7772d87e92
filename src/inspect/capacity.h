// An estimate of the servers that a load needs (docs/commands.md).
#pragma once

#include <cstdint>

#include "base/status.h"
#include "cluster/sizing.h"

namespace neurocut {

// The CPU time of one row, summed over all servers.
struct RowCost {
  double seconds_per_visit = 0;
  double seconds_per_row = 0;  // Besides the visits: messages, encoding and bookkeeping.
};

// The only calibration of the estimate; journal/capacity-estimate.md has its source.
inline constexpr RowCost kScoringCost = {.seconds_per_visit = 40e-9, .seconds_per_row = 30e-6};
inline constexpr RowCost kTrainingCost = {.seconds_per_visit = 45e-9, .seconds_per_row = 30e-6};
// The rest absorbs bursts, uneven partitions and the loss of a replica.
inline constexpr double kTargetUtilization = 0.5;

struct CapacityRequest {
  double scored_rows_per_second = 25'000;
  double trained_rows_per_second = 40'000;
  uint64_t server_bytes = 32'000'000'000;
  uint32_t server_core_count = 8;  // At least 1.
  uint32_t min_replica_count = 3;
};

struct CapacityEstimate {
  double busy_core_count = 0;
  ServerLayout layout;  // What `neurocut init` chooses for that many servers.
};

// Returns the fewest servers that have the memory, the replicas and the cores. Fails with
// kInvalidArgument if kMaxNodeCount servers do not.
StatusOr<CapacityEstimate> EstimateCapacity(ModelSize model, double visits_per_row,
                                            const CapacityRequest& request);

}  // namespace neurocut
