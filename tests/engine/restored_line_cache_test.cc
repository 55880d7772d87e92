#include "engine/restored_line_cache.h"

#include <gtest/gtest.h>

#include "tests/engine/engine_cluster.h"
#include "tests/support/random_network.h"

namespace neurocut::engine {
namespace {

constexpr uint64_t kStepCount = 3 * OldLines::kMaxStepCount;

// Each step sets the first cell to its version times `scale`.
void ApplySteps(Partition& partition, float scale) {
  for (uint64_t step = 0; step < kStepCount; ++step) {
    const Version version = partition.newest_version().GetNext();
    const Change change = {0, scale * static_cast<float>(version.value())};
    ASSERT_TRUE(ApplyChanges(partition, version, {&change, 1}).ok());
  }
}

float ReadFirstCell(const Partition& partition, Version version, RestoredLineCache& cache) {
  FetchedLines lines;
  EXPECT_TRUE(partition.OpenLines(version).ReadLines(std::array{0U, 1U, 0U}, lines, &cache));
  return lines.addresses[2]->values[0];
}

TEST(RestoredLineCacheTest, GivesEachVersionItsOwnValues) {
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3});
  EngineCluster cluster(*network, {});
  Partition& partition = cluster.GetPartition(0, 0);
  const uint64_t first_version = partition.newest_version().value() + 1;
  ApplySteps(partition, 0.125F);
  RestoredLineCache cache;
  for (uint64_t index = 0; index < 4 * kStepCount; ++index) {
    const Version version(first_version + index / 2 % kStepCount);
    EXPECT_EQ(ReadFirstCell(partition, version, cache),
              0.125F * static_cast<float>(version.value()));
  }
}

TEST(RestoredLineCacheTest, SecondReadSearchesNoOldValues) {
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3});
  EngineCluster cluster(*network, {});
  Partition& partition = cluster.GetPartition(0, 0);
  const Version version = partition.newest_version();
  ApplySteps(partition, 0.125F);
  RestoredLineCache cache;
  const float value = ReadFirstCell(partition, version, cache);
  // A search finds this memory error.
  const_cast<Change&>(partition.GetOverwrittenValues(version).front()).value += 1;
  EXPECT_EQ(ReadFirstCell(partition, version, cache), value);
  cache.Clear();
  FetchedLines lines;
  EXPECT_FALSE(partition.OpenLines(version).ReadLines(std::array{0U}, lines, &cache));
}

TEST(RestoredLineCacheTest, RestoreGivesAVersionOtherValues) {
  const auto network = MakeRandomNetwork(1, {.min_layer_count = 3});
  EngineCluster cluster(*network, {});
  Partition& partition = cluster.GetPartition(0, 0);
  const Version base = partition.newest_version();
  RestoredLineCache cache;
  for (const float scale : {0.125F, 0.25F}) {
    partition.FinishRestore(base);
    ApplySteps(partition, scale);
    EXPECT_EQ(ReadFirstCell(partition, base.GetNext(), cache),
              scale * static_cast<float>(base.GetNext().value()));
  }
}

TEST(RestoredLineCacheTest, TagAndChecksumIdentifyTheLine) {
  RestoredLineCache cache;
  cache.Reserve(2);
  CellLine line{};
  line.SetChecksum(3);
  cache.InsertLine(/*step_id=*/7, /*index=*/3, line, /*write_count=*/0);
  EXPECT_EQ(cache.FindLine(7, 1), nullptr);
  EXPECT_EQ(cache.FindLine(6, 3), nullptr);
  ASSERT_NE(cache.FindLine(7, 3), nullptr);
  EXPECT_EQ(cache.FindLine(7, 3)->ComputeSyndrome(3, RestoredLineCache::GetWriteCount(7)), 0);
  EXPECT_NE(cache.FindLine(7, 3)->ComputeSyndrome(3, RestoredLineCache::GetWriteCount(6)), 0);
}

}  // namespace
}  // namespace neurocut::engine
