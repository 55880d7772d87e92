#include "engine/export_chunk.h"

#include <algorithm>
#include <optional>
#include <span>

namespace neurocut::engine {
namespace {

constexpr uint64_t kEdgesPerChunk = 16'384;
constexpr uint64_t kNeuronsPerChunk = 4096;

// The cells in the non-empty range [begin, end).
std::vector<Cell> ReadCells(const ParameterReader& reader, const UndoTable& undo_table,
                            ParameterIndex begin, ParameterIndex end) {
  const CellStore& store = reader.store();
  store.RecordCheck(store.ComputeSyndromes(begin, end) == 0 && reader.VerifyOldValues(begin, end));
  std::vector<Cell> cells(end - begin);
  reader.ReadCells(begin, cells);
  undo_table.RestoreValues(begin, cells);
  return cells;
}

// The index of the word of store.sources that has the source of the connection `cell`.
size_t FindSourceWord(const CellStore& store, ParameterIndex cell) {
  size_t low = 0;
  size_t high = store.sources.word_count();
  while (high - low > 1) {
    const size_t middle = low + (high - low) / 2;
    std::optional<ParameterIndex> first_cell;
    size_t word_index = middle;
    for (; word_index < high && !first_cell; ++word_index) {
      store.sources.VisitWord(word_index,
                              [&](model::NeuronId, ParameterIndex begin, ParameterIndex) {
                                first_cell = first_cell.value_or(begin);
                              });
    }
    if (first_cell && *first_cell <= cell) {
      low = word_index - 1;
    } else {
      high = middle;
    }
  }
  return low;
}

std::vector<SourceRun> ListSourceRuns(const CellStore& store, ParameterIndex begin,
                                      ParameterIndex end) {
  std::vector<SourceRun> runs;
  for (size_t word_index = FindSourceWord(store, begin); begin < end; ++word_index) {
    store.sources.VisitWord(word_index,
                            [&](model::NeuronId source, ParameterIndex, ParameterIndex last) {
                              const ParameterIndex run_end = std::min(last, end);
                              if (run_end <= begin) return;
                              runs.push_back({source, run_end - begin});
                              begin = run_end;
                            });
  }
  return runs;
}

std::vector<model::NeuronRecord> ConvertNeuronCells(std::span<const Cell> cells) {
  std::vector<model::NeuronRecord> neurons;
  neurons.reserve(cells.size() / kNeuronFieldCount);
  for (; !cells.empty(); cells = cells.subspan(kNeuronFieldCount)) {
    neurons.push_back({cells[kBiasField].key,
                       {cells[kBiasField].value,
                        {cells[kOutputWeightField].value, cells[kSquareSumField].value}}});
  }
  return neurons;
}

}  // namespace

uint64_t CountNeuronChunks(const CellStore& store) {
  return (store.layer_offsets.back() + kNeuronsPerChunk - 1) / kNeuronsPerChunk;
}

uint64_t CountExportChunks(const CellStore& store) {
  return CountNeuronChunks(store) + (store.connection_count + kEdgesPerChunk - 1) / kEdgesPerChunk;
}

ExportChunk ReadExportChunk(const ParameterReader& reader, const UndoTable& undo_table,
                            uint64_t chunk_index) {
  const CellStore& store = reader.store();
  if (chunk_index >= CountExportChunks(store)) return {};
  if (chunk_index < CountNeuronChunks(store)) {
    const uint64_t begin = chunk_index * kNeuronsPerChunk;
    const uint64_t end = std::min<uint64_t>(begin + kNeuronsPerChunk, store.layer_offsets.back());
    return {.neurons = ConvertNeuronCells(ReadCells(reader, undo_table, store.GetNeuronCell(begin),
                                                    store.GetNeuronCell(end)))};
  }
  const uint64_t begin = (chunk_index - CountNeuronChunks(store)) * kEdgesPerChunk;
  const uint64_t end = std::min<uint64_t>(begin + kEdgesPerChunk, store.connection_count);
  return {.source_runs = ListSourceRuns(store, begin, end),
          .connections = ReadCells(reader, undo_table, begin, end)};
}

Status AppendEdges(const ExportChunk& chunk, std::span<const model::NeuronId> neuron_ids,
                   std::vector<model::Edge>& edges) {
  uint64_t connection_count = 0;
  for (const SourceRun& run : chunk.source_runs) connection_count += run.connection_count;
  if (connection_count != chunk.connections.size()) {
    return MakeError(StatusCode::kDataLoss,
                     "an export chunk has {} connections, but sources for {}",
                     chunk.connections.size(), connection_count);
  }
  const Cell* cell = chunk.connections.data();
  for (const SourceRun run : chunk.source_runs) {
    for (const Cell* const run_end = cell + run.connection_count; cell != run_end; ++cell) {
      if (cell->key >= neuron_ids.size()) {
        return MakeError(StatusCode::kDataLoss,
                         "an export chunk has target index {}, but its partition has {} neurons",
                         cell->key, neuron_ids.size());
      }
      edges.emplace_back(run.source, neuron_ids[cell->key], cell->value);
    }
  }
  return OkStatus();
}

}  // namespace neurocut::engine
