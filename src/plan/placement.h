// The table of a cluster's partitions: their layers and replicas.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <vector>

#include "model/layer_assignment.h"

namespace neurocut::plan {

struct Placement {
  uint32_t partition_count() const { return assignment.partition_count; }
  uint32_t CountServers() const;

  model::LayerAssignment assignment;
  // Both by partition. A cost is the estimated work for one row, in visits; at least 1.
  std::vector<uint32_t> replica_counts;
  std::vector<uint32_t> costs;
};

// Consecutive partitions that hold the same layers.
struct PartitionRange {
  uint32_t first_partition = 0;
  std::vector<uint32_t> layers;
  std::vector<uint32_t> replica_counts;  // One for each partition.
};

std::vector<PartitionRange> ListPartitionRanges(const model::LayerAssignment& assignment,
                                                std::span<const uint32_t> replica_counts);

// Such as "0-1,4". `layers` ascends.
std::string FormatLayers(std::span<const uint32_t> layers);
// Such as "3", or "9-14" if the counts differ.
std::string FormatReplicaCounts(std::span<const uint32_t> replica_counts);
// Such as "partitions 0-21: layers 0-1, replicas 9".
std::string FormatPartitionRange(const PartitionRange& range);

}  // namespace neurocut::plan
