#include "plan/stage_graph.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/load_network.h"
#include "model/source_layers.h"

namespace neurocut::plan {
namespace {

using testing::ElementsAre;

// Each layer is on the partitions [first, second).
model::LayerAssignment MakeAssignment(const std::vector<std::pair<uint32_t, uint32_t>>& ranges) {
  model::LayerAssignment assignment;
  for (const auto& [begin, end] : ranges) {
    std::vector<PartitionId>& partitions = assignment.layer_partitions.emplace_back();
    for (uint32_t index = begin; index < end; ++index) partitions.emplace_back(index);
    assignment.partition_count = std::max(assignment.partition_count, end);
  }
  return assignment;
}

model::ModelSettings MakeChainSettings(uint32_t layer_count) {
  model::ModelSettings settings;
  for (uint32_t index = 0; index < layer_count; ++index) {
    settings.layers.push_back({.begin = 10 * index, .end = 10 * (index + 1)});
  }
  model::ClearSourceLayers(settings);
  for (uint32_t index = 1; index < layer_count; ++index)
    model::AddSourceLayer(index - 1, index, settings);
  return settings;
}

// Three sparse hidden layers with skip connections, and a dense layer.
class GeneratedStageGraphTest : public testing::Test {
 protected:
  std::unique_ptr<model::Network> network_ =
      model::ParseGeneratedNetwork("network.neurons = 5000").value();
  const model::ModelSettings& settings_ = network_->settings();
};

TEST_F(GeneratedStageGraphTest, GivesAPartitionOnlyTheLayersThatFeedIt) {
  const StageGraph graph(settings_, MakeAssignment({{0, 3}, {0, 3}, {3, 5}, {5, 6}, {1, 2}}));
  EXPECT_EQ(graph.stage_count(), 3);
  EXPECT_EQ(graph.request_count(), 6);
  EXPECT_THAT(graph.GetTask(0, PartitionId(0)).layers, ElementsAre(0, 1));
  EXPECT_THAT(graph.GetTask(0, PartitionId(1)).layers, ElementsAre(0, 1, 4));
  EXPECT_THAT(graph.GetTask(1, PartitionId(3)).received_layers, ElementsAre(0, 1));
  EXPECT_THAT(graph.GetTask(2, PartitionId(5)).received_layers, ElementsAre(1, 2));
  EXPECT_EQ(graph.GetRoute(1).destinations, 0b111000);
  EXPECT_EQ(graph.GetRoute(2).destinations, 0b100000);
  EXPECT_FALSE(graph.GetRoute(3).is_returned());
  EXPECT_FALSE(graph.FindPartition(1, PartitionId(5)));
}

TEST_F(GeneratedStageGraphTest, FiltersInputsOnlyForManyLaterReaders) {
  const auto are_inputs_returned = [&](uint32_t end) {
    return StageGraph(settings_, MakeAssignment({{0, 1}, {0, 1}, {1, end}, {0, 20}, {0, 20}}))
        .GetRoute(0)
        .is_returned();
  };
  EXPECT_FALSE(are_inputs_returned(8));
  EXPECT_TRUE(are_inputs_returned(9));
}

TEST_F(GeneratedStageGraphTest, PutsTheDenseLayerOfAUniformAssignmentInTheFirstStage) {
  const StageGraph graph(settings_, model::LayerAssignment::MakeUniform(5, 4));
  EXPECT_EQ(graph.request_count(), 12);
  EXPECT_THAT(graph.GetTask(0, PartitionId(3)).layers, ElementsAre(0, 1, 4));
}

TEST_F(GeneratedStageGraphTest, HasOneStageForOnePartition) {
  const StageGraph graph(settings_, model::LayerAssignment::MakeUniform(5, 1));
  EXPECT_EQ(graph.request_count(), 1);
  EXPECT_THAT(graph.GetTask(0, PartitionId(0)).received_layers, ElementsAre(0));
  for (uint32_t layer = 0; layer < 5; ++layer) EXPECT_FALSE(graph.GetRoute(layer).is_returned());
}

TEST(StageGraphTest, RunsConsecutiveLayersOfOnePartitionInOneRequest) {
  const model::ModelSettings settings = MakeChainSettings(120);
  std::vector<std::pair<uint32_t, uint32_t>> ranges(120);
  for (uint32_t layer = 0; layer < 120; ++layer) ranges[layer] = {layer / 30, layer / 30 + 1};
  const StageGraph graph(settings, MakeAssignment(ranges));
  EXPECT_EQ(graph.request_count(), 4);
  EXPECT_THAT(graph.GetTask(2, PartitionId(2)).received_layers, ElementsAre(59));
  EXPECT_FALSE(graph.GetRoute(58).is_returned());
}

TEST(StageGraphTest, LetsTheRouterLimitOnlyALayerOfSeveralPartitions) {
  model::ModelSettings settings = MakeChainSettings(4);
  settings.layers[1].max_active = settings.layers[2].max_active = 9;
  settings.layers[3].max_active = 10;
  const StageGraph graph(settings, MakeAssignment({{0, 1}, {0, 1}, {0, 2}, {0, 2}}));
  EXPECT_FALSE(graph.GetRoute(1).is_limited_by_router);
  EXPECT_TRUE(graph.GetRoute(2).is_limited_by_router);
  EXPECT_FALSE(graph.GetRoute(3).is_limited_by_router);
}

TEST(StageGraphTest, RotatesDestinationsThatWrapAround) {
  const model::ModelSettings settings = MakeChainSettings(3);
  const StageGraph graph(settings, MakeAssignment({{0, 60}, {0, 60}, {60, 70}}));
  EXPECT_EQ(graph.GetRoute(1).destination_shift, 60);
  EXPECT_EQ(graph.GetRoute(1).destination_width, 10);
}

TEST(StageGraphTest, AssumesEveryEarlierSourceLayerIfTheyAreNotKnown) {
  model::ModelSettings settings = MakeChainSettings(5);
  settings.layers[4].source_layers.reset();
  settings.layers[3].has_outgoing_connections = false;
  const StageGraph graph(settings, model::LayerAssignment::MakeUniform(5, 2));
  EXPECT_FALSE(graph.has_exact_source_layers());
  EXPECT_THAT(graph.GetRoute(4).source_layers, ElementsAre(0, 1, 2));
  EXPECT_EQ(graph.stage_count(), 3);
}

}  // namespace
}  // namespace neurocut::plan
