#include "engine/line_list.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <set>
#include <utility>

#include "base/random.h"
#include "engine/line_reader.h"

namespace neurocut::engine {
namespace {

// Lists the lines of random ranges, and checks the cells that their addresses and masks select.
void CheckLines(const CellStore& store, uint32_t range_count, uint32_t max_size) {
  using Visits = std::multiset<std::pair<uint32_t, const float*>>;
  Random random(range_count);
  CellRanges ranges;
  ranges.begins.resize(range_count + kMaxLaneCount);
  ranges.sizes.resize(range_count + kMaxLaneCount);
  ranges.size_sums.resize(range_count + 1);
  ranges.size_sums[0] = 0;
  Visits expected_visits;
  for (uint32_t position = 0; position < range_count; ++position) {
    ranges.begins[position] = random.DrawBelow(store.cell_count() - max_size);
    ranges.sizes[position] = random.DrawBelow(max_size + 1);
    ranges.size_sums[position + 1] = ranges.size_sums[position] + ranges.sizes[position];
    for (uint32_t offset = 0; offset < ranges.sizes[position]; ++offset) {
      expected_visits.emplace(position, &store.GetValue(ranges.begins[position] + offset));
    }
  }

  LineList lines;
  ScratchArray<uint32_t> buffer;
  FetchedLines fetched_lines;
  Visits visits;
  for (const auto& [begin, end] :
       {std::pair{0U, range_count / 3}, {range_count / 3, range_count}}) {
    ListLines(ranges, begin, end, lines, buffer);
    ASSERT_EQ(lines.size() % kLinesPerBlock, 0);
    ASSERT_TRUE(CellLineReader({store, {}}, {}).ReadLines(lines.indices, fetched_lines));
    ASSERT_EQ(fetched_lines.addresses.size(), lines.size());
    for (size_t line = 0; line < lines.size(); ++line) {
      for (uint32_t offset = 0; offset < kCellsPerLine; ++offset) {
        if ((lines.cell_masks[line] >> offset & 1) == 0) continue;
        visits.emplace(lines.source_positions[line],
                       &fetched_lines.addresses[line]->values[offset]);
      }
    }
  }
  EXPECT_EQ(visits, expected_visits);
}

TEST(LineListTest, CoversEachCellOfEachRangeOnceOnEveryInstructionSet) {
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  CellStore store;
  store.AppendCells(10'000);
  ThreadPool threads(1);
  store.ComputeChecksums(threads);
  for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
    hwy::SetSupportedTargetsForTest(target);
    for (const uint32_t range_count : {0, 1, 16, 50}) {
      for (const uint32_t max_size : {0, 3, 20, 600}) {
        SCOPED_TRACE(testing::Message() << hwy::TargetName(target) << ", range_count "
                                        << range_count << ", max_size " << max_size);
        CheckLines(store, range_count, max_size);
      }
    }
  }
}

}  // namespace
}  // namespace neurocut::engine
