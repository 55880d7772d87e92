// The memory that servers need (docs/operations.md).
#pragma once

#include <cstdint>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/layer_assignment.h"
#include "plan/model_profile.h"

namespace neurocut::plan {

inline constexpr double kParametersPerNeuron = 3;
// The engine indexes a partition's parameters with 32 bits, and slices differ by about 2%.
inline constexpr uint64_t kMaxParametersPerPartition = 4'100'000'000;

// The engine's limit, less a margin for uneven slices.
extern const uint64_t kMaxHiddenNeuronsPerPartition;

// The fewest equal partitions that stay within both limits.
uint32_t GetMinPartitionCount(ModelSize model);

// Assumes that the slices of a layer are equal.
std::vector<ModelSize> ListPartitionSizes(const ModelProfile& model,
                                          const model::LayerAssignment& assignment);

// The memory of one server, without slack.
uint64_t EstimateServerBytes(ModelSize partition, ModelSize model);
uint64_t EstimateLargestServerBytes(const ModelProfile& model,
                                    const model::LayerAssignment& assignment);

// Whether `partition` is within both limits and `max_server_bytes`.
bool FitsServer(ModelSize partition, ModelSize model, uint64_t max_server_bytes);

// The memory that this process could use now, within its control group's limit.
StatusOr<uint64_t> GetAvailableMemoryBytes();

// Such as "1.5 GB".
std::string FormatBytes(uint64_t bytes);

}  // namespace neurocut::plan
