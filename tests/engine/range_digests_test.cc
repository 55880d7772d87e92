#include "engine/range_digests.h"

#include <gtest/gtest.h>

#include "base/bytes.h"
#include "engine/shard_updater.h"
#include "model/load_network.h"
#include "reference/reference.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

constexpr std::string_view kTwoRangeModel = R"(
[features]
categorical = ["a", "b"]
[network]
neurons = 70_000
seed = 1
)";

void FlipBit(std::string_view bytes, size_t bit_index) {
  const_cast<char&>(bytes[bit_index / 8]) ^= static_cast<char>(1 << bit_index % 8);
}

std::vector<model::Digest> ScrubRanges(
    const Partition& partition, Version version, absl::FunctionRef<void()> between_slices = [] {}) {
  std::vector<model::Digest> digests;
  while (digests.size() < partition.store().range_count()) {
    RangeHasher hasher(partition.store(), digests.size());
    std::optional<model::Digest> digest;
    for (; !digest; between_slices()) digest = hasher.ComputeSlice(partition.OpenVersion(version));
    digests.push_back(*digest);
  }
  return digests;
}

Status CheckIndices(const CellStore& store) {
  IndexChecker checker(store);
  for (bool is_complete = false; !is_complete;) {
    ASSIGN_OR_RETURN(is_complete, checker.ComputeSlice());
  }
  return OkStatus();
}

TEST(RangeDigestsTest, EveryFlippedBitOfACellChangesTheDigest) {
  ThreadPool threads(1);
  for (uint64_t seed = 0; seed < 5; ++seed) {
    const auto network = MakeRandomNetwork(seed, {.min_layer_count = 3, .max_layer_size = 12});
    const auto partition = Partition::Load(*network, PartitionId(0),
                                           MakeUniformAssignment(*network, 1 + seed % 2), threads)
                               .value();
    const std::vector<model::Digest> expected = ComputeRangeDigests(partition->store(), threads);
    ASSERT_EQ(ScrubRanges(*partition, partition->newest_version()), expected);
    const std::string_view bytes = ViewBytes(partition->store().lines.span());
    for (size_t bit_index = 0; bit_index < 8 * bytes.size(); ++bit_index) {
      FlipBit(bytes, bit_index);
      ASSERT_NE(ScrubRanges(*partition, partition->newest_version()), expected) << bit_index;
      FlipBit(bytes, bit_index);
    }
  }
}

TEST(RangeDigestsTest, FindsAFlippedBitInEachIndexBlock) {
  ThreadPool threads(1);
  Random random(1);
  const auto network = model::ParseGeneratedNetwork(kTwoRangeModel).value();
  const auto partition =
      Partition::Load(*network, PartitionId(0), MakeUniformAssignment(*network, 16), threads)
          .value();
  const CellStore& store = partition->store();
  ASSERT_NE(store.destinations.size(), 0);
  size_t byte_count = 0;
  for (const std::string_view block : store.ListIndexBlocks()) {
    const size_t bit_index = random.DrawBelow(8 * block.size());
    FlipBit(block, bit_index);
    EXPECT_TRUE(absl::IsDataLoss(CheckIndices(store)));
    FlipBit(block, bit_index);
    EXPECT_TRUE(CheckIndices(store).ok());
    byte_count += block.size();
  }
  EXPECT_GE(byte_count + store.lines.size_bytes() + store.write_counts.size_bytes(),
            store.GetMemoryBytes());
}

