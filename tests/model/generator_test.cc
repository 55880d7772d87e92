#include "model/generator.h"

#include <hwy/targets.h>

#include <cmath>
#include <map>

#include "base/bytes.h"
#include "model/global_parameters.h"
#include "model/load_network.h"
#include "tests/model/network_checks.h"

namespace neurocut::model {
namespace {

std::unique_ptr<Network> Generate(const std::string& network_keys) {
  return ParseGeneratedNetwork("[network]\n" + network_keys).value();
}

TEST(GeneratorTest, SlicesCoverTheNetwork) {
  for (const char* keys :
       {"neurons = 1000\ncommunities = 6\nfan_out = 20",
        "neurons = 100\nfan_out = 5000\ndense_neurons = 0",
        "neurons = 300\nlayer_shares = [1, 1, 1, 1, 1, 1]\nfan_out = 1",
        "neurons = 1000\ncommunities = 6\n[features]\nnumeric = ['a']\nlinear_inputs = 250",
        "neurons = 50\nlayer_shares = [1]\n[features]\nnumeric = ['a']\nlinear_inputs = 49",
        "neurons = 50\nlayer_shares = [1]",
        "neurons = 50\nlayer_shares = [1]\ndense_neurons = 0"}) {
    SCOPED_TRACE(keys);
    const auto network = Generate(keys);
    EXPECT_EQ(network->EstimateConnectionCount(), ListEdges(*network).size());
    for (const uint32_t count : {1, 3, 7, 1000}) ExpectSlicesCoverNetwork(*network, count);
  }
}

Digest HashPinnedNetwork() {
  const auto network = Generate("neurons = 5000\ncommunities = 10\nseed = 7");
  Digest digest = ComputeDigest(GetInitialGlobalParameters(network->settings()));
  for (const auto& [source, target, weight] : ListEdges(*network)) {
    digest += HashConnection(source, target, weight);
  }
  for (NeuronId id = 0; id < network->settings().neuron_count(); ++id) {
    digest +=
        HashParameter(ParameterKind::kOutputWeight, id, network->GetNeuron(id).output_weight.value);
  }
  return digest;
}

// If this test fails, existing checkpoints no longer match: raise kGeneratorVersion.
TEST(GeneratorTest, OutputIsPinnedOnEveryInstructionSet) {
  EXPECT_EQ(kGeneratorVersion, 1U);
  for (const int64_t instruction_set : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(instruction_set);
    EXPECT_EQ(HashPinnedNetwork(), 9894848628970398171U) << hwy::TargetName(instruction_set);
  }
  hwy::SetSupportedTargetsForTest(0);
}

TEST(GeneratorTest, WeightDeviationsScaleTheWeightsOfTheirSources) {
  const auto network = Generate("neurons = 1000\ndense_neurons = 0");
  const auto scaled_network = Generate(
      "neurons = 1000\ndense_neurons = 0\ninput_weight_deviation = 0.25\n"
      "hidden_weight_deviation = 3");
  const auto edges = ListEdges(*network);
  const auto scaled_edges = ListEdges(*scaled_network);
  ASSERT_EQ(scaled_edges.size(), edges.size());
  for (size_t index = 0; index < edges.size(); ++index) {
    const auto& [source, target, weight] = edges[index];
    const auto& [scaled_source, scaled_target, scaled_weight] = scaled_edges[index];
    ASSERT_EQ(std::pair(scaled_source, scaled_target), std::pair(source, target));
    ASSERT_EQ(scaled_weight, weight * (source < network->settings().input_count() ? 0.25F : 2.0F));
  }
}

TEST(GeneratorTest, OutputWeightsAlternateInSignWithTheMagnitudeOfTheirLayer) {
  const auto network = Generate("neurons = 1000\nhidden_output_weight = [0.5, 0, 0.25]");
  const std::vector<float> expected_magnitudes = {0, 0.5F, 0, 0.25F, 0.3F};
  const ModelSettings& settings = network->settings();
  for (NeuronId id = 0; id < settings.neuron_count(); ++id) {
    const float magnitude = expected_magnitudes[FindLayerIndex(settings, id)];
    ASSERT_EQ(network->GetNeuron(id).output_weight.value, id % 2 == 0 ? magnitude : -magnitude)
        << id;
  }
}

TEST(GeneratorTest, EstimateIsWithinOnePercent) {
  const auto network = Generate("neurons = 100_000\nfan_out = 20\ndense_neurons = 0");
  EXPECT_NEAR(1.0 * network->EstimateConnectionCount() / ListEdges(*network).size(), 1, 0.01);
}

TEST(GeneratorTest, LargestNetworkHas64BitConnectionCounts) {
  const auto network = Generate("neurons = 4_294_967_008");
  const ModelSettings& settings = network->settings();
  EXPECT_EQ(settings.neuron_count(), kMaxNeuronCount);
  EXPECT_GT(network->EstimateConnectionCount(), 400'000'000'000U);
  std::vector<Connection> connections;
  network->GetConnections(settings.layers[2].end - 1, connections);
  ASSERT_FALSE(connections.empty());
  EXPECT_GE(connections.front().target, settings.layers[3].begin);
  EXPECT_LT(connections.back().target, settings.layers[3].end);
}

TEST(GeneratorTest, SliceOfTheLargestNetworkMatchesWholeRows) {
  constexpr uint32_t kPartitionCount = 4096;
  const auto network = Generate("neurons = 4_294_967_008");
  const PartitionId partition(kPartitionCount - 1);
  const NeuronId end = network->settings().layers[2].end;
  SourceRows rows;
  const LayerAssignment assignment = MakeUniformAssignment(*network, kPartitionCount);
  ASSERT_TRUE(network->OpenSlice(partition, assignment)
                  .value()
                  ->ReadConnections(end - 1000, end, rows)
                  .ok());
  std::vector<Connection> expected;
  std::vector<Connection> connections;
  for (NeuronId source = end - 1000; source < end; ++source) {
    network->GetConnections(source, connections);
    std::ranges::copy_if(connections, std::back_inserter(expected), [&](Connection connection) {
      return FindDefaultPartition(network->settings(), connection.target, assignment) == partition;
    });
  }
  EXPECT_GT(expected.size(), 10'000);
  EXPECT_TRUE(ViewBytes(rows.connections) == ViewBytes(expected));
}

void ExpectBenchmarkShape(const char* model_path, uint64_t neuron_count) {
  const auto network = LoadNetwork(model_path).value();
  const ModelSettings& settings = network->settings();
  EXPECT_EQ(settings.neuron_count(), neuron_count);
  EXPECT_GT(network->EstimateConnectionCount(), 75 * neuron_count);

  std::map<uint32_t, double> crossing_counts = {{40, 0}, {400, 0}};
  std::vector<double> partition_sizes(40);
  double count = 0;
  double input_count = 0;
  double input_skip_count = 0;
  double input_square_sum = 0;
  std::vector<Connection> connections;
  for (NeuronId source = 0; source < settings.neuron_count(); source += neuron_count / 50'000 + 1) {
    const LayerSettings& source_layer = settings.layers[FindLayerIndex(settings, source)];
    network->GetConnections(source, connections);
    for (const auto& [target, weight] : connections) {
      const LayerSettings& target_layer = settings.layers[FindLayerIndex(settings, target)];
      ++count;
      ++partition_sizes[FindLayerPart(target_layer, target, 40)];
      for (auto& [partition_count, crossing_count] : crossing_counts) {
        crossing_count += FindLayerPart(source_layer, source, partition_count) !=
                          FindLayerPart(target_layer, target, partition_count);
      }
      if (source >= settings.input_count()) continue;
      ++input_count;
      input_skip_count += target_layer.begin != source_layer.end;
      input_square_sum += weight * weight;
    }
  }
  EXPECT_NEAR(crossing_counts[40] / count, 0.3, 0.02);
  EXPECT_NEAR(crossing_counts[400] / count, 0.3, 0.02);
  EXPECT_NEAR(input_skip_count / input_count, 0.1, 0.005);
  EXPECT_NEAR(std::sqrt(input_square_sum / input_count), 0.3, 0.0015);
  EXPECT_LT(std::ranges::max(partition_sizes) * 40 / count, 1.15);
}

TEST(GeneratorTest, StandInSampleHasTheBenchmarkShape) {
  ExpectBenchmarkShape(EXAMPLES_DIRECTORY "/stand-in.toml", 20'000'000);
}

TEST(GeneratorTest, LargeSampleHasTheBenchmarkShape) {
  ExpectBenchmarkShape(EXAMPLES_DIRECTORY "/large.toml", 200'000'000);
}

TEST(GeneratorTest, CalibratedThresholdMeetsTargetActive) {
  for (const uint32_t inputs_per_row : {3, 48, 400}) {
    const auto network =
        Generate(fmt::format("neurons = 1_000_000\ninputs_per_row = {}", inputs_per_row));
    const LayerSettings& layer = network->settings().layers[1];
    constexpr int kRowCount = 40;
    Random random(1);
    std::vector<Connection> connections;
    double active_count = 0;
    for (int row = 0; row < kRowCount; ++row) {
      std::map<NeuronId, float> sums;
      for (uint32_t index = 0; index < inputs_per_row; ++index) {
        network->GetConnections(random.DrawBelow(layer.begin), connections);
        for (const auto& [target, weight] : connections) sums[target] += weight;
      }
      for (const auto& [id, sum] : sums) {
        active_count += id < layer.end && sum > layer.initial_threshold;
      }
    }
    EXPECT_NEAR(active_count / kRowCount / layer.target_active, 1, 0.3) << inputs_per_row;
  }
}

}  // namespace
}  // namespace neurocut::model
