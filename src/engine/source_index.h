// Maps each neuron of the network to the range of cells that holds its connections into a
// partition.
#pragma once

#include <array>
#include <bit>
#include <cstdint>
#include <span>

#include "engine/range_table.h"
#include "engine/rank_bitmap.h"
#include "model/arithmetic.h"

namespace neurocut::engine {

// A source is a neuron with a non-empty range. Ranges are found by key: the id if sources are
// frequent, and otherwise the rank among the sources. Const methods are thread-safe.
class SourceIndex {
 public:
  SourceIndex() = default;
  // The source with rank r has the cells [offsets[r], offsets[r + 1]), and offsets[0] is 0. Even
  // rare sources are found by id, which is faster, if that takes at most `max_unranked_bytes`.
  SourceIndex(const RankBitmap& sources, std::span<const uint32_t> offsets,
              size_t max_unranked_bytes = 0);

  size_t size_bytes() const { return ranks_.size_bytes() + ranges_.size_bytes(); }
  std::array<std::string_view, 3> ListArrays() const {
    return {ranks_.bytes(), ranges_.ListArrays()[1], ranges_.ListArrays()[0]};
  }
  // Each word covers RankBitmap::kIdsPerWord ids. Later words have no source.
  size_t word_count() const { return word_count_; }

  // Replaces each of `ids` with its first cell, and sets the same element of `sizes` to its number
  // of cells. Returns false, with unspecified results, on a checksum mismatch.
  [[nodiscard]] bool FindRanges(std::span<uint32_t> ids, uint32_t* sizes) const;

  // Calls visit(id, begin, end) for each source in the word, in ascending order.
  template <typename Visitor>
  void VisitWord(size_t word_index, Visitor visit) const {
    VisitWordRanges(word_index, [&](model::NeuronId id, uint32_t begin, uint32_t end) {
      if (begin != end) visit(id, begin, end);
    });
  }

  // Likewise, but also for some ids without cells, which avoids a branch.
  template <typename Visitor>
  void VisitWordRanges(size_t word_index, Visitor visit) const {
    if (word_index >= word_count_) return;
    model::NeuronId id = word_index * RankBitmap::kIdsPerWord;
    if (!is_keyed_by_rank()) {
      return ranges_.VisitRanges(id, RankBitmap::kIdsPerWord,
                                 [&](uint32_t begin, uint32_t end) { visit(id++, begin, end); });
    }
    RankBitmap::Word word = ranks_[word_index];
    ranges_.VisitRanges(word.rank, std::popcount(word.bits), [&](uint32_t begin, uint32_t end) {
      visit(id + std::countr_zero(word.bits), begin, end);
      word.bits &= word.bits - 1;
    });
  }

 private:
  bool is_keyed_by_rank() const { return ranks_.size() != 0; }

  size_t word_count_ = 0;
  // Empty if the key is the id. Otherwise it ends with an empty word.
  CheckedArray<RankBitmap::Word> ranks_;
  RangeTable ranges_;
};

}  // namespace neurocut::engine
