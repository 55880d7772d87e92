#include "engine/sorted_list.h"

#include <gtest/gtest.h>

#include <map>

#include "engine/gradient_table.h"
#include "engine/list_merger.h"

namespace neurocut::engine {
namespace {

TEST(SortedListTest, TableGrowsInSlicesAndCanBeSortedDuringItsGrowth) {
  std::vector<Gradient> gradients;
  for (ParameterIndex index = 0; index < 100'000; ++index) gradients.push_back({index, 0, 1});
  GradientTable table(gradients.size(), 0);
  int slice_count = 0;
  while (!table.TryAddGradients(std::span(gradients).first(30'000))) ++slice_count;
  EXPECT_GT(slice_count, 10);
  EXPECT_FALSE(table.TryAddGradients(gradients));
  while (!table.is_sorted()) table.ComputeSortingSlice();
  EXPECT_EQ(table.sorted_gradients().size(), 30'000);
}

TEST(SortedListTest, MergesTheSortedSumsOfAnyNumberOfTablesInRanges) {
  Random random(1);
  for (int trial = 0; trial < 30; ++trial) {
    std::map<ParameterIndex, model::Fixed> expected_sums;
    std::vector<std::string> lists(random.DrawBelow(8));
    for (std::string& list : lists) {
      const uint64_t index_count = kNoParameterIndex >> random.DrawBelow(24);
      std::vector<Gradient> gradients(random.DrawBelow(1 << random.DrawBelow(18)));
      for (Gradient& gradient : gradients) {
        const auto index = static_cast<ParameterIndex>(random.DrawBelow(index_count));
        gradient = {index, index % 1000, static_cast<model::Fixed>(random.DrawBits()) >> trial * 2};
        expected_sums[index] = model::AddFixed(expected_sums[index], gradient.sum);
      }
      GradientTable table(index_count, random.DrawBelow(1000));
      for (std::span<const Gradient> remainder = gradients; !remainder.empty();) {
        const size_t count = std::min<size_t>(remainder.size(), random.DrawBelow(3000));
        if (table.TryAddGradients(remainder.first(count))) remainder = remainder.subspan(count);
      }
      while (!table.is_sorted()) table.ComputeSortingSlice();
      AppendRecords<Gradient>(list, table.sorted_gradients());
    }

    std::map<ParameterIndex, model::Fixed> sums;
    const ParsedLists parsed = ParsedLists::Parse(lists).value();
    const std::vector bounds = parsed.SplitIndices(1 + random.DrawBelow(9));
    size_t count = 0;
    for (size_t range = 0; range + 1 < bounds.size(); ++range) {
      for (ListMerger<Gradient> merger(parsed, bounds[range], bounds[range + 1]);
           !merger.is_complete();) {
        const std::span<const Gradient> gradients = merger.MergeNext().value();
        if (gradients.empty()) continue;
        ASSERT_TRUE(std::ranges::is_sorted(gradients, {}, &Gradient::index));
        ASSERT_TRUE(sums.empty() || sums.rbegin()->first < gradients.front().index);
        for (const auto& [index, source, sum] : gradients) {
          ASSERT_EQ(source, index % 1000);
          sums[index] = model::AddFixed(sums[index], sum);
        }
        count += gradients.size();
      }
    }
    EXPECT_EQ(count, parsed.record_count);
    ASSERT_EQ(sums, expected_sums);
  }
}

TEST(SortedListTest, RefusesIndicesThatDoNotAscend) {
  const auto merge = [](const std::vector<std::vector<Gradient>>& blocks) {
    std::string list;
    for (const std::vector<Gradient>& block : blocks) AppendRecords<Gradient>(list, block);
    const StatusOr<ParsedLists> parsed = ParsedLists::Parse({&list, 1});
    if (!parsed.ok()) return false;
    ListMerger<Gradient> merger(*parsed, 0, kNoParameterIndex);
    return merger.MergeNext().ok() && merger.MergeNext().ok();
  };
  EXPECT_TRUE(merge({{Gradient{4}, Gradient{5}}, {Gradient{6}}}));
  EXPECT_FALSE(merge({{Gradient{4}, Gradient{5}}, {Gradient{5}}}));
  EXPECT_FALSE(merge({{Gradient{4}, Gradient{4}}}));
  EXPECT_FALSE(merge({{Gradient{kNoParameterIndex}}}));
}

}  // namespace
}  // namespace neurocut::engine
