#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include "model/slices.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/explicit_network.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

// Four layers of two neurons. Input 0 activates the neurons 2, 4 and 6, each with 0.5.
ExplicitNetworkData MakeChainData() {
  ExplicitNetworkData data{
      .neurons = std::vector<model::NeuronParameters>(8, {.output_weight = {1}}),
      .edges = {{0, 2, 0.5}, {2, 4, 1}, {4, 6, 1}}};
  for (model::NeuronId begin = 0; begin < 8; begin += 2) {
    data.settings.layers.push_back({.begin = begin, .end = begin + 2});
  }
  return data;
}

model::RowBatch MakeRows(std::vector<model::Input> inputs) {
  model::RowBatch rows;
  for (model::Input& input : inputs)
    NEUROCUT_CHECK(rows.AppendRow({&input, 1}, input.neuron + 1).ok());
  return rows;
}

class ChainPassTest : public testing::Test {
 protected:
  std::unique_ptr<model::Network> network_ = CreateExplicitNetwork(MakeChainData()).value();
  EngineCluster cluster_{*network_, {}};
  Partition& partition_ = cluster_.GetPartition(0, 0);
};

// The stage of each exchange with partition 0, counted from 1 and negative if it is backward.
std::vector<int> ListHops(const LocalPass& pass) {
  std::vector<int> hops;
  for (const LocalExchange& exchange : pass.exchanges()) {
    if (exchange.partition != PartitionId(0)) continue;
    hops.push_back(static_cast<int>(exchange.stage_index + 1) * (exchange.is_backward ? -1 : 1));
  }
  return hops;
}

std::vector<GradientAccumulator> CreateAccumulators(EngineCluster& cluster) {
  std::vector<GradientAccumulator> gradients;
  while (gradients.size() < cluster.partition_count())
    gradients.emplace_back(cluster.GetPartition(0, gradients.size()));
  return gradients;
}

TEST_F(ChainPassTest, TakesOneHopOnOnePartition) {
  LocalPass pass = cluster_.StartScoring(MakeRows({{0, 1}}), Version(0), cluster_.parameters());
  EXPECT_EQ(pass.Finish(cluster_.workspace()).rows.at(0).logit, 2.5);
  EXPECT_THAT(ListHops(pass), ElementsAre(1));
  EXPECT_EQ(cluster_.workspace().visit_count(), 3);
}

TEST_F(ChainPassTest, VisitsTheStagesBackwardInTraining) {
  EngineCluster cluster(*network_, {.partition_count = 2});
  std::vector<GradientAccumulator> gradients = CreateAccumulators(cluster);
  LocalPass pass = cluster.StartPass({.rows = MakeRows({{0, 1}}),
                                      .parameters = cluster.parameters(),
                                      .labels = {1},
                                      .slice_row_counts = {1}},
                                     Version(0), 0, gradients);
  pass.Finish(cluster.workspace());
  EXPECT_THAT(ListHops(pass), ElementsAre(1, 2, 3, -3, -2, -1));
}

TEST(PassTest, EvaluatesIndependentLayersInOneStage) {
  ExplicitNetworkData data = MakeChainData();
  data.edges.back() = {0, 6, 1};
  const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
  EngineCluster cluster(*network, {.partition_count = 2});
  LocalPass pass = cluster.StartScoring(MakeRows({{0, 1}}), Version(0), cluster.parameters());
  pass.Finish(cluster.workspace());
  EXPECT_THAT(ListHops(pass), ElementsAre(1, 2));
}

