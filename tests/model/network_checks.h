// Checks of the Network contract that hold for every implementation.
#pragma once

#include <gmock/gmock.h>

#include <algorithm>
#include <tuple>
#include <vector>

#include "model/network.h"
#include "model/slices.h"

namespace neurocut::model {

using EdgeList = std::vector<std::tuple<NeuronId, NeuronId, float>>;

// Also checks target order, edge direction, source_layers and has_outgoing_connections.
inline EdgeList ListEdges(const Network& network) {
  EdgeList edges;
  std::vector<Connection> connections;
  for (const LayerSettings& layer : network.settings().layers) {
    const size_t previous_count = edges.size();
    for (NeuronId source = layer.begin; source < layer.end; ++source) {
      network.GetConnections(source, connections);
      NeuronId lower_bound = layer.end;
      for (const auto& [target, weight] : connections) {
        EXPECT_TRUE(target >= lower_bound && target < network.settings().neuron_count());
        EXPECT_TRUE(MayConnectLayers(network.settings(), FindLayerIndex(network.settings(), source),
                                     FindLayerIndex(network.settings(), target)));
        lower_bound = target + 1;
        edges.emplace_back(source, target, weight);
      }
    }
    EXPECT_EQ(layer.has_outgoing_connections, edges.size() > previous_count);
  }
  return edges;
}

inline void AppendSliceEdges(const NetworkSlice& slice, uint32_t neuron_count, EdgeList& edges) {
  constexpr uint32_t kSourcesPerRead = 37;
  const size_t first_index = edges.size();
  SourceRows rows;
  for (NeuronId begin = 0; begin < neuron_count; begin += kSourcesPerRead) {
    ASSERT_TRUE(slice.ReadConnections(begin, begin + kSourcesPerRead, rows).ok());
    size_t offset = 0;
    for (size_t index = 0; index < rows.sources.size(); ++index) {
      ASSERT_GT(rows.connection_counts[index], 0U);
      for (uint32_t count = 0; count < rows.connection_counts[index]; ++count) {
        const Connection connection = rows.connections.at(offset++);
        ASSERT_TRUE(std::ranges::binary_search(slice.GetNeuronIds(), connection.target));
        edges.emplace_back(rows.sources[index], connection.target, connection.weight);
      }
    }
    ASSERT_EQ(offset, rows.connections.size());
  }
  EXPECT_TRUE(std::is_sorted(edges.begin() + first_index, edges.end()));
}

inline void ExpectSlicesCoverNetwork(const Network& network, const LayerAssignment& assignment) {
  const uint32_t partition_count = assignment.partition_count;
  const uint32_t neuron_count = network.settings().neuron_count();
  std::vector<int> owner_counts(neuron_count);
  EdgeList edges;
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    const auto slice = network.OpenSlice(PartitionId(partition), assignment).value();
    uint32_t index = 0;
    for (const NeuronId id : slice->GetNeuronIds()) {
      ++owner_counts.at(id);
      EXPECT_EQ(slice->GetNeuron(index++).output_weight, network.GetNeuron(id).output_weight);
    }
    AppendSliceEdges(*slice, neuron_count, edges);
  }
  EXPECT_THAT(owner_counts, testing::Each(1));
  std::ranges::sort(edges);
  EXPECT_TRUE(edges == ListEdges(network)) << "partition_count " << partition_count;
  EXPECT_FALSE(network.OpenSlice(PartitionId(partition_count), assignment).ok());
}

inline void ExpectSlicesCoverNetwork(const Network& network, uint32_t partition_count) {
  ExpectSlicesCoverNetwork(network, MakeUniformAssignment(network, partition_count));
}

}  // namespace neurocut::model
