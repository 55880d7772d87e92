#include "engine/layer_index.h"

#include <algorithm>

#include "engine/cell_store.h"

namespace neurocut::engine {
namespace {

// Whether a neuron of `layer` has a connection to a LocalIndex of at least `min_target`.
bool ReachesTarget(const CellStore& store, const model::LayerSettings& layer,
                   LocalIndex min_target) {
  bool is_found = false;
  for (size_t word_index = layer.begin / RankBitmap::kIdsPerWord;
       !is_found && word_index * RankBitmap::kIdsPerWord < layer.end; ++word_index) {
    store.sources.VisitWord(word_index, [&](model::NeuronId id, uint32_t, uint32_t end) {
      is_found |= id >= layer.begin && id < layer.end && store.GetCell(end - 1).key >= min_target;
    });
  }
  return is_found;
}

}  // namespace

LayerIndex::LayerIndex(const model::ModelSettings& settings, const CellStore& store,
                       size_t max_bytes, ThreadPool& threads)
    : has_skips_(settings.layers.size()) {
  const std::vector<LocalIndex>& layer_offsets = store.layer_offsets;
  const LocalIndex neuron_count = layer_offsets.back();
  if (layer_offsets[1] == neuron_count) return;
  first_layer_ = store.FindLayer(layer_offsets[1]);
  const uint32_t last_layer = store.FindLayer(neuron_count - 1);
  layer_count_ = last_layer - first_layer_ + 1;
  for (uint32_t layer = first_layer_; layer < last_layer; ++layer) {
    has_skips_[layer - 1] = static_cast<uint8_t>(
        ReachesTarget(store, settings.layers[layer - 1], layer_offsets[layer + 1]));
  }

  const size_t id_count = settings.layers[last_layer].begin;
  const std::span<const uint32_t> source_offsets = store.sources.GetFlatOffsets();
  if (layer_count_ == 1 || source_offsets.empty() ||
      id_count * layer_count_ * sizeof(uint32_t) > max_bytes) {
    return;
  }
  offsets_.Grow(id_count * layer_count_ + 1);
  offsets_[id_count * layer_count_] = store.connection_count;
  constexpr size_t kIdsPerTask = 1 << 12;
  threads.RunTasks((id_count + kIdsPerTask - 1) / kIdsPerTask, [&](size_t task, size_t) {
    const size_t first_id = task * kIdsPerTask;
    const Cell* const cells = store.cells.data();
    uint32_t* offset = &offsets_[first_id * layer_count_];
    for (size_t id = first_id; id < std::min(first_id + kIdsPerTask, id_count); ++id) {
      const Cell* cell = cells + source_offsets[id];
      for (const LocalIndex target : std::span(layer_offsets).subspan(first_layer_, layer_count_)) {
        if (cell != cells + source_offsets[id + 1] && cell->key < target) {
          cell = std::ranges::lower_bound(cell, cells + source_offsets[id + 1], target, {},
                                          &Cell::key);
        }
        *offset++ = cell - cells;
      }
    }
  });
  offsets_.ComputeChecksums();
}

bool LayerIndex::FindRanges(uint32_t layer_index, std::span<uint32_t> ids, uint32_t* sizes) const {
  return FindFlatRanges(offsets_, layer_index - first_layer_, layer_count_, ids, sizes);
}

}  // namespace neurocut::engine