TEST(PassTest, MaxActiveKeepsTheLargestActivationsAndThenTheLowestIds) {
  ExplicitNetworkData data{.edges = {{0, 1, 0.25}, {0, 2, 0.5}, {0, 3, 0.5}, {0, 4, 0.75}}};
  data.settings.layers = {{.begin = 0, .end = 1},
                          {.begin = 1, .end = 5, .max_active = 2, .connection_rate = 1, .clip = 1}};
  for (const float weight : {0, 1, 2, 4, 8}) data.neurons.push_back({.output_weight = {weight}});
  data.settings.output_bias_rate = 0;
  const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
  const model::LabelledRows batch = {MakeRows({{0, 1}}), {0}};
  for (const uint32_t partition_count : {1, 2, 4}) {
    EngineCluster cluster(*network, {partition_count});
    const LocalStepResult step = cluster.ApplyStep({&batch, 1});
    EXPECT_EQ(step.batches[0][0].logit, 2 * 0.5 + 8 * 0.75);
    EXPECT_EQ(step.totals.active_counts[1], 4);
    // The weights into neurons 2 and 4 fell below 0, and the others had no gradient.
    EXPECT_EQ(cluster.ScoreRows(batch.rows)[0].logit, 1 * 0.25 + 4 * 0.5);
  }
}

TEST(PassTest, NeedsCandidatesOnlyIfMaxActiveRemovesANeuron) {
  // Input 0 activates as many neurons as max_active allows, and input 1 one more.
  ExplicitNetworkData data{
      .neurons = std::vector<model::NeuronParameters>(6, {.output_weight = {1}}),
      .edges = {{0, 2, 0.5}, {0, 5, 0.5}, {1, 2, 0.5}, {1, 3, 0.25}, {1, 5, 0.5}}};
  data.settings.layers = {{.begin = 0, .end = 2}, {.begin = 2, .end = 6, .max_active = 2}};
  const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
  EngineCluster cluster(*network, {.partition_count = 4});
  std::vector<uint64_t> byte_counts;
  for (const bool omits_candidates : {false, true}) {
    const auto start_pass = [&](std::vector<model::Input> inputs) {
      return cluster.StartPass({.rows = MakeRows(std::move(inputs)),
                                .parameters = cluster.parameters(),
                                .omits_candidates = omits_candidates},
                               Version(0));
    };
    LocalPass pass = start_pass({{0, 1}});
    const dataflow::PassResult result = pass.Finish(cluster.workspace());
    EXPECT_FALSE(result.needs_candidates);
    EXPECT_EQ(result.rows.at(0).logit, 2);
    byte_counts.push_back(pass.CountPayloadBytes());
    EXPECT_TRUE(start_pass({{0, 1}, {1, 1}}).Finish(cluster.workspace()).needs_candidates);
  }
  EXPECT_LT(byte_counts[1], byte_counts[0]);
}

TEST(PassTest, EndsEarlyWithoutGradientsOnceItIsOverItsBudget) {
  const auto network = MakeRandomNetwork(0, {.min_layer_count = 4, .max_layer_size = 400});
  Random random(0);
  const model::LabelledRows batch = MakeRandomRows(network->settings(), 1000, random);
  for (const uint32_t partition_count : {1, 3}) {
    EngineCluster cluster(*network, {partition_count});
    const auto score_rows = [&](uint64_t budget) {
      return cluster.StartPass({batch.rows, cluster.parameters(), budget}, Version(0))
          .Finish(cluster.workspace());
    };
    const uint64_t work = score_rows(UINT64_MAX).work;
    EXPECT_FALSE(score_rows(work).is_over_budget);
    EXPECT_TRUE(score_rows(work - 1).is_over_budget);

    std::vector<GradientAccumulator> gradients = CreateAccumulators(cluster);
    const uint64_t previous_visit_count = cluster.workspace().visit_count();
    LocalPass pass = cluster.StartPass({.rows = batch.rows,
                                        .parameters = cluster.parameters(),
                                        .work_budget = work / 20,
                                        .labels = batch.labels,
                                        .slice_row_counts = {1000}},
                                       Version(0), 0, gradients);
    EXPECT_TRUE(pass.Finish(cluster.workspace()).is_over_budget);
    EXPECT_GT(pass.pass().result().work, work / 20);
    EXPECT_LT(cluster.workspace().visit_count() - previous_visit_count, work / 4);
    for (const GradientAccumulator& sums : gradients) EXPECT_EQ(sums.GetTableSize(), 0);
  }
}

TEST_F(ChainPassTest, AppliesNoBudgetToASingleRow) {
  LocalPass pass = cluster_.StartPass({MakeRows({{0, 1}}), cluster_.parameters(), 1}, Version(0));
  EXPECT_FALSE(pass.Finish(cluster_.workspace()).is_over_budget);
}

