#include "reference/reference.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <algorithm>

#include "model/load_network.h"
#include "tests/support/random_network.h"

namespace neurocut::reference {
namespace {

using testing::ElementsAre;

std::vector<model::LabelledRows> MakeRandomBatches(const model::ModelSettings& settings,
                                                   Random& random) {
  std::vector<model::LabelledRows> batches(1 + random.DrawBelow(4));
  for (model::LabelledRows& batch : batches) {
    batch = MakeRandomRows(settings, 1 + random.DrawBelow(12), random);
  }
  return batches;
}

model::Digest ComputeDigestFromScratch(const model::ModelSettings& settings, Reference& reference) {
  model::Digest digest = model::ComputeDigest(reference.global_parameters());
  for (model::NeuronId id = 0; id < settings.neuron_count(); ++id) {
    const auto [bias, output_weight] = reference.GetNeuron(id);
    digest +=
        model::HashParameter(model::ParameterKind::kBias, id, bias) +
        model::HashParameter(model::ParameterKind::kOutputWeight, id, output_weight.value) +
        model::HashParameter(model::ParameterKind::kOutputSquareSum, id, output_weight.square_sum);
    for (const auto [target, weight] : reference.GetConnections(id)) {
      digest += model::HashConnection(id, target, weight);
    }
  }
  return digest;
}

TEST(ReferenceTest, VersionsDoNotDependOnBatchOrderThreadCountOrCacheLimit) {
  ThreadPool one_thread(1);
  ThreadPool three_threads(3);
  for (uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const auto network = MakeRandomNetwork(seed);
    const uint64_t cache_limit_bytes = seed % 3 * 400;
    Reference expected(*network, one_thread);
    Reference actual(*network, three_threads, cache_limit_bytes);
    Random random(seed);
    for (int step = 0; step < 6; ++step) {
      std::vector<model::LabelledRows> batches = MakeRandomBatches(network->settings(), random);
      const model::Digest previous_digest = expected.GetDigest();
      expected.ApplyStep(batches);
      std::ranges::reverse(batches);
      actual.ApplyStep(batches);
      ASSERT_NE(expected.GetDigest(), previous_digest);
      ASSERT_EQ(actual.GetDigest(), expected.GetDigest());
      ASSERT_EQ(actual.Score(batches[0].rows), expected.Score(batches[0].rows));
      ASSERT_LE(actual.GetCachedBytes(), cache_limit_bytes);
    }
    EXPECT_EQ(actual.GetDigest(), ComputeDigestFromScratch(network->settings(), actual));
  }
}

TEST(ReferenceTest, EvictionKeepsModifiedWeightsAcrossGroupsAndSegments) {
  const auto network =
      model::ParseGeneratedNetwork("[network]\nneurons = 60_000\nseed = 1\n").value();
  ThreadPool thread_pool(3);
  Reference expected(*network, thread_pool);
  Reference actual(*network, thread_pool, 1 << 20);
  Random random(1);
  std::vector<model::LabelledRows> batches(2);
  for (int row = 0; row < 40; ++row) {
    std::vector<model::Input> inputs(48);
    const uint32_t input_count = network->settings().input_count();
    for (model::Input& input : inputs)
      input = {static_cast<model::NeuronId>(random.DrawBelow(input_count)), 1};
    ASSERT_TRUE(batches[row % 2].rows.AppendRow(inputs, input_count).ok());
    batches[row % 2].labels.push_back(random.DrawBelow(2));
  }
  for (size_t step = 0; step < 8; ++step) {
    const std::span batch(&batches[step % 2], 1);
    ASSERT_EQ(actual.ApplyStep(batch).batches[0].rows, expected.ApplyStep(batch).batches[0].rows);
  }
  EXPECT_GT(expected.GetCachedBytes(), 2 * actual.GetCachedBytes());
  EXPECT_EQ(actual.GetDigest(), expected.GetDigest());
  EXPECT_EQ(expected.GetDigest(), ComputeDigestFromScratch(network->settings(), actual));
}

TEST(ReferenceTest, StepScoresItsRowsOnThePreviousVersion) {
  ThreadPool thread_pool(2);
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 4});
  Reference reference(*network, thread_pool);
  Random random(1);
  const std::vector batches = {MakeRandomRows(network->settings(), 30, random)};
  const std::vector<ReferenceRowResult> scores = reference.Score(batches[0].rows);
  EXPECT_EQ(reference.ApplyStep(batches).batches[0].rows, scores);
  EXPECT_NE(reference.Score(batches[0].rows), scores);
}

TEST(ReferenceTest, EmptyStepChangesOnlyTheVersion) {
  ThreadPool thread_pool(1);
  const auto network = MakeRandomNetwork(2, {.min_layer_count = 4});
  Reference reference(*network, thread_pool);
  const model::Digest digest = reference.GetDigest();
  EXPECT_EQ(reference.ApplyStep({}).totals.row_count, 0);
  EXPECT_EQ(reference.version(), Version(1));
  EXPECT_EQ(reference.GetDigest(), digest);
}

