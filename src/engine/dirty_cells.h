// Which cells differ from the initial network, and from the last checkpoint.
#pragma once

#include <array>
#include <atomic>
#include <cstdint>
#include <span>
#include <string_view>
#include <vector>

#include "engine/cell_store.h"
#include "engine/huge_page_array.h"

namespace neurocut::engine {

// Which parameters a series of chunks holds.
enum class ChunkScope {
  kSinceLoad,     // Every parameter that differs from the initial network.
  kSinceLastCut,  // Every parameter that changed between the last two calls of CutIncrement.
};

// Three bits for each cell. A lost bit would omit its cell from every later checkpoint, so each
// block of words has checksums, and all cells of a block that fails its check count as dirty.
// Const methods are thread-safe.
class DirtyCells {
 public:
  static constexpr uint32_t kCellsPerWord = 64;
  static constexpr size_t kWordsPerBlock = 64;
  static constexpr size_t kCellsPerBlock = kWordsPerBlock * kCellsPerWord;

  // Verifies each block when it enters it. `cells` must outlive it, and not change meanwhile.
  class Reader {
   public:
    explicit Reader(const DirtyCells& cells, ChunkScope scope) : cells_(cells), scope_(scope) {}

    uint64_t GetWord(size_t word_index) {
      if (word_index / kWordsPerBlock != block_index_) {
        block_index_ = word_index / kWordsPerBlock;
        cells_.ReadBlock(scope_, block_index_, words_);
      }
      return words_[word_index % kWordsPerBlock];
    }

   private:
    const DirtyCells& cells_;
    const ChunkScope scope_;
    size_t block_index_ = SIZE_MAX;
    std::array<uint64_t, kWordsPerBlock> words_{};
  };

  explicit DirtyCells(size_t cell_count);

  size_t word_count() const { return (cell_count_ + kCellsPerWord - 1) / kCellsPerWord; }
  // Whether a block has failed its check.
  bool has_memory_error() const { return has_memory_error_.load(std::memory_order_relaxed); }
  std::array<std::string_view, 4> ListArrays() const;
  uint64_t GetMemoryBytes() const;

  // Calls may run concurrently unless they share an aligned block of kCellsPerBlock cells.
  void MarkCells(std::span<const Change> changes);
  // The cells marked since the previous cut become the scope kSinceLastCut. It takes constant time:
  // each block of words catches up when it is next marked.
  void CutIncrement() { ++cut_count_; }

 private:
  // kBeforeCut is the union of all increments.
  enum Bitmap { kSinceCut, kIncrement, kBeforeCut, kBitmapCount };
  using Words = std::span<uint64_t, kWordsPerBlock>;

  struct Block {
    uint64_t cut_count = 0;  // The bitmaps' words are as of this cut.
    uint64_t inverted_cut_count = UINT64_MAX;
    std::array<uint64_t, kBitmapCount> checksums{};
  };

  // Adds the block's bits of `bitmap` to `output`, or all of its cells if the check fails.
  void MergeBlock(Bitmap bitmap, size_t block_index, Words output) const;
  void HandleMemoryError(size_t block_index, Words output) const;
  void ReadBlock(ChunkScope scope, size_t block_index, Words output) const;
  void WriteBlock(Bitmap bitmap, size_t block_index, Words words);
  void ApplyMissedCuts(size_t block_index);

  const size_t cell_count_;
  std::vector<Block> blocks_;
  std::array<HugePageArray<uint64_t>, kBitmapCount> bitmaps_;  // They hold whole blocks.
  uint64_t cut_count_ = 0;
  mutable std::atomic<bool> has_memory_error_ = false;
};

}  // namespace neurocut::engine
