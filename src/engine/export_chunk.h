// A partition's parameters under their neuron ids, in chunks that can be read in any order.
#pragma once

#include <cstdint>
#include <vector>

#include "engine/change_set.h"
#include "engine/undo_table.h"
#include "model/directory/part_file.h"

namespace neurocut {

// At most 192 KiB.
struct ExportChunk {
  std::vector<NeuronRecord> neurons;
  std::vector<Edge> edges;
};

// Depends only on the partition's structure, so every replica has the same chunks.
uint64_t CountExportChunks(const CellStore& store);

// Reads the version before the first step in `undo_table`, which must have every step from there to
// the version of `reader`. Returns an empty chunk unless chunk_index <
// CountExportChunks(reader.store()).
ExportChunk ReadExportChunk(const ParameterReader& reader, const UndoTable& undo_table,
                            uint64_t chunk_index);

}  // namespace neurocut
