// A bit flips in the memory that passes and steps read.
#include <gtest/gtest.h>

#include <map>

#include "base/bytes.h"
#include "engine/cell_ranges.h"
#include "engine/layer_scratch.h"
#include "engine/rollback_delta.h"
#include "engine/shard_updater.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

// Flips one bit of each byte in turn, for the duration of one call of `check`.
void FlipBitInEachByte(std::string_view bytes, absl::FunctionRef<void()> check) {
  Random random(bytes.size());
  for (const char& byte : bytes) {
    const auto mask = static_cast<char>(1 << random.DrawBelow(8));
    const_cast<char&>(byte) ^= mask;
    check();
    const_cast<char&>(byte) ^= mask;
    ASSERT_FALSE(testing::Test::HasFailure()) << "byte " << &byte - bytes.data();
  }
}

std::multimap<std::string, std::string_view> ListArrays(const Partition& partition,
                                                        Version version) {
  const CellStore& store = partition.store();
  std::multimap<std::string, std::string_view> arrays = {
      {"cells", ViewBytes(store.lines.span())},
      {"write_counts", ViewBytes(store.write_counts.span())},
      {"inputs", store.inputs.bytes()},
      {"layer_offsets", ViewBytes(store.layer_offsets)},
      {"destinations", store.destinations.bytes()}};
  for (const auto bytes : store.sources.ListArrays()) arrays.emplace("sources", bytes);
  for (const auto bytes : store.layers.ListArrays()) arrays.emplace("layers", bytes);
  for (const auto bytes : partition.bias_bounds().ListArrays()) arrays.emplace("bounds", bytes);
  for (const OldLines& lines : partition.OpenLines(version).old_lines()) {
    arrays.emplace("is_saved", lines.is_saved().bytes());
    arrays.emplace("mirrored_bits", ViewBytes(lines.mirrored_bits()));
    arrays.emplace("copies", ViewBytes(std::span(lines.copies(), lines.line_count())));
  }
  if (version < partition.newest_version()) {
    arrays.emplace("old_values", ViewBytes(partition.GetOverwrittenValues(version)));
  }
  return arrays;
}

RestoredLineCache& GetCache(EngineCluster& cluster) {
  return cluster.workspace().GetScratch(0).restored_lines;
}

StatusOr<std::string> ComputeReplyWithCache(EngineCluster& cluster, const Partition& partition,
                                            Version version, const std::string& request) {
  ASSIGN_OR_RETURN(auto evaluator,
                   dataflow::StageEvaluator::Create(cluster.graph(), partition, version, request));
  for (bool is_complete = false; !is_complete;) {
    ASSIGN_OR_RETURN(is_complete, evaluator.ComputeSlice(cluster.workspace()));
  }
  return evaluator.TakeReply();
}

// Reads every line from the partition, and none from an earlier call's cache.
StatusOr<std::string> ComputeReply(EngineCluster& cluster, const Partition& partition,
                                   Version version, const std::string& request) {
  GetCache(cluster).Clear();
  return ComputeReplyWithCache(cluster, partition, version, request);
}

