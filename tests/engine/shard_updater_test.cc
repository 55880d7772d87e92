#include "engine/shard_updater.h"

#include <gtest/gtest.h>

#include "model/load_network.h"
#include "model/update_rules.h"

namespace neurocut::engine {
namespace {

constexpr std::string_view kModel = R"(
  features.categorical = ["a"]
  [network]
  neurons = 40_000
  layer_shares = [0.3, 0.7]
  fan_out = 2
  dense_neurons = 0
)";

class ShardUpdaterTest : public testing::Test {
 protected:
  // Gives every neuron gradients, each of which is in one of `list_count` lists. Applies the delta,
  // checks every neuron's values, and returns the delta's size.
  size_t UpdateAllNeurons(size_t list_count, ThreadPool& threads) {
    const CellStore& store = partition_->store();
    std::vector<std::vector<Gradient>> lists(list_count);
    std::vector<float> expected;
    const auto draw_gradient = [&](ParameterIndex index) {
      const model::Fixed sum = model::ToFixed(0.1 * (random_.DrawFraction() - 0.5));
      lists[random_.DrawBelow(list_count)].push_back({index, 0, sum});
      return sum;
    };
    for (LocalIndex neuron = 0; neuron < store.layer_offsets.back(); ++neuron) {
      const model::LayerSettings& layer = partition_->settings().layers[store.FindLayer(neuron)];
      const ParameterIndex index = store.GetNeuronCell(neuron);
      const model::Fixed bias_sum = store.FindLayer(neuron) == 0 ? 0 : draw_gradient(index);
      const model::AdagradParameter output =
          model::UpdateOutputWeight({store.GetCell(index + kOutputWeightField).value,
                                     store.GetCell(index + kSquareSumField).value},
                                    draw_gradient(index + kOutputWeightField), layer);
      const float bias =
          model::ApplyClippedSgd(store.GetCell(index).value, bias_sum, layer.bias_rate, layer.clip,
                                 layer.is_regulated() ? 0 : model::kMaxParameter);
      expected.insert(expected.end(), {bias, output.value, output.square_sum});
    }

    ShardUpdater updater(*partition_);
    for (const std::vector<Gradient>& list : lists) {
      std::string encoded;
      AppendRecords<Gradient>(encoded, list);
      updater.AddGradients(std::move(encoded));
    }
    while (!updater.ComputeSlice(threads).value()) {
    }
    const model::Digest expected_digest =
        partition_->ComputeDigest(threads) + updater.digest_change();
    const std::string delta = updater.TakeDelta();
    EXPECT_EQ(partition_->ApplyDeltas(partition_->newest_version().GetNext(), {delta}), OkStatus());
    std::vector<float> values;
    for (ParameterIndex index = store.connection_count; index < store.cell_count(); ++index) {
      values.push_back(store.GetValue(index));
    }
    EXPECT_EQ(values, expected);
    EXPECT_EQ(partition_->ComputeDigest(threads), expected_digest);
    EXPECT_TRUE(std::ranges::equal(partition_->overwritten_hashes(), updater.overwritten_hashes()));
    return delta.size();
  }

  ThreadPool threads_{1};
  Random random_{1};
  std::unique_ptr<model::Network> network_ = model::ParseGeneratedNetwork(kModel).value();
  std::unique_ptr<Partition> partition_ =
      Partition::Load(*network_, PartitionId(0), model::LayerAssignment::MakeUniform(2, 1),
                      threads_)
          .value();
};

TEST_F(ShardUpdaterTest, JoinsTheGradientsOfANeuronAcrossListsBlocksAndThreads) {
  ThreadPool threads(4);
  for (const size_t list_count : {1, 2, 3, 7}) UpdateAllNeurons(list_count, threads);
}

TEST_F(ShardUpdaterTest, DeltaTakesLessThanSevenBytesForANeuron) {
  UpdateAllNeurons(1, threads_);  // Differences from 0 are longer.
  EXPECT_LT(UpdateAllNeurons(1, threads_), 7 * partition_->store().layer_offsets.back());
}

}  // namespace
}  // namespace neurocut::engine
