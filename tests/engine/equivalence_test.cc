// The engine against the reference, bit for bit.
#include <absl/cleanup/cleanup.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <bit>

#include "dataflow/activation_list.h"
#include "model/load_network.h"
#include "reference/reference.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/explicit_network.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

// Large enough that every stage, encoding and update takes several slices.
constexpr RandomNetworkOptions kLargeNetwork = {.min_layer_count = 4, .max_layer_size = 400};

void ExpectSameRows(std::span<const RowResult> actual,
                    std::span<const reference::ReferenceRowResult> expected) {
  ASSERT_EQ(actual.size(), expected.size());
  for (size_t row = 0; row < actual.size(); ++row) {
    ASSERT_EQ(actual[row].is_over_work_limit, expected[row].is_over_work_limit) << "row " << row;
    if (expected[row].is_over_work_limit) continue;
    ASSERT_EQ(std::bit_cast<uint32_t>(actual[row].logit),
              std::bit_cast<uint32_t>(expected[row].logit))
        << "row " << row;
    ASSERT_EQ(actual[row].visit_count, expected[row].visit_count) << "row " << row;
  }
}

void ExpectSameStep(const LocalStepResult& actual, const reference::ReferenceStepResult& expected) {
  ASSERT_EQ(actual.batches.size(), expected.batches.size());
  for (size_t index = 0; index < actual.batches.size(); ++index) {
    const bool is_rejected =
        std::ranges::any_of(actual.batches[index], &RowResult::is_over_work_limit);
    ASSERT_EQ(is_rejected, expected.batches[index].is_rejected);
    if (!is_rejected) ExpectSameRows(actual.batches[index], expected.batches[index].rows);
  }
  EXPECT_EQ(actual.visit_count, expected.totals.visit_count);
  EXPECT_EQ(actual.totals.active_counts, expected.totals.active_counts);
}

std::vector<model::LabelledRows> MakeBatches(const model::Network& network, uint32_t max_row_count,
                                             Random& random) {
  std::vector<model::LabelledRows> batches(random.DrawBelow(7));
  for (model::LabelledRows& batch : batches) {
    batch = MakeRandomRows(network.settings(), random.DrawBelow(max_row_count + 1), random);
  }
  return batches;
}

struct BatchCounts {
  int applied = 0;
  int rejected = 0;
};

enum class PlacementKind { kCommunity, kLayer, kRandom };

struct Layout {
  uint32_t partition_count;
  uint32_t replica_count;
  uint32_t thread_count;
  PlacementKind kind = PlacementKind::kCommunity;
};

class EquivalenceTest : public testing::TestWithParam<Layout> {
 protected:
  static EngineClusterOptions MakeOptions(const model::Network& network, uint64_t seed = 0) {
    const auto [partition_count, replica_count, thread_count, kind] = GetParam();
    const size_t layer_count = network.settings().layers.size();
    EngineClusterOptions options = {partition_count, replica_count, thread_count};
    if (kind == PlacementKind::kLayer) {
      const uint32_t half = partition_count / 2;
      options.assignment =
          MakeGroupedAssignment(layer_count, {half, partition_count - half - 1, 1});
    } else if (kind == PlacementKind::kRandom) {
      Random random(~seed);
      options.assignment = DrawLayerAssignment(layer_count, partition_count, random);
    }
    return options;
  }