TEST(MemoryErrorsTest, StageFailsOrGivesTheIntactReply) {
  std::map<std::string, int> failure_counts;
  for (uint64_t seed = 0; seed < 9; ++seed) {
    const auto network = MakeRandomNetwork(seed, {.min_layer_count = 3, .max_layer_size = 14});
    EngineCluster cluster(*network, {.partition_count = std::array{1U, 2U, 16U}[seed % 3]});
    Random random(seed);
    const model::LabelledRows rows = MakeRandomRows(network->settings(), 6, random);
    cluster.ApplyStep({&rows, 1});
    const Version version = cluster.version();
    LocalPass pass = cluster.StartScoring(rows.rows, version, cluster.parameters());
    pass.Finish(cluster.workspace());
    // 0, 3 or 6 later steps. The last number exceeds OldLines::kMaxStepCount.
    for (uint64_t step = 0; step < seed / 3 * 3; ++step) cluster.ApplyStep({&rows, 1});
    for (const LocalExchange& exchange : pass.exchanges()) {
      const Partition& partition = cluster.GetPartition(0, exchange.partition.value());
      for (const auto& [name, bytes] : ListArrays(partition, version)) {
        SCOPED_TRACE(testing::Message() << "seed " << seed << ", " << name);
        ASSERT_NO_FATAL_FAILURE(
            FlipBitInEachByte(bytes, [&, &failure_count = failure_counts[name]] {
              const auto reply = ComputeReply(cluster, partition, version, exchange.request);
              EXPECT_EQ(reply.value_or(exchange.reply), exchange.reply);
              EXPECT_NE(reply.ok(), std::exchange(partition.store().has_failed_check, false));
              failure_count += reply.ok() ? 0 : 1;
            }));
      }
    }
  }
  EXPECT_EQ(failure_counts.size(), 12);
  for (const auto& [name, count] : failure_counts) EXPECT_GT(count, 0) << name;
}

TEST(MemoryErrorsTest, StageFailsOrGivesTheIntactReplyFromCachedLines) {
  const auto network = MakeRandomNetwork(6, {.min_layer_count = 3, .max_layer_size = 14});
  EngineCluster cluster(*network, {});
  const Partition& partition = cluster.GetPartition(0, 0);
  Random random(6);
  const model::LabelledRows rows = MakeRandomRows(network->settings(), 6, random);
  const Version version = cluster.version();
  LocalPass pass = cluster.StartScoring(rows.rows, version, cluster.parameters());
  pass.Finish(cluster.workspace());
  for (size_t step = 0; step < 2 * OldLines::kMaxStepCount; ++step) cluster.ApplyStep({&rows, 1});
  int failure_count = 0;
  for (const LocalExchange& exchange : pass.exchanges()) {
    ASSERT_TRUE(ComputeReply(cluster, partition, version, exchange.request).ok());
    FlipBitInEachByte(ViewBytes(GetCache(cluster).lines()), [&] {
      const auto reply = ComputeReplyWithCache(cluster, partition, version, exchange.request);
      EXPECT_EQ(reply.value_or(exchange.reply), exchange.reply);
      EXPECT_NE(reply.ok(), std::exchange(partition.store().has_failed_check, false));
      failure_count += reply.ok() ? 0 : 1;
    });
  }
  EXPECT_GT(failure_count, 0);
}

// Each line of the cells and of their copies gets each of its contents after an earlier step.
TEST(MemoryErrorsTest, StageFailsOrGivesTheIntactReplyAfterLostWritesOfAWholeLine) {
  std::map<std::string, int> failure_counts;
  for (uint64_t seed = 0; seed < 9; ++seed) {
    const auto network = MakeRandomNetwork(seed, {.min_layer_count = 3, .max_layer_size = 14});
    EngineCluster cluster(*network, {});
    const Partition& partition = cluster.GetPartition(0, 0);
    Random random(seed);
    const model::LabelledRows rows = MakeRandomRows(network->settings(), 6, random);
    std::multimap<const char*, std::string> earlier_lines;
    const auto visit_lines = [&](Version version, auto visit) {
      for (const auto& [name, bytes] : ListArrays(partition, version)) {
        if (name != "cells" && name != "copies") continue;
        for (size_t offset = 0; offset < bytes.size(); offset += sizeof(CellLine)) {
          visit(name, const_cast<char*>(&bytes[offset]));
        }
      }
    };
    const auto apply_steps = [&](size_t step_count) {
      for (size_t step = 0; step < step_count; ++step) {
        const Version previous_version = cluster.version();
        cluster.ApplyStep({&rows, 1});
        visit_lines(previous_version, [&](const std::string&, const char* line) {
          earlier_lines.emplace(line, std::string(line, sizeof(CellLine)));
        });
      }
    };
    apply_steps(2 * OldLines::kMaxStepCount);
    const Version version = cluster.version();
    LocalPass pass = cluster.StartScoring(rows.rows, version, cluster.parameters());
    pass.Finish(cluster.workspace());
    apply_steps(seed % 3 * 3);
    visit_lines(version, [&](const std::string& name, char* line) {
      SCOPED_TRACE(testing::Message() << "seed " << seed << ", " << name);
      const std::string intact_line(line, sizeof(CellLine));
      for (auto [entry, end] = earlier_lines.equal_range(line); entry != end; ++entry) {
        std::ranges::copy(entry->second, line);
        for (const LocalExchange& exchange : pass.exchanges()) {
          const auto reply = ComputeReply(cluster, partition, version, exchange.request);
          ASSERT_EQ(reply.value_or(exchange.reply), exchange.reply);
          ASSERT_NE(reply.ok(), std::exchange(partition.store().has_failed_check, false));
          failure_counts[name] += reply.ok() ? 0 : 1;
        }
      }
      std::ranges::copy(intact_line, line);
    });
  }
  EXPECT_GT(failure_counts["cells"], 0);
  EXPECT_GT(failure_counts["copies"], 0);
}

