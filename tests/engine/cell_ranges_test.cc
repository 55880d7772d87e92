#include "engine/cell_ranges.h"

#include <absl/cleanup/cleanup.h>
#include <gtest/gtest.h>
#include <hwy/targets.h>

#include "base/random.h"

namespace neurocut::engine {
namespace {

constexpr uint32_t kLayerSize = 120;

// Random connections into a partition that has all or none of each layer's neurons.
CellStore MakeRandomStore(const model::ModelSettings& settings, size_t max_index_bytes,
                          Random& random) {
  CellStore store;
  store.layer_offsets = {0};
  while (store.layer_offsets.size() <= settings.layers.size()) {
    store.layer_offsets.push_back(store.layer_offsets.back() +
                                  (random.DrawBool(0.7) ? kLayerSize : 0));
  }
  RankBitmap sources(settings.neuron_count());
  std::vector<uint32_t> offsets = {0};
  for (size_t layer = 0; layer + 1 < settings.layers.size(); ++layer) {
    const LocalIndex target_end =
        random.DrawBool(0.5) ? store.layer_offsets.back() : store.layer_offsets[layer + 2];
    for (model::NeuronId id = settings.layers[layer].begin; id < settings.layers[layer].end; ++id) {
      const double density = 1.0 / (1U << random.DrawBelow(10));
      for (LocalIndex target = store.layer_offsets[layer + 1]; target < target_end; ++target) {
        if (!random.DrawBool(density)) continue;
        store.AppendCells(1);
        store.InitializeConnection(store.cell_count() - 1, target, 0);
      }
      if (store.cell_count() == offsets.back()) continue;
      sources.Append(id);
      offsets.push_back(store.cell_count());
    }
  }
  ThreadPool threads(1);
  store.ComputeChecksums(threads);
  store.connection_count = store.cell_count();
  store.sources = SourceIndex(sources, offsets, max_index_bytes);
  store.layers = LayerIndex(settings, store, max_index_bytes, threads);
  return store;
}

void CheckRanges(const model::ModelSettings& settings, const CellStore& store, uint32_t layer) {
  std::vector<Activation> sources;
  for (model::NeuronId id = settings.layers[layer].begin; id-- > 0;) sources.push_back({id, 1});
  CellRanges ranges;
  ScratchArray<uint32_t> buffer;
  const size_t search_count = FindCellRanges(settings, store, layer, sources, ranges, buffer);
  EXPECT_TRUE(search_count == 0 || IsSearchedByPasses(store));
  for (size_t position = 0; position < sources.size(); ++position) {
    uint32_t begin = sources[position].neuron;
    uint32_t size = 0;
    ASSERT_TRUE(store.sources.FindRanges({&begin, 1}, &size));
    std::vector<ParameterIndex> expected;
    for (ParameterIndex index = begin; index < begin + size; ++index) {
      if (store.FindLayer(store.GetTarget(index)) == layer) expected.push_back(index);
    }
    ASSERT_EQ(ranges.sizes[position], expected.size()) << sources[position].neuron;
    ASSERT_EQ(ranges.CountCells(position, position + 1), expected.size());
    ASSERT_TRUE(expected.empty() || ranges.begins[position] == expected.front());
  }
}

TEST(CellRangesTest, FindsTheConnectionsIntoEachLayerByOffsetsAndBySearchOnEveryInstructionSet) {
  const absl::Cleanup restore_targets = [] { hwy::SetSupportedTargetsForTest(0); };
  model::ModelSettings settings;
  for (uint32_t layer = 0; layer < 5; ++layer) {
    settings.layers.push_back({.begin = layer * kLayerSize, .end = (layer + 1) * kLayerSize});
  }
  for (uint64_t seed = 0; seed < 40; ++seed) {
    Random random(seed);
    const CellStore store = MakeRandomStore(settings, seed % 2 == 0 ? 0 : SIZE_MAX, random);
    hwy::SetSupportedTargetsForTest(0);
    for (const int64_t target : hwy::SupportedAndGeneratedTargets()) {
      hwy::SetSupportedTargetsForTest(target);
      for (uint32_t layer = 1; layer < settings.layers.size(); ++layer) {
        SCOPED_TRACE(testing::Message()
                     << hwy::TargetName(target) << ", seed " << seed << ", layer " << layer);
        CheckRanges(settings, store, layer);
      }
    }
  }
}

}  // namespace
}  // namespace neurocut::engine
