#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <numeric>
#include <span>
#include <string_view>

#include "engine/checked_array.h"

namespace neurocut::engine {

// Maps the keys 0, 1, ... to consecutive ranges of cells, in about 4/3 bytes for each key. Every
// later key has an empty range. Const methods are thread-safe.
class RangeTable {
 public:
  // With its checksum. Half a cache line takes half the time to verify.
  static constexpr size_t kBlockBytes = kCacheLineBytes / 2;
  template <typename T>
  using BlockArray = CheckedArray<T, kBlockBytes>;

  // The range of its key k starts at base + sizes[0] + ... + sizes[k - 1]. If one has kWideSize
  // cells or more, the block is wide: every size is kWideSize, and base + k is a key of the
  // WideBlocks.
  struct Block {
    static constexpr uint32_t kKeyCount = 24;
    static constexpr uint8_t kWideSize = UINT8_MAX;

    std::array<uint8_t, kKeyCount> sizes;
    uint32_t base;
  };
  // Its key k has the cells [offsets[k], offsets[k + 1]).
  struct WideBlock {
    static constexpr uint32_t kKeyCount = 6;

    std::array<uint32_t, kKeyCount + 1> offsets;
  };

  // Without the wide blocks.
  static size_t EstimateBytes(size_t key_count) {
    return key_count / Block::kKeyCount * kBlockBytes;
  }

  size_t size_bytes() const { return blocks_.size_bytes() + wide_blocks_.size_bytes(); }
  std::array<std::string_view, 2> ListArrays() const {
    return {blocks_.bytes(), wide_blocks_.bytes()};
  }

  // Adds a key whose range starts where the previous one ends, or at 0.
  void AppendRange(uint32_t size) {
    pending_sizes_[key_count_++ % Block::kKeyCount] = size;
    if (key_count_ % Block::kKeyCount == 0) AppendBlock();
  }
  // Call it once, after the last AppendRange and before any lookup.
  void FinishRanges();

  // Replaces each of `keys` with its first cell, and sets the same element of `sizes` to its number
  // of cells. Returns false, with unspecified results, on a checksum mismatch.
  [[nodiscard]] bool FindRanges(std::span<uint32_t> keys, uint32_t* sizes) const;

  // Calls visit(begin, end) for each of `count` keys from `first_key` on. It verifies no checksum,
  // but reads only its own memory even if that is corrupt.
  template <typename Visitor>
  void VisitRanges(size_t first_key, size_t count, Visitor visit) const {
    while (count > 0) {
      const size_t key = std::min(first_key, key_count_);
      const Block& block = blocks_[key / Block::kKeyCount];
      const size_t begin = key % Block::kKeyCount;
      const size_t end = std::min<size_t>(begin + count, Block::kKeyCount);
      if (block.sizes[0] == Block::kWideSize && wide_blocks_.size() != 0) {
        for (size_t wide_key = block.base + begin; wide_key < block.base + end; ++wide_key) {
          const auto& offsets =
              wide_blocks_[std::min(wide_key / WideBlock::kKeyCount, wide_blocks_.size() - 1)]
                  .offsets;
          visit(offsets[wide_key % WideBlock::kKeyCount],
                offsets[wide_key % WideBlock::kKeyCount + 1]);
        }
      } else {
        uint32_t offset = std::accumulate(block.sizes.data(), &block.sizes[begin], block.base);
        for (size_t slot = begin; slot < end; offset += block.sizes[slot++]) {
          visit(offset, offset + block.sizes[slot]);
        }
      }
      first_key += end - begin;
      count -= end - begin;
    }
  }

 private:
  void AppendBlock();

  BlockArray<Block> blocks_;  // They include the key key_count_.
  BlockArray<WideBlock> wide_blocks_;
  size_t key_count_ = 0;
  // The sizes that are not yet in a block, and the cell at which they start.
  std::array<uint32_t, Block::kKeyCount> pending_sizes_{};
  uint32_t pending_offset_ = 0;
};

}  // namespace neurocut::engine
