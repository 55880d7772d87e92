#include "reference/term_filter.h"

#include <gtest/gtest.h>
#include <hwy/targets.h>

#include <cmath>
#include <map>

#include "reference/parameter_store.h"

namespace neurocut::reference {
namespace {

struct TargetTerms {
  model::Fixed sum = 0;
  size_t count = 0;
  size_t selected_count = 0;
};

// Each limit is 1 below the sum of some target, which is the hardest case for the bounds. Returns
// the number of targets that were left out.
size_t CheckRandomSources(uint64_t seed) {
  constexpr model::NeuronId kLayerSize = 300;
  constexpr model::NeuronId kLayerCount = 3;
  Random random(seed);
  const double scale = std::ldexp(1, 10 - static_cast<int>(random.DrawBelow(40)));
  const auto draw_number = [&] { return 2 * random.DrawFraction() - 1; };
  std::vector<std::vector<model::Connection>> lists(1 + random.DrawBelow(20));
  std::vector<TermSource> sources;
  std::vector<std::map<model::NeuronId, TargetTerms>> layers(kLayerCount);
  for (std::vector<model::Connection>& list : lists) {
    const auto activation = static_cast<float>(scale * draw_number());
    const double density = random.DrawFraction() * random.DrawFraction() / 4;
    for (model::NeuronId target = 0; target < kLayerCount * kLayerSize; ++target) {
      if (!random.DrawBool(density)) continue;
      list.push_back({target, static_cast<float>(draw_number())});
      TargetTerms& terms = layers[target / kLayerSize][target];
      terms.sum += model::ComputeTerm(list.back().weight, activation);
      ++terms.count;
    }
    const size_t count = list.size();
    list.resize(count + -count % kConnectionsPerChunk, {.target = UINT32_MAX});
    sources.push_back({std::span(list).first(count), activation});
  }

  TermFilterBuffers buffers;
  std::vector<SelectedTerm> selected;
  size_t omitted_count = 0;
  for (model::NeuronId index = 0; index < kLayerCount; ++index) {
    std::map<model::NeuronId, TargetTerms>& targets = layers[index];
    const model::Fixed limit =
        targets.empty() ? 0 : std::next(targets.begin(), seed % targets.size())->second.sum - 1;
    SelectTerms(sources, {.begin = index * kLayerSize, .end = (index + 1) * kLayerSize}, limit,
                buffers, selected);
    for (const auto [source_index, connection] : selected) {
      EXPECT_LT(static_cast<size_t>(connection - lists[source_index].data()),
                lists[source_index].size());
      ++targets[connection->target].selected_count;
    }
    for (const auto& [target, terms] : targets) {
      if (terms.selected_count == 0 && terms.sum <= limit) {
        ++omitted_count;
      } else {
        EXPECT_EQ(terms.selected_count, terms.count) << "seed " << seed << ", target " << target;
      }
    }
  }
  return omitted_count;
}

TEST(TermFilterTest, SelectsAllTermsOfEveryTargetAboveTheLimitOnEveryInstructionSet) {
  for (const int64_t instruction_set : hwy::SupportedAndGeneratedTargets()) {
    SCOPED_TRACE(hwy::TargetName(instruction_set));
    hwy::SetSupportedTargetsForTest(instruction_set);
    size_t omitted_count = 0;
    for (uint64_t seed = 0; seed < 500; ++seed) omitted_count += CheckRandomSources(seed);
    EXPECT_GT(omitted_count, 10'000);
  }
  hwy::SetSupportedTargetsForTest(0);
}

}  // namespace
}  // namespace neurocut::reference
