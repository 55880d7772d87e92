// Which partition owns each neuron, and the file that stores it.
#pragma once

#include <cstdint>
#include <filesystem>
#include <span>
#include <string>
#include <vector>

#include "base/status.h"
#include "model/layer_assignment.h"
#include "model/settings.h"

namespace neurocut::plan {

inline constexpr uint32_t kMaxPartitionCount = 4096;

struct Assignment {
  uint32_t partition_count = 1;
  std::vector<uint32_t> partitions;  // By neuron id; each is below partition_count.
};

// A layer's partitions are those that have one of its neurons. A partition without neurons counts
// for the input layer, so that every partition is in a stage.
model::LayerAssignment DeriveLayerAssignment(const Assignment& assignment,
                                             std::span<const model::LayerSettings> layers);

// Where a network directory keeps its assignment for `partition_count`.
std::filesystem::path GetAssignmentPath(const std::filesystem::path& directory,
                                        uint32_t partition_count);

// The format is that of gpmetis: line i + 1 holds the partition of neuron i.
std::string FormatAssignment(const Assignment& assignment);
// Errors name the file and the line.
StatusOr<Assignment> ReadAssignment(const std::filesystem::path& path, uint32_t neuron_count,
                                    uint32_t partition_count);

}  // namespace neurocut::plan
