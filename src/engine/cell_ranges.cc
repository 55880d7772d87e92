#include "engine/cell_ranges.h"

#include <algorithm>
#include <bit>

// Highway compiles this file once for each instruction set.
#undef HWY_TARGET_INCLUDE
#define HWY_TARGET_INCLUDE "engine/cell_ranges.cc"
#include <hwy/foreach_target.h>
// This must follow foreach_target.h.
#include <hwy/highway.h>

#include "base/store_selected-inl.h"

HWY_BEFORE_NAMESPACE();
namespace neurocut::engine::HWY_NAMESPACE {

namespace hn = hwy::HWY_NAMESPACE;
using simd::HWY_NAMESPACE::GetMaskBits;

// Returns the lowest id.
uint32_t CopyIds(std::span<const Activation> sources, uint32_t* ids) {
  const hn::ScalableTag<uint32_t> tag;
  auto lowest_ids = hn::Set(tag, UINT32_MAX);
  size_t position = 0;
  for (; position + hn::Lanes(tag) <= sources.size(); position += hn::Lanes(tag)) {
    hn::Vec<decltype(tag)> neurons;
    hn::Vec<decltype(tag)> values;
    hn::LoadInterleaved2(tag, &sources[position].neuron, neurons, values);
    hn::StoreU(neurons, tag, ids + position);
    lowest_ids = hn::Min(lowest_ids, neurons);
  }
  uint32_t lowest_id = hn::GetLane(hn::MinOfLanes(tag, lowest_ids));
  for (; position < sources.size(); ++position) {
    ids[position] = sources[position].neuron;
    lowest_id = std::min(lowest_id, ids[position]);
  }
  return lowest_id;
}

size_t StoreSourcesInRange(std::span<const Activation> sources, model::NeuronId first_id,
                           uint32_t id_count, uint32_t* output) {
  const hn::CappedTag<uint32_t, kMaxLaneCount> tag;
  size_t count = 0;
  size_t position = 0;
  for (; position + hn::Lanes(tag) <= sources.size(); position += hn::Lanes(tag)) {
    hn::Vec<decltype(tag)> neurons;
    hn::Vec<decltype(tag)> values;
    hn::LoadInterleaved2(tag, &sources[position].neuron, neurons, values);
    const auto is_inside = hn::Lt(hn::Sub(neurons, hn::Set(tag, first_id)), hn::Set(tag, id_count));
    simd::HWY_NAMESPACE::StoreSelected(tag, hn::Add(hn::Iota(tag, 0), hn::Set(tag, position)),
                                       is_inside, output + count);
    count += hn::CountTrue(tag, is_inside);
  }
  for (; position < sources.size(); ++position) {
    output[count] = position;
    count += static_cast<size_t>(sources[position].neuron - first_id < id_count);
  }
  return count;
}

// Bit i is set if the stored key of cell i is below `key`.
HWY_INLINE uint32_t FindLowerKeys(const CellLine& line, uint32_t key) {
  const hn::CappedTag<int32_t, kCellsPerLine> tag;
  uint32_t bits = 0;
  for (uint32_t offset = 0; offset < kCellsPerLine; offset += hn::Lanes(tag)) {
    const auto keys =
        hn::And(hn::Load(tag, reinterpret_cast<const int32_t*>(&line.key_words[offset])),
                hn::Set(tag, CellLine::kKeyMask));
    bits |= GetMaskBits(tag, hn::Lt(keys, hn::Set(tag, static_cast<int32_t>(key)))) << offset;
  }
  return bits;
}

// The first cell of the non-empty range [begin, end) whose target is at least `target`, or `end`.
// Few connections skip a layer, so it starts at the end.
HWY_INLINE ParameterIndex FindLowerBound(const CellStore& store, int64_t begin, int64_t end,
                                         LocalIndex target) {
  constexpr int kMaxLinePairCount = 4;
  const CellLine* const lines = store.lines.data();
  const uint32_t key = target - store.first_hidden_neuron();
  const int64_t first_line = static_cast<uint64_t>(begin) / kCellsPerLine;
  for (int count = 0; count < kMaxLinePairCount; ++count) {
    const int64_t last_line = static_cast<uint64_t>(end - 1) / kCellsPerLine;
    const int64_t first_cell = (last_line - 1) * kCellsPerLine;
    const uint32_t bits = (FindLowerKeys(lines[std::max(first_line, last_line - 1)], key) |
                           FindLowerKeys(lines[last_line], key) << kCellsPerLine) &
                          ((1U << (end - first_cell)) - 1);
    end = std::max(begin, first_cell + std::bit_width(bits));
    if (SelectValue(end == begin, 1U, bits) != 0) return end;
  }
  return store.FindLowerBound(begin, end, target);
}

// Splits the ranges at `positions` at their first target of at least `target`, and keeps one part.
void TrimRanges(const CellStore& store, LocalIndex target, bool keeps_lower_targets,
                std::span<const uint32_t> positions, CellRanges& ranges) {
  ParameterIndex* const begins = ranges.begins.data();
  uint32_t* const sizes = ranges.sizes.data();
  uint32_t syndromes = 0;
  VisitWithPrefetch(
      positions.size(),
      [&](size_t index) HWY_ATTR {
        const uint32_t size = sizes[positions[index]];
        const ParameterIndex end = begins[positions[index]] + size;
        PrefetchLine(&store.GetLine(end - 1));
        PrefetchLine(&store.GetLine(end - std::min(size, kCellsPerLine + 1)));
        PrefetchLine(&store.GetLine(end - std::min(size, 2 * kCellsPerLine + 1)));
      },
      [&](size_t index) HWY_ATTR {
        const uint32_t position = positions[index];
        const ParameterIndex begin = begins[position];
        const ParameterIndex end = begin + sizes[position];
        const ParameterIndex bound = FindLowerBound(store, begin, end, target);
        // The search has compared the cells on both sides of `bound`. If those are intact, it is
        // correct.
        syndromes |=
            store.ComputeSyndromes(std::max(bound, begin + 1) - 1, std::min(bound, end - 1) + 1);
        begins[position] = keeps_lower_targets ? begin : bound;
        sizes[position] = keeps_lower_targets ? bound - begin : end - bound;
      });
  store.RecordCheck(syndromes == 0);
}

}  // namespace neurocut::engine::HWY_NAMESPACE
HWY_AFTER_NAMESPACE();

