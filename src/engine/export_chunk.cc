#include "engine/export_chunk.h"

#include <algorithm>
#include <optional>
#include <span>

namespace neurocut {
namespace {

constexpr uint64_t kEdgesPerChunk = 16'384;
constexpr uint64_t kNeuronsPerChunk = 4096;

uint64_t CountEdgeChunks(const CellStore& store) {
  return (store.connection_count + kEdgesPerChunk - 1) / kEdgesPerChunk;
}

// The values of the cells in the non-empty range [begin, end).
std::vector<float> ReadValues(const ParameterReader& reader, const UndoTable& undo_table,
                              ParameterIndex begin, ParameterIndex end) {
  std::vector<float> values(end - begin);
  for (ParameterIndex index = begin; index < end; ++index) {
    values[index - begin] = reader.store().cells[index].value;
  }
  reader.VisitOldValues(begin, end,
                        [&](Change change) { values[change.index - begin] = change.value; });
  undo_table.RestoreValues(begin, values);
  return values;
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
      store.sources.VisitWord(word_index, [&](NeuronId, ParameterIndex begin, ParameterIndex) {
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

std::vector<Edge> ReadEdges(const ParameterReader& reader, const UndoTable& undo_table,
                            ParameterIndex begin, ParameterIndex end) {
  const CellStore& store = reader.store();
  const std::vector<float> weights = ReadValues(reader, undo_table, begin, end);
  std::vector<Edge> edges;
  edges.reserve(weights.size());
  for (size_t word_index = FindSourceWord(store, begin); edges.size() < weights.size();
       ++word_index) {
    store.sources.VisitWord(word_index, [&](NeuronId source, ParameterIndex first,
                                            ParameterIndex last) {
      for (ParameterIndex index = std::max(first, begin); index < std::min(last, end); ++index) {
        const NeuronId target = store.cells[store.GetNeuronCell(store.cells[index].key)].key;
        edges.push_back({source, target, weights[index - begin]});
      }
    });
  }
  return edges;
}

std::vector<NeuronRecord> ReadNeurons(const ParameterReader& reader, const UndoTable& undo_table,
                                      LocalIndex begin, LocalIndex end) {
  const CellStore& store = reader.store();
  const std::vector<float> values =
      ReadValues(reader, undo_table, store.GetNeuronCell(begin), store.GetNeuronCell(end));
  std::vector<NeuronRecord> neurons;
  neurons.reserve(end - begin);
  for (LocalIndex neuron = begin; neuron < end; ++neuron) {
    const auto fields = std::span(values).subspan(neurons.size() * kNeuronFieldCount);
    neurons.push_back(
        {store.cells[store.GetNeuronCell(neuron)].key,
         {fields[kBiasField], {fields[kOutputWeightField], fields[kSquareSumField]}}});
  }
  return neurons;
}

}  // namespace

uint64_t CountExportChunks(const CellStore& store) {
  return CountEdgeChunks(store) +
         (store.layer_offsets.back() + kNeuronsPerChunk - 1) / kNeuronsPerChunk;
}

ExportChunk ReadExportChunk(const ParameterReader& reader, const UndoTable& undo_table,
                            uint64_t chunk_index) {
  const CellStore& store = reader.store();
  if (chunk_index >= CountExportChunks(store)) return {};
  if (chunk_index < CountEdgeChunks(store)) {
    const uint64_t begin = chunk_index * kEdgesPerChunk;
    const uint64_t end = std::min<uint64_t>(begin + kEdgesPerChunk, store.connection_count);
    return {.edges = ReadEdges(reader, undo_table, begin, end)};
  }
  const uint64_t begin = (chunk_index - CountEdgeChunks(store)) * kNeuronsPerChunk;
  const uint64_t end = std::min<uint64_t>(begin + kNeuronsPerChunk, store.layer_offsets.back());
  return {.neurons = ReadNeurons(reader, undo_table, begin, end)};
}

}  // namespace neurocut
