#include <gmock/gmock.h>

#include <numeric>
#include <random>
#include <set>

#include "model/directory/destination_file.h"
#include "model/directory/part_file.h"
#include "model/load_network.h"
#include "plan/layer_cut.h"
#include "plan/partitioner/partitioned_directory.h"
#include "plan/partitioner/partitioner.h"
#include "plan/partitioner/quality.h"
#include "plan/partitioner/refinement.h"
#include "reference/reference.h"
#include "tests/model/network_checks.h"
#include "tests/support/random_network.h"
#include "tests/support/temporary_directory.h"

namespace neurocut::plan {
namespace {

using testing::HasSubstr;

// 16 communities, with the ids shuffled inside each layer. Its slices are the planted partitions.
std::unique_ptr<model::Network> MakeShuffledNetwork() {
  const auto original = model::ParseGeneratedNetwork(R"([network]
      neurons = 24_000
      layer_shares = [2, 1, 1]
      fan_out = 30
      communities = 16
      hub_share = 0
      dense_neurons = 0)")
                            .value();
  ExplicitNetworkData data{.settings = original->settings()};
  std::vector<model::NeuronId> new_ids(data.settings.neuron_count());
  std::iota(new_ids.begin(), new_ids.end(), 0);
  data.assignment.resize(new_ids.size());
  std::mt19937 random(1);
  for (const model::LayerSettings& layer : data.settings.layers) {
    std::shuffle(new_ids.begin() + layer.begin, new_ids.begin() + layer.end, random);
    for (model::NeuronId id = layer.begin; id < layer.end; ++id) {
      data.assignment[new_ids[id]] = model::FindLayerPart(layer, id, 4);
    }
  }
  for (const auto& [source, target, weight] : model::ListEdges(*original)) {
    data.edges.push_back({new_ids[source], new_ids[target], weight});
  }
  return CreateExplicitNetwork(std::move(data)).value();
}

Assignment GetSliceAssignment(const model::Network& network, const model::LayerAssignment& layers) {
  const uint32_t partition_count = layers.partition_count;
  Assignment assignment{partition_count, std::vector(network.settings().neuron_count(), 0U)};
  for (uint32_t partition = 0; partition < partition_count; ++partition) {
    const auto slice = network.OpenSlice(PartitionId(partition), layers).value();
    for (const model::NeuronId id : slice->GetNeuronIds()) assignment.partitions[id] = partition;
  }
  return assignment;
}

class PartitionTest : public testing::Test {
 protected:
  AssignmentQuality Measure(const model::Network& network, const Assignment& assignment,
                            std::span<const float> activity = {}) {
    return MeasureAssignment(network, assignment, activity, threads).value();
  }

