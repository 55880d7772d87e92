#include "engine/sorted_list.h"

#include <gtest/gtest.h>

#include <map>

#include "engine/gradient_table.h"

namespace neurocut {
namespace {

TEST(SortedListTest, MergesTheSortedSumsOfAnyNumberOfTables) {
  Random random(1);
  for (int trial = 0; trial < 30; ++trial) {
    std::map<ParameterIndex, Fixed> expected_sums;
    std::vector<std::string> lists(random.DrawBelow(8));
    for (std::string& list : lists) {
      const uint64_t index_count = kNoParameterIndex >> random.DrawBelow(24);
      std::vector<Gradient> gradients(random.DrawBelow(1 << random.DrawBelow(18)));
      for (Gradient& gradient : gradients) {
        const auto index = static_cast<ParameterIndex>(random.DrawBelow(index_count));
        gradient = {index, index % 1000, static_cast<Fixed>(random.DrawBits()) >> trial * 2};
        expected_sums[index] = AddFixed(expected_sums[index], gradient.sum);
      }
      GradientTable table(random.DrawBelow(1000));
      table.AddGradients(gradients);
      while (!table.ComputeSortingSlice()) {
      }
      AppendRecords(list, table.sorted_gradients());
    }

    std::map<ParameterIndex, Fixed> sums;
    ListMerger<Gradient> merger(lists);
    for (size_t count = 0; count < merger.record_count();) {
      const std::span<const Gradient> gradients = merger.MergeNext().value();
      ASSERT_FALSE(gradients.empty());
      ASSERT_TRUE(std::ranges::is_sorted(gradients, {}, &Gradient::index));
      ASSERT_TRUE(sums.empty() || sums.rbegin()->first < gradients.front().index);
      for (const auto& [index, source, sum] : gradients) {
        ASSERT_EQ(source, index % 1000);
        sums[index] = AddFixed(sums[index], sum);
      }
      count += gradients.size();
    }
    EXPECT_TRUE(merger.MergeNext()->empty());
    ASSERT_EQ(sums, expected_sums);
  }
}

TEST(SortedListTest, RefusesIndicesThatDoNotAscend) {
  const auto merge = [](const std::vector<std::vector<Gradient>>& blocks) {
    std::string list;
    for (const std::vector<Gradient>& block : blocks) AppendRecords<Gradient>(list, block);
    ListMerger<Gradient> merger({&list, 1});
    return merger.MergeNext().ok() && merger.MergeNext().ok();
  };
  EXPECT_TRUE(merge({{Gradient{4}, Gradient{5}}, {Gradient{6}}}));
  EXPECT_FALSE(merge({{Gradient{4}, Gradient{5}}, {Gradient{5}}}));
  EXPECT_FALSE(merge({{Gradient{4}, Gradient{4}}}));
  EXPECT_FALSE(merge({{Gradient{kNoParameterIndex}}}));
}

}  // namespace
}  // namespace neurocut
