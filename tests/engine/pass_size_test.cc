// The requests and bytes of a pass.
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "base/files.h"
#include "model/directory/model_file.h"
#include "model/load_network.h"
#include "plan/partitioner/partitioned_directory.h"
#include "reference/reference.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"
#include "tests/support/temporary_directory.h"
#include "tools/traffic/traffic_generator.h"

namespace neurocut::engine {
namespace {

void ReplaceText(std::string& text, std::string_view old_text, std::string_view new_text) {
  const size_t offset = text.find(old_text);
  ASSERT_NE(offset, std::string::npos) << old_text;
  text.replace(offset, old_text.size(), new_text);
}

// A fiftieth of the stand-in has as many sources and destinations for each row.
std::unique_ptr<model::Network> MakeSmallStandIn() {
  std::string text = ReadWholeFile(EXAMPLES_DIRECTORY "/stand-in.toml").value();
  ReplaceText(text, "neurons = 20_000_000", "neurons = 400_000");
  ReplaceText(text, "communities = 2_000", "communities = 40");
  return model::ParseGeneratedNetwork(text).value();
}

// The ids take 6 bits less than the stand-in's, and those are added for every source.
TEST(PassSizeTest, StandInScoreTakesOneRequestForEachOf40PartitionsAndAtMost13Kilobytes) {
  const auto network = MakeSmallStandIn();
  const model::ModelSettings& settings = network->settings();
  EngineCluster cluster(*network, {.assignment = MakeGroupedAssignment(4, {22, 13, 5})});
  constexpr uint32_t kRowCount = 50;
  model::RowBatch rows;
  tools::TrafficGenerator(*settings.features, settings.input_count(), 1)
      .AppendRows({}, 0, kRowCount, rows);
  LocalPass pass = cluster.StartScoring(rows, cluster.version(), cluster.parameters());
  pass.Finish(cluster.workspace());

  std::vector<int> request_counts(40);
  for (const LocalExchange& exchange : pass.exchanges())
    ++request_counts.at(exchange.partition.value());
  EXPECT_THAT(request_counts, testing::Each(1));
  EXPECT_GT(cluster.workspace().visit_count() / kRowCount, 11'000);
  constexpr uint64_t kMaxSourcesPerRow = 48 * (22 + 13) + 64 * (13 + 5) + 64 * 5;
  EXPECT_LE(pass.CountPayloadBytes() / kRowCount + kMaxSourcesPerRow * 6 / 8, 13'000);
}

uint64_t CountFirstStageRequestBytes(const LocalPass& pass) {
  uint64_t byte_count = 0;
  for (const LocalExchange& exchange : pass.exchanges()) {
    if (exchange.stage_index == 0) byte_count += exchange.request.size();
  }
  return byte_count;
}

// With 70 partitions, those of the first and the last stage share destination bits.
TEST(PassSizeTest, CachedInputDestinationsShrinkTheFirstStageAndChangeNoResult) {
  const auto network = MakeSmallStandIn();
  const model::ModelSettings& settings = network->settings();
  EngineCluster cluster(*network, {.assignment = MakeGroupedAssignment(4, {39, 22, 9})});
  tools::TrafficGenerator traffic(*settings.features, settings.input_count(), 1);
  constexpr uint32_t kRowCount = 50;
  const auto score_rows = [&](uint64_t pass_index) {
    model::RowBatch rows;
    traffic.AppendRows({}, pass_index * kRowCount, kRowCount, rows);
    LocalPass pass = cluster.StartScoring(rows, cluster.version(), cluster.parameters());
    std::vector<std::pair<float, uint64_t>> results;
    for (const RowResult& row : pass.Finish(cluster.workspace()).rows) {
      results.emplace_back(row.logit, row.visit_count);
    }
    return std::pair(results, CountFirstStageRequestBytes(pass));
  };
  const auto [expected_results, unfiltered_bytes] = score_rows(0);

  cluster.input_cache() = dataflow::InputDestinationCache(cluster.graph());
  for (uint64_t pass_index = 1; pass_index <= 20; ++pass_index) score_rows(pass_index);
  const auto [results, filtered_bytes] = score_rows(0);
  EXPECT_EQ(results, expected_results);
  EXPECT_LT(filtered_bytes, unfiltered_bytes * 70 / 100);

  // One flipped bit in each entry of 16 bytes.
  Random random(1);
  const std::span<std::byte> bytes = cluster.input_cache().GetEntryBytes();
  for (size_t offset = 0; offset < bytes.size(); offset += 16) {
    bytes[offset + random.DrawBelow(16)] ^= std::byte{1} << random.DrawBelow(8);
  }
  EXPECT_EQ(score_rows(0), std::pair(expected_results, unfiltered_bytes));
  EXPECT_LT(score_rows(0).second, filtered_bytes);
}

// 120 layers of four neurons that are always active: a chain, and one connection from layer 3 to
// layer 100.
std::unique_ptr<model::Network> MakeDeepNetwork() {
  ExplicitNetworkData data = {.edges = {{13, 402, 0.125}}};
  for (model::NeuronId begin = 0; begin < 480; begin += 4) {
    data.settings.layers.push_back(
        {.begin = begin, .end = begin + 4, .connection_rate = 0.01F, .clip = 0.01F});
    data.neurons.resize(begin + 4, {.bias = begin == 0 ? 0 : 0.25F, .output_weight = {0.01F}});
  }
  for (model::NeuronId source = 0; source < 476; ++source)
    data.edges.push_back({source, (source + 4) ^ 1, 0.5});
  return CreateExplicitNetwork(data).value();
}

TEST(PassSizeTest, SendsOnlyTheNeededLayersOfADirectoryWithoutConnectedLayers) {
  const auto original = MakeDeepNetwork();
  const TemporaryDirectory directory;
  ThreadPool threads(1);
  plan::Assignment assignment = {.partition_count = 2};
  for (uint32_t id = 0; id < 480; ++id) assignment.partitions.push_back(id % 2);
  ASSERT_TRUE(
      plan::WritePartitionedDirectory(*original, assignment, directory.path(), threads).ok());
  const auto with_layers = model::LoadInstalledNetwork(directory.path()).value();
  EXPECT_THAT(with_layers->settings().layers[100].source_layers,
              testing::Optional(testing::ElementsAre(3, 99)));

  model::ModelFile file = model::ReadModelFile(directory.path()).value();
  for (model::LayerSettings& layer : file.settings.layers) layer.source_layers.reset();
  directory.WriteFile("model.toml", model::FormatModelFile(file));
  const auto without_layers = model::LoadInstalledNetwork(directory.path()).value();
  EXPECT_EQ(without_layers->GetFingerprint(), with_layers->GetFingerprint());

  Random random(1);
  const std::array batches = {MakeRandomRows(original->settings(), 20, random)};
  reference::Reference reference(*original, threads);
  reference.ApplyStep(batches);
  std::vector<uint64_t> byte_counts;
  for (const model::Network* network : {with_layers.get(), without_layers.get()}) {
    EngineCluster cluster(*network, {.partition_count = 2});
    EXPECT_EQ(cluster.graph().has_exact_source_layers(), network == with_layers.get());
    cluster.ApplyStep(batches);
    EXPECT_EQ(cluster.ComputePartitionsDigest(0) + model::ComputeDigest(cluster.parameters()),
              reference.GetDigest());
    LocalPass pass = cluster.StartScoring(batches[0].rows, cluster.version(), cluster.parameters());
    pass.Finish(cluster.workspace());
    byte_counts.push_back(pass.CountPayloadBytes());
  }
  EXPECT_LT(byte_counts[1], byte_counts[0] * 102 / 100);

  file.settings = with_layers->settings();
  file.settings.layers[100].source_layers = {99};
  directory.WriteFile("model.toml", model::FormatModelFile(file));
  EXPECT_THAT(model::LoadNetwork(directory.path()).status().ToString(),
              testing::HasSubstr("from layer 3 to layer 100"));
}

}  // namespace
}  // namespace neurocut::engine