  ThreadPool threads{3};
  // Results do not vary with one thread.
  ThreadPool one_thread{1};
  TemporaryDirectory directory;
};

TEST_F(PartitionTest, MeasuresAKnownAssignment) {
  const auto network =
      CreateExplicitNetwork({.settings = {.layers = {{.end = 2}, {.begin = 2, .end = 5}}},
                             .edges = {{0, 2, 1}, {0, 3, 1}, {0, 4, 1}, {1, 3, 1}}})
          .value();
  const Assignment assignment{2, {0, 1, 0, 1, 1}};
  EXPECT_THAT(Measure(*network, assignment), testing::FieldsAre(4, 0.5, 1, 0.5, 0.5));
  EXPECT_THAT(Measure(*network, assignment, std::vector<float>{0, 0.5, 0, 0, 0}),
              testing::FieldsAre(0.5, 0, 0, 1, 1));
}

TEST_F(PartitionTest, GraphListsEveryNeighborInBothDirections) {
  const auto network = MakeShuffledNetwork();
  const auto graph = NeuronGraph::Build(*network, {}, directory.path(), threads).value();
  std::vector<std::multiset<model::NeuronId>> expected(graph.neuron_count());
  for (const auto& [source, target, weight] : model::ListEdges(*network)) {
    expected[source].insert(target);
    expected[target].insert(source);
  }
  std::vector<std::multiset<model::NeuronId>> neighbors(graph.neuron_count());
  ASSERT_TRUE(graph
                  .VisitNeurons([&](const Neighborhood& row) {
                    neighbors[row.neuron].insert(row.sources.begin(), row.sources.end());
                    neighbors[row.neuron].insert(row.targets.begin(), row.targets.end());
                  })
                  .ok());
  EXPECT_TRUE(neighbors == expected);
  EXPECT_TRUE(std::filesystem::is_empty(directory.path()));
}

TEST_F(PartitionTest, RecoversPlantedCommunitiesWithAndWithoutCoarsening) {
  const auto network = MakeShuffledNetwork();
  const AssignmentQuality planted =
      Measure(*network, GetSliceAssignment(*network, MakeUniformAssignment(*network, 4)));
  for (const uint64_t in_memory_count : {50'000, 10'000'000}) {
    const PartitionOptions options{.in_memory_connection_count = in_memory_count};
    const auto quality =
        Measure(*network,
                PartitionNetwork(*network, MakeUniformAssignment(*network, 4), options, one_thread)
                    .value());
    EXPECT_LT(quality.crossing_share, 1.1 * planted.crossing_share) << in_memory_count;
    EXPECT_LT(quality.layer_imbalance, 0.05);
  }
}

TEST_F(PartitionTest, RecoversPlantedCommunitiesWithinALayerCut) {
  const auto network = MakeShuffledNetwork();
  model::LayerAssignment layers = MakeUniformAssignment(*network, 4);
  layers.partition_count = 8;
  for (PartitionId& id : layers.layer_partitions[2]) id = PartitionId(id.value() + 4);
  const Assignment assignment = PartitionNetwork(*network, layers, {}, one_thread).value();
  EXPECT_EQ(DeriveLayerAssignment(assignment, network->settings().layers), layers);
  const AssignmentQuality planted = Measure(*network, GetSliceAssignment(*network, layers));
  EXPECT_LT(Measure(*network, assignment).remote_pair_count, 1.05 * planted.remote_pair_count);
  EXPECT_LT(Measure(*network, assignment).layer_imbalance, 0.05);
}

TEST_F(PartitionTest, LayerCutsCoverAGeneratedNetwork) {
  const auto network =
      model::ParseGeneratedNetwork("network = {neurons = 3000, fan_out = 20}").value();
  for (const uint32_t partition_count : {2, 3, 6, 70}) {
    model::ExpectSlicesCoverNetwork(*network,
                                    AssignLayers(ProfileNetwork(*network), partition_count));
  }
}

TEST_F(PartitionTest, RefinementBalancesEachLayerAndThenLowersThePairs) {
  const auto network = MakeShuffledNetwork();
  const auto graph = NeuronGraph::Build(*network, {}, directory.path(), one_thread).value();
  Assignment assignment{8, std::vector(graph.neuron_count(), 0U)};
  ASSERT_TRUE(RefineCrossings(graph, 0.04, assignment).ok());
  const AssignmentQuality balanced = Measure(*network, assignment);
  EXPECT_LT(balanced.layer_imbalance, 0.05);
  ASSERT_TRUE(RefinePairs(graph, 0.04, assignment).ok());
  EXPECT_LT(Measure(*network, assignment).remote_pair_count, balanced.remote_pair_count);
  EXPECT_LT(Measure(*network, assignment).layer_imbalance, 0.05);
}

TEST_F(PartitionTest, ActivityLowersTheCostOfVisitedConnections) {
  const auto network = MakeShuffledNetwork();
  Random random(1);
  const std::vector batches = {MakeRandomRows(network->settings(), 20, random)};
  const std::vector<float> activity =
      reference::Reference(*network, threads).MeasureNeuronActivity(batches);
  const auto measure_visited = [&](std::span<const float> weights) {
    const PartitionOptions options{.activity = weights};
    return Measure(
        *network,
        PartitionNetwork(*network, MakeUniformAssignment(*network, 4), options, one_thread).value(),
        activity);
  };
  const AssignmentQuality weighted = measure_visited(activity);
  EXPECT_LT(weighted.crossing_share, 0.5 * measure_visited({}).crossing_share);
  double visit_count = 0;
  for (const auto& row : reference::Reference(*network, threads).Score(batches[0].rows))
    visit_count += row.visit_count;
  EXPECT_NEAR(weighted.connection_count, visit_count / 20, 0.01);
}

TEST_F(PartitionTest, PartitionedDirectoryHoldsAnyNetwork) {
  for (uint64_t seed = 0; seed < 40; ++seed) {
    const auto network = MakeRandomNetwork(seed, {.max_layer_count = 12, .max_layer_size = 40});
    const uint32_t partition_count = std::array{1, 2, 3, 17}[seed % 4];
    const model::LayerAssignment layers =
        seed % 8 < 4 ? MakeUniformAssignment(*network, partition_count)
                     : AssignLayers(ProfileNetwork(*network), partition_count);
    const PartitionOptions options{.in_memory_connection_count = seed % 3 == 0 ? 10U : 10'000U};
    const Assignment assignment = PartitionNetwork(*network, layers, options, threads).value();
    const TemporaryDirectory output;
    ASSERT_TRUE(WritePartitionedDirectory(*network, assignment, output.path(), threads).ok());
    const auto loaded = model::LoadNetwork(output.path()).value();
    EXPECT_EQ(GetSliceAssignment(*loaded, layers).partitions, assignment.partitions);
    EXPECT_EQ(reference::Reference(*loaded, threads).GetDigest(),
              reference::Reference(*network, threads).GetDigest());
    model::ExpectSlicesCoverNetwork(*loaded, layers);
  }
}

TEST_F(PartitionTest, ASliceNeedsOnlyItsOwnPartAndRefusesAnother) {
  const auto network = MakeShuffledNetwork();
  ASSERT_TRUE(WritePartitionedDirectory(
                  *network, GetSliceAssignment(*network, MakeUniformAssignment(*network, 3)),
                  directory.path(), threads)
                  .ok());
  std::filesystem::rename(model::GetPartPath(directory.path(), 0),
                          model::GetPartPath(directory.path(), 2));
  const auto loaded =
      model::LoadNetwork(directory.path(), model::ParameterAccess::kSlicesOnly).value();
  EXPECT_EQ(loaded->OpenSlice(PartitionId(0), MakeUniformAssignment(*loaded, 3)).status().code(),
            StatusCode::kNotFound);
  EXPECT_TRUE(loaded->OpenSlice(PartitionId(1), MakeUniformAssignment(*loaded, 3)).ok());
  EXPECT_EQ(loaded->OpenSlice(PartitionId(2), MakeUniformAssignment(*loaded, 3)).status().code(),
            StatusCode::kDataLoss);
}

TEST_F(PartitionTest, StoredSlicesHaveExactDestinationsAndRefuseDamagedOnes) {
  constexpr uint32_t kPartitionCount = 70;
  const auto network = MakeShuffledNetwork();
  Assignment assignment{kPartitionCount, std::vector(network->settings().neuron_count(), 0U)};
  Random random(1);
  for (uint32_t& partition : assignment.partitions) partition = random.DrawBelow(kPartitionCount);
  std::vector<uint64_t> expected_destinations(assignment.partitions.size());
  for (const auto& [source, target, weight] : model::ListEdges(*network)) {
    expected_destinations[source] |= uint64_t{1} << assignment.partitions[target] % 64;
  }
  ASSERT_TRUE(WritePartitionedDirectory(*network, assignment, directory.path(), threads).ok());
  const auto loaded =
      model::LoadNetwork(directory.path(), model::ParameterAccess::kSlicesOnly).value();
  std::vector<uint64_t> destinations(assignment.partitions.size());
  for (uint32_t partition = 0; partition < kPartitionCount; ++partition) {
    const auto slice =
        loaded->OpenSlice(PartitionId(partition), MakeUniformAssignment(*loaded, kPartitionCount))
            .value();
    uint32_t index = 0;
    for (const model::NeuronId id : slice->GetNeuronIds())
      destinations[id] = slice->GetDestinations(index++);
  }
  EXPECT_TRUE(destinations == expected_destinations);

  const std::string name = model::GetDestinationPath("", 0);
  const std::string content = ReadWholeFile(directory.path() / name).value();
  for (const std::string& damaged :
       {content.substr(1), std::string(8, '\0') + content.substr(8),
        ReadWholeFile(model::GetDestinationPath(directory.path(), 1)).value()}) {
    directory.WriteFile(name, damaged);
    EXPECT_THAT(loaded->OpenSlice(PartitionId(0), MakeUniformAssignment(*loaded, kPartitionCount))
                    .status()
                    .ToString(),
                HasSubstr(name));
  }
}

TEST_F(PartitionTest, ReadsAnAssignmentFile) {
  const auto read_text = [&](std::string_view text) {
    return ReadAssignment(directory.WriteFile("a.txt", text), 3, 2);
  };
  EXPECT_THAT(read_text(FormatAssignment({2, {1, 0, 1}})).value().partitions,
              testing::ElementsAre(1, 0, 1));
  EXPECT_TRUE(read_text("1\r\n0\r\n1").ok());
  EXPECT_THAT(read_text("1\n2\n0\n").status().ToString(), HasSubstr("a.txt, line 2"));
  EXPECT_THAT(read_text("1\n0\n").status().ToString(), HasSubstr("has 2 lines"));
  EXPECT_THAT(read_text("1\n0\n0\n0\n").status().ToString(), HasSubstr("has 4 lines"));
}

}  // namespace
}  // namespace neurocut::plan