// Input 0 has one connection. Input 1 has two, and activates neuron 3, which has one more.
ExplicitNetworkData MakeSmallNetworkData() {
  ExplicitNetworkData data;
  for (const model::NeuronId begin : {0, 2, 4}) {
    data.settings.layers.push_back({.begin = begin,
                                    .end = begin + 2,
                                    .initial_threshold = begin == 0 ? 0 : 0.25F,
                                    .connection_rate = 0.5,
                                    .bias_rate = 1,
                                    .clip = 0.25,
                                    .output_rate = 0.01});
  }
  data.neurons.assign(6, {.output_weight = {.value = 1}});
  data.edges = {{0, 2, 0.5}, {1, 2, -1}, {1, 3, 0.75}, {3, 4, 4}};
  return data;
}

// Each row sets one input to 1, or none if its id is negative, and has the label 1.
model::LabelledRows MakeRows(const std::vector<int>& input_ids) {
  model::LabelledRows batch;
  for (const int id : input_ids) {
    std::vector<model::Input> inputs;
    if (id >= 0) inputs.push_back({static_cast<model::NeuronId>(id), 1});
    EXPECT_TRUE(batch.rows.AppendRow(inputs, 2).ok());
    batch.labels.push_back(1);
  }
  return batch;
}

TEST(ReferenceTest, CountsVisitsActiveNeuronsAndGradientConnections) {
  ThreadPool thread_pool(2);
  const auto network = CreateExplicitNetwork(MakeSmallNetworkData()).value();
  Reference reference(*network, thread_pool);
  const ReferenceStepResult result = reference.ApplyStep(std::vector{MakeRows({0, 1})});
  EXPECT_THAT(result.batches[0].rows,
              ElementsAre(ReferenceRowResult{.logit = 1.25, .visit_count = 1},
                          ReferenceRowResult{.logit = 2.5, .visit_count = 3}));
  EXPECT_THAT(result.totals.active_counts, ElementsAre(2, 2, 1));
  EXPECT_EQ(result.totals.visit_count, 4);
  // Neuron 4 is at the activation cap, so its incoming connection carries no gradient.
  EXPECT_EQ(result.totals.gradient_connection_count, 2);
  EXPECT_EQ(reference.GetConnections(3)[0].weight, 4);
}

TEST(ReferenceTest, RejectsTheWholeBatchOfARowOverTheWorkLimit) {
  ThreadPool thread_pool(2);
  ExplicitNetworkData data = MakeSmallNetworkData();
  data.settings.max_visits_per_row = 2;
  const auto network = CreateExplicitNetwork(data).value();
  Reference actual(*network, thread_pool);
  const ReferenceStepResult result = actual.ApplyStep(std::vector{MakeRows({0, 1}), MakeRows({0})});
  EXPECT_TRUE(result.batches[0].is_rejected);
  EXPECT_FALSE(result.batches[0].rows[0].is_over_work_limit);
  EXPECT_TRUE(result.batches[0].rows[1].is_over_work_limit);
  EXPECT_FALSE(result.batches[1].is_rejected);
  EXPECT_EQ(result.totals.row_count, 1);

  Reference expected(*network, thread_pool);
  expected.ApplyStep(std::vector{MakeRows({0})});
  EXPECT_EQ(actual.GetDigest(), expected.GetDigest());
}

TEST(ReferenceTest, AcceptsARowAtTheWorkLimit) {
  ThreadPool thread_pool(1);
  ExplicitNetworkData data = MakeSmallNetworkData();
  data.settings.max_visits_per_row = 3;
  const auto network = CreateExplicitNetwork(data).value();
  EXPECT_FALSE(Reference(*network, thread_pool).Score(MakeRows({1}).rows)[0].is_over_work_limit);
}

TEST(ReferenceTest, NeuronIsActiveWithoutInputOnceItsBiasExceedsTheThreshold) {
  ThreadPool thread_pool(1);
  ExplicitNetworkData data = MakeSmallNetworkData();
  data.neurons[2].bias = 0.125;
  const auto network = CreateExplicitNetwork(data).value();
  Reference reference(*network, thread_pool);
  const std::vector empty_row = {MakeRows({-1})};
  EXPECT_THAT(reference.ApplyStep(empty_row).totals.active_counts, ElementsAre(0, 0, 0));
  reference.ApplyStep(std::vector{MakeRows({0})});
  ASSERT_GT(reference.GetNeuron(2).bias, 0.25);
  EXPECT_THAT(reference.ApplyStep(empty_row).totals.active_counts, ElementsAre(0, 1, 0));
}

}  // namespace
}  // namespace neurocut::reference
