#include "engine/partition.h"

#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <atomic>
#include <cmath>
#include <limits>
#include <map>
#include <numeric>
#include <thread>

#include "base/bytes.h"
#include "engine/layer_scratch.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/explicit_network.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

class PartitionTest : public testing::Test {
 protected:
  std::unique_ptr<Partition> LoadPartition() {
    return Partition::Load(*network_, PartitionId(0), MakeUniformAssignment(*network_, 1), threads_)
        .value();
  }

  // Returns `count` or fewer, in random order.
  std::vector<Change> MakeRandomChanges(size_t count) {
    std::map<ParameterIndex, float> values;
    for (size_t draw = 0; draw < count; ++draw) {
      values[random_.DrawBelow(partition_->store().cell_count())] = random_.DrawFraction();
    }
    std::vector<Change> changes;
    for (const auto& [index, value] : values) {
      changes.push_back({index, value});
      std::swap(changes.back(), changes[random_.DrawBelow(changes.size())]);
    }
    return changes;
  }

  // Records the digest that results.
  std::vector<Change> ApplyRandomChanges(Version version, size_t count) {
    const std::vector<Change> changes = MakeRandomChanges(count);
    EXPECT_TRUE(ApplyChanges(*partition_, version, changes).ok());
    digests_[version] = partition_->ComputeDigest(threads_);
    return changes;
  }

  // Calls `between_chunks` after each chunk.
  std::vector<std::string> ReadSnapshot(
      const Partition& partition, Version version, ChunkScope scope,
      absl::FunctionRef<void()> between_chunks = [] {}) {
    std::vector<std::string> chunks;
    for (StateChunk chunk; !chunk.is_last; between_chunks()) {
      chunk = partition.ReadStateChunk(version, scope, chunk.next_cursor);
      EXPECT_LE(chunk.bytes.size(), 256 << 10);
      chunks.push_back(chunk.bytes);
    }
    return chunks;
  }

  void ExpectRestores(Partition& partition, const std::vector<std::string>& chunks,
                      Version version) {
    for (const std::string& chunk : chunks) ASSERT_TRUE(partition.RestoreStateChunk(chunk).ok());
    EXPECT_FALSE(partition.IsReadable(partition.newest_version()));
    partition.FinishRestore(version);
    EXPECT_TRUE(partition.IsReadable(version));
    EXPECT_EQ(partition.ComputeDigest(threads_), digests_.at(version));
  }

  std::vector<float> ReadValuesByLine(Version version) {
    std::vector<float> values(partition_->store().cell_count());
    std::vector<LineIndex> indices((values.size() + kCellsPerLine - 1) / kCellsPerLine);
    std::iota(indices.begin(), indices.end(), 0);
    FetchedLines lines;
    EXPECT_TRUE(partition_->OpenLines(version).ReadLines(indices, lines));
    for (size_t index = 0; index < values.size(); ++index) {
      values[index] = lines.addresses[index / kCellsPerLine]->values[index % kCellsPerLine];
    }
    return values;
  }

  static std::vector<ParameterIndex> GetIndices(std::span<const Change> changes) {
    std::vector<ParameterIndex> indices;
    for (const Change& change : changes) indices.push_back(change.index);
    std::ranges::sort(indices);
    return indices;
  }

  ThreadPool threads_{1};
  Random random_{1};
  std::unique_ptr<model::Network> network_ =
      MakeRandomNetwork(1, {.min_layer_count = 5, .max_layer_size = 500});
  std::unique_ptr<Partition> partition_ = LoadPartition();
  std::map<Version, model::Digest> digests_;
};

