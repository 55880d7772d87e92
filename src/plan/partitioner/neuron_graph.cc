#include "plan/partitioner/neuron_graph.h"

#include <algorithm>
#include <numeric>

#include "plan/partitioner/relaxed_atomics.h"

namespace neurocut::plan {
namespace {

// A neuron's index in its block.
using BlockPosition = uint16_t;
constexpr uint32_t kMaxBlockNeuronCount = 1 << 16;

// Large blocks make the scattered writes of the transposition long, and small ones keep every
// thread busy.
uint64_t ChooseBlockSize(const model::Network& network) {
  const uint64_t max_size = std::max<uint64_t>(1 << 20, network.settings().neuron_count() / 8);
  return std::clamp<uint64_t>(network.EstimateConnectionCount() / 128, 1 << 12, max_size);
}

}  // namespace

StatusOr<NeuronGraph> NeuronGraph::Build(const model::Network& network,
                                         std::vector<uint16_t> source_weights,
                                         const std::filesystem::path& temporary_directory,
                                         ThreadPool& threads) {
  ASSIGN_OR_RETURN(auto source_file, RandomAccessFile::CreateTemporary(temporary_directory));
  ASSIGN_OR_RETURN(auto target_file, RandomAccessFile::CreateTemporary(temporary_directory));
  ASSIGN_OR_RETURN(const auto position_file,
                   RandomAccessFile::CreateTemporary(temporary_directory));
  const uint64_t block_size = ChooseBlockSize(network);
  ASSIGN_OR_RETURN(const RowStream stream, RowStream::Open(network, block_size));
  NeuronGraph graph(network.settings(), threads, std::move(source_file), std::move(target_file));
  graph.source_weights_ = std::move(source_weights);
  RETURN_IF_ERROR(graph.CountNeighbors(stream));
  graph.DivideIntoBlocks(block_size);
  RETURN_IF_ERROR(graph.DistributeConnections(stream, position_file));
  RETURN_IF_ERROR(graph.GroupSourcesByTarget(position_file));
  for (const model::LayerSettings& layer : graph.layers()) {
    graph.layer_loads_.push_back(
        std::reduce(graph.loads_.begin() + layer.begin, graph.loads_.begin() + layer.end));
  }
  return graph;
}

Status NeuronGraph::CountNeighbors(const RowStream& stream) {
  source_counts_.resize(neuron_count());
  target_counts_.resize(neuron_count());
  return stream.VisitRows(
      threads_, [&](model::NeuronId source, std::span<const model::Connection> row, size_t) {
        target_counts_[source] = row.size();
        for (const model::Connection& connection : row)
          __builtin_prefetch(&source_counts_[connection.target], 1);
        for (const model::Connection& connection : row)
          AddRelaxed(source_counts_[connection.target], 1);
      });
}

void NeuronGraph::DivideIntoBlocks(uint64_t ids_per_block) {
  uint64_t target_offset = 0;
  for (uint32_t layer_index = 0; layer_index < layers().size(); ++layer_index) {
    const model::LayerSettings& layer = layers()[layer_index];
    for (model::NeuronId neuron = layer.begin; neuron < layer.end;) {
      Block block{.begin = neuron,
                  .layer_index = layer_index,
                  .source_offset = connection_count_,
                  .target_offset = target_offset};
      for (; neuron < layer.end && neuron - block.begin < kMaxBlockNeuronCount &&
             block.source_count + block.target_count < ids_per_block;
           ++neuron) {
        block.source_count += source_counts_[neuron];
        block.target_count += target_counts_[neuron];
      }
      block.end = neuron;
      connection_count_ += block.source_count;
      target_offset += block.target_count;
      blocks_.push_back(block);
    }
  }
}

// Writes the targets in their final order, and appends each source to the block of its target.
Status NeuronGraph::DistributeConnections(const RowStream& stream,
                                          const RandomAccessFile& position_file) {
  std::vector<uint32_t> block_indices(neuron_count());
  std::vector<uint64_t> next_offsets;
  for (const Block& block : blocks_) {
    std::fill_n(&block_indices[block.begin], block.end - block.begin, next_offsets.size());
    next_offsets.push_back(block.source_offset);
  }
  return stream.VisitChunks(threads_, [&](const model::SourceRows& rows, size_t) {
    if (rows.sources.empty()) return OkStatus();
    const size_t count = rows.connections.size();
    std::vector<model::NeuronId> ids(count);
    std::ranges::transform(rows.connections, ids.begin(), &model::Connection::target);
    const Block& first_block = blocks_[block_indices[rows.sources.front()]];
    const uint64_t target_offset =
        std::accumulate(&target_counts_[first_block.begin], &target_counts_[rows.sources.front()],
                        first_block.target_offset);
    RETURN_IF_ERROR(
        target_file_.WriteBytes(target_offset * sizeof(model::NeuronId), ViewBytes(ids)));

    std::vector<uint32_t> target_blocks(count);
    for (size_t index = 0; index < count; ++index) target_blocks[index] = block_indices[ids[index]];
    std::vector<size_t> cursors(blocks_.size());
    for (const uint32_t block_index : target_blocks) ++cursors[block_index];
    std::exclusive_scan(cursors.begin(), cursors.end(), cursors.begin(), size_t{0});
    std::vector<BlockPosition> positions(count);
    size_t connection_index = 0;
    ForEachRow(rows, [&](model::NeuronId source, std::span<const model::Connection> row) {
      for (const model::Connection& connection : row) {
        const uint32_t block_index = target_blocks[connection_index++];
        positions[cursors[block_index]] = connection.target - blocks_[block_index].begin;
        ids[cursors[block_index]++] = source;
      }
    });
    for (size_t index = 0, begin = 0; index < blocks_.size(); begin = cursors[index++]) {
      const size_t size = cursors[index] - begin;
      const uint64_t offset = AddRelaxed(next_offsets[index], size);
      RETURN_IF_ERROR(source_file_.WriteBytes(offset * sizeof(model::NeuronId),
                                              ViewBytes(std::span(ids).subspan(begin, size))));
      RETURN_IF_ERROR(position_file.WriteBytes(
          offset * sizeof(BlockPosition), ViewBytes(std::span(positions).subspan(begin, size))));
    }
    return OkStatus();
  });
}

Status NeuronGraph::GroupSourcesByTarget(const RandomAccessFile& position_file) {
  loads_.resize(neuron_count());
  return RunFallibleTasks(threads_, blocks_.size(), [&](size_t block_index, size_t) {
    const Block& block = blocks_[block_index];
    std::vector<model::NeuronId> sources(block.source_count);
    std::vector<BlockPosition> positions(block.source_count);
    RETURN_IF_ERROR(
        source_file_.ReadArray(block.source_offset * sizeof(model::NeuronId), std::span(sources)));
    RETURN_IF_ERROR(
        position_file.ReadArray(block.source_offset * sizeof(BlockPosition), std::span(positions)));
    std::vector<uint64_t> cursors(block.end - block.begin);
    std::exclusive_scan(source_counts_.begin() + block.begin, source_counts_.begin() + block.end,
                        cursors.begin(), uint64_t{0});
    std::vector<model::NeuronId> grouped(sources.size());
    for (size_t index = 0; index < sources.size(); ++index) {
      grouped[cursors[positions[index]]++] = sources[index];
      loads_[block.begin + positions[index]] += GetSourceWeight(sources[index]);
    }
    for (model::NeuronId neuron = block.begin; neuron < block.end; ++neuron) {
      loads_[neuron] = std::max<int64_t>(loads_[neuron], 1);
    }
    return source_file_.WriteBytes(block.source_offset * sizeof(model::NeuronId),
                                   ViewBytes(grouped));
  });
}

Status NeuronGraph::VisitNeurons(absl::FunctionRef<void(const Neighborhood&)> visit) const {
  std::vector<std::vector<model::NeuronId>> buffers(thread_count());
  return RunFallibleTasks(threads_, blocks_.size(), [&](size_t block_index, size_t thread_index) {
    const Block& block = blocks_[block_index];
    std::vector<model::NeuronId>& buffer = buffers[thread_index];
    buffer.resize(block.source_count + block.target_count);
    std::span sources = std::span(buffer).first(block.source_count);
    std::span targets = std::span(buffer).last(block.target_count);
    RETURN_IF_ERROR(source_file_.ReadArray(block.source_offset * sizeof(model::NeuronId), sources));
    RETURN_IF_ERROR(target_file_.ReadArray(block.target_offset * sizeof(model::NeuronId), targets));
    for (model::NeuronId neuron = block.begin; neuron < block.end; ++neuron) {
      visit({neuron, block.layer_index, sources.first(source_counts_[neuron]),
             targets.first(target_counts_[neuron]), thread_index});
      sources = sources.subspan(source_counts_[neuron]);
      targets = targets.subspan(target_counts_[neuron]);
    }
    return OkStatus();
  });
}

}  // namespace neurocut::plan
