// Chooses the partitions, their layers and their replicas (docs/architecture.md).
#pragma once

#include <cstdint>
#include <optional>

#include "base/status.h"
#include "plan/model_profile.h"
#include "plan/placement.h"

namespace neurocut::plan {

// The counts that the user gave. `replica_count` applies to every partition.
struct LayoutRequest {
  std::optional<uint32_t> partition_count;
  std::optional<uint32_t> replica_count;
};

// For servers on machines, each with `server_bytes` of memory: the fewest partitions that fit with
// slack, and replicas in proportion to their costs. Only a requested replica_count can leave some
// of the `server_count` servers unused.
StatusOr<Placement> PlanCluster(const ModelProfile& model, uint32_t server_count,
                                uint64_t server_bytes, LayoutRequest request);

// For servers that share one machine's `memory_bytes` and `core_count`: 3 replicas by default, or
// fewer if `server_count` is not a multiple of 3. Groups are as equal as possible, since threads
// balance the costs there without another copy of a partition.
StatusOr<Placement> PlanLocalCluster(const ModelProfile& model,
                                     std::optional<uint32_t> server_count, LayoutRequest request,
                                     uint64_t memory_bytes, size_t core_count);

}  // namespace neurocut::plan
