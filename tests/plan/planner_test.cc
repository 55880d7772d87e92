#include "plan/planner.h"

#include <gmock/gmock.h>

#include <cmath>

#include "base/files.h"
#include "base/random.h"
#include "engine/cell_store.h"
#include "model/load_network.h"
#include "plan/gateway_count.h"
#include "plan/layer_cut.h"
#include "plan/sizing.h"
#include "plan/stage_graph.h"
#include "tests/plan/model_profiles.h"
#include "tests/support/temporary_directory.h"

namespace neurocut::plan {
namespace {

using testing::Each;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr uint64_t kGigabyte = 1'000'000'000;

std::unique_ptr<model::Network> MakeStandIn(uint32_t dense_neuron_count) {
  std::string text = ReadWholeFile(EXAMPLES_DIRECTORY "/stand-in.toml").value();
  const std::string_view key = "dense_neurons = ";
  text.replace(text.find(key) + key.size(), 1, std::to_string(dense_neuron_count));
  return model::ParseGeneratedNetwork(text).value();
}

// One stage for each hidden layer.
ModelProfile MakeChain(const std::vector<double>& connection_counts) {
  ModelProfile profile{{{.size = {.neuron_count = 1}}}};
  for (uint32_t stage = 0; const double count : connection_counts) {
    profile.layers.push_back({{1, count, 0, 1}, stage++});
  }
  return profile;
}

std::vector<size_t> ListSliceCounts(const model::LayerAssignment& assignment) {
  std::vector<size_t> counts(assignment.layer_partitions.size());
  std::ranges::transform(assignment.layer_partitions, counts.begin(), std::ranges::size);
  return counts;
}

// "partitions x replicas", or the error.
std::string DescribeLayout(const StatusOr<Placement>& placement) {
  if (!placement.ok()) return std::string(GetMessage(placement.status()));
  return fmt::format("{} x {}", placement->partition_count(),
                     FormatReplicaCounts(placement->replica_counts));
}

TEST(PlannerTest, CutsTheStandInByLayer) {
  const auto network = MakeStandIn(0);
  const ModelProfile profile = ProfileNetwork(*network);
  EXPECT_THAT(ListSliceCounts(AssignLayers(profile, 6)), ElementsAre(3, 3, 2, 1));
  const Placement placement =
      PlanCluster(profile, 400, 4 * kGigabyte, {.partition_count = 40}).value();
  std::vector<std::string> lines;
  std::ranges::transform(ListPartitionRanges(placement.assignment, placement.replica_counts),
                         std::back_inserter(lines), FormatPartitionRange);
  EXPECT_THAT(lines, ElementsAre("partitions 0-21: layers 0-1, replicas 9",
                                 "partitions 22-34: layers 2, replicas 10-11",
                                 "partitions 35-39: layers 3, replicas 14"));
  EXPECT_EQ(placement.CountServers(), 400);
  EXPECT_EQ(StageGraph(network->settings(), placement.assignment).request_count(), 40);
  for (const ModelSize size : ListPartitionSizes(profile, placement.assignment)) {
    EXPECT_LT(size.connection_count, network->EstimateConnectionCount() / 36.0);
  }
}

TEST(PlannerTest, ADenseLayerJoinsTheFirstStage) {
  const auto network = MakeStandIn(32);
  const model::LayerAssignment assignment = AssignLayers(ProfileNetwork(*network), 40);
  EXPECT_EQ(assignment.layer_partitions.back(), assignment.layer_partitions.front());
  EXPECT_EQ(StageGraph(network->settings(), assignment).request_count(), 40);
}

TEST(PlannerTest, SlicesAHugeModelWithoutConnections) {
  const auto network =
      model::ParseGeneratedNetwork(
          "network = {neurons = 4_000_000_000, layer_shares = [1], dense_neurons = 0}")
          .value();
  EXPECT_THAT(ListSliceCounts(AssignLayers(ProfileNetwork(*network), 5)), ElementsAre(5));
}

TEST(PlannerTest, NoPartitionExceedsTheHiddenNeuronLimit) {
  // The parameters and the memory alone would allow one partition.
  const auto network = model::ParseGeneratedNetwork(
                           "network = {neurons = 1_000_000_000, layer_shares = [0.4, 0.3, 0.3], "
                           "fan_out = 1, dense_neurons = 0}")
                           .value();
  const ModelProfile profile = ProfileNetwork(*network);
  EXPECT_NEAR(profile.GetTotalSize().hidden_neuron_count, 6e8, 2);
  constexpr uint64_t kMemoryBytes = 999 * kGigabyte;
  for (const StatusOr<Placement>& placement :
       {PlanCluster(profile, 3, kMemoryBytes, {}), PlanCluster(profile, 24, kMemoryBytes, {}),
        PlanCluster(profile, 24, kMemoryBytes, {.partition_count = 3}),
        PlanLocalCluster(profile, {}, {}, kMemoryBytes, 2)}) {
    ASSERT_TRUE(placement.ok()) << DescribeLayout(placement);
    for (const ModelSize size : ListPartitionSizes(profile, placement->assignment)) {
      EXPECT_LE(size.hidden_neuron_count, engine::CellStore::kMaxHiddenNeuronCount);
    }
  }
  for (const StatusOr<Placement>& placement :
       {PlanCluster(profile, 2, kMemoryBytes, {}),
        PlanCluster(profile, 24, kMemoryBytes, {.partition_count = 2}),
        PlanCluster(profile, 24, kMemoryBytes, {.replica_count = 12}),
        PlanLocalCluster(profile, {}, {.partition_count = 2}, kMemoryBytes, 2)}) {
    EXPECT_THAT(DescribeLayout(placement), testing::AllOf(HasSubstr("at least 3 partitions, not 2"),
                                                          HasSubstr("hidden neurons")));
  }
}

TEST(PlannerTest, ADeepNetworkGetsRunsOfWholeLayers) {
  const model::LayerAssignment assignment = AssignLayers(MakeChain(std::vector(120, 1e6)), 4);
  EXPECT_THAT(ListSliceCounts(assignment), Each(1));
  EXPECT_EQ(FormatLayers(assignment.ListLayers(PartitionId(1))), "31-60");
}

TEST(PlannerTest, MinorStagesGetNoPartitionOfTheirOwn) {
  EXPECT_THAT(ListSliceCounts(AssignLayers(MakeChain({1e3, 1e8, 1e3}), 3)),
              ElementsAre(1, 1, 3, 1));
}

TEST(PlannerTest, AnyModelGetsAValidPlacementThatFitsAndUsesEveryServer) {
  Random random(1);
  for (int iteration = 0; iteration < 700; ++iteration) {
    std::vector<double> sizes(random.DrawBelow(iteration % 2 == 0 ? 5 : 200));
    for (double& count : sizes) count = std::pow(2, random.DrawBelow(33));
    const ModelProfile profile = MakeChain(sizes);
    const ModelSize size = profile.GetTotalSize();
    uint32_t server_count = 1 + random.DrawBelow(500);
    const uint64_t server_bytes = (1 + random.DrawBelow(64)) * kGigabyte;
    const auto fits_evenly = [&](uint32_t partition_count) {
      return partition_count > 0 && FitsServer(size / partition_count, size, server_bytes / 1.3);
    };
    if (iteration >= 500) {
      // Random counts rarely reach the boundary: just enough servers for two even replicas.
      uint32_t min_partition_count = 1;
      while (min_partition_count < 250 && !fits_evenly(min_partition_count)) ++min_partition_count;
      server_count = 2 * min_partition_count + random.DrawBelow(2);
    }
    const StatusOr<Placement> placement = PlanCluster(profile, server_count, server_bytes, {});
    ASSERT_EQ(placement.ok(), fits_evenly(server_count)) << iteration;
    if (!placement.ok()) continue;
    ASSERT_TRUE(placement->assignment.Validate(profile.layers.size()).ok());
    EXPECT_EQ(placement->CountServers(), server_count);
    // Only a layer cut that fits in no other way may cost slack, or half of the groups their third
    // replica. It never costs the second one.
    const uint32_t partition_count = placement->partition_count();
    const bool needs_slack = !FindLayerCut(profile, partition_count, server_bytes / 1.3) &&
                             FindLayerCut(profile, partition_count, server_bytes / 1.25);
    const double slack = needs_slack ? 1.25 : 1.3;
    for (const uint32_t replica_count : {2, 3}) {
      if (!fits_evenly(server_count / replica_count)) continue;
      const std::vector<uint32_t>& counts = placement->replica_counts;
      EXPECT_GE(std::ranges::min(counts), 2) << iteration;
      const size_t reduced_count = std::ranges::count(counts, replica_count - 1);
      EXPECT_LE(2 * reduced_count, counts.size());
      if (reduced_count == 0) continue;
      EXPECT_EQ(placement->assignment, FindLayerCut(profile, counts.size(), server_bytes / slack));
      EXPECT_FALSE(FindLayerCut(profile, counts.size() - 1, server_bytes / 1.25));
    }
    for (const ModelSize partition : ListPartitionSizes(profile, placement->assignment)) {
      EXPECT_GT(partition.neuron_count, 0);
      EXPECT_TRUE(FitsServer(partition, size, server_bytes / slack));
    }
  }
}

TEST(PlannerTest, AnAssignmentFileDecidesTheLayers) {
  const TemporaryDirectory directory;
  ModelProfile profile = MakeChain({1, 1});
  profile.path = directory.path();
  directory.WriteFile("assignment-3.txt", "2\n0\n2\n");
  const auto assignment = PlanCluster(profile, 3, kGigabyte, {3, 1}).value().assignment;
  EXPECT_THAT(assignment.ListLayers(PartitionId(0)), ElementsAre(1));
  EXPECT_THAT(assignment.ListLayers(PartitionId(1)), ElementsAre(0));
  EXPECT_THAT(assignment.ListLayers(PartitionId(2)), ElementsAre(0, 2));
}

class SizingTest : public testing::Test {
 protected:
  const ModelProfile small_ = MakeProfile(2e5, 1.5e7);
  const ModelProfile stand_in_ = MakeProfile(2e7, 1.5e9);
  const ModelProfile full_ = MakeProfile(2e9, 155e9);
};

TEST_F(SizingTest, ClusterTakesTheFewestPartitionsThatMemoryHolds) {
  EXPECT_EQ(DescribeLayout(PlanCluster(full_, 400, 64 * kGigabyte, {})), "41 x 8-13");
  EXPECT_EQ(DescribeLayout(PlanCluster(stand_in_, 40, 4 * kGigabyte, {})), "6 x 5-11");
  EXPECT_EQ(DescribeLayout(PlanCluster(small_, 24, 4 * kGigabyte, {})), "1 x 24");
  EXPECT_EQ(PlanCluster(small_, 960, 4 * kGigabyte, {}).value().partition_count(), 40);
  EXPECT_EQ(DescribeLayout(PlanCluster(stand_in_, 400, 4 * kGigabyte, {.replica_count = 3})),
            "133 x 3");
}

TEST_F(SizingTest, LayerCutUsesMemorySlackBeforeItCostsAReplica) {
  for (const uint32_t server_count : {68, 69, 70, 135, 136, 139, 140, 203, 204, 209, 210}) {
    const Placement placement = PlanCluster(full_, server_count, 32 * kGigabyte, {}).value();
    ASSERT_LE(CountPassRequests(full_, placement.assignment), 70) << server_count;
    EXPECT_GE(std::ranges::min(placement.replica_counts), server_count / 68) << server_count;
  }
}

TEST_F(SizingTest, FullNetworkOn136ServersIsCutByLayerWithTwoReplicas) {
  const StatusOr<Placement> placement = PlanCluster(full_, 136, 32 * kGigabyte, {});
  ASSERT_EQ(DescribeLayout(placement), "68 x 2");
  EXPECT_EQ(placement->assignment, FindLayerCut(full_, 68, 32 * kGigabyte / 1.25));
}

TEST_F(SizingTest, RequestedCountWithLittleSlackKeepsTheLayerCut) {
  for (uint32_t partition_count = 60; partition_count <= 70; ++partition_count) {
    const Placement placement =
        PlanCluster(full_, 2 * partition_count, 32 * kGigabyte, {.replica_count = 2}).value();
    EXPECT_EQ(CountPassRequests(full_, placement.assignment), partition_count);
  }
}

// Here the parameters of one partition are the limit, and they have no slack.
TEST_F(SizingTest, LayerCutMayCostTheThirdReplicaButNeverTheSecond) {
  EXPECT_EQ(DescribeLayout(PlanCluster(full_, 80, 64 * kGigabyte, {})), "40 x 2");
  EXPECT_EQ(DescribeLayout(PlanCluster(full_, 81, 64 * kGigabyte, {})), "40 x 2-3");
  EXPECT_EQ(DescribeLayout(PlanCluster(full_, 82, 64 * kGigabyte, {})), "41 x 2");
  EXPECT_EQ(DescribeLayout(PlanCluster(full_, 120, 64 * kGigabyte, {})), "41 x 2-3");
}

TEST_F(SizingTest, GatewayCountFollowsTheLoadTheRequestsAndTheCores) {
  const auto count_gateways = [&](const model::LayerAssignment& assignment, double multiple,
                                  uint32_t core_count) {
    return EstimateGatewayCount(stand_in_, assignment, {25'000 * multiple, 40'000 * multiple},
                                GatewayLinks::kNetwork, core_count);
  };
  const model::LayerAssignment layer_cut = AssignLayers(stand_in_, 40);
  const auto uniform = model::LayerAssignment::MakeUniform(4, 40);
  EXPECT_EQ(CountPassRequests(stand_in_, uniform), 120);
  EXPECT_EQ(CountPassRequests(stand_in_, AssignLayers(stand_in_, 2)), 2);
  EXPECT_EQ(count_gateways(layer_cut, 0, 3), 1);
  EXPECT_EQ(count_gateways(layer_cut, 1, 3), 5);
  EXPECT_EQ(count_gateways(layer_cut, 4, 3), 19);
  EXPECT_EQ(count_gateways(layer_cut, 4, 1), 21);
  EXPECT_EQ(count_gateways(uniform, 1, 3), 13);
}

TEST_F(SizingTest, EveryLayerIsSlicedIfOnlyThatFits) {
  const Placement placement = PlanCluster(full_, 400, 64 * kGigabyte, {40, 10}).value();
  EXPECT_THAT(ListSliceCounts(placement.assignment), Each(40));
}

TEST_F(SizingTest, ClusterRefusesWhatCannotFit) {
  EXPECT_THAT(DescribeLayout(PlanCluster(stand_in_, 3, 4 * kGigabyte, {})),
              HasSubstr("the smallest has 4.0 GB"));
  EXPECT_THAT(DescribeLayout(PlanCluster(full_, 30, 999 * kGigabyte, {})),
              HasSubstr("at least 40 partitions"));
  EXPECT_THAT(DescribeLayout(PlanCluster(small_, 5, kGigabyte, {2, 3})),
              HasSubstr("more than the 5 servers"));
}

TEST_F(SizingTest, LocalLayoutFollowsServersCoresAndMemory) {
  const auto choose_layout = [&](std::optional<uint32_t> server_count, LayoutRequest request,
                                 size_t core_count = 32) {
    return DescribeLayout(
        PlanLocalCluster(stand_in_, server_count, request, 64 * kGigabyte, core_count));
  };
  EXPECT_EQ(choose_layout({}, {}), "4 x 3");
  EXPECT_EQ(choose_layout({}, {}, 2), "1 x 3");
  EXPECT_EQ(choose_layout(21, {}), "7 x 3");
  EXPECT_EQ(choose_layout(4, {}), "2 x 2");
  EXPECT_EQ(choose_layout(400, {.replica_count = 1}), "400 x 1");
  EXPECT_EQ(choose_layout(8, {.partition_count = 8}), "8 x 1");
  EXPECT_EQ(choose_layout(7, {.partition_count = 3}), "3 x 2-3");
  EXPECT_THAT(choose_layout(2, {.partition_count = 3}), HasSubstr("that gives 3 partitions"));
  EXPECT_THAT(choose_layout(2, {.replica_count = 3}), HasSubstr("multiple of 3"));
  EXPECT_THAT(choose_layout({}, {.replica_count = 5}), HasSubstr("64.0 GB is available"));
}

}  // namespace
}  // namespace neurocut::plan
