// Where a partition with several hidden layers has each source's connections into each of them.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "base/bytes.h"
#include "base/thread_pool.h"
#include "engine/range_table.h"
#include "model/settings.h"

namespace neurocut::engine {

struct CellStore;

// Const methods are thread-safe.
class LayerIndex {
 public:
  LayerIndex() = default;
  // Reads the connections, `sources` and `layer_offsets` of `store`. It has ranges only if there
  // are several hidden layers, and they take about `max_bytes` at most.
  LayerIndex(const model::ModelSettings& settings, const CellStore& store, size_t max_bytes,
             ThreadPool& threads);

  size_t size_bytes() const { return ranges_.size_bytes(); }
  std::array<std::string_view, 3> ListArrays() const {
    return {ViewBytes(has_skips_), ranges_.ListArrays()[0], ranges_.ListArrays()[1]};
  }

  // Whether the layer has a connection beyond the next layer, which must have neurons here.
  bool HasSkipConnections(uint32_t layer_index) const { return has_skips_[layer_index] != 0; }
  const std::vector<uint8_t>& skip_flags() const { return has_skips_; }

  bool has_ranges() const { return ranges_.size_bytes() != 0; }
  // SourceIndex::FindRanges for the connections into one layer, which must have neurons here.
  // Requires has_ranges(), and `ids` of earlier layers.
  [[nodiscard]] bool FindRanges(uint32_t layer_index, std::span<uint32_t> ids,
                                uint32_t* sizes) const;

 private:
  std::vector<uint8_t> has_skips_;  // By layer.
  // The partition's hidden neurons are in layer_count_ layers from first_layer_ on. A source's
  // connections into the nth of them have the key id * layer_count_ + n.
  uint32_t first_layer_ = 0;
  uint32_t layer_count_ = 0;
  RangeTable ranges_;
};

}  // namespace neurocut::engine
