#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <cmath>

#include "base/bytes.h"
#include "engine/activation_codec.h"
#include "engine/pass_codec.h"
#include "model/slices.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/explicit_network.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

using enum StageOutputKind;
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
  PassEvaluator StartTraining() {
    return {
        partition_, Version(0), cluster_.parameters(), MakeRows({{0, 1}}), TrainingInput{{1}, {1}},
        gradients_};
  }

  // Runs a training pass, with `input` in place of the result of exchange `exchange_index`.
  Status ReplaceExchange(size_t exchange_index, StageInput input) {
    PassEvaluator pass = StartTraining();
    for (size_t index = 0;; ++index) {
      while (!pass.ComputeSlice(cluster_.workspace())) {
      }
      const StageOutput output = pass.TakeOutput();
      if (index == exchange_index) return pass.AcceptInputs({&input, 1}, cluster_.workspace());
      const StageInput own_input = {.payload = output.payloads.at(0)};
      NEUROCUT_CHECK(pass.AcceptInputs({&own_input, 1}, cluster_.workspace()).ok());
    }
  }

  std::unique_ptr<model::Network> network_ = CreateExplicitNetwork(MakeChainData()).value();
  EngineCluster cluster_{*network_, {}};
  Partition& partition_ = cluster_.GetPartition(0, 0);
  GradientAccumulator gradients_{partition_};
};

TEST_F(ChainPassTest, ExchangesOnlyBetweenDependentLayers) {
  LocalPass scoring = cluster_.StartScoring(MakeRows({{0, 1}}), Version(0), cluster_.parameters());
  scoring.Finish(cluster_.workspace());
  EXPECT_THAT(scoring.stage_kinds(), ElementsAre(kBroadcast, kBroadcast, kResult));
  EXPECT_EQ(DecodeScoringResult(network_->settings(), 0, 1, scoring.result())->at(0).logit, 2.5);
  EXPECT_EQ(cluster_.workspace().visit_count(), 3);

  std::vector<PassEvaluator> evaluators;
  evaluators.push_back(StartTraining());
  LocalPass training(std::move(evaluators), 0);
  training.Finish(cluster_.workspace());
  EXPECT_THAT(training.stage_kinds(),
              ElementsAre(kBroadcast, kBroadcast, kSum, kScatter, kScatter, kResult));
}

TEST(PassTest, DoesNotBroadcastALayerWithoutOutgoingConnections) {
  ExplicitNetworkData data = MakeChainData();
  data.edges.back() = {0, 6, 1};
  const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
  EngineCluster cluster(*network, {.partition_count = 2});
  LocalPass pass = cluster.StartScoring(MakeRows({{0, 1}}), Version(0), cluster.parameters());
  pass.Finish(cluster.workspace());
  EXPECT_THAT(pass.stage_kinds(), ElementsAre(kBroadcast, kResult));
}

TEST_F(ChainPassTest, ActivatesANeuronByItsBiasOnlyAtVersionsWhereItIsPositive) {
  const ParameterIndex bias = partition_.store().GetNeuronCell(7, kBiasField);
  ASSERT_TRUE(ApplyChanges(partition_, Version(1), std::array{Change{bias, 0.25}}).ok());
  const auto restored = std::make_unique<EngineCluster>(*network_, EngineClusterOptions{});
  const SnapshotChunk chunk =
      partition_.ReadSnapshotChunk(Version(1), SnapshotScope::kSinceLoad, 0);
  ASSERT_TRUE(restored->GetPartition(0, 0).RestoreSnapshotChunk(chunk.bytes).ok());
  restored->GetPartition(0, 0).FinishRestore(Version(1));
  ASSERT_TRUE(ApplyChanges(partition_, Version(2), std::array{Change{bias, -1}}).ok());

  const auto compute_logit = [&](EngineCluster& cluster, uint64_t version, float threshold) {
    LocalPass pass =
        cluster.StartScoring(MakeRows({{1, 1}}), Version(version), {{0, 0, 0, threshold}});
    pass.Finish(cluster.workspace());
    return DecodeScoringResult(network_->settings(), 0, 1, pass.result())->at(0).logit;
  };
  EXPECT_EQ(compute_logit(cluster_, 0, 0), 1);
  EXPECT_EQ(compute_logit(cluster_, 1, 0), 1.25);
  EXPECT_EQ(compute_logit(cluster_, 2, 0), 1);
  EXPECT_EQ(compute_logit(*restored, 1, 0), 1.25);
  EXPECT_EQ(compute_logit(cluster_, 0, -0.5), 2);
}

