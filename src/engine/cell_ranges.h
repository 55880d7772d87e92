// Finds the connections from many sources into one layer of a partition.
#pragma once

#include <cstdint>
#include <span>

#include "engine/layer_kernel.h"
#include "engine/scratch_array.h"

namespace neurocut::engine {

// Arrays have this many spare elements, so that whole vectors can be loaded and stored.
inline constexpr uint32_t kMaxLaneCount = 16;

// The range at position i is the cells [begins[i], begins[i] + sizes[i]).
struct CellRanges {
  uint64_t CountCells(size_t begin, size_t end) const { return size_sums[end] - size_sums[begin]; }

  // These two have spare elements.
  ScratchArray<ParameterIndex> begins;
  ScratchArray<uint32_t> sizes;
  ScratchArray<uint64_t> size_sums;  // Element i is the sum of the first i sizes.
};

// The positions of the sources in [first_id, first_id + id_count), which it stores in `buffer`.
std::span<const uint32_t> FindSourcesInRange(std::span<const Activation> sources,
                                             model::NeuronId first_id, uint32_t id_count,
                                             ScratchArray<uint32_t>& buffer);

// Whether FindCellRanges may search the cells, which it reads in place at every version.
bool IsSearchedByPasses(const CellStore& store);

// Replaces `ranges` with one for each of `sources`, which are in layers before `layer_index`.
// Returns the number of searches for a layer's boundary within a source's cells. The ranges are
// unspecified if store.is_corrupt() afterward.
size_t FindCellRanges(const model::ModelSettings& settings, const CellStore& store,
                      uint32_t layer_index, std::span<const Activation> sources, CellRanges& ranges,
                      ScratchArray<uint32_t>& buffer);

}  // namespace neurocut::engine