  void TrainAndCompare(const model::Network& network, uint64_t seed, uint32_t max_row_count) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    Random random(seed);
    reference::Reference reference(network, reference_threads_);
    EngineCluster cluster(network, MakeOptions(network, seed));
    const model::Digest initial_digest = cluster.ComputePartitionsDigest(0);
    for (uint32_t step = 0; step < 4 && !HasFailure(); ++step) {
      const std::vector<model::LabelledRows> batches = MakeBatches(network, max_row_count, random);
      const reference::ReferenceStepResult expected = reference.ApplyStep(batches);
      ExpectSameStep(cluster.ApplyStep(batches), expected);
      for (const reference::ReferenceBatchResult& batch : expected.batches) {
        ++(batch.is_rejected ? batch_counts_.rejected : batch_counts_.applied);
      }

      const uint32_t replica = step % GetParam().replica_count;
      const model::Digest digest = cluster.ComputePartitionsDigest(replica);
      EXPECT_EQ(digest, initial_digest + cluster.digest_change());
      EXPECT_EQ(digest + model::ComputeDigest(cluster.parameters()), reference.GetDigest());
      const model::RowBatch rows = MakeRandomRows(network.settings(), max_row_count, random).rows;
      const std::vector<reference::ReferenceRowResult> expected_rows = reference.Score(rows);
      ExpectSameRows(cluster.ScoreRows(rows, replica), expected_rows);
      // One row, since max_active binds in some row of most larger passes.
      if (rows.row_count() == 0) continue;
      const dataflow::PassResult result = cluster
                                              .StartPass({.rows = rows.CopyRows(0, 1),
                                                          .parameters = cluster.parameters(),
                                                          .omits_candidates = true},
                                                         cluster.version(), replica)
                                              .Finish(cluster.workspace());
      if (!result.needs_candidates) ExpectSameRows(result.rows, std::span(expected_rows).first(1));
    }
  }

  ThreadPool reference_threads_{1};
  BatchCounts batch_counts_;
};

TEST_P(EquivalenceTest, MatchesOnSmallNetworks) {
  for (uint64_t seed = 0; seed < (GetParam().thread_count == 1 ? 150 : 10); ++seed) {
    TrainAndCompare(*MakeRandomNetwork(seed, {.max_layer_count = 7}), seed, 12);
  }
}

TEST_P(EquivalenceTest, MatchesOnLargeNetworks) {
  for (uint64_t seed = 0; seed < 2; ++seed) {
    TrainAndCompare(*MakeRandomNetwork(seed, kLargeNetwork), seed, 40);
  }
}

TEST_P(EquivalenceTest, MatchesOnDeepNetworks) {
  for (uint64_t seed = 0; seed < 2; ++seed) {
    TrainAndCompare(*MakeRandomNetwork(seed, {.min_layer_count = 70,
                                              .max_layer_count = 70,
                                              .max_layer_size = 6,
                                              .has_max_active = seed == 1}),
                    seed, 5);
  }
}

TEST_P(EquivalenceTest, MatchesWithMaxActive) {
  for (uint64_t seed = 0; seed < (GetParam().thread_count == 1 ? 60 : 10); ++seed) {
    ExplicitNetworkData data = MakeRandomNetworkData(
        seed, {.min_layer_count = 2, .max_layer_count = 7, .has_max_active = true});
    if (seed % 3 == 0) data.settings.max_visits_per_row = 1 + data.edges.size() / 4;
    TrainAndCompare(*CreateExplicitNetwork(data).value(), seed, 12);
  }
}

TEST_P(EquivalenceTest, MatchesWhenALayerTakesSeveralLists) {
  const auto network = model::ParseGeneratedNetwork(R"(
      network = {neurons = 4000, inputs_per_row = 4, hidden_output_weight = 0.1}
      training.hidden.target_active = [100, 100, 20])")
                           .value();
  Random random(1);
  const std::array batches = {MakeRandomRows(network->settings(), 500, random)};
  reference::Reference reference(*network, reference_threads_);
  EngineCluster cluster(*network, MakeOptions(*network));
  const reference::ReferenceStepResult expected = reference.ApplyStep(batches);
  ASSERT_GT(expected.totals.active_counts[2], 2 * dataflow::kMaxListSize);
  ExpectSameStep(cluster.ApplyStep(batches), expected);
  EXPECT_EQ(cluster.ComputePartitionsDigest(0) + model::ComputeDigest(cluster.parameters()),
            reference.GetDigest());
}

TEST_P(EquivalenceTest, MatchesOnAGeneratedNetworkWithDenseNeurons) {
  const StatusOr<std::unique_ptr<model::Network>> network = model::ParseGeneratedNetwork(R"(
      [features]
      categorical = ["a", "b", "c", "d"]
      [network]
      neurons = 5000
      seed = 1)");
  ASSERT_TRUE(network.ok()) << network.status();
  TrainAndCompare(**network, 1, 40);
}