#if HWY_ONCE
namespace neurocut::engine {

HWY_EXPORT(CopyIds);
HWY_EXPORT(StoreSourcesInRange);
HWY_EXPORT(TrimRanges);

namespace {

// Removes the connections into the partition's other layers from the ranges. Returns the number of
// searches.
size_t TrimToLayer(const model::ModelSettings& settings, const CellStore& store,
                   uint32_t layer_index, std::span<const Activation> sources,
                   model::NeuronId lowest_id, CellRanges& ranges,
                   ScratchArray<uint32_t>& positions) {
  size_t search_count = 0;
  const auto trim_ranges = [&](model::NeuronId source_end, LocalIndex target,
                               bool keeps_lower_targets) {
    if (lowest_id >= source_end) return;
    positions.resize(sources.size());
    size_t count = 0;
    for (uint32_t position = 0; position < sources.size(); ++position) {
      const bool is_before_end = sources[position].neuron < source_end;
      positions[count] = position;
      count += static_cast<size_t>(SelectValue(is_before_end, ranges.sizes[position], 0U) != 0);
    }
    positions.resize(count);
    search_count += count;
    HWY_DYNAMIC_DISPATCH(TrimRanges)(store, target, keeps_lower_targets, positions, ranges);
  };
  const model::LayerSettings& previous_layer = settings.layers[layer_index - 1];
  if (const LocalIndex end = store.layer_offsets[layer_index + 1];
      end < store.layer_offsets.back()) {
    const bool has_skips = store.layers.HasSkipConnections(layer_index - 1);
    trim_ranges(has_skips ? previous_layer.end : previous_layer.begin, end, true);
  }
  if (const LocalIndex begin = store.layer_offsets[layer_index]; begin > store.layer_offsets[1]) {
    trim_ranges(previous_layer.begin, begin, false);
  }
  return search_count;
}

}  // namespace

std::span<const uint32_t> FindSourcesInRange(std::span<const Activation> sources,
                                             model::NeuronId first_id, uint32_t id_count,
                                             ScratchArray<uint32_t>& buffer) {
  buffer.resize(sources.size());
  return {buffer.data(),
          HWY_DYNAMIC_DISPATCH(StoreSourcesInRange)(sources, first_id, id_count, buffer.data())};
}

bool IsSearchedByPasses(const CellStore& store) {
  const LocalIndex neuron_count = store.layer_offsets.back();
  return !store.layers.has_ranges() && store.first_hidden_neuron() < neuron_count &&
         store.FindLayer(store.first_hidden_neuron()) != store.FindLayer(neuron_count - 1);
}

size_t FindCellRanges(const model::ModelSettings& settings, const CellStore& store,
                      uint32_t layer_index, std::span<const Activation> sources, CellRanges& ranges,
                      ScratchArray<uint32_t>& buffer) {
  const size_t count = sources.size();
  ranges.begins.resize(count + kMaxLaneCount);
  ranges.sizes.resize(count + kMaxLaneCount);
  ranges.size_sums.resize(count + 1);
  const std::span ids(ranges.begins.data(), count);
  const std::span sizes(ranges.sizes.data(), count);
  const model::NeuronId lowest_id = HWY_DYNAMIC_DISPATCH(CopyIds)(sources, ids.data());
  size_t search_count = 0;
  if (store.layer_offsets[layer_index] == store.layer_offsets[layer_index + 1]) {
    std::ranges::fill(sizes, 0);
  } else if (store.layers.has_ranges()) {
    store.RecordCheck(store.layers.FindRanges(layer_index, ids, sizes.data()));
  } else if (store.RecordCheck(store.sources.FindRanges(ids, sizes.data()))) {
    search_count = TrimToLayer(settings, store, layer_index, sources, lowest_id, ranges, buffer);
  }
  uint64_t* size_sum = ranges.size_sums.data();
  uint64_t total = *size_sum++ = 0;
#pragma GCC unroll 8
  for (const uint32_t size : sizes) *size_sum++ = total += size;
  return search_count;
}

}  // namespace neurocut::engine
#endif
