// Maps each neuron of the network to the range of cells that holds its connections into a
// partition.
#pragma once

#include <algorithm>
#include <array>
#include <cstdint>
#include <span>

#include "engine/checked_array.h"
#include "engine/rank_bitmap.h"
#include "model/arithmetic.h"

namespace neurocut::engine {

// Replaces each of `keys` with offsets[first_index + key * stride], and sets the same element of
// `sizes` to the difference from that to the next offset. Returns false on a checksum mismatch.
[[nodiscard]] bool FindFlatRanges(const CheckedArray<uint32_t>& offsets, size_t first_index,
                                  size_t stride, std::span<uint32_t> keys, uint32_t* sizes);

// Half a cache line of a SourceIndex. The cells of its key k start at base + offsets[k], modulo
// 2^32. A block with too many cells for that is wide: offsets[k] is k + 1, and the sum is a
// position in an array of 32-bit offsets.
struct OffsetBlock {
  static constexpr uint32_t kKeyCount = 27;

  bool is_wide() const { return offsets[0] != 0; }

  uint32_t base;
  std::array<uint8_t, kKeyCount + 1> offsets;
};

// A source is a neuron with a non-empty range. Ranges are found by key: the id if sources are
// frequent, and otherwise the rank among the sources. Const methods are thread-safe.
class SourceIndex {
 public:
  // The number of sources must be below this, so that a block's byte offset fits in 32 bits.
  static constexpr size_t kMaxKeyCount = UINT32_MAX / sizeof(OffsetBlock) * OffsetBlock::kKeyCount;

  SourceIndex() = default;
  // The source with rank r has the cells [offsets[r], offsets[r + 1]). The index is a flat array of
  // offsets by id, which is the fastest, if that takes at most `max_flat_bytes`.
  SourceIndex(RankBitmap sources, std::span<const uint32_t> offsets, size_t max_flat_bytes);

  size_t size_bytes() const {
    return ranks_.size_bytes() + blocks_.GetMemoryBytes() + wide_offsets_.GetMemoryBytes();
  }
  std::array<std::string_view, 3> ListArrays() const {
    return {ranks_.bytes(), ViewBytes(blocks_.span()), ViewBytes(wide_offsets_.span())};
  }
  // Each word covers RankBitmap::kIdsPerWord ids.
  size_t word_count() const { return word_count_; }

  // The first cell of each id, and the end of the last. Empty unless the index is flat.
  std::span<const uint32_t> GetFlatOffsets() const {
    return wide_offsets_.span().first(is_flat() ? wide_offsets_.size() : 0);
  }

  // Replaces each of `ids` with its first cell, and sets the same element of `sizes` to its number
  // of cells. Returns false, with unspecified results, on a checksum mismatch.
  [[nodiscard]] bool FindRanges(std::span<uint32_t> ids, uint32_t* sizes) const;

  // Calls visit(id, begin, end) for each source in the word, in ascending order.
  template <typename Visitor>
  void VisitWord(size_t word_index, Visitor visit) const {
    VisitKeys(word_index, [&](model::NeuronId id, uint32_t key) {
      if (GetOffset(key) != GetOffset(key + 1)) visit(id, GetOffset(key), GetOffset(key + 1));
    });
  }

  // Calls visit(id, begin) likewise, but also for some ids without cells, which avoids a branch.
  template <typename Visitor>
  void VisitWordOffsets(size_t word_index, Visitor visit) const {
    VisitKeys(word_index, [&](model::NeuronId id, uint32_t key) { visit(id, GetOffset(key)); });
  }

 private:
  template <typename Visitor>
  void VisitKeys(size_t word_index, Visitor visit) const {
    if (is_keyed_by_rank()) return ranks_.VisitWord(word_index, visit);
    for (model::NeuronId id = word_index * RankBitmap::kIdsPerWord;
         id / RankBitmap::kIdsPerWord == word_index; ++id) {
      visit(id, id);
    }
  }
  bool is_keyed_by_rank() const { return ranks_.word_count() != 0; }
  // A flat index has only wide_offsets_, by id.
  bool is_flat() const { return blocks_.size() == 0; }
  uint32_t GetOffset(uint32_t key) const {
    if (is_flat()) return wide_offsets_[key];
    const OffsetBlock& block = blocks_[key / OffsetBlock::kKeyCount];
    const uint32_t sum = block.base + block.offsets[key % OffsetBlock::kKeyCount];
    return block.is_wide() ? wide_offsets_[sum] : sum;
  }

  size_t word_count_ = 0;
  uint32_t source_count_ = 0;
  RankBitmap ranks_{0};               // Empty if the key is the id.
  CheckedArray<OffsetBlock> blocks_;  // They include an empty range after the last key.
  CheckedArray<uint32_t> wide_offsets_;
};

}  // namespace neurocut::engine
