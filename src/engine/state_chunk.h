// Tracking of changed cells, and their encoding in state chunks:
//
//   chunk = uint8(kStateChunkFormatVersion) cell*
//   cell  = varint(index - previous index - 1) float32(value)
//
// Indices ascend, and the index before a chunk's first is -1, so each chunk decodes by itself.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "base/status.h"
#include "engine/cell_store.h"
#include "engine/change_set.h"
#include "engine/huge_page_array.h"

namespace neurocut::engine {

// Also covers the numbering of the cells.
inline constexpr uint8_t kStateChunkFormatVersion = 1;

// Which parameters a series of chunks holds.
enum class ChunkScope {
  kSinceLoad,     // Every parameter that differs from the initial network.
  kSinceLastCut,  // Every parameter that changed between the last two calls of CutIncrement.
};

// All three are cursors, which are word indices of DirtyCells.
struct ChunkOptions {
  uint64_t end_cursor = UINT64_MAX;  // The chunk ends there at the latest.
  // These words are read with ChunkScope::kSinceLoad.
  uint64_t image_begin = 0;
  uint64_t image_end = 0;
};

struct StateChunk {
  std::string bytes;
  uint64_t cell_count = 0;
  uint64_t next_cursor = 0;
  bool is_last = false;
};

// Three bits for each cell. Const methods are thread-safe.
class DirtyCells {
 public:
  static constexpr uint32_t kCellsPerWord = 64;
  static constexpr size_t kWordsPerBlock = 64;
  static constexpr size_t kCellsPerBlock = kWordsPerBlock * kCellsPerWord;

  explicit DirtyCells(size_t cell_count);

  size_t word_count() const { return since_cut_.size(); }
  uint64_t GetMemoryBytes() const { return 3 * since_cut_.size_bytes(); }

  // Calls may run concurrently unless they share an aligned block of kCellsPerBlock cells.
  void MarkCells(std::span<const Change> changes);
  // The cells marked since the previous cut become the scope kSinceLastCut. It takes constant time:
  // each block of words catches up when it is next marked.
  void CutIncrement() { ++cut_count_; }

  uint64_t GetWord(ChunkScope scope, size_t word_index) const {
    if (scope == ChunkScope::kSinceLoad) return before_cut_[word_index] | since_cut_[word_index];
    const uint64_t missed_cut_count = cut_count_ - block_cut_counts_[word_index / kWordsPerBlock];
    if (missed_cut_count == 0) return increment_[word_index];
    return missed_cut_count == 1 ? since_cut_[word_index] : 0;
  }

 private:
  void ApplyMissedCuts(size_t block);

  // The first three are as of their block's element of block_cut_counts_.
  HugePageArray<uint64_t> since_cut_;
  HugePageArray<uint64_t> increment_;
  HugePageArray<uint64_t> before_cut_;  // The union of all increments.
  std::vector<uint64_t> block_cut_counts_;
  uint64_t cut_count_ = 0;
};

// See Partition::ReadStateChunk.
StateChunk EncodeStateChunk(const ParameterReader& reader, const DirtyCells& dirty_cells,
                            ChunkScope scope, uint64_t cursor, const ChunkOptions& options = {});

// Fails with kDataLoss if `bytes` is malformed. The caller validates the indices and values.
StatusOr<std::vector<Change>> DecodeStateChunk(std::string_view bytes);

}  // namespace neurocut::engine
