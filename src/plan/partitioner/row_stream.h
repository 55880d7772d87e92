// Passes over all connections of a network.
#pragma once

#include <absl/functional/function_ref.h>

#include <cstdint>
#include <memory>
#include <span>
#include <vector>

#include "base/thread_pool.h"
#include "model/network.h"

namespace neurocut::plan {

// Holds about `connections_per_chunk` connections for each thread at a time.
class RowStream {
 public:
  static constexpr uint64_t kDefaultConnectionsPerChunk = 1 << 18;

  // `network` must outlive the stream.
  static StatusOr<RowStream> Open(const model::Network& network,
                                  uint64_t connections_per_chunk = kDefaultConnectionsPerChunk) {
    ASSIGN_OR_RETURN(auto slice,
                     network.OpenSlice(PartitionId(0), model::MakeUniformAssignment(network, 1)));
    return RowStream(std::move(slice), network.SplitSources(connections_per_chunk));
  }

  // Chunks are ranges of sources, in ascending order.
  size_t chunk_count() const { return boundaries_.size() - 1; }
  Status ReadChunk(size_t index, model::SourceRows& rows) const {
    return slice_->ReadConnections(boundaries_[index], boundaries_[index + 1], rows);
  }

  // Both call `visit` concurrently.
  Status VisitChunks(
      ThreadPool& threads,
      absl::FunctionRef<Status(const model::SourceRows&, size_t thread_index)> visit) const;
  Status VisitRows(ThreadPool& threads,
                   absl::FunctionRef<void(model::NeuronId, std::span<const model::Connection>,
                                          size_t thread_index)>
                       visit) const;

 private:
  RowStream(std::unique_ptr<model::NetworkSlice> slice, std::vector<model::NeuronId> boundaries)
      : slice_(std::move(slice)), boundaries_(std::move(boundaries)) {}

  std::unique_ptr<model::NetworkSlice> slice_;
  std::vector<model::NeuronId> boundaries_;
};

// Calls visit(source, connections) for each row, in order.
template <typename Visitor>
void ForEachRow(const model::SourceRows& rows, Visitor visit) {
  size_t offset = 0;
  for (size_t index = 0; index < rows.sources.size(); ++index) {
    visit(rows.sources[index],
          std::span(rows.connections).subspan(offset, rows.connection_counts[index]));
    offset += rows.connection_counts[index];
  }
}

}  // namespace neurocut::plan
