#include "engine/undo_table.h"

#include <gtest/gtest.h>

#include <map>

#include "base/bytes.h"
#include "engine/export_chunk.h"
#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

// Returns `count` or fewer changes, by ascending index.
std::vector<Change> DrawChanges(size_t count, size_t cell_count, Random& random) {
  std::map<ParameterIndex, float> values;
  for (size_t draw = 0; draw < count; ++draw) {
    values[random.DrawBelow(cell_count)] = random.DrawFraction();
  }
  std::vector<Change> changes;
  changes.reserve(values.size());
  for (const auto& [index, value] : values) changes.push_back({index, value});
  return changes;
}

void MergeValues(UndoTable& table, std::span<const Change> old_values) {
  while (!old_values.empty()) old_values = old_values.subspan(table.MergeSlice(old_values));
}

std::string ReadAllChunks(const Partition& partition, Version version, const UndoTable& table) {
  std::string bytes;
  for (uint64_t index = 0; index < CountExportChunks(partition.store()); ++index) {
    const ExportChunk chunk = ReadExportChunk(partition.OpenVersion(version), table, index);
    bytes += ViewBytes(chunk.neurons);
    bytes += ViewBytes(chunk.connections);
  }
  return bytes;
}

TEST(UndoTableTest, ChunksStayEqualWhileStepsArePreparedMergedAndDropped) {
  ThreadPool threads(1);
  for (uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    Random random(seed);
    const auto network = MakeRandomNetwork(seed, {.min_layer_count = 4, .max_layer_size = 500});
    const auto partition =
        Partition::Load(*network, PartitionId(0), MakeUniformAssignment(*network, 1), threads)
            .value();
    const size_t cell_count = partition->store().cell_count();
    UndoTable table(cell_count);
    Version merged_version = partition->newest_version();
    const std::string expected = ReadAllChunks(*partition, merged_version, table);
    for (int round = 0; round < 30; ++round) {
      partition->DiscardPreparedVersion();
      const size_t change_count = (size_t{1} << random.DrawBelow(17)) - 1;
      partition->PrepareDeltas(
          partition->newest_version().GetNext(),
          EncodeDeltas(*partition, DrawChanges(change_count, cell_count, random)));
      for (uint64_t slice_count = random.DrawBelow(5); slice_count > 0; --slice_count) {
        ASSERT_TRUE(partition->ComputePreparationSlice(threads).ok());
      }
      if (random.DrawBool(0.7)) {
        ASSERT_TRUE(partition->PromotePreparedVersion().ok());
      }
      while (merged_version < partition->newest_version()) {
        const std::span old_values = partition->GetOverwrittenValues(merged_version);
        if (random.DrawBool(0.4)) {
          MergeValues(table, old_values.first(random.DrawBelow(old_values.size() + 1)));
          break;
        }
        MergeValues(table, old_values);
        merged_version = merged_version.GetNext();
        partition->DropVersionsBefore(merged_version);
      }
      ASSERT_TRUE(ReadAllChunks(*partition, merged_version, table) == expected) << round;
    }
    EXPECT_FALSE(ReadAllChunks(*partition, merged_version, UndoTable(cell_count)) == expected);
  }
}

TEST(UndoTableTest, MemoryDoesNotGrowWithStepsThatChangeTheSameCells) {
  constexpr size_t kCellCount = 1'000'000;
  Random random(1);
  const std::vector<Change> changes = DrawChanges(100'000, kCellCount, random);
  UndoTable table(kCellCount);
  for (int step = 0; step < 50; ++step) MergeValues(table, changes);
  EXPECT_GT(table.GetMemoryBytes(), 4 * changes.size());
  EXPECT_LT(table.GetMemoryBytes(), 7 * changes.size() + kCellCount / 8);
}

TEST(UndoTableTest, KeepsTheFirstValuesAtBothEndsOfTheIndexRange) {
  constexpr ParameterIndex kLastIndex = UINT32_MAX - 1;
  UndoTable table(size_t{kLastIndex} + 1);
  MergeValues(table, std::vector<Change>{{0, 1}, {kLastIndex, 2}});
  MergeValues(table, std::vector<Change>{{0, 3}, {kLastIndex - 2, 4}, {kLastIndex, 5}});
  std::vector<Cell> cells(3, {0, 9});
  const auto get_values = [&] {
    return std::array{cells[0].value, cells[1].value, cells[2].value};
  };
  table.RestoreValues(0, cells);
  EXPECT_EQ(get_values(), (std::array<float, 3>{1, 9, 9}));
  table.RestoreValues(kLastIndex - 2, cells);
  EXPECT_EQ(get_values(), (std::array<float, 3>{4, 9, 2}));
}

TEST(ExportChunkTest, AppendEdgesRejectsWrongCountsAndTargets) {
  const std::vector<model::NeuronId> neuron_ids = {7, 8};
  std::vector<model::Edge> edges;
  for (const ExportChunk& chunk : {ExportChunk{.source_runs = {{1, 2}}, .connections = {{0, 1}}},
                                   ExportChunk{.connections = {{0, 1}}},
                                   ExportChunk{.source_runs = {{1, 1}}, .connections = {{2, 1}}}}) {
    EXPECT_EQ(AppendEdges(chunk, neuron_ids, edges).code(), StatusCode::kDataLoss);
  }
}

}  // namespace
}  // namespace neurocut::engine