TEST_F(ChainPassTest, ActivatesANeuronByItsBiasOnlyAtVersionsWhereItIsPositive) {
  const ParameterIndex bias = partition_.store().GetNeuronCell(7, kBiasField);
  ASSERT_TRUE(ApplyChanges(partition_, Version(1), std::array{Change{bias, 0.25}}).ok());
  const auto restored = std::make_unique<EngineCluster>(*network_, EngineClusterOptions{});
  const StateChunk chunk = partition_.ReadStateChunk(Version(1), ChunkScope::kSinceLoad, 0);
  ASSERT_TRUE(restored->GetPartition(0, 0).RestoreStateChunk(chunk.bytes).ok());
  restored->GetPartition(0, 0).FinishRestore(Version(1));
  ASSERT_TRUE(ApplyChanges(partition_, Version(2), std::array{Change{bias, -1}}).ok());

  const auto compute_logit = [&](EngineCluster& cluster, uint64_t version, float threshold) {
    LocalPass pass =
        cluster.StartScoring(MakeRows({{1, 1}}), Version(version), {{0, 0, 0, threshold}});
    return pass.Finish(cluster.workspace()).rows.at(0).logit;
  };
  EXPECT_EQ(compute_logit(cluster_, 0, 0), 1);
  EXPECT_EQ(compute_logit(cluster_, 1, 0), 1.25);
  EXPECT_EQ(compute_logit(cluster_, 2, 0), 1);
  EXPECT_EQ(compute_logit(*restored, 1, 0), 1.25);
  EXPECT_EQ(compute_logit(cluster_, 0, -0.5), 2);
}

TEST_F(ChainPassTest, RefusesMalformedGradients) {
  const auto update = [&](ParameterIndex index, size_t max_size = 100) {
    std::string shard;
    AppendRecords<Gradient>(shard, std::array{Gradient{index, 0, -1000}});
    ShardUpdater updater(partition_);
    updater.AddGradients(shard.substr(0, max_size));
    return updater.ComputeSlice(cluster_.threads()).status();
  };
  const CellStore& store = partition_.store();
  EXPECT_TRUE(update(store.GetNeuronCell(2, kBiasField)).ok());
  EXPECT_FALSE(update(store.GetNeuronCell(2, kBiasField), 5).ok());
  EXPECT_FALSE(update(store.GetNeuronCell(0, kBiasField)).ok());
  EXPECT_FALSE(update(store.GetNeuronCell(2, kSquareSumField)).ok());
  EXPECT_FALSE(update(store.cell_count()).ok());
}