TEST_P(EquivalenceTest, MatchesWithEachCombinationOfUpdateRules) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    ExplicitNetworkData data = MakeRandomNetworkData(seed, {.min_layer_count = 2});
    data.settings.has_base_rate_bias = (seed & 1) != 0;
    data.settings.layers.back().has_packed_adagrad = (seed & 2) != 0;
    for (model::LayerSettings& layer : data.settings.layers) {
      layer.square_sum_decay = (seed & 4) != 0 ? 0.1F : 0;
    }
    TrainAndCompare(*CreateExplicitNetwork(data).value(), seed, 12);
  }
}

TEST_P(EquivalenceTest, RejectsTheSameRowsAtTheVisitLimit) {
  for (uint64_t seed = 100; seed < 140; ++seed) {
    ExplicitNetworkData data = MakeRandomNetworkData(seed, {.min_layer_count = 3});
    data.settings.max_visits_per_row = 1 + data.edges.size() * (seed % 5) / 6;
    TrainAndCompare(*CreateExplicitNetwork(data).value(), seed, 6);
  }
  EXPECT_GT(batch_counts_.applied, 50);
  EXPECT_GT(batch_counts_.rejected, 50);
}

TEST_P(EquivalenceTest, RejectsTheSameRowsAtTheActiveNeuronLimit) {
  // With the largest cap, a row may have 8,192 active neurons. Input 0 activates exactly that many,
  // and input 1 one more.
  constexpr auto kActiveLimit =
      static_cast<model::NeuronId>(model::kMaxHiddenMass / model::kMaxActivationCap);
  ExplicitNetworkData data;
  data.settings.activation_cap = model::kMaxActivationCap;
  data.settings.layers = {{.begin = 0, .end = 2}, {.begin = 2, .end = kActiveLimit + 3}};
  for (model::NeuronId target = 2; target < kActiveLimit + 3; ++target) {
    if (target > 2) data.edges.push_back({0, target, 1});
    data.edges.push_back({1, target, 1});
  }
  const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
  model::RowBatch rows;
  for (model::Input input : {model::Input{0, 1}, model::Input{1, 1}})
    ASSERT_TRUE(rows.AppendRow({&input, 1}, 2).ok());

  const std::vector<RowResult> results =
      EngineCluster(*network, MakeOptions(*network)).ScoreRows(rows);
  ExpectSameRows(results, reference::Reference(*network, reference_threads_).Score(rows));
  EXPECT_FALSE(results[0].is_over_work_limit);
  EXPECT_TRUE(results[1].is_over_work_limit);
}

TEST_P(EquivalenceTest, ReadsOneVersionWhileNewerOnesAreApplied) {
  for (uint64_t seed = 0; seed < 16; ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    const auto network = MakeRandomNetwork(seed, {.max_layer_size = seed == 0 ? 250U : 24U});
    const model::ModelSettings& settings = network->settings();
    Random random(seed);
    reference::Reference reference(*network, reference_threads_);
    EngineCluster cluster(*network, MakeOptions(*network, seed));
    const std::vector<model::LabelledRows> batches = MakeBatches(*network, 10, random);
    reference.ApplyStep(batches);
    cluster.ApplyStep(batches);
    cluster.DropVersionsBefore(cluster.version());

    const model::RowBatch rows = MakeRandomRows(settings, 60, random).rows;
    const model::GlobalParameters parameters = cluster.parameters();
    LocalPass pass = cluster.StartScoring(rows, cluster.version(), parameters);
    do {
      cluster.ApplyStep(MakeBatches(*network, 2, random));
    } while (!pass.Advance(cluster.workspace()));
    ExpectSameRows(pass.pass().result().rows, reference.Score(rows));
  }
}

