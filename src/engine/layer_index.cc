#include "engine/layer_index.h"

#include <algorithm>
#include <ranges>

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
      is_found |= id >= layer.begin && id < layer.end && store.GetTarget(end - 1) >= min_target;
    });
  }
  return is_found;
}

// For the ith id of a word of store.sources, sets sizes[i * layer_ends.size() + n] to its number of
// connections into the layer that ends at layer_ends[n]. It omits the sizes of 0.
void CountLayerConnections(const CellStore& store, size_t word_index,
                           std::span<const LocalIndex> layer_ends, uint32_t* sizes) {
  store.sources.VisitWord(word_index, [&](model::NeuronId id, uint32_t begin, uint32_t end) {
    uint32_t* size = sizes + id % RankBitmap::kIdsPerWord * layer_ends.size();
    for (const LocalIndex* layer_end = layer_ends.data(); begin != end; ++layer_end, ++size) {
      if (store.GetTarget(begin) >= *layer_end) continue;
      *size = store.FindLowerBound(begin, end, *layer_end) - begin;
      begin += *size;
    }
  });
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
  const size_t key_count = id_count * layer_count_;
  if (layer_count_ == 1 || key_count > UINT32_MAX ||
      RangeTable::EstimateBytes(key_count) > max_bytes) {
    return;
  }
  // The sizes are computed in rounds, so that temporary memory stays small.
  const size_t words_per_task = 1 + 256 / layer_count_;
  const size_t keys_per_word = size_t{RankBitmap::kIdsPerWord} * layer_count_;
  const size_t words_per_round = 8 * threads.thread_count() * words_per_task;
  const std::span layer_ends = std::span(layer_offsets).subspan(first_layer_ + 1, layer_count_);
  std::vector<uint32_t> sizes;
  for (size_t first_word = 0; first_word < store.sources.word_count();
       first_word += words_per_round) {
    const size_t word_count = std::min(words_per_round, store.sources.word_count() - first_word);
    sizes.assign(word_count * keys_per_word, 0);
    threads.RunTasks((word_count - 1) / words_per_task + 1, [&](size_t task, size_t) {
      for (size_t word = task * words_per_task;
           word < std::min(word_count, (task + 1) * words_per_task); ++word) {
        CountLayerConnections(store, first_word + word, layer_ends, &sizes[word * keys_per_word]);
      }
    });
    for (const uint32_t size : sizes | std::views::take(key_count - first_word * keys_per_word)) {
      ranges_.AppendRange(size);
    }
  }
  ranges_.FinishRanges();
}

bool LayerIndex::FindRanges(uint32_t layer_index, std::span<uint32_t> ids, uint32_t* sizes) const {
  const uint32_t stride = layer_count_;
  const uint32_t first_key = layer_index - first_layer_;
  for (uint32_t& id : ids) id = first_key + id * stride;
  return ranges_.FindRanges(ids, sizes);
}

}  // namespace neurocut::engine