// The bitmap of copies returns to its state before the step, so no line seems to have a copy.
TEST(MemoryErrorsTest, StageFailsOrGivesTheIntactReplyAfterLostWritesOfTheBitmap) {
  int failure_count = 0;
  for (uint64_t seed = 0; seed < 9; ++seed) {
    SCOPED_TRACE(seed);
    const auto network = MakeRandomNetwork(seed, {.min_layer_count = 3, .max_layer_size = 14});
    EngineCluster cluster(*network, {});
    const Partition& partition = cluster.GetPartition(0, 0);
    Random random(seed);
    const model::LabelledRows rows = MakeRandomRows(network->settings(), 6, random);
    const Version version = cluster.version();
    LocalPass pass = cluster.StartScoring(rows.rows, version, cluster.parameters());
    pass.Finish(cluster.workspace());
    cluster.ApplyStep({&rows, 1});
    const std::string_view bytes = ListArrays(partition, version).find("is_saved")->second;
    std::fill_n(const_cast<char*>(bytes.data()), bytes.size(), 0);
    for (const LocalExchange& exchange : pass.exchanges()) {
      const auto reply = ComputeReply(cluster, partition, version, exchange.request);
      EXPECT_EQ(reply.value_or(exchange.reply), exchange.reply);
      failure_count += reply.ok() ? 0 : 1;
    }
  }
  EXPECT_GT(failure_count, 0);
}

TEST(MemoryErrorsTest, SetValueKeepsTheKeysAndTheSyndromeOfAnIntactOrCorruptLine) {
  Random random(1);
  for (LineIndex index = 0; index < 10'000; ++index) {
    const auto draw_bits = [&] { return static_cast<uint32_t>(random.DrawBelow(1ULL << 32)); };
    CellLine line;
    std::ranges::generate(line.key_words, draw_bits);
    std::ranges::generate(line.values, [&] { return random.DrawFraction(); });
    const CellLine original = line;
    const bool is_intact = index % 2 == 0;
    if (is_intact) line.SetChecksum(index);
    const uint32_t syndrome = line.ComputeSyndrome(index, /*write_count=*/0);
    ASSERT_EQ(syndrome == 0, is_intact);
    line.SetValue(random.DrawBelow(kCellsPerLine), std::bit_cast<float>(draw_bits()),
                  /*count_flips=*/index / 2);
    ASSERT_EQ(line.ComputeSyndrome(index, /*write_count=*/index / 2), syndrome);
    for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) {
      ASSERT_EQ(line.GetKey(offset), original.GetKey(offset));
    }
  }
}