TEST_F(ChainPassTest, RefusesMalformedActivations) {
  const auto encode = [&](uint32_t row, model::NeuronId neuron, float activation) {
    return EncodeActivations(std::array{ActivationRecord{row, neuron, activation}}, 1);
  };
  EXPECT_TRUE(ReplaceExchange(0, {.payload = encode(0, 3, 0.5)}).ok());
  EXPECT_FALSE(ReplaceExchange(0, {PartitionId(1), encode(0, 3, 0.5)}).ok());
  for (const std::string& payload :
       {encode(1, 3, 0.5), encode(0, 4, 0.5), encode(0, 1, 0.5), encode(0, 3, -1),
        encode(0, 3, 1) + "x", encode(0, 3, 2), encode(0, 3, 0), encode(0, 3, std::nanf("")),
        encode(0, 3, 0.5).substr(0, 3), std::string(20, '\xff')}) {
    EXPECT_EQ(ReplaceExchange(0, {.payload = payload}).code(), StatusCode::kDataLoss);
  }
}

TEST_F(ChainPassTest, RefusesMalformedTotalsAndErrors) {
  EXPECT_EQ(ReplaceExchange(2, {.payload = std::string(8, 0)}).code(), StatusCode::kDataLoss);
  EXPECT_FALSE(DecodeScoringResult(network_->settings(), 0, 2, std::string(16, 0)).ok());
  EXPECT_FALSE(DecodeTrainingResult(network_->settings(), 0, 0, std::string(8, 0)).ok());

  const auto replace_errors = [&](ErrorRecord record, size_t max_size = 100) {
    std::string payload;
    AppendErrors(payload, {&record, 1});
    return ReplaceExchange(3, {.payload = std::string_view(payload).substr(0, max_size)});
  };
  EXPECT_TRUE(replace_errors({0, 4, -5}).ok());
  EXPECT_FALSE(replace_errors({0, 4, -5}, 2).ok());
  EXPECT_FALSE(replace_errors({1, 4, -5}).ok());
  for (const model::NeuronId neuron : {0, 5, 6, 8})
    EXPECT_FALSE(replace_errors({0, neuron, -5}).ok());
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
  EXPECT_FALSE(update(store.cells.size()).ok());
}

TEST(PassTest, VisitCountsOfManyPartitionsDoNotOverflow) {
  // 2,048 partitions with 2^21 visits each would wrap a 32-bit count to 0.
  constexpr uint32_t kPartitionCount = 2048;
  const std::array<RowTotals, 2> rows = {{{-3, 1 << 21, 1}, {5, 4, 1}}};
  std::vector<uint64_t> sum = CopyArray<uint64_t>(EncodeRowTotals(rows, kPartitionCount)).value();
  for (uint64_t& element : sum) element *= kPartitionCount;
  const std::vector<RowResult> results =
      DecodeScoringResult({.max_visits_per_row = 4 * kPartitionCount}, 0, 2, ViewBytes(sum))
          .value();
  EXPECT_TRUE(results[0].is_over_work_limit);
  EXPECT_FALSE(results[1].is_over_work_limit);
  EXPECT_EQ(results[1].logit, model::ToFloat(5 * kPartitionCount));
}

TEST(PassTest, StopsABatchBeforeVisitingTheConnectionsOverTheLimit) {
  ExplicitNetworkData data = MakeChainData();
  data.edges.insert(data.edges.end(), {{1, 2, 1}, {1, 3, 1}, {1, 4, 1}, {1, 5, 1}});
  data.settings.max_visits_per_row = 3;
  const std::unique_ptr<model::Network> network = CreateExplicitNetwork(data).value();
  EngineCluster cluster(*network, {});
  const model::LabelledRows batch = {MakeRows({{1, 1}, {0, 1}}), {0, 0}};
  const LocalStepResult step = cluster.ApplyStep({&batch, 1});
  EXPECT_TRUE(step.batches[0][0].is_over_work_limit);
  EXPECT_EQ(step.change_count, 0);
  EXPECT_EQ(cluster.workspace().visit_count(), 0);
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
  EXPECT_EQ(cluster.GetPartition(0, 0).GetLastChangeCount(), 4 + 3);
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
