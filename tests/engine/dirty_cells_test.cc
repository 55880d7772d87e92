#include "engine/dirty_cells.h"

#include <gtest/gtest.h>

#include <set>

#include "base/random.h"

namespace neurocut::engine {
namespace {

constexpr size_t kCellCount = 2 * DirtyCells::kCellsPerBlock + 100;

std::set<size_t> ListCells(const DirtyCells& cells, ChunkScope scope) {
  std::set<size_t> indices;
  DirtyCells::Reader reader(cells, scope);
  for (size_t index = 0; index < cells.word_count() * DirtyCells::kCellsPerWord; ++index) {
    const uint64_t word = reader.GetWord(index / DirtyCells::kCellsPerWord);
    if ((word >> index % DirtyCells::kCellsPerWord & 1) != 0) indices.insert(index);
  }
  return indices;
}

// Compares random marks and cuts with sets. Each operation flips a bit with `flip_probability`.
// Returns whether a memory error was reported.
bool CompareWithSets(uint64_t seed, double flip_probability) {
  Random random(seed);
  DirtyCells cells(kCellCount);
  std::set<size_t> since_load;
  std::set<size_t> since_cut;
  std::set<size_t> increment;
  for (int operation = 0; operation < 40; ++operation) {
    if (random.DrawBool(flip_probability)) {
      const std::string_view bytes = cells.ListArrays().at(random.DrawBelow(4));
      const_cast<char&>(bytes[random.DrawBelow(bytes.size())]) ^=
          static_cast<char>(1 << random.DrawBelow(8));
    }
    if (random.DrawBool(0.3)) {
      cells.CutIncrement();
      increment = std::exchange(since_cut, {});
    }
    const size_t first_index = random.DrawBelow(kCellCount);
    std::vector<Change> changes;
    for (size_t index = first_index; index < std::min(first_index + 300, kCellCount);
         index += 1 + random.DrawBelow(3)) {
      changes.push_back({static_cast<ParameterIndex>(index), 0});
      since_load.insert(index);
      since_cut.insert(index);
    }
    cells.MarkCells(changes);
    for (const ChunkScope scope : {ChunkScope::kSinceLoad, ChunkScope::kSinceLastCut}) {
      const std::set<size_t>& expected = scope == ChunkScope::kSinceLoad ? since_load : increment;
      const std::set<size_t> actual = ListCells(cells, scope);
      EXPECT_TRUE(cells.has_memory_error() ? std::ranges::includes(actual, expected)
                                           : actual == expected)
          << "seed " << seed << ", operation " << operation;
      EXPECT_EQ(actual.lower_bound(kCellCount), actual.end());
    }
  }
  return cells.has_memory_error();
}

TEST(DirtyCellsTest, ListsExactlyTheMarkedCells) {
  for (uint64_t seed = 0; seed < 10; ++seed) EXPECT_FALSE(CompareWithSets(seed, 0));
}

TEST(DirtyCellsTest, FlippedBitOmitsNoMarkedCell) {
  int error_count = 0;
  for (uint64_t seed = 0; seed < 100; ++seed) error_count += CompareWithSets(seed, 0.1) ? 1 : 0;
  EXPECT_GT(error_count, 50);
}

}  // namespace
}  // namespace neurocut::engine
