// The merged old values of many steps, which keep one version readable after they are dropped.
#pragma once

#include <array>
#include <cstdint>
#include <span>

#include "engine/cell_store.h"
#include "engine/huge_page_array.h"

namespace neurocut::engine {

// Holds the first old value of each changed cell, in about 6 bytes, and one bit for every cell. No
// cost depends on the number of merged steps. Const methods are thread-safe.
class UndoTable {
 public:
  explicit UndoTable(size_t cell_count);

  uint64_t GetMemoryBytes() const;

  // Merges a prefix of `old_values`, whose indices ascend, in about 0.2 ms, and returns its length.
  // That is 0 only if `old_values` is empty. Steps must be merged from the oldest to the newest.
  size_t MergeSlice(std::span<const Change> old_values);

  // `cells` is a copy of the cells from `begin` on. Writes the old values that are here into it.
  void RestoreValues(ParameterIndex begin, std::span<Cell> cells) const;

 private:
  static constexpr size_t kCellsPerBlock = 16'384;
  static constexpr size_t kSegmentCapacity = 42;

  // The old values of a block of cells are a linked list of segments, in no order.
  struct Block {
    uint32_t value_count;
    uint32_t last_segment_index;  // Only that segment can be partly filled.
  };
  struct Segment {
    uint32_t previous_segment_index;
    std::array<uint16_t, kSegmentCapacity> cell_offsets;  // From the start of the block.
    std::array<float, kSegmentCapacity> values;
  };
  static_assert(sizeof(Segment) % kCacheLineBytes == 0);

  void AppendValue(Change old_value);

  HugePageArray<uint64_t> saved_bits_;  // Set for each cell that has an old value here.
  HugePageArray<Block> blocks_;
  HugePageArray<Segment> segments_;  // One allocation, so that freeing it does not stall a server.
};

}  // namespace neurocut::engine
