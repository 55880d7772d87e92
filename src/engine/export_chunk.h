// A partition's parameters, in chunks that can be read in any order.
#pragma once

#include <cstdint>
#include <span>
#include <vector>

#include "engine/change_set.h"
#include "engine/undo_table.h"
#include "model/directory/part_file.h"

namespace neurocut::engine {

// Consecutive connections that have the same source.
struct SourceRun {
  model::NeuronId source = 0;
  uint32_t connection_count = 0;
};

// Either neurons, by ascending LocalIndex, or connections. Usually 130 KiB, at most 256 KiB.
struct ExportChunk {
  std::vector<model::NeuronRecord> neurons;
  std::vector<SourceRun> source_runs;
  // The receiver translates the keys: a lookup for each would be most of a server's cost.
  std::vector<Cell> connections;
};

// Both depend only on the partition's structure, so every replica has the same chunks. Those with
// neurons come first.
uint64_t CountNeuronChunks(const CellStore& store);
uint64_t CountExportChunks(const CellStore& store);

// Reads the version before the first step in `undo_table`, which must have every step from there to
// the version of `reader`. Returns an empty chunk unless chunk_index <
// CountExportChunks(reader.store()). The result is invalid if the store is_corrupt() afterward.
ExportChunk ReadExportChunk(const ParameterReader& reader, const UndoTable& undo_table,
                            uint64_t chunk_index);

// Appends the connections of `chunk` to `edges`. `neuron_ids` has the id of each neuron of the
// partition, by LocalIndex. Fails with kDataLoss if the chunk is malformed.
Status AppendEdges(const ExportChunk& chunk, std::span<const model::NeuronId> neuron_ids,
                   std::vector<model::Edge>& edges);

}  // namespace neurocut::engine
