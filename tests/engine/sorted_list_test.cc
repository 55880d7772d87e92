#include "engine/sorted_list.h"

#include <gtest/gtest.h>

#include <map>

#include "engine/gradient_sorter.h"
#include "engine/list_merger.h"

namespace neurocut::engine {
namespace {

std::vector<Gradient> SortSums(GradientTable& table, const IndexBins& bins, Random& random) {
  while (!table.ComputeFlushSlice()) {
  }
  std::vector<Gradient> sums;
  GradientSorter sorter;
  for (size_t begin = 0, end = 0; begin < IndexBins::kCount; begin = end) {
    end = begin + 1 + random.DrawBelow(IndexBins::kCount - begin);
    if (bins.GetFirstIndex(begin) == bins.GetFirstIndex(end)) continue;
    std::vector<std::span<const Gradient>> inputs;
    for (const GradientRun& run : table.runs()) inputs.push_back(run.GetBins(begin, end));
    sorter.Start(std::move(inputs), bins.GetFirstIndex(begin), bins.GetFirstIndex(end));
    while (!sorter.is_sorted()) sorter.ComputeSlice(1 + random.DrawBelow(5000));
    std::ranges::copy(SumByIndex(sorter.sorted_gradients()), std::back_inserter(sums));
  }
  return sums;
}

TEST(SortedListTest, TableGrowsInSlicesAndCanBeFlushedDuringItsGrowth) {
  Random random(1);
  std::vector<Gradient> gradients(100'000);
  for (ParameterIndex index = 0; Gradient & gradient : gradients) gradient = {index++, 0, 1};
  const IndexBins bins(1000, gradients.size());
  GradientTable table(bins, 0);
  int slice_count = 0;
  while (!table.TryAddGradients(std::span(gradients).first(30'000))) ++slice_count;
  EXPECT_GT(slice_count, 10);
  EXPECT_FALSE(table.TryAddGradients(gradients));
  EXPECT_EQ(SortSums(table, bins, random).size(), 30'000);
}

TEST(SortedListTest, PartialSumsOfRepeatedParametersAreBounded) {
  Random random(1);
  const IndexBins bins(20'000, 50'000);
  GradientTable table(bins, 0);
  std::vector<Gradient> gradients(500);
  for (uint32_t count = 0; count < 5'000'000;) {
    for (Gradient& gradient : gradients) gradient = {count++ % 50'000, 0, 1};
    while (!table.TryAddGradients(gradients)) {
    }
  }
  EXPECT_LT(table.size(), 2'500'000);
  const std::vector<Gradient> sums = SortSums(table, bins, random);
  EXPECT_EQ(sums.size(), 50'000);
  EXPECT_EQ(std::ranges::count(sums, 100, &Gradient::sum), 50'000);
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
      const IndexBins bins(random.DrawBelow(index_count), index_count);
      GradientTable table(bins, random.DrawBelow(1000));
      for (std::span<const Gradient> remainder = gradients; !remainder.empty();) {
        const size_t count = std::min<size_t>(remainder.size(), random.DrawBelow(3000));
        if (table.TryAddGradients(remainder.first(count))) remainder = remainder.subspan(count);
      }
      AppendRecords<Gradient>(list, SortSums(table, bins, random));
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
