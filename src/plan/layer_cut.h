// Assigns layers to partitions so that a pass needs few requests (docs/architecture.md).
#pragma once

#include <cstdint>
#include <optional>

#include "model/layer_assignment.h"
#include "plan/model_profile.h"

namespace neurocut::plan {

// Each partition gets a slice of one stage, or a run of whole stages, so that the largest has the
// fewest connections. Stages that are too small for a partition of their own join a neighbor's.
// Returns nullopt if no such cut keeps every partition within FitsServer(..., max_server_bytes).
std::optional<model::LayerAssignment> FindLayerCut(const ModelProfile& model,
                                                   uint32_t partition_count,
                                                   uint64_t max_server_bytes);

// FindLayerCut, or else a slice of every layer on every partition, which needs the least memory.
model::LayerAssignment AssignLayers(const ModelProfile& model, uint32_t partition_count,
                                    uint64_t max_server_bytes = UINT64_MAX);

}  // namespace neurocut::plan
