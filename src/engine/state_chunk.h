// The encoding of changed cells in state chunks:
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
#include "engine/dirty_cells.h"

namespace neurocut::engine {

// Also covers the numbering of the cells.
inline constexpr uint8_t kStateChunkFormatVersion = 1;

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

// See Partition::ReadStateChunk.
StateChunk EncodeStateChunk(const ParameterReader& reader, const DirtyCells& dirty_cells,
                            ChunkScope scope, uint64_t cursor, const ChunkOptions& options = {});

// Fails with kDataLoss if `bytes` is malformed. The caller validates the indices and values.
StatusOr<std::vector<Change>> DecodeStateChunk(std::string_view bytes);

}  // namespace neurocut::engine
