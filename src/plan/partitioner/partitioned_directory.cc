#include "plan/partitioner/partitioned_directory.h"

#include <algorithm>

#include "base/destination_bit.h"
#include "model/directory/destination_file.h"
#include "model/directory/sorted_parts.h"
#include "plan/partitioner/row_stream.h"

namespace neurocut::plan {
namespace {

struct ConnectionSummary {
  std::vector<uint64_t> connection_counts;  // By partition.
  std::vector<uint64_t> destinations;       // By neuron id, as NetworkSlice::GetDestinations.
};

StatusOr<ConnectionSummary> SummarizeConnections(const RowStream& stream,
                                                 const Assignment& assignment,
                                                 ThreadPool& threads) {
  std::vector<uint64_t> totals(assignment.partition_count);
  std::vector<uint64_t> destinations(assignment.partitions.size());
  std::vector thread_counts(threads.thread_count(), totals);
  RETURN_IF_ERROR(stream.VisitRows(
      threads,
      [&](model::NeuronId source, std::span<const model::Connection> row, size_t thread_index) {
        for (const model::Connection& connection : row) {
          const uint32_t partition = assignment.partitions[connection.target];
          ++thread_counts[thread_index][partition];
          destinations[source] |= GetDestinationBit(PartitionId(partition));
        }
      }));
  for (const auto& counts : thread_counts) {
    std::ranges::transform(totals, counts, totals.begin(), std::plus());
  }
  return ConnectionSummary{std::move(totals), std::move(destinations)};
}

struct Part {
  model::PartWriter writer;
  model::PartChecker checker;
};

// Each batch of chunks is first split by partition, and then appended to the parts in order.
Status WriteEdges(const RowStream& stream, const Assignment& assignment, std::vector<Part>& parts,
                  ThreadPool& threads) {
  constexpr size_t kChunksPerBatch = 32;
  for (size_t first = 0; first < stream.chunk_count(); first += kChunksPerBatch) {
    // By chunk, and then by partition.
    std::vector batch(std::min(kChunksPerBatch, stream.chunk_count() - first),
                      std::vector<std::vector<model::Edge>>(parts.size()));
    RETURN_IF_ERROR(RunFallibleTasks(threads, batch.size(), [&](size_t index, size_t) {
      model::SourceRows rows;
      RETURN_IF_ERROR(stream.ReadChunk(first + index, rows));
      ForEachRow(rows, [&](model::NeuronId source, std::span<const model::Connection> row) {
        for (const auto& [target, weight] : row) {
          batch[index][assignment.partitions[target]].push_back({source, target, weight});
        }
      });
      return OkStatus();
    }));
    RETURN_IF_ERROR(RunFallibleTasks(threads, parts.size(), [&](size_t partition, size_t) {
      std::vector<model::Edge> edges;
      for (const auto& chunk : batch) {
        edges.insert(edges.end(), chunk[partition].begin(), chunk[partition].end());
      }
      RETURN_IF_ERROR(parts[partition].checker.AddEdges(edges));
      return parts[partition].writer.AppendEdges(edges);
    }));
  }
  return OkStatus();
}

}  // namespace

Status WritePartitionedDirectory(const model::Network& network, const Assignment& assignment,
                                 const std::filesystem::path& directory, ThreadPool& threads) {
  RaiseOpenFileLimit();
  ASSIGN_OR_RETURN(const RowStream stream, RowStream::Open(network));
  ASSIGN_OR_RETURN(const auto summary, SummarizeConnections(stream, assignment, threads));
  std::vector<std::vector<model::NeuronRecord>> neurons(assignment.partition_count);
  std::vector<std::vector<uint64_t>> destinations(assignment.partition_count);
  for (model::NeuronId id = 0; id < assignment.partitions.size(); ++id) {
    destinations[assignment.partitions[id]].push_back(summary.destinations[id]);
    neurons[assignment.partitions[id]].push_back({id, network.GetNeuron(id)});
  }
  std::vector<Part> parts;
  for (uint32_t partition = 0; partition < assignment.partition_count; ++partition) {
    const std::vector<model::NeuronRecord> records = std::move(neurons[partition]);
    ASSIGN_OR_RETURN(
        model::PartWriter writer,
        model::PartWriter::Create(model::GetPartPath(directory, partition), records.size(),
                                  summary.connection_counts[partition]));
    parts.push_back({std::move(writer), model::PartChecker(network.settings())});
    RETURN_IF_ERROR(parts.back().checker.AddNeurons(records));
    RETURN_IF_ERROR(parts.back().writer.AppendNeurons(records));
  }
  RETURN_IF_ERROR(WriteEdges(stream, assignment, parts, threads));

  model::ModelSettings settings = network.settings();
  model::ClearSourceLayers(settings);
  model::DirectoryContents contents{.is_partitioned = true};
  for (uint32_t partition = 0; partition < assignment.partition_count; ++partition) {
    contents.connection_count += summary.connection_counts[partition];
    model::AddSourceLayers(parts[partition].checker.source_layers(), settings);
    contents.part_digests.push_back(parts[partition].checker.digest());
  }
  RETURN_IF_ERROR(RunFallibleTasks(threads, parts.size(), [&](size_t partition, size_t) {
    RETURN_IF_ERROR(parts[partition].writer.Finish());
    return model::WriteDestinationFile(directory, contents, partition, destinations[partition]);
  }));
  return model::WriteModelFile(directory, {.settings = settings, .contents = contents});
}

}  // namespace neurocut::plan
