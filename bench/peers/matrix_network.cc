#include "bench/peers/matrix_network.h"

#include <algorithm>
#include <numeric>

namespace neurocut {
namespace {

constexpr model::NeuronId kSourcesPerChunk = 4096;

// For each matrix, the connections of a range of sources.
using Chunk = std::vector<std::vector<model::Connection>>;

// Also sets offsets[source + 1] of each matrix to the length of the source's row.
void ReadChunk(const model::Network& network, uint64_t first_source,
               std::span<LayerMatrix> matrices, Chunk& chunk) {
  const model::ModelSettings& settings = network.settings();
  for (std::vector<model::Connection>& connections : chunk) connections.clear();
  const uint64_t end = std::min<uint64_t>(first_source + kSourcesPerChunk, settings.neuron_count());
  std::vector<model::Connection> row;
  for (uint64_t source = first_source; source < end; ++source) {
    network.GetConnections(source, row);
    size_t index = 0;
    for (const auto [target, weight] : row) {
      while (target >= settings.layers[index + 1].end) ++index;
      chunk[index].emplace_back(target - settings.layers[index + 1].begin, weight);
      ++matrices[index].offsets[source + 1];
    }
  }
}

void AppendChunks(std::span<const Chunk> chunks, size_t matrix_index, LayerMatrix& matrix,
                  ThreadPool& threads) {
  std::vector<size_t> offsets = {matrix.columns.size()};
  for (const Chunk& chunk : chunks) offsets.push_back(offsets.back() + chunk[matrix_index].size());
  matrix.columns.Grow(offsets.back() - offsets.front());
  matrix.weights.Grow(offsets.back() - offsets.front());
  threads.RunTasks(chunks.size(), [&](size_t chunk_index, size_t) {
    size_t offset = offsets[chunk_index];
    for (const auto [column, weight] : chunks[chunk_index][matrix_index]) {
      matrix.columns[offset] = column;
      matrix.weights[offset++] = weight;
    }
  });
}

}  // namespace

StatusOr<MatrixNetwork> BuildMatrixNetwork(const model::Network& network, ThreadPool& threads) {
  const model::ModelSettings& settings = network.settings();
  if (!settings.features) return absl::InvalidArgumentError("the model has no [features]");
  MatrixNetwork result{settings,
                       engine::HugePageArray<model::NeuronParameters>(settings.neuron_count())};
  for (model::NeuronId id = 0; id < settings.neuron_count(); ++id) {
    result.neurons[id] = network.GetNeuron(id);
  }
  for (const model::LayerSettings& layer : std::span(settings.layers).subspan(1)) {
    LayerMatrix& matrix = result.matrices.emplace_back();
    matrix.row_count = layer.begin;
    matrix.column_count = layer.size();
    matrix.offsets.Grow(layer.begin + 1);
    const auto neurons = result.neurons.span().subspan(layer.begin, layer.size());
    const float max_bias = std::ranges::max(neurons, {}, &model::NeuronParameters::bias).bias;
    matrix.max_inactive_sum = layer.initial_threshold - max_bias;
    if (matrix.max_inactive_sum < 0) {
      return MakeError(StatusCode::kInvalidArgument, "bias {} exceeds the threshold {} of layer {}",
                       max_bias, layer.initial_threshold, result.matrices.size());
    }
  }

  std::vector<Chunk> chunks(8 * threads.thread_count(), Chunk(result.matrices.size()));
  for (uint64_t first_source = 0; first_source < settings.neuron_count();
       first_source += chunks.size() * kSourcesPerChunk) {
    threads.RunTasks(chunks.size(), [&](size_t index, size_t) {
      ReadChunk(network, first_source + index * kSourcesPerChunk, result.matrices, chunks[index]);
    });
    for (size_t index = 0; index < result.matrices.size(); ++index) {
      AppendChunks(chunks, index, result.matrices[index], threads);
    }
  }
  for (LayerMatrix& matrix : result.matrices) {
    if (matrix.columns.size() > INT32_MAX) {
      return MakeError(StatusCode::kOutOfRange,
                       "{} connections into one layer exceed int32 offsets", matrix.columns.size());
    }
    int32_t* const offsets = matrix.offsets.data();
    std::inclusive_scan(offsets, offsets + matrix.offsets.size(), offsets);
  }
  return result;
}

}  // namespace neurocut
