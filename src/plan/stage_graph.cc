#include "plan/stage_graph.h"

#include <algorithm>
#include <bit>
#include <functional>
#include <map>
#include <utility>

#include "base/destination_bit.h"
#include "base/status.h"

namespace neurocut::plan {
namespace {

// With fewer, most inputs have a connection into most of the partitions.
constexpr size_t kMinFilteredFirstStagePartitions = 16;

std::vector<uint32_t> ListSourceLayers(const model::ModelSettings& settings, uint32_t layer_index) {
  if (layer_index == 0) return {0};
  if (const auto& known_layers = settings.layers[layer_index].source_layers) return *known_layers;
  std::vector<uint32_t> layers;
  for (uint32_t index = 0; index < layer_index; ++index) {
    if (settings.layers[index].has_outgoing_connections) layers.push_back(index);
  }
  return layers;
}

void ChooseInputDestinations(LayerRoute& route, std::span<const PartitionId> first_stage) {
  if (std::popcount(route.destinations) < kMinFilteredInputReaders) {
    route.destinations = 0;
  } else if (first_stage.size() >= kMinFilteredFirstStagePartitions) {
    route.has_first_stage_destinations = true;
    for (const PartitionId partition : first_stage) {
      route.destinations |= GetDestinationBit(partition);
    }
  }
}

void ChooseDestinationShift(LayerRoute& route) {
  route.destination_width = std::bit_width(route.destinations);
  for (int shift = 1; shift < 64; ++shift) {
    const uint32_t width = std::bit_width(std::rotr(route.destinations, shift));
    if (width >= route.destination_width) continue;
    route.destination_shift = shift;
    route.destination_width = width;
  }
}

}  // namespace

StageGraph::StageGraph(const model::ModelSettings& settings, model::LayerAssignment assignment)
    : settings_(&settings), assignment_(std::move(assignment)) {
  NEUROCUT_CHECK(assignment_.layer_partitions.size() == settings.layers.size());
  std::vector<std::vector<uint32_t>> stage_layers;
  for (uint32_t index = 0; index < settings.layers.size(); ++index) {
    AddRoute(index);
    if (routes_[index].stage_index == stage_layers.size()) stage_layers.emplace_back();
    stage_layers[routes_[index].stage_index].push_back(index);
  }
  for (const std::vector<uint32_t>& layers : stage_layers) AddStage(layers);
  ChooseInputDestinations(routes_[0], GetPartitions(0));
  for (LayerRoute& route : routes_) ChooseDestinationShift(route);
  for (uint32_t index = 0; index < routes_.size(); ++index) {
    stages_[routes_[index].last_reader_stage].last_read_layers.push_back(index);
  }
}

void StageGraph::AddRoute(uint32_t layer_index) {
  const model::LayerSettings& layer = settings_->layers[layer_index];
  const std::vector<PartitionId>& partitions = assignment_.layer_partitions[layer_index];
  NEUROCUT_CHECK(!partitions.empty() && partitions.back().value() < assignment_.partition_count);
  NEUROCUT_CHECK(std::ranges::adjacent_find(partitions, std::greater_equal()) == partitions.end());
  has_exact_source_layers_ &= layer_index == 0 || layer.source_layers.has_value();

  LayerRoute& route = routes_.emplace_back();
  route.source_layers = ListSourceLayers(*settings_, layer_index);
  route.is_limited_by_router =
      partitions.size() > 1 && layer.max_active > 0 && layer.max_active < layer.size();
  for (const uint32_t source : route.source_layers) {
    if (source == 0) continue;
    NEUROCUT_CHECK(source < layer_index);
    const bool is_local =
        partitions.size() == 1 && assignment_.layer_partitions[source] == partitions;
    route.stage_index =
        std::max(route.stage_index, routes_[source].stage_index + (is_local ? 0 : 1));
  }
  route.last_local_reader = layer_index;
  route.last_reader_stage = route.stage_index;

  uint64_t destinations = 0;
  for (const PartitionId partition : partitions) destinations |= GetDestinationBit(partition);
  for (const uint32_t source : route.source_layers) {
    LayerRoute& source_route = routes_[source];
    source_route.last_reader_stage = std::max(source_route.last_reader_stage, route.stage_index);
    if (source_route.stage_index != route.stage_index) {
      source_route.destinations |= destinations;
    } else if (source > 0) {
      source_route.last_local_reader = layer_index;
    }
  }
}

void StageGraph::AddStage(std::span<const uint32_t> layers) {
  std::map<PartitionId, std::vector<uint32_t>> partition_layers;
  for (const uint32_t layer : layers) {
    for (const PartitionId partition : assignment_.layer_partitions[layer]) {
      partition_layers[partition].push_back(layer);
    }
  }
  const uint32_t stage_index = stages_.size();
  Stage& stage = stages_.emplace_back();
  stage.layers.assign(layers.begin(), layers.end());
  for (const auto& [partition, own_layers] : partition_layers) {
    const auto task = std::ranges::find(stage.tasks, own_layers, &StageTask::layers);
    stage.partitions.push_back(partition);
    stage.task_indices.push_back(task - stage.tasks.begin());
    if (task == stage.tasks.end()) stage.tasks.push_back({.layers = own_layers});
  }
  for (auto& [own_layers, received_layers] : stage.tasks) {
    for (const uint32_t layer : own_layers) {
      std::ranges::copy_if(routes_[layer].source_layers, std::back_inserter(received_layers),
                           [&](uint32_t source) {
                             return source == 0 || routes_[source].stage_index < stage_index;
                           });
    }
    std::ranges::sort(received_layers);
    received_layers.erase(std::ranges::unique(received_layers).begin(), received_layers.end());
  }
}

uint32_t StageGraph::request_count() const {
  uint32_t count = 0;
  for (const Stage& stage : stages_) count += stage.partitions.size();
  return count;
}

std::optional<size_t> StageGraph::FindPartition(uint32_t stage_index, PartitionId partition) const {
  const std::span<const PartitionId> partitions = GetPartitions(stage_index);
  const auto found = std::ranges::lower_bound(partitions, partition);
  if (found == partitions.end() || *found != partition) return std::nullopt;
  return found - partitions.begin();
}

const StageTask& StageGraph::GetTask(uint32_t stage_index, PartitionId partition) const {
  const std::optional<size_t> position = FindPartition(stage_index, partition);
  NEUROCUT_CHECK(position.has_value());
  const Stage& stage = stages_[stage_index];
  return stage.tasks[stage.task_indices[*position]];
}

}  // namespace neurocut::plan