TEST(RangeDigestsTest, SkipsLongRunsOfNeuronsWithoutConnections) {
  constexpr model::NeuronId kInputCount = 400'000;
  ThreadPool threads(1);
  for (const model::NeuronId source_stride : {5, 150'001}) {
    ExplicitNetworkData data;
    data.settings.layers = {{.begin = 0, .end = kInputCount},
                            {.begin = kInputCount, .end = kInputCount + 2}};
    data.neurons.resize(kInputCount + 2);
    for (model::NeuronId source = 0; source < kInputCount; source += source_stride) {
      for (const model::NeuronId offset : {0, 1})
        data.edges.push_back({source, kInputCount + offset, 1});
    }
    const auto network = CreateExplicitNetwork(std::move(data)).value();
    reference::Reference reference(*network, threads);
    EXPECT_EQ(Partition::Load(*network, PartitionId(0), MakeUniformAssignment(*network, 1), threads)
                      .value()
                      ->ComputeDigest(threads) +
                  model::ComputeDigest(reference.global_parameters()),
              reference.GetDigest());
  }
}

class TwoRangeTest : public testing::Test {
 protected:
  std::unique_ptr<Partition> LoadPartition() {
    return Partition::Load(*network_, PartitionId(0), MakeUniformAssignment(*network_, 1), threads_)
        .value();
  }

  // Computes a delta for the first connection of one source in 100, and for one output weight.
  void UpdateShard(ShardUpdater& updater) {
    const CellStore& store = partition_->store();
    std::vector<Gradient> gradients;
    for (size_t word_index = 0; word_index < store.sources.word_count(); ++word_index) {
      store.sources.VisitWord(word_index, [&](model::NeuronId source, uint32_t begin, uint32_t) {
        if (random_.DrawBool(0.01)) gradients.push_back({begin, source, model::ToFixed(0.5)});
      });
    }
    gradients.push_back({store.GetNeuronCell(0, kOutputWeightField), 0, model::ToFixed(0.5)});
    std::string encoded;
    AppendRecords<Gradient>(encoded, gradients);
    updater.AddGradients(std::move(encoded));
    while (!updater.ComputeSlice(threads_).value()) {
    }
  }

  ThreadPool threads_{2};
  Random random_{1};
  std::unique_ptr<model::Network> network_ = model::ParseGeneratedNetwork(kTwoRangeModel).value();
  std::unique_ptr<Partition> partition_ = LoadPartition();
};

TEST_F(TwoRangeTest, ScrubsOneVersionWhileStepsCommit) {
  const std::vector<model::Digest> initial_digests =
      ComputeRangeDigests(partition_->store(), threads_);
  ASSERT_EQ(initial_digests.size(), 2);
  reference::Reference reference(*network_, threads_);
  EXPECT_EQ(
      initial_digests[0] + initial_digests[1] + model::ComputeDigest(reference.global_parameters()),
      reference.GetDigest());
  std::vector<model::Digest> expected = initial_digests;
  const auto stage_step = [&] {
    if (!random_.DrawBool(0.2)) return;
    ShardUpdater updater(*partition_);
    UpdateShard(updater);
    partition_->PrepareDeltas(partition_->newest_version().GetNext(), {updater.TakeDelta()});
    while (!partition_->ComputePreparationSlice(threads_).value()) {
    }
    EXPECT_TRUE(std::ranges::equal(partition_->overwritten_hashes(), updater.overwritten_hashes()));
    if (random_.DrawBool(0.3)) return;  // The next step discards this one.
    ASSERT_TRUE(partition_->PromotePreparedVersion().ok());
    std::ranges::transform(expected, updater.SumDigestChanges(), expected.begin(), std::plus());
  };
  EXPECT_EQ(ScrubRanges(*partition_, Version(0), stage_step), initial_digests);
  EXPECT_NE(expected, initial_digests);
  EXPECT_EQ(ScrubRanges(*partition_, partition_->newest_version()), expected);
}

TEST_F(TwoRangeTest, OverwrittenHashesNameTheRangeOfADifferingKeyOrValue) {
  for (const size_t first_bit : {size_t{0}, 8 * offsetof(CellLine, values)}) {
    if (partition_->is_corrupt()) partition_ = LoadPartition();  // It computes no further delta.
    const CellStore& store = partition_->store();
    const ParameterIndex index = store.GetNeuronCell(0, kOutputWeightField);
    ShardUpdater updater(*partition_);
    UpdateShard(updater);
    FlipBit(ViewBytes(store.lines.span().subspan(index / kCellsPerLine)),
            first_bit + 32 * (index % kCellsPerLine));
    ASSERT_TRUE(
        partition_->ApplyDeltas(partition_->newest_version().GetNext(), {updater.TakeDelta()})
            .ok());
    EXPECT_EQ(partition_->overwritten_hashes()[0], updater.overwritten_hashes()[0]);
    EXPECT_NE(partition_->overwritten_hashes()[1], updater.overwritten_hashes()[1]);
  }
}

}  // namespace
}  // namespace neurocut::engine
