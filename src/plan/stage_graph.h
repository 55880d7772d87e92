#pragma once

#include <cstdint>
#include <optional>
#include <span>
#include <vector>

#include "base/ids.h"
#include "model/layer_assignment.h"
#include "model/settings.h"

namespace neurocut::plan {

// Where one layer's sources come from, and where its activations go.
struct LayerRoute {
  // Whether replies have the layer's activations.
  bool is_returned() const { return destinations != 0 || is_limited_by_router; }

  uint32_t stage_index = 0;
  // Ascending. The input layer is its own source. Where the settings do not list the source layers,
  // these are all earlier layers with outgoing connections.
  std::vector<uint32_t> source_layers;
  // The last layer of its own stage that reads it, or else the layer itself.
  uint32_t last_local_reader = 0;
  uint32_t last_reader_stage = 0;
  // The GetDestinationBit of each partition that reads it in a later stage, or 0 for inputs that
  // are not filtered. Rotated right by `destination_shift`, they fit into `destination_width` bits.
  uint64_t destinations = 0;
  int destination_shift = 0;
  uint32_t destination_width = 0;
  // Only of the inputs: `destinations` also has the first stage's partitions, so that a router can
  // filter the inputs of its later passes.
  bool has_first_stage_destinations = false;
  // Whether max_active can bind, and no single partition has all the candidates.
  bool is_limited_by_router = false;
};

// What one request asks of a partition. Both lists ascend.
struct StageTask {
  std::vector<uint32_t> layers;
  // The source layers that come with the request: the inputs, and layers of earlier stages.
  std::vector<uint32_t> received_layers;
};

// The order in which a pass visits the partitions. Immutable, and equal on every node.
//
// Each layer is in the earliest stage that has its sources. Every stage has the inputs, and a
// hidden layer is available to the later stages. If it is wholly in one partition, it is also
// available to the layers of its own stage that are wholly in that partition.
class StageGraph {
 public:
  // `settings` must outlive it.
  StageGraph(const model::ModelSettings& settings, model::LayerAssignment assignment);

  const model::ModelSettings& settings() const { return *settings_; }
  const model::LayerAssignment& assignment() const { return assignment_; }
  uint32_t stage_count() const { return stages_.size(); }
  // Not empty, and ascending.
  std::span<const PartitionId> GetPartitions(uint32_t stage_index) const {
    return stages_[stage_index].partitions;
  }
  // Of a scoring pass: the sum of the stages' partition counts.
  uint32_t request_count() const;

  std::span<const uint32_t> GetLayers(uint32_t stage_index) const {
    return stages_[stage_index].layers;
  }
  // The layers whose last_reader_stage this is.
  std::span<const uint32_t> GetLastReadLayers(uint32_t stage_index) const {
    return stages_[stage_index].last_read_layers;
  }
  const LayerRoute& GetRoute(uint32_t layer_index) const { return routes_[layer_index]; }
  // The position of `partition` in GetPartitions(stage_index).
  std::optional<size_t> FindPartition(uint32_t stage_index, PartitionId partition) const;
  // Requires that `partition` is in the stage.
  const StageTask& GetTask(uint32_t stage_index, PartitionId partition) const;
  // Whether the settings list the source layers of every hidden layer.
  bool has_exact_source_layers() const { return has_exact_source_layers_; }

 private:
  struct Stage {
    std::vector<uint32_t> layers;
    std::vector<uint32_t> last_read_layers;
    std::vector<PartitionId> partitions;
    std::vector<uint32_t> task_indices;  // One for each partition.
    std::vector<StageTask> tasks;        // Distinct.
  };

  void AddRoute(uint32_t layer_index);
  void AddStage(std::span<const uint32_t> layers);

  const model::ModelSettings* settings_;
  model::LayerAssignment assignment_;
  std::vector<LayerRoute> routes_;
  std::vector<Stage> stages_;
  bool has_exact_source_layers_ = true;
};

}  // namespace neurocut::plan
