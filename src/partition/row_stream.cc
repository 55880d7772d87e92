#include "partition/row_stream.h"

namespace neurocut {

Status RowStream::VisitChunks(ThreadPool& threads,
                              absl::FunctionRef<Status(const SourceRows&, size_t)> visit) const {
  struct alignas(64) Buffer {
    SourceRows rows;
  };
  std::vector<Buffer> buffers(threads.thread_count());
  return RunFallibleTasks(threads, chunk_count(), [&](size_t index, size_t thread_index) {
    SourceRows& rows = buffers[thread_index].rows;
    RETURN_IF_ERROR(ReadChunk(index, rows));
    return visit(rows, thread_index);
  });
}

Status RowStream::VisitRows(
    ThreadPool& threads,
    absl::FunctionRef<void(NeuronId, std::span<const Connection>, size_t)> visit) const {
  return VisitChunks(threads, [&](const SourceRows& rows, size_t thread_index) {
    ForEachRow(rows, [&](NeuronId source, std::span<const Connection> connections) {
      visit(source, connections, thread_index);
    });
    return OkStatus();
  });
}

}  // namespace neurocut