TEST(MemoryErrorsTest, CompactSourceIndexFailsOrGivesTheIntactRanges) {
  // The index is keyed by id, and then by rank. Its later lines are wide.
  for (const uint32_t ids_per_source : {1U, 10U}) {
    constexpr uint32_t kSourceCount = 100;
    RankBitmap sources(uint64_t{kSourceCount} * ids_per_source);
    std::vector<uint32_t> ids;
    std::vector<uint32_t> expected_sizes;
    std::vector<uint32_t> offsets = {0};
    for (uint32_t rank = 0; rank < kSourceCount; ++rank) {
      sources.Append(ids.emplace_back(rank * ids_per_source));
      offsets.push_back(offsets.back() + expected_sizes.emplace_back(1 + 3 * rank));
    }
    const SourceIndex index(sources, offsets);
    offsets.pop_back();
    for (const std::string_view bytes : index.ListArrays()) {
      FlipBitInEachByte(bytes, [&] {
        std::vector begins = ids;
        std::vector<uint32_t> sizes(kSourceCount);
        if (!index.FindRanges(begins, sizes.data())) return;
        EXPECT_EQ(begins, offsets);
        EXPECT_EQ(sizes, expected_sizes);
      });
    }
  }
}

TEST(MemoryErrorsTest, SearchForALayerBoundaryFailsOrGivesTheIntactRanges) {
  int failure_count = 0;
  for (uint64_t seed = 0; seed < 5; ++seed) {
    const auto network = MakeRandomNetwork(seed, {.min_layer_count = 4});
    EngineCluster cluster(*network, {});
    auto& store = const_cast<CellStore&>(cluster.GetPartition(0, 0).store());
    store.layers = LayerIndex(network->settings(), store, /*max_bytes=*/0, cluster.threads());
    std::vector<Activation> sources;
    sources.reserve(network->settings().layers[2].begin);
    for (model::NeuronId id = 0; id < network->settings().layers[2].begin; ++id) {
      sources.push_back({id, 1});
    }
    const auto find_size_sums = [&] {
      CellRanges ranges;
      ScratchArray<uint32_t> buffer;
      FindCellRanges(network->settings(), store, /*layer_index=*/2, sources, ranges, buffer);
      return std::vector(ranges.size_sums.begin(), ranges.size_sums.end());
    };
    const std::vector expected = find_size_sums();
    FlipBitInEachByte(ViewBytes(store.lines.span()), [&] {
      store.has_failed_check = false;
      if (find_size_sums() == expected) return;
      EXPECT_TRUE(store.is_corrupt());
      ++failure_count;
    });
  }
  EXPECT_GT(failure_count, 0);
}

// Expects `compute_result` to give the intact result after each flip that it does not detect.
void ExpectDetectionOrIntactResult(const CellStore& store,
                                   absl::FunctionRef<std::string()> compute_result) {
  const std::string expected = compute_result();
  ASSERT_FALSE(store.is_corrupt());
  FlipBitInEachByte(ViewBytes(store.lines.span()), [&] {
    const bool is_intact = compute_result() == expected;
    EXPECT_TRUE(std::exchange(store.has_failed_check, false) || is_intact);
  });
}

// For every connection, and for every seventh output weight.
std::vector<Gradient> MakeGradients(const CellStore& store) {
  std::vector<Gradient> gradients;
  gradients.reserve(store.cell_count());
  for (ParameterIndex index = 0; index < store.connection_count; ++index) {
    gradients.push_back({index, 0, model::ToFixed(0.25F)});
  }
  for (LocalIndex neuron = 0; neuron < store.layer_offsets.back(); neuron += 7) {
    gradients.push_back(
        {store.GetNeuronCell(neuron, kOutputWeightField), 0, model::ToFixed(0.25F)});
  }
  return gradients;
}

class UpdateMemoryErrorsTest : public testing::Test {
 protected:
  const std::unique_ptr<model::Network> network_ =
      MakeRandomNetwork(1, {.min_layer_count = 3, .max_layer_size = 14});
  EngineCluster cluster_{*network_, {}};
  const Partition& partition_ = cluster_.GetPartition(0, 0);
  const CellStore& store_ = partition_.store();
};