TEST_P(EquivalenceTest, MatchesOnEveryInstructionSet) {
  const auto network = model::ParseGeneratedNetwork(R"(
      [features]
      categorical = ["a", "b", "c", "d"]
      [network]
      neurons = 20000
      seed = 2)")
                           .value();
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(target));
    hwy::SetSupportedTargetsForTest(target);
    TrainAndCompare(*network, 1, 8);
    for (uint64_t seed = 0; seed < 4; ++seed)
      TrainAndCompare(*MakeRandomNetwork(seed, {}), seed, 8);
  }
}

TEST_P(EquivalenceTest, ActivatesNeuronsWhoseSumBarelyExceedsTheThreshold) {
  // Target t gets t equal terms from the inputs. Their sum is the threshold, give or take the
  // rounding of the weight and, for the smallest thresholds, of each term.
  constexpr model::NeuronId kCount = 200;
  for (const float threshold : {0x1p-30F, 0x1.1p-23F, 1e-5F, 0.7F, 100.0F}) {
    ExplicitNetworkData data;
    data.settings.layers = {{.begin = 0, .end = kCount},
                            {.begin = kCount, .end = 2 * kCount, .initial_threshold = threshold}};
    data.neurons.assign(size_t{2} * kCount, {.output_weight = {1}});
    std::vector<model::Input> inputs;
    for (model::NeuronId source = 0; source < kCount; ++source) {
      inputs.push_back({source, -1});
      data.neurons[source] = {};
      for (model::NeuronId target = source; target < kCount; ++target) {
        data.edges.push_back(
            {source, kCount + target, -threshold / static_cast<float>(target + 1)});
      }
    }
    const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
    model::LabelledRows batch = {.labels = {1}};
    ASSERT_TRUE(batch.rows.AppendRow(inputs, kCount).ok());
    const reference::ReferenceStepResult expected =
        reference::Reference(*network, reference_threads_).ApplyStep({&batch, 1});
    EXPECT_GT(expected.totals.active_counts[1], 0);
    ExpectSameStep(EngineCluster(*network, MakeOptions(*network)).ApplyStep({&batch, 1}), expected);
  }
}

INSTANTIATE_TEST_SUITE_P(
    Layouts, EquivalenceTest,
    testing::Values(Layout{1, 1, 1}, Layout{1, 3, 4}, Layout{7, 1, 1}, Layout{7, 3, 2},
                    Layout{24, 1, 1}, Layout{24, 3, 1}, Layout{3, 2, 3, PlacementKind::kLayer},
                    Layout{18, 1, 1, PlacementKind::kLayer},
                    Layout{2, 1, 1, PlacementKind::kRandom},
                    Layout{5, 2, 2, PlacementKind::kRandom}),
    [](const auto& layout) {
      const char* const kind = layout.param.kind == PlacementKind::kCommunity ? "Community"
                               : layout.param.kind == PlacementKind::kLayer   ? "Layer"
                                                                              : "Random";
      return fmt::format("{}Partitions{}Replicas{}Threads{}", kind, layout.param.partition_count,
                         layout.param.replica_count, layout.param.thread_count);
    });

TEST(ManyPartitionsTest, MatchesWhenPartitionsShareDestinationBits) {
  ThreadPool threads(1);
  for (uint64_t seed = 0; seed < 6; ++seed) {
    const auto network = MakeRandomNetwork(
        seed, {.min_layer_count = 4, .max_layer_size = 150, .has_max_active = seed % 2 == 0});
    const size_t layer_count = network->settings().layers.size();
    Random random(seed);
    EngineCluster cluster(*network,
                          {.assignment = seed < 3 ? MakeGroupedAssignment(layer_count, {50, 70, 13})
                                                  : DrawLayerAssignment(layer_count, 133, random)},
                          1);
    reference::Reference reference(*network, threads);
    const std::array batches = {MakeRandomRows(network->settings(), 20, random)};
    ExpectSameStep(cluster.ApplyStep(batches), reference.ApplyStep(batches));
    EXPECT_EQ(cluster.ComputePartitionsDigest(0) + model::ComputeDigest(cluster.parameters()),
              reference.GetDigest());
  }
}

}  // namespace
}  // namespace neurocut::engine