TEST(PassTest, StopsABatchBeforeVisitingTheConnectionsOverTheLimit) {
  ExplicitNetworkData data = {
      .edges = {{0, 2, 1}, {2, 6, 1}, {1, 2, 1}, {1, 3, 1}, {1, 4, 1}, {1, 5, 1}}};
  data.settings.layers = {{.begin = 0, .end = 2}, {.begin = 2, .end = 6}, {.begin = 6, .end = 7}};
  data.settings.max_visits_per_row = 3;
  const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
  EngineCluster cluster(*network, {});
  EXPECT_TRUE(cluster.ScoreRows(MakeRows({{1, 1}}))[0].is_over_work_limit);
  EXPECT_EQ(cluster.workspace().visit_count(), 0);

  // Only the rows in the first row's slice of computation visit a connection.
  std::vector<model::Input> inputs(200'000, {0, 1});
  inputs.front().neuron = 1;
  const model::LabelledRows batch = {MakeRows(inputs), std::vector<uint8_t>(inputs.size())};
  const LocalStepResult step = cluster.ApplyStep({&batch, 1});
  EXPECT_TRUE(step.batches[0][0].is_over_work_limit);
  EXPECT_EQ(step.change_count, 0);
  EXPECT_LT(cluster.workspace().visit_count(), inputs.size() / 10);
}

TEST(PassTest, SplitsALargeStageIntoSlices) {
  const auto network = MakeRandomNetwork(0, {.min_layer_count = 4, .max_layer_size = 400});
  Random random(0);
  EngineCluster cluster(*network, {});
  LocalPass pass = cluster.StartScoring(MakeRandomRows(network->settings(), 1000, random).rows,
                                        cluster.version(), cluster.parameters());
  pass.Finish(cluster.workspace());
  EXPECT_GT(cluster.workspace().visit_count(), 1'000'000);
  EXPECT_LT(cluster.workspace().visit_count() / pass.slice_count(), 150'000);
}

// Three layers with the highest possible ids. Only kNeurons belong to a partition: they form a
// chain with weights of 0.5, and have output weights of 1.
class HighIdNetwork : public model::Network {
 public:
  static constexpr model::NeuronId kLast = model::kMaxNeuronCount - 1;
  static constexpr std::array<model::NeuronId, 3> kNeurons = {3'000'000'000, kLast - 10, kLast};

  explicit HighIdNetwork(uint64_t estimated_count) : estimated_count_(estimated_count) {
    settings_.output_bias_rate = 0;
    for (model::NeuronId begin = 0; const model::NeuronId neuron : kNeurons) {
      settings_.layers.push_back({.begin = std::exchange(begin, neuron + 1),
                                  .end = neuron + 1,
                                  .connection_rate = 1,
                                  .bias_rate = 1,
                                  .clip = 0.125});
    }
  }

  const model::ModelSettings& settings() const override { return settings_; }
  uint64_t GetFingerprint() const override { return 0; }
  uint64_t EstimateConnectionCount() const override { return estimated_count_; }
  model::NeuronParameters GetNeuron(model::NeuronId) const override {
    return {.output_weight = {1}};
  }
  void GetConnections(model::NeuronId source,
                      std::vector<model::Connection>& connections) const override {
    connections.clear();
    if (source == kNeurons[0] || source == kNeurons[1]) {
      connections.push_back({*std::ranges::upper_bound(kNeurons, source), 0.5});
    }
  }
  StatusOr<std::unique_ptr<model::NetworkSlice>> OpenSlice(
      PartitionId, const model::LayerAssignment&) const override {
    return std::make_unique<Slice>(*this, std::vector(kNeurons.begin(), kNeurons.end()));
  }

 private:
  class Slice : public model::ListedSlice {
    using model::ListedSlice::ListedSlice;

    PartitionId FindPartition(model::NeuronId) const override { return PartitionId(0); }

    void AppendRows(model::NeuronRange sources, model::SourceRows& rows) const override {
      for (size_t index = 0; index + 1 < kNeurons.size(); ++index) {
        if (!sources.Contains(kNeurons[index])) continue;
        rows.connections.push_back({kNeurons[index + 1], 0.5});
        FinishRow(kNeurons[index], rows.connections.size() - 1, rows);
      }
    }
  };

  model::ModelSettings settings_;
  uint64_t estimated_count_;
};

TEST(PassTest, TrainsWithTheHighestNeuronIds) {
  const HighIdNetwork network(2);
  EngineCluster cluster(network, {});
  const model::LabelledRows batch = {MakeRows({{HighIdNetwork::kNeurons[0], 1}}), {0}};
  EXPECT_EQ(cluster.ApplyStep({&batch, 1}).batches[0][0].logit, 1 + 0.5 + 0.25);
  // Both weights and both biases fell by the clip.
  EXPECT_EQ(cluster.ScoreRows(batch.rows)[0].logit, 1 + 0.25);
  EXPECT_EQ(cluster.GetPartition(0, 0).GetLastChangeCount(), 2 + 3 * kNeuronFieldCount);
}

TEST(PassTest, RefusesAPartitionWithTooManyParameters) {
  ThreadPool threads(1);
  const Status status = Partition::Load(HighIdNetwork(10'000'000'000), PartitionId(0),
                                        model::MakeUniformAssignment(HighIdNetwork(1), 2), threads)
                            .status();
  EXPECT_EQ(status.code(), StatusCode::kOutOfRange);
  EXPECT_THAT(std::string(GetMessage(status)), HasSubstr("use more partitions"));
}

}  // namespace
}  // namespace neurocut::engine
