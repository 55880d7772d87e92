// Which partitions hold each layer.
#pragma once

#include <algorithm>
#include <cstdint>
#include <vector>

#include "base/ids.h"
#include "base/status.h"

namespace neurocut::model {

// A generated network cuts each layer into equal consecutive ranges, one for each of its
// partitions. A stored network's own assignment may put a layer's neurons on any of them.
struct LayerAssignment {
  // A slice of every layer on every partition.
  static LayerAssignment MakeUniform(size_t layer_count, uint32_t partition_count) {
    std::vector<PartitionId> partitions(partition_count);
    for (uint32_t index = 0; index < partition_count; ++index) {
      partitions[index] = PartitionId(index);
    }
    return {partition_count, {layer_count, partitions}};
  }

  // Fails with kInvalidArgument unless the fields are valid for a model of `layer_count` layers.
  Status Validate(size_t layer_count) const;

  bool HasLayer(PartitionId partition, size_t layer_index) const {
    return std::ranges::binary_search(layer_partitions[layer_index], partition);
  }
  std::vector<uint32_t> ListLayers(PartitionId partition) const;

  bool operator==(const LayerAssignment&) const = default;

  uint32_t partition_count = 1;
  // For each layer, the input layer included: not empty, and ascending.
  std::vector<std::vector<PartitionId>> layer_partitions;
};

}  // namespace neurocut::model
