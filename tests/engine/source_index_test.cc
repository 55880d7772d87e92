#include "engine/source_index.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <numeric>
#include <vector>

#include "base/random.h"

namespace neurocut::engine {
namespace {

// Checks an index in which id i has sizes[i] cells.
void ExpectRanges(const std::vector<uint32_t>& sizes, size_t max_unranked_bytes = 0) {
  RankBitmap sources(sizes.size());
  std::vector<uint32_t> offsets = {0};
  std::vector<std::array<uint32_t, 3>> expected;
  for (model::NeuronId id = 0; id < sizes.size(); ++id) {
    if (sizes[id] == 0) continue;
    sources.Append(id);
    expected.push_back({id, offsets.back(), offsets.back() + sizes[id]});
    offsets.push_back(offsets.back() + sizes[id]);
  }
  const SourceIndex index(sources, offsets, max_unranked_bytes);

  std::vector<uint32_t> begins(sizes.size());
  std::iota(begins.begin(), begins.end(), 0);
  std::vector<uint32_t> found_sizes(sizes.size());
  ASSERT_TRUE(index.FindRanges(begins, found_sizes.data()));
  ASSERT_EQ(found_sizes, sizes);
  for (const auto& [id, begin, end] : expected) ASSERT_EQ(begins[id], begin);

  std::vector<std::array<uint32_t, 3>> visited;
  for (size_t word_index = 0; word_index < index.word_count(); ++word_index) {
    index.VisitWord(word_index, [&](model::NeuronId id, uint32_t begin, uint32_t end) {
      visited.push_back({id, begin, end});
    });
  }
  EXPECT_EQ(visited, expected);
}

TEST(SourceIndexTest, FindsTheRangesOfRareAndFrequentSourcesOnEveryInstructionSet) {
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  const std::vector targets = hwy::SupportedAndGeneratedTargets();
  Random random(1);
  for (int round = 0; round < 1000 && !HasFailure(); ++round) {
    hwy::SetSupportedTargetsForTest(targets[round % targets.size()]);
    const uint32_t ids_per_source = 1 + random.DrawBelow(12);
    const uint32_t max_size = 1U << random.DrawBelow(11);
    std::vector<uint32_t> sizes(1 + random.DrawBelow(1000));
    for (uint32_t& size : sizes) {
      if (random.DrawBelow(ids_per_source) == 0) size = 1 + random.DrawBelow(max_size);
    }
    ExpectRanges(sizes);
    ExpectRanges(sizes, SIZE_MAX);
  }
}

TEST(SourceIndexTest, FindsRangesAtTheLimitsOfEachOffsetWidth) {
  for (const uint32_t size : {253U, 254U, 255U, 256U, 0xfffffffdU}) ExpectRanges({1, 0, size, 1});
}

}  // namespace
}  // namespace neurocut::engine
