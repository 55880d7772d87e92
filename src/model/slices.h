// Parts that the implementations of NetworkSlice share.
#pragma once

#include <cstdint>
#include <utility>
#include <vector>

#include "base/destination_bit.h"
#include "base/status.h"
#include "model/network.h"

namespace neurocut::model {

struct NeuronRange {
  NeuronId begin = 0;
  NeuronId end = 0;

  uint32_t size() const { return end - begin; }
  bool Contains(NeuronId neuron) const { return neuron - begin < size(); }
};

// Part `index` of `layer` cut into `count` consecutive ranges whose sizes differ by at most 1.
inline NeuronRange GetLayerPart(const LayerSettings& layer, uint32_t index, uint32_t count) {
  const auto get_boundary = [&](uint64_t part) {
    return static_cast<NeuronId>(layer.begin + (part * layer.size() + count - 1) / count);
  };
  return {get_boundary(index), get_boundary(uint64_t{index} + 1)};
}

// The index of the part that holds `neuron`: the inverse of GetLayerPart.
inline uint32_t FindLayerPart(const LayerSettings& layer, NeuronId neuron, uint32_t count) {
  return uint64_t{neuron - layer.begin} * count / layer.size();
}

// Requires `neuron` < settings.neuron_count().
inline uint32_t FindLayerIndex(const ModelSettings& settings, NeuronId neuron) {
  return std::ranges::upper_bound(settings.layers, neuron, {}, &LayerSettings::end) -
         settings.layers.begin();
}

// The partition of `neuron` when each layer is cut into equal ranges.
inline PartitionId FindDefaultPartition(const ModelSettings& settings, NeuronId neuron,
                                        const LayerAssignment& assignment) {
  const uint32_t layer_index = FindLayerIndex(settings, neuron);
  const std::vector<PartitionId>& partitions = assignment.layer_partitions[layer_index];
  return partitions[FindLayerPart(settings.layers[layer_index], neuron, partitions.size())];
}

// The inverse of FindDefaultPartition: by layer, the neurons of `partition`.
inline std::vector<NeuronRange> ListDefaultRanges(const ModelSettings& settings,
                                                  PartitionId partition,
                                                  const LayerAssignment& assignment) {
  std::vector<NeuronRange> ranges(settings.layers.size());
  for (size_t index = 0; index < ranges.size(); ++index) {
    const std::vector<PartitionId>& partitions = assignment.layer_partitions[index];
    const auto found = std::ranges::find(partitions, partition);
    if (found == partitions.end()) continue;
    ranges[index] =
        GetLayerPart(settings.layers[index], found - partitions.begin(), partitions.size());
  }
  return ranges;
}

inline Status CheckPartition(const ModelSettings& settings, PartitionId partition,
                             const LayerAssignment& assignment) {
  RETURN_IF_ERROR(assignment.Validate(settings.layers.size()));
  if (partition.value() < assignment.partition_count) return OkStatus();
  return MakeError(StatusCode::kInvalidArgument, "partition {} is not below partition_count {}",
                   partition.value(), assignment.partition_count);
}

// A slice that lists its neurons and takes their parameters from the network.
class ListedSlice : public NetworkSlice {
 public:
  ListedSlice(const Network& network, std::vector<NeuronId> neuron_ids)
      : network_(network), neuron_ids_(std::move(neuron_ids)) {}

  std::span<const NeuronId> GetNeuronIds() const final { return neuron_ids_; }
  NeuronParameters GetNeuron(uint32_t index) const final {
    return network_.GetNeuron(neuron_ids_[index]);
  }

  uint64_t GetDestinations(uint32_t index) const final {
    std::vector<Connection> connections;
    network_.GetConnections(neuron_ids_[index], connections);
    uint64_t destinations = 0;
    for (const Connection& connection : connections) {
      destinations |= GetDestinationBit(FindPartition(connection.target));
    }
    return destinations;
  }

  Status ReadConnections(NeuronId begin, NeuronId end, SourceRows& rows) const final {
    rows.sources.clear();
    rows.connection_counts.clear();
    rows.connections.clear();
    AppendRows({begin, std::max(begin, std::min(end, network_.settings().neuron_count()))}, rows);
    return OkStatus();
  }

 protected:
  const ModelSettings& settings() const { return network_.settings(); }
  virtual PartitionId FindPartition(NeuronId neuron) const = 0;
  // Every id of `sources` is a neuron of the network.
  virtual void AppendRows(NeuronRange sources, SourceRows& rows) const = 0;

  // Ends the row of `source`, which starts at rows.connections[row_offset] and may be empty.
  static void FinishRow(NeuronId source, size_t row_offset, SourceRows& rows) {
    if (rows.connections.size() == row_offset) return;
    rows.sources.push_back(source);
    rows.connection_counts.push_back(rows.connections.size() - row_offset);
  }

 private:
  const Network& network_;
  std::vector<NeuronId> neuron_ids_;
};

}  // namespace neurocut::model