TEST_F(PartitionTest, ReadsEveryRetainedVersion) {
  const CellStore& store = partition_->store();
  std::map<Version, std::vector<Cell>> expected_cells;
  for (const size_t count : {3000, 0, 1, 40'000, 200}) {
    for (ParameterIndex index = 0; index < store.cell_count(); ++index) {
      expected_cells[partition_->newest_version()].push_back(store.GetCell(index));
    }
    const Version version(partition_->newest_version().value() + 3);
    const std::vector<std::string> deltas = EncodeDeltas(*partition_, MakeRandomChanges(count));
    ASSERT_TRUE(partition_->ApplyDeltas(version, deltas).ok());
    EXPECT_EQ(partition_->GetDeltas(version), deltas);
  }
  for (const auto& [version, expected] : expected_cells) {
    const ParameterReader reader = partition_->OpenVersion(version);
    const std::vector<float> line_values = ReadValuesByLine(version);
    for (ParameterIndex index = 0; index < store.cell_count(); ++index) {
      ASSERT_EQ(reader.ReadValue(index), expected[index].value);
      ASSERT_EQ(line_values[index], expected[index].value);
    }
  }
}

TEST_F(PartitionTest, PreparedChangesAreInvisibleAfterEachSliceAndCanBeDiscarded) {
  ApplyRandomChanges(Version(1), 1000);
  const auto read_values = [&](Version version) {
    const ParameterReader reader = partition_->OpenVersion(version);
    std::vector<float> values(reader.store().cell_count());
    for (size_t index = 0; index < values.size(); ++index) values[index] = reader.ReadValue(index);
    EXPECT_EQ(ReadValuesByLine(version), values);
    return values;
  };
  std::vector<float> expected = read_values(Version(1));
  std::vector<Change> changes;
  bool is_complete = false;
  size_t slice_count = 0;
  for (; !is_complete; slice_count += 3) {
    changes = MakeRandomChanges(200'000);
    partition_->PrepareDeltas(Version(2), EncodeDeltas(*partition_, changes));
    for (size_t slice = 0; slice < slice_count; ++slice) {
      is_complete = partition_->ComputePreparationSlice(threads_).value();
    }
    EXPECT_FALSE(partition_->IsReadable(Version(2)));
    ASSERT_EQ(read_values(Version(1)), expected);
    partition_->CutIncrement(Version(1));
    ExpectRestores(*LoadPartition(), ReadSnapshot(*partition_, Version(1), ChunkScope::kSinceLoad),
                   Version(1));
  }
  EXPECT_GT(slice_count, 9);
  partition_->DiscardPreparedVersion();
  EXPECT_EQ(partition_->ComputeDigest(threads_), digests_.at(Version(1)));

  partition_->PrepareDeltas(Version(2), EncodeDeltas(*partition_, changes));
  ASSERT_TRUE(partition_->PromotePreparedVersion().ok());
  for (const Change& change : changes) expected[change.index] = change.value;
  EXPECT_EQ(read_values(Version(2)), expected);
}

TEST_F(PartitionTest, IncrementHoldsAVersionThatWasPartlyPreparedAtThePreviousCut) {
  const std::unique_ptr<Partition> restored = LoadPartition();
  partition_->PrepareDeltas(Version(1), EncodeDeltas(*partition_, MakeRandomChanges(20'000)));
  for (int slice = 0; slice < 2; ++slice)
    ASSERT_FALSE(partition_->ComputePreparationSlice(threads_).value());
  partition_->CutIncrement(Version(0));
  ASSERT_TRUE(partition_->PromotePreparedVersion().ok());
  digests_[Version(1)] = partition_->ComputeDigest(threads_);
  partition_->CutIncrement(Version(1));
  ExpectRestores(*restored, ReadSnapshot(*partition_, Version(1), ChunkScope::kSinceLastCut),
                 Version(1));
}

TEST_F(PartitionTest, IncrementsWithRotatingImagesRestoreInParallelWithoutAFullFile) {
  const uint64_t image_size = partition_->dirty_cells().word_count() / 3 + 1;
  ApplyRandomChanges(Version(1), 20'000);
  partition_->CutIncrement(Version(1));
  std::vector<std::string> chunks;
  for (uint64_t index = 0; index < 3; ++index) {
    const Version version(2 + index);
    ApplyRandomChanges(version, 5'000);
    partition_->CutIncrement(version);
    for (StateChunk chunk; !chunk.is_last; chunks.push_back(chunk.bytes)) {
      chunk = partition_->ReadStateChunk(
          version, ChunkScope::kSinceLastCut, chunk.next_cursor,
          {.image_begin = index * image_size, .image_end = (index + 1) * image_size});
    }
  }
  const std::unique_ptr<Partition> restored = LoadPartition();
  ThreadPool threads(4);
  ASSERT_EQ(restored->RestoreStateChunks(chunks, threads), OkStatus());
  restored->FinishRestore(Version(4));
  EXPECT_EQ(restored->ComputeDigest(threads), digests_.at(Version(4)));
}

TEST_F(PartitionTest, DroppingVersionsFreesTheirMemory) {
  const uint64_t initial_bytes = partition_->GetMemoryBytes();
  for (const uint64_t version : {2, 5, 6}) ApplyRandomChanges(Version(version), 1000);
  EXPECT_GT(partition_->GetMemoryBytes(), initial_bytes);
  partition_->DropVersionsBefore(Version(5));
  for (uint64_t version = 0; version < 8; ++version) {
    EXPECT_EQ(partition_->IsReadable(Version(version)), version == 5 || version == 6) << version;
  }
  partition_->DropVersionsBefore(Version(6));
  EXPECT_EQ(partition_->GetMemoryBytes(), initial_bytes);
}

TEST_F(PartitionTest, RefusesOutOfRangeChangesWithoutApplyingAny) {
  const CellStore& store = partition_->store();
  const model::Digest digest = partition_->ComputeDigest(threads_);
  for (const Change invalid :
       {Change{static_cast<ParameterIndex>(store.cell_count()), 0}, Change{1, std::nanf("")},
        Change{0, 3}, Change{1, -2 * model::kMaxParameter},
        Change{store.GetNeuronCell(0, kOutputWeightField), 1e9},
        Change{store.GetNeuronCell(0, kSquareSumField), -1}}) {
    EXPECT_FALSE(ApplyChanges(*partition_, Version(1), std::array{Change{0, 7}, invalid}).ok());
    EXPECT_EQ(partition_->newest_version(), Version(0));
    EXPECT_EQ(partition_->ComputeDigest(threads_), digest);
  }
  const Change square_sum = {store.GetNeuronCell(0, kSquareSumField), 1e9};
  EXPECT_TRUE(ApplyChanges(*partition_, Version(1), {&square_sum, 1}).ok());
}

TEST_F(PartitionTest, RefusesADeltaWhoseLastBlockIsTruncated) {
  const model::Digest digest = partition_->ComputeDigest(threads_);
  std::vector<std::string> deltas = EncodeDeltas(*partition_, MakeRandomChanges(30'000));
  deltas.back().pop_back();
  EXPECT_EQ(partition_->ApplyDeltas(Version(1), deltas).code(), StatusCode::kDataLoss);
  EXPECT_EQ(partition_->ComputeDigest(threads_), digest);
}

TEST_F(PartitionTest, RollsBackADeltaWhoseLastValueIsOutOfRange) {
  const model::Digest digest = partition_->ComputeDigest(threads_);
  std::vector<Change> changes = MakeRandomChanges(30'000);
  std::ranges::max_element(changes, {}, &Change::index)->value = std::nanf("");
  EXPECT_EQ(ApplyChanges(*partition_, Version(1), changes).code(), StatusCode::kDataLoss);
  EXPECT_EQ(partition_->ComputeDigest(threads_), digest);
}

TEST_F(PartitionTest, PreparationOnSeveralThreadsIsInvisibleUntilItIsPromoted) {
  ThreadPool threads(3);
  std::vector<float> expected = ReadValuesByLine(Version(0));
  for (const size_t count : {5'000, 400'000, 9'000, 30'000, 60'000}) {
    const Version version = partition_->newest_version();
    const std::vector<Change> changes = MakeRandomChanges(count);
    partition_->PrepareDeltas(version.GetNext(), EncodeDeltas(*partition_, changes));
    for (bool is_complete = false; !is_complete;) {
      is_complete = partition_->ComputePreparationSlice(threads).value();
      ASSERT_EQ(ReadValuesByLine(version), expected);
      const ParameterReader reader = partition_->OpenVersion(version);
      for (size_t index = 0; index < expected.size(); ++index) {
        ASSERT_EQ(reader.ReadValue(index), expected[index]);
      }
    }
    ASSERT_TRUE(partition_->PromotePreparedVersion().ok());
    for (const Change& change : changes) expected[change.index] = change.value;
    ASSERT_EQ(ReadValuesByLine(version.GetNext()), expected);
  }
  const Version version = partition_->newest_version();
  digests_[version] = partition_->ComputeDigest(threads);
  ExpectRestores(*LoadPartition(), ReadSnapshot(*partition_, version, ChunkScope::kSinceLoad),
                 version);
}

TEST_F(PartitionTest, WorkersEvaluateTheNewestVersionWhileAStepIsStored) {
  const auto evaluate_layers = [this] {
    std::vector<Activation> sources(network_->settings().input_count());
    for (model::NeuronId id = 0; id < sources.size(); ++id) sources[id] = {id, 1};
    const size_t source_offsets[] = {0, sources.size()};
    std::map<model::NeuronId, std::pair<float, float>> neurons;
    for (uint32_t layer_index = 0; layer_index < 2; ++layer_index) {
      RowProgress row;
      LayerScratch scratch;
      LayerOutput output;
      LayerKernel(*partition_, Version(0), layer_index, /*threshold=*/0, /*is_training=*/false)
          .ComputeRows({sources.data(), source_offsets, {&row, 1}, UINT64_MAX}, kSliceWork, scratch,
                       output);
      for (const ActiveNeuron& neuron : output.neurons.items) {
        neurons[neuron.id] = {neuron.activation, neuron.output_weight};
      }
    }
    return neurons;
  };
  const auto expected_neurons = evaluate_layers();
  ASSERT_GT(expected_neurons.size(), network_->settings().input_count());
  ASSERT_FALSE(IsSearchedByPasses(partition_->store()));
  partition_->PrepareDeltas(Version(1), EncodeDeltas(*partition_, MakeRandomChanges(400'000)));

  // Relaxed, so that it hides no data race from ThreadSanitizer.
  std::atomic<uint64_t> evaluation_count = 0;
  ThreadPool threads(2);
  threads.SetBackgroundWork([&](size_t) {
    EXPECT_TRUE(evaluate_layers() == expected_neurons);
    evaluation_count.fetch_add(1, std::memory_order_relaxed);
    return true;
  });
  threads.WakeWorkers(1);
  while (!partition_->ComputePreparationSlice(threads).value()) {
    const uint64_t count = evaluation_count.load(std::memory_order_relaxed);
    while (evaluation_count.load(std::memory_order_relaxed) < count + 2) std::this_thread::yield();
  }
  threads.SetBackgroundWork(nullptr);
  EXPECT_FALSE(partition_->is_corrupt());
  ASSERT_TRUE(partition_->PromotePreparedVersion().ok());
  EXPECT_TRUE(evaluate_layers() == expected_neurons);
}

TEST_F(PartitionTest, PreparationOnSeveralThreadsCanBeCutAndDiscardedAfterAnySlice) {
  ThreadPool threads(3);
  const std::unique_ptr<Partition> restored = LoadPartition();
  for (size_t slice_count = 0; slice_count < 24; ++slice_count) {
    const Version version = partition_->newest_version();
    const model::Digest digest = partition_->ComputeDigest(threads_);
    const std::vector<std::string> deltas = EncodeDeltas(*partition_, MakeRandomChanges(60'000));
    const auto prepare_partly = [&] {
      partition_->PrepareDeltas(version.GetNext(), deltas);
      for (size_t slice = 0; slice < slice_count; ++slice) {
        ASSERT_TRUE(partition_->ComputePreparationSlice(threads).ok());
      }
    };
    if (slice_count % 2 == 0) {
      prepare_partly();
      partition_->DiscardPreparedVersion();
      ASSERT_EQ(partition_->ComputeDigest(threads_), digest);
    }
    prepare_partly();
    partition_->CutIncrement(version);
    ASSERT_TRUE(partition_->PromotePreparedVersion().ok());
    digests_[version.GetNext()] = partition_->ComputeDigest(threads_);
    partition_->CutIncrement(version.GetNext());
    ExpectRestores(*restored,
                   ReadSnapshot(*partition_, version.GetNext(), ChunkScope::kSinceLastCut),
                   version.GetNext());
    ASSERT_FALSE(partition_->is_corrupt());
  }
}

TEST_F(PartitionTest, DamagedDeltaIsRefusedOrCanBeDiscarded) {
  const model::Digest digest = partition_->ComputeDigest(threads_);
  const std::vector<std::string> deltas = EncodeDeltas(*partition_, MakeRandomChanges(150));
  size_t refused_count = 0;
  for (size_t bit = 0; bit < 8 * deltas[0].size(); ++bit) {
    std::vector<std::string> damaged = deltas;
    damaged[0][bit / 8] = static_cast<char>(damaged[0][bit / 8] ^ 1 << bit % 8);
    partition_->PrepareDeltas(Version(1), damaged);
    refused_count += partition_->ComputePreparationSlice(threads_).ok() ? 0 : 1;
    partition_->DiscardPreparedVersion();
  }
  EXPECT_GE(refused_count, 8 * sizeof(ListBlockHeader));
  EXPECT_EQ(partition_->ComputeDigest(threads_), digest);
}

TEST_F(PartitionTest, SnapshotRestoresItsVersionOverAnyEarlierOne) {
  const std::unique_ptr<Partition> lagging = LoadPartition();
  ASSERT_TRUE(ApplyChanges(*lagging, Version(1), ApplyRandomChanges(Version(1), 30'000)).ok());
  partition_->CutIncrement(Version(1));
  ApplyRandomChanges(Version(2), 30'000);
  for (uint64_t version = 3; version < 55; ++version) ApplyRandomChanges(Version(version), 500);
  const std::vector<std::string> chunks =
      ReadSnapshot(*partition_, Version(2), ChunkScope::kSinceLoad, [&] {
        ApplyRandomChanges(partition_->newest_version().GetNext(), 5000);
        partition_->CutIncrement(partition_->newest_version());
      });
  EXPECT_GT(chunks.size(), 1);
  ExpectRestores(*LoadPartition(), chunks, Version(2));
  ExpectRestores(*lagging, chunks, Version(2));

  // A restored partition can serve as the source of both kinds of snapshot.
  ExpectRestores(*LoadPartition(), ReadSnapshot(*lagging, Version(2), ChunkScope::kSinceLoad),
                 Version(2));
  lagging->CutIncrement(Version(2));
  ExpectRestores(*LoadPartition(), ReadSnapshot(*lagging, Version(2), ChunkScope::kSinceLastCut),
                 Version(2));
}

TEST_F(PartitionTest, IncrementsCutBehindTheNewestVersionRestoreEachCut) {
  const std::unique_ptr<Partition> restored = LoadPartition();
  for (uint64_t cut = 3; cut < 20; cut += 3) {
    while (partition_->newest_version().value() < cut + cut % 4) {
      ApplyRandomChanges(partition_->newest_version().GetNext(), 2000);
    }
    partition_->CutIncrement(Version(cut));
    partition_->DropVersionsBefore(Version(cut));
    ExpectRestores(*restored, ReadSnapshot(*partition_, Version(cut), ChunkScope::kSinceLastCut),
                   Version(cut));
  }
}

TEST_F(PartitionTest, IncrementHoldsTheStepsAfterTheLastCutWhateverSlicesWereRun) {
  const std::unique_ptr<Partition> restored = LoadPartition();
  for (uint64_t slice_count = 0; slice_count < 4; ++slice_count) {
    const Version cut = partition_->newest_version();
    digests_[cut] = partition_->ComputeDigest(threads_);
    for (int step = 0; step < 5; ++step) {
      ApplyRandomChanges(partition_->newest_version().GetNext(), 2000);
    }
    partition_->CutIncrement(cut);
    for (uint64_t slice = 0; slice < slice_count; ++slice) {
      EXPECT_EQ(partition_->ComputeCutSlice(), slice > 1);
    }
    ExpectRestores(*restored, ReadSnapshot(*partition_, cut, ChunkScope::kSinceLastCut), cut);
    partition_->DropVersionsBefore(partition_->newest_version());
  }
}

TEST_F(PartitionTest, IncrementOmitsCellsOfEarlierIncrements) {
  ApplyRandomChanges(Version(1), 2000);
  partition_->CutIncrement(Version(1));
  const std::vector<Change> changes = ApplyRandomChanges(Version(2), 50);
  partition_->CutIncrement(Version(2));
  const auto chunks = ReadSnapshot(*partition_, Version(2), ChunkScope::kSinceLastCut);
  ASSERT_EQ(chunks.size(), 1);
  EXPECT_EQ(GetIndices(DecodeStateChunk(chunks[0]).value()), GetIndices(changes));
}

TEST_F(PartitionTest, ChunkHasTheDocumentedLayout) {
  ASSERT_TRUE(
      ApplyChanges(*partition_, Version(1), std::array<Change, 2>{{{200, 2}, {5, 1}}}).ok());
  EXPECT_EQ(partition_->ReadStateChunk(Version(1), ChunkScope::kSinceLoad, 0).bytes,
            std::string("\x01"
                        "\x05\x00\x00\x80\x3f"
                        "\xc2\x01\x00\x00\x00\x40",
                        12));
}

TEST_F(PartitionTest, RefusesDamagedChunksWithoutRestoringAnyCell) {
  const auto encode_chunk = [](uint8_t format, uint64_t gap, float value) {
    std::string bytes(1, static_cast<char>(format));
    for (const auto& cell : {std::pair<uint64_t, float>{0, 7}, {gap, value}}) {
      AppendVarint(bytes, cell.first);
      AppendValue(bytes, cell.second);
    }
    return bytes;
  };
  const model::Digest digest = partition_->ComputeDigest(threads_);
  for (const std::string& chunk :
       {std::string(), encode_chunk(2, 0, 1), encode_chunk(1, 0, 1).substr(0, 9),
        encode_chunk(1, partition_->store().cell_count() - 1, 1),
        encode_chunk(1, std::numeric_limits<uint64_t>::max(), 1),
        encode_chunk(1, 0, std::numeric_limits<float>::infinity())}) {
    EXPECT_EQ(partition_->RestoreStateChunk(chunk).code(), StatusCode::kDataLoss);
    EXPECT_TRUE(partition_->IsReadable(Version(0)));
    EXPECT_EQ(partition_->ComputeDigest(threads_), digest);
  }
  EXPECT_TRUE(partition_->RestoreStateChunk(encode_chunk(1, 0, 1)).ok());
}

TEST(HugePageArrayTest, KeepsItsContentsWhileGrowingFromTheHeapToMappings) {
  HugePageArray<uint64_t> array;
  for (uint64_t value = 0; value < 2'000'000; ++value) array.Append(value);
  array.Grow(1'000'000);
  for (uint64_t index = 0; index < array.size(); ++index) {
    ASSERT_EQ(array[index], index < 2'000'000 ? index : 0);
  }
}

}  // namespace
}  // namespace neurocut::engine
