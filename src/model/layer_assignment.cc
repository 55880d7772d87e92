#include "model/layer_assignment.h"

#include <functional>

namespace neurocut::model {

Status LayerAssignment::Validate(size_t layer_count) const {
  if (layer_partitions.size() != layer_count) {
    return MakeError(StatusCode::kInvalidArgument,
                     "the placement has {} layers, but the model has {}", layer_partitions.size(),
                     layer_count);
  }
  for (size_t index = 0; index < layer_count; ++index) {
    const std::vector<PartitionId>& partitions = layer_partitions[index];
    if (partitions.empty()) {
      return MakeError(StatusCode::kInvalidArgument, "no partition holds layer {}", index);
    }
    if (partitions.back().value() >= partition_count ||
        std::ranges::adjacent_find(partitions, std::greater_equal()) != partitions.end()) {
      return MakeError(StatusCode::kInvalidArgument,
                       "the partitions of layer {} must ascend strictly and be below {}", index,
                       partition_count);
    }
  }
  return OkStatus();
}

std::vector<uint32_t> LayerAssignment::ListLayers(PartitionId partition) const {
  std::vector<uint32_t> layers;
  for (uint32_t index = 0; index < layer_partitions.size(); ++index) {
    if (HasLayer(partition, index)) layers.push_back(index);
  }
  return layers;
}

}  // namespace neurocut::model