TEST_F(UpdateMemoryErrorsTest, ContributorDetectsTheErrorOrGivesTheIntactShards) {
  ExpectDetectionOrIntactResult(store_, [&] {
    GradientAccumulator sums(partition_);
    while (!sums.AcquireTable(0).TryAddGradients(MakeGradients(store_))) {
    }
    std::vector<std::string> shards(3);
    while (!sums.EncodeShards(shards, cluster_.threads())) {
    }
    return shards[0] + shards[1] + shards[2];
  });
}

TEST_F(UpdateMemoryErrorsTest, OwnerDetectsTheErrorOrGivesTheIntactDelta) {
  std::string shard;
  AppendRecords<Gradient>(shard, MakeGradients(store_));
  ExpectDetectionOrIntactResult(store_, [&] {
    ShardUpdater updater(partition_);
    updater.AddGradients(shard);
    StatusOr<bool> is_complete = false;
    while (is_complete.ok() && !*is_complete)
      is_complete = updater.ComputeSlice(cluster_.threads());
    EXPECT_NE(is_complete.ok(), store_.is_corrupt());
    return is_complete.ok() ? updater.TakeDelta() + std::to_string(updater.digest_change()) : "";
  });
}

TEST_F(UpdateMemoryErrorsTest, RollbackDetectsTheErrorOrGivesTheIntactDelta) {
  std::vector<Change> values;
  for (const Gradient& gradient : MakeGradients(store_)) values.push_back({gradient.index, 0.125F});
  ExpectDetectionOrIntactResult(store_, [&] {
    RollbackDelta delta(partition_, /*max_bytes=*/UINT64_MAX);
    EXPECT_TRUE(delta.SetValues(values).ok());
    while (!delta.has_all_values()) delta.ListOmittedCells();
    while (!delta.EncodeSlice() && !store_.is_corrupt()) {
    }
    return delta.TakeDelta() + testing::PrintToString(delta.digest_changes());
  });
}

TEST(MemoryErrorsTest, SnapshotDetectsTheErrorOrGivesTheIntactChunk) {
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3, .max_layer_size = 14});
  EngineCluster cluster(*network, {});
  Random random(1);
  const model::LabelledRows rows = MakeRandomRows(network->settings(), 6, random);
  cluster.ApplyStep({&rows, 1});
  const Version version = cluster.version();
  const Partition& partition = cluster.GetPartition(0, 0);
  const auto read_chunk = [&] {
    return partition.ReadStateChunk(version, ChunkScope::kSinceLoad, 0).bytes;
  };
  ExpectDetectionOrIntactResult(partition.store(), read_chunk);
  const std::string expected = read_chunk();
  cluster.ApplyStep({&rows, 1});
  FlipBitInEachByte(ViewBytes(partition.GetOverwrittenValues(version)), [&] {
    const bool is_intact = read_chunk() == expected;
    EXPECT_TRUE(std::exchange(partition.store().has_failed_check, false) || is_intact);
  });
}

TEST(MemoryErrorsTest, StepDetectsACorruptCellAndLeavesItDetectable) {
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3});
  EngineCluster cluster(*network, {});
  Partition& partition = cluster.GetPartition(0, 0);
  const std::vector<std::string> deltas = EncodeDeltas(partition, std::array{Change{0, 0.5F}});
  const_cast<float&>(partition.store().GetValue(0)) *= -1;
  ASSERT_TRUE(partition.ApplyDeltas(Version(cluster.version().value() + 1), deltas).ok());
  EXPECT_TRUE(partition.is_corrupt());
  FetchedLines lines;
  EXPECT_FALSE(partition.OpenLines(partition.newest_version()).ReadLines(std::array{0U}, lines));
}

}  // namespace
}  // namespace neurocut::engine
